// For a process that a Launcher has started.
#pragma once

#include "base/file.hpp"

namespace slowlight {

// Removes the program that ssh has brought, if any.
void remove_shipped(const Path& program);

// Whether the launcher's end of standard input has closed. Whatever is printed after that is dropped.
bool has_login_ended();

}  // namespace slowlight
