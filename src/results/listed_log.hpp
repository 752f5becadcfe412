// partitions.csv is not derived from the commits, and whoever keeps it may add to it at any time. So the list
// of files has it first, as far as it then goes.
#pragma once

#include <string>

#include "base/file.hpp"

namespace slowlight {

inline constexpr std::string_view kListedLogName = "partitions.csv";

// Its row for that list. Empty if there is no such log, or it cannot be read and so is set aside.
std::string row_of_log(const Path& folder);

// Nothing can write it again. So that the next list does not vouch for one that no longer begins as the last
// list says, that is given another name.
void set_damaged_log_aside(const Path& folder);

}  // namespace slowlight
