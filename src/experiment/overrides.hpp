// Several KEY=VALUE at once, as --set and --vary give them.
#pragma once

#include <string>
#include <vector>

namespace slowlight {

// Throws InputError if one would be replaced by a later one for a section that holds its key. From `varied`
// on they label a sweep's rows, so no later one may replace a part of them either.
void refuse_overlaps(const std::vector<std::string>& assignments, size_t varied);

}  // namespace slowlight
