// The bulk of a checkpoint: guests' memory and packets' bodies, cut into pages and known by their content.
//
// A page that the store has already, from any element in this checkpoint or the last, costs only its hash.
// New ones gather in *bundles*, each of which is compressed and handed on as soon as it is full. So the work
// follows what has changed, and nobody holds a whole image. See journal/incremental-checkpoints.md.
#pragma once

#include <array>
#include <atomic>
#include <functional>
#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <unordered_map>
#include <vector>

#include "base/bytes.hpp"
#include "base/ids.hpp"
#include "base/page_hash.hpp"

namespace slowlight {

// No two bundles of one checkpoint have the same.
struct BundleId {
  using Plain = void;
  PartitionId partition = 0;
  uint32_t number = 0;

  auto operator<=>(const BundleId&) const = default;
};

struct PageRef {
  using Plain = void;
  static constexpr size_t kBytesMax = 4096;

  BundleId bundle;
  uint32_t offset = 0;
  uint32_t bytes = 0;
};

// Some bytes, by their pages.
using Pages = std::vector<PageRef>;
uint64_t size_of(std::span<const PageRef> pages);

// One partition's pages, through a series of checkpoints. After an exception it is good only to be destroyed.
class PageStore {
 public:
  // Takes a full bundle, on the thread of any Writer.
  using Keep = std::function<void(BundleId bundle, size_t plain_bytes, Bytes compressed)>;

  // Bundles that are packed `tightly` take two thirds of the room, and twice the time.
  PageStore(PartitionId partition, Keep keep, bool tightly = false)
      : partition_(partition), keep_(std::move(keep)), tightly_(tightly) {}

  // Saves some of one element's bytes. Many may work at once, each on one thread.
  class Writer {
   public:
    Writer(PageStore& store, ElementId element) : store_(store), element_(element) {}

    // Appends to `pages`. Equal bytes are found only if they are cut alike, which is from their start.
    void put(ByteView bytes, Pages& pages);
    // After the last put(), and whenever what follows will be read apart from what went before.
    void flush();

   private:
    PageRef put_page(ByteView page);

    PageStore& store_;
    ElementId element_;
    std::optional<BundleId> open_;
    Bytes plain_;                 // of the open bundle
    std::vector<uint32_t> used_;  // bundles' numbers
  };

  struct Usage {
    std::map<ElementId, std::vector<uint32_t>> bundles;  // that each element needs, ascending
    std::unordered_map<uint32_t, uint64_t> live_bytes;   // by bundle
  };

  // ---- While there is no Writer.

  // Ends a checkpoint, and forgets every page that it does not have.
  Usage end_checkpoint();
  // The pages in these bundles will be stored anew.
  void forget(const std::function<bool(uint32_t bundle)>& is_unwanted);

 private:
  struct Known {
    PageHash hash;
    uint32_t bundle = 0;
    uint32_t offset = 0;
    uint32_t bytes = 0;  // none in a free slot
    bool is_used = false;
  };
  // A flat table, since a node for each page cost as much as hashing it.
  struct alignas(64) Shard {
    std::mutex mutex;
    std::vector<Known> slots;  // a power of two, of which a quarter or more are free
    size_t count = 0;

    Known& slot_of(PageHash hash);  // or a free one
    void rebuild(size_t size, const auto& keeps);
  };

  PartitionId partition_;
  Keep keep_;
  bool tightly_;
  std::atomic<uint32_t> bundles_ = 0;
  std::array<Shard, 256> shards_;
  std::mutex mutex_;  // guards used_
  std::map<ElementId, std::vector<uint32_t>> used_;
};

// Reads a checkpoint's pages, on any threads. It keeps a bounded number of bundles at hand.
class PageReader {
 public:
  // Gives what PageStore::Keep took, on any thread, or throws.
  using Load = std::function<Bytes(BundleId bundle)>;

  explicit PageReader(Load load) : load_(std::move(load)) {}

  // Appends to `bytes`. Throws DecodeError if a page is not what the store could have given.
  void read(std::span<const PageRef> pages, Bytes& bytes);

 private:
  using Bundle = std::pair<BundleId, std::shared_ptr<const Bytes>>;
  std::shared_ptr<const Bytes> plain(BundleId id);

  Load load_;
  std::mutex mutex_;          // guards the rest
  std::list<Bundle> recent_;  // the latest first
  std::map<BundleId, std::list<Bundle>::iterator> places_;
  size_t held_bytes_ = 0;
};

}  // namespace slowlight
