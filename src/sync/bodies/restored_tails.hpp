// Many of a checkpoint's bodies end alike, and were references until it was taken. This makes them so again.
#pragma once

#include <unordered_map>

#include "base/page_hash.hpp"
#include "supervisor/host_pool.hpp"
#include "sync/bodies/stored_body.hpp"

namespace slowlight::bodies {

// It outlasts the bodies that it gives.
class RestoredTails {
 public:
  // A tail is kept only from its second sight on, so that fresh payloads leave nothing behind.
  StoredBody share(ByteView body) {
    constexpr uint16_t kHead = supervisor::Body::kHeadBytes;
    if (body.size() <= kHead) return StoredBody::of(body);
    const ByteView rest = body.substr(kHead);
    const auto [entry, is_new] = tails_.try_emplace(hash_page(rest).first);
    Bytes& tail = entry->second;
    if (!is_new && tail.empty()) tail = rest;
    if (tail != rest) return StoredBody::of(body);
    const StoredBody::Copy copy{tail.data(), kHead, static_cast<uint16_t>(tail.size())};
    StoredBody stored(body.size(), {&copy, 1});
    body.copy(stored.literal(), kHead);
    return stored;
  }

 private:
  std::unordered_map<uint64_t, Bytes> tails_;  // by hash; empty if seen only once
};

}  // namespace slowlight::bodies
