// The exchange that ends each window, without I/O. It merges every partition's Share, and tells each
// partition when it has all the data that the others sent it in that round, with no frame to a peer that
// needs none.
//
// Connections keep order, so a message of the schedule vouches for the data that went before it. Data for any
// other peer is followed by a mark, and the schedule's messages carry the count of marks to that peer.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "sync/window/schedule.hpp"
#include "sync/window/share.hpp"
#include "transport/compact.hpp"

namespace slowlight::window {

struct Notice {
  static constexpr uint8_t kMark = 0xff;

  uint32_t round = 0;
  uint8_t step = kMark;  // of the schedule; a mark has no share and no marks
  PartitionId last = 0;  // the partition that it had to wait for: its sender, or one before that
  Share share;
  std::vector<std::pair<PartitionId, uint32_t>> marks;  // how many are on their way to each of these

  void write(Bytes& out) const;
  static Notice read(transport::CompactReader& in);
};

class Reduction {
 public:
  struct Message {
    PartitionId peer;
    Notice notice;
  };

  Reduction(PartitionId self, uint32_t partitions);

  // Data has been written to this peer that it must have before it finishes the round that is posted next.
  // `schedule` is that round's.
  void sent_data(const Schedule& schedule, PartitionId peer);

  // Starts a round, once the last has finished. All partitions give schedules of the same shape, which must
  // last until it has finished.
  void post(const Schedule& schedule, const Share& share);

  // Throws WireError if the notice cannot be of this run.
  // `is_awaited` is false if it may have lain here unread, and so has held nobody up.
  void receive(PartitionId from, const Notice& notice, bool is_awaited = false);

  // What to send now, in order and after all data written so far. Look after each call above.
  std::vector<Message> take_messages() { return std::exchange(messages_, {}); }

  // The merged share of the round, once it has finished.
  std::optional<Share> finish();

  // Whom that round waited for last, traced back through those that passed its share on. It may be this one.
  PartitionId last() const { return last_; }

  // Once a peer has gone on to the next round, all have posted this one. Then: those that its step still
  // awaits, if they are few. Where many are, the delay is this machine's own.
  std::vector<PartitionId> stragglers() const;

  // If there are some: the first peer that went on. It has heard from them, and is heard here.
  PartitionId leader() const { return rounds_[(finished_ + 1) % rounds_.size()].senders.front(); }

  uint32_t unfinished() const { return posted_ - finished_; }

 private:
  static constexpr size_t kStepsMax = 24;

  struct Round {
    const Schedule* schedule = nullptr;  // null until posted
    Share share;
    size_t step = 0;  // the first that has not been heard out
    std::array<uint32_t, kStepsMax> heard{};
    std::vector<PartitionId> senders;  // of all notices so far
    std::vector<uint32_t> marks_due;   // by partition: counts that have come this far
    uint32_t marks_seen = 0;
  };

  Round& round(uint32_t number) { return rounds_[number % rounds_.size()]; }
  void send_step(uint32_t number);
  void advance(uint32_t number);

  PartitionId self_;
  uint32_t partitions_;
  PartitionId last_ = self_;
  uint32_t posted_ = 0;
  uint32_t finished_ = 0;
  std::array<Round, 2> rounds_;  // a peer that has finished a round may be heard from in the next
  std::vector<Message> messages_;
};

}  // namespace slowlight::window
