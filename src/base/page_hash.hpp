// XXH3, twice as fast as the library's own build. It needs AVX2, so it is only for a process that runs hosts.
#pragma once

#include <cstdint>
#include <utility>

#include "base/bytes.hpp"

namespace slowlight {

using PageHash = std::pair<uint64_t, uint64_t>;
PageHash hash_page(ByteView bytes, uint64_t seed = 0);

}  // namespace slowlight
