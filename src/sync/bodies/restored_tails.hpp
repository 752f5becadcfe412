// Many of a checkpoint's bodies end alike, and were references until it was taken. This makes them so again.
#pragma once

#include <unordered_set>

#include "supervisor/host_pool.hpp"
#include "sync/bodies/stored_body.hpp"

namespace slowlight::bodies {

// It outlasts the bodies that it gives.
class RestoredTails {
 public:
  // A tail is kept only from its second sight on, so that fresh payloads leave nothing behind.
  StoredBody share(ByteView body) {
    constexpr uint16_t kHead = supervisor::Body::kHeadBytes;
    if (body.size() <= kHead || seen_.insert(std::hash<ByteView>()(body.substr(kHead))).second)
      return StoredBody::of(body);
    const Bytes& tail = *kept_.insert(Bytes(body.substr(kHead))).first;
    const StoredBody::Copy copy{tail.data(), kHead, static_cast<uint16_t>(tail.size())};
    StoredBody stored(body.size(), {&copy, 1});
    body.copy(stored.literal(), kHead);
    return stored;
  }

 private:
  std::unordered_set<size_t> seen_;
  std::unordered_set<Bytes> kept_;
};

}  // namespace slowlight::bodies
