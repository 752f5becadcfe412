// Memory for payloads. Any thread may take it and let it go.
//
// A page of payload is visited three times, far apart, and each visit would miss the TLB. So full slabs lie
// in huge pages, and the one that was freed last, which may still be cached, is used first.
#pragma once

#include <memory>

namespace slowlight::rdma {

inline constexpr size_t kFullSlabBytes = size_t{16} * (4096 + 64);

// It begins at a cache line.
std::shared_ptr<char[]> take_slab(size_t bytes);

}  // namespace slowlight::rdma
