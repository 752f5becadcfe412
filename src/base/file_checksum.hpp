// The checksum by which an output folder lists its files: XXH64, as `xxh64sum` prints it.
#pragma once

#include <cstdint>

#include "base/file.hpp"

namespace slowlight {

// Of no more than its first `bytes_max`. Holds a block at a time. Throws Error if the file cannot be read.
uint64_t checksum_of_file(const Path& path, uint64_t bytes_max = INT64_MAX);

}  // namespace slowlight
