// Several KEY=VALUE at once, as --set and --vary give them.
#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace slowlight {

// Whether they are for one key, however it is spelt, or one is for a section that holds the other's.
bool keys_overlap(std::string_view first, std::string_view second);

// As the user gave it: see kVariedMark.
std::string without_varied_mark(const std::string& assignment);

// Throws InputError if one would be replaced by a later one for a section that holds its key. From `varied`
// on they label a sweep's rows, so no later one may replace a part of them either.
void refuse_overlaps(const std::vector<std::string>& assignments, size_t varied);

}  // namespace slowlight
