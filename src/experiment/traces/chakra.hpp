// Chakra's execution traces: for each rank, a file of protobuf messages.
#pragma once

#include "experiment/setting.hpp"
#include "experiment/traces/trace.hpp"

namespace slowlight {

// Judged by the name, which must also give those of the other ranks' files.
bool is_chakra_trace(std::string_view name);

// `file` names any rank's. `groups`, if given, names ASTRA-sim's JSON file of communicator groups.
Trace read_chakra_trace(const Setting& file, const Setting& groups, const Path& folder);

}  // namespace slowlight
