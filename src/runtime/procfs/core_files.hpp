// A set of the host's cores, in Linux's two notations.
#pragma once

#include "runtime/fs/printer.hpp"

namespace slowlight::runtime {

void print_core_mask(Printer& out, uint64_t cores);  // 2f
void print_core_list(Printer& out, uint64_t cores);  // 0-3,5

}  // namespace slowlight::runtime
