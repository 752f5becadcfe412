// Packets travel between groups of elements in bundles, which are used again and again.
#pragma once

#include <deque>
#include <mutex>
#include <span>
#include <vector>

#include "base/prefetch.hpp"
#include "fabric/packet.hpp"

namespace slowlight {

struct alignas(64) Bundle {
  // With the header it has an odd number of cache lines, so that neighbours' first lines use all sets.
  static constexpr uint32_t kCapacity = 99;

  std::span<Packet> packets() { return {storage, count}; }

  void prefetch() const { prefetch_bytes(storage, count * sizeof(Packet)); }

  VirtualTime earliest = kNever;
  uint32_t count = 0;
  uint32_t group = 0;
  union {
    Packet storage[kCapacity];
  };

  Bundle() {}  // leaves the storage untouched
};

using Bundles = std::vector<Bundle*>;

// Owns a partition's bundles, and evens out its threads' spares. It keeps as many as were ever in use at
// once: given back to the heap between one stage and the next, their pages would be faulted in again in each.
class BundleStock {
 public:
  // Adds some to a thread's spares, or takes the older half away. From any thread.
  void hand_out(Bundles& spares);
  void take_back(Bundles& spares);

 private:
  std::mutex mutex_;
  std::deque<Bundle> all_;
  Bundles unused_;
};

}  // namespace slowlight
