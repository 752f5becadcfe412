// How a program has ended, from a status as wait() gives it.
#pragma once

#include <string>

namespace slowlight::supervisor {

std::string describe_end(int status);

// As opposed to an exit, or a death that a program's request or another's end brought about.
bool is_crash(int status);

}  // namespace slowlight::supervisor
