// Compiled by itself, for AVX2, which every worker has. The library's own build is half as fast.
#define XXH_INLINE_ALL
#include <xxhash.h>

#include "rdma/content.hpp"

namespace slowlight::rdma {

uint64_t hash_of(ByteView bytes) { return XXH3_64bits(bytes.data(), bytes.size()) | 1; }

}  // namespace slowlight::rdma
