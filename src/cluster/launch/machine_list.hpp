// The file that --machines names. A line is `[USER@]NAME[:PORT] [worker options]`, and may stand for several
// machines: node[01-16,20], node{01..16} and a,b.
#pragma once

#include <string>
#include <vector>

#include "cluster/protocol/options.hpp"

namespace slowlight {

bool is_loopback(const ListedMachine& machine);

// Throws InputError, naming the line.
std::vector<ListedMachine> read_machines(const Path& file);

// Of --standby MACHINE:DIR, with the options that name the folder. Throws InputError.
ListedMachine standby_machine(const std::string& text);

}  // namespace slowlight
