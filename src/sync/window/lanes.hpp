// Lets all of a partition's threads encode and decode at once.
//
// What goes to a peer is divided into lanes. Each has its own codec state, and one thread at a time fills it,
// without the mesh's lock. The mesh carries a lane's records in blocks. Whoever reads the connection only
// sets a block aside, and the engine's threads later share out the lanes.
#pragma once

#include <mutex>
#include <optional>
#include <vector>

#include "base/spin_lock.hpp"
#include "transport/mesh.hpp"

namespace slowlight::window {

struct LaneId {
  static constexpr uint32_t kCountMax = 1024;

  uint32_t index = 0;
  uint32_t count = 1;  // of the sender's lanes

  // Appends a block of this lane, which may be in two parts, to a record of the mesh.
  void put_block(Bytes& out, ByteView block, ByteView more = {}) const {
    transport::put_number(out, count - 1);
    if (count > 1) transport::put_number(out, index);
    transport::put_number(out, block.size() + more.size());
    out.append(block).append(more);
  }
};

// The lanes of one kind that come to this partition. A `Reader` holds one lane's state, and its
// `read(CompactReader&)` takes some whole records.
template <class Reader>
class InboundLanes {
 public:
  using MakeReader = std::function<Reader(PartitionId peer, uint32_t lanes)>;

  // Takes what a record has before its block, and says whether that must wait for admit_early().
  using IsEarly = std::function<bool(transport::CompactReader& in)>;

  InboundLanes(transport::Mesh& mesh, transport::RecordKind kind, unsigned threads, MakeReader make_reader,
               IsEarly is_early = {})
      : make_reader_(std::move(make_reader)),
        aside_bytes_max_(threads > 1 ? kAsideBytesMax : 0),
        peers_(mesh.partitions()) {
    mesh.on_record(kind, [this, is_early = std::move(is_early)](PartitionId peer, auto& in) {
      take_block(peer, in, is_early && is_early(in));
    });
  }

  // While no other thread reads the mesh.
  void admit_early() {
    for (Lane* lane : std::exchange(early_, {})) {
      const Bytes blocks = std::exchange(lane->early, {});
      lane->aside += blocks;
      list(*lane, blocks.size());
    }
  }

  // Reads all that has come from the peer, or waits for the threads that are doing so. From any thread.
  void catch_up(PartitionId peer) {
    std::unique_lock listing(listing_);
    const std::span<const std::unique_ptr<Lane>> lanes = peers_[peer];
    listing.unlock();
    for (const auto& lane : lanes) {
      const std::lock_guard lock(lane->mutex);
      lane->catch_up();
    }
  }

  bool has_unlisted() {
    const std::lock_guard listing(listing_);
    return !listed_.empty();
  }

  // Lists the lanes to which something has come since the last call. From the partition's thread.
  void list_arrivals() {
    const std::lock_guard listing(listing_);
    arrivals_.swap(listed_);
    listed_.clear();
    for (Lane* lane : arrivals_) lane->is_listed = false;
    arrived_bytes_ = std::exchange(listed_bytes_, 0);
  }

  // Into how many parts those are best divided among threads.
  size_t parts() const {
    const bool is_shared = aside_bytes_max_ > 0 && arrived_bytes_ >= kSharedBytesMin;
    return is_shared ? arrivals_.size() : std::min<size_t>(arrivals_.size(), 1);
  }

  // Reads the rest of each lane of one part, from any thread, and then gives its reader to `use`.
  void read_part(size_t part, const auto& use) {
    for (size_t i = part, step = parts(); i < arrivals_.size(); i += step) {
      const std::lock_guard lock(arrivals_[i]->mutex);
      arrivals_[i]->catch_up();
      use(*arrivals_[i]->reader);
    }
  }

 private:
  // A larger block is mostly fresh bytes, which are decoded as quickly as they are copied.
  static constexpr size_t kAsideBytesMax = 16 << 10;

  // Fewer are done sooner than other threads could help.
  static constexpr size_t kSharedBytesMin = 1000;

  struct alignas(64) Lane {
    void catch_up() {
      read(aside);
      aside.clear();
    }

    // A failure stays, or another thread might wait for ever for what came after it.
    void read(ByteView records) try {
      if (failure) std::rethrow_exception(failure);
      for (transport::CompactReader in(records); !in.empty();) reader->read(in);
    } catch (const transport::WireError& error) {
      failure = std::make_exception_ptr(transport::PeerLost(peer, error.what()));
      std::rethrow_exception(failure);
    }

    SpinLock mutex;
    PartitionId peer = 0;
    bool is_listed = false;
    Bytes aside, early;
    std::exception_ptr failure;
    std::optional<Reader> reader;  // made at first use
  };

  // A lane is listed only once it has the block, so that none is left unread.
  void take_block(PartitionId peer, transport::CompactReader& in, bool is_early) {
    const uint32_t count = in.number_below(LaneId::kCountMax) + 1;
    const uint32_t index = count > 1 ? in.number_below(count) : 0;
    const ByteView block = in.bytes();
    Lane& lane = find(peer, {index, count});
    {
      const std::lock_guard lock(lane.mutex);
      if (!lane.reader) lane.reader.emplace(make_reader_(peer, count));
      if (is_early) {
        const std::lock_guard listing(listing_);
        if (lane.early.empty()) early_.push_back(&lane);
        lane.early.append(block);
        return;
      }
      if (block.size() <= aside_bytes_max_) {
        lane.aside.append(block);
      } else {
        lane.catch_up();
        lane.read(block);
      }
    }
    list(lane, block.size());
  }

  void list(Lane& lane, size_t bytes) {
    const std::lock_guard listing(listing_);
    if (!std::exchange(lane.is_listed, true)) listed_.push_back(&lane);
    listed_bytes_ += bytes;
  }

  // Only the reader of a peer's records makes its lanes.
  Lane& find(PartitionId peer, LaneId id) {
    std::vector<std::unique_ptr<Lane>>& lanes = peers_[peer];
    if (lanes.empty()) {
      const std::lock_guard listing(listing_);
      lanes.resize(id.count);
      for (auto& lane : lanes) (lane = std::make_unique<Lane>())->peer = peer;
    }
    transport::CompactReader::require(id.count == lanes.size());
    return *lanes[id.index];
  }

  MakeReader make_reader_;
  size_t aside_bytes_max_;  // a lone thread reads at once, while it waits for the round
  std::vector<Lane*> arrivals_;
  size_t arrived_bytes_ = 0;

  SpinLock listing_;  // guards the rest, and each lane's `is_listed`
  std::vector<std::vector<std::unique_ptr<Lane>>> peers_;
  std::vector<Lane*> listed_, early_;
  size_t listed_bytes_ = 0;
};

}  // namespace slowlight::window
