// Compiled by itself, for AVX2.
#include "base/page_hash.hpp"

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace slowlight {

PageHash hash_page(ByteView bytes, uint64_t seed) {
  const XXH128_hash_t hash = XXH3_128bits_withSeed(bytes.data(), bytes.size(), seed);
  return {hash.low64, hash.high64};
}

}  // namespace slowlight
