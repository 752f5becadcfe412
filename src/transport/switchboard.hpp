// Shares one Carrier between all the partitions and the team: those that are at work. On the team's carrier
// its members are numbered from zero, so nothing above it knows of those that sit out.
//
// Each frame ends in the number of its team. One for a team that this partition has yet to join waits here,
// and one for a team that is no more is dropped.
#pragma once

#include <memory>
#include <mutex>
#include <vector>

#include "transport/carrier.hpp"

namespace slowlight::transport {

class Switchboard {
 public:
  // The carrier outlives it.
  Switchboard(Carrier& carrier, uint32_t partitions);
  ~Switchboard();

  Carrier& everybody();

  // On all partitions in the same order, while no other thread reads. It ends the last team's carrier.
  // `members` are ascending.
  Carrier& form_team(std::vector<PartitionId> members);

  // On a member, once that carrier has its reader and before any wait: hands over the frames that came early.
  void catch_up();

 private:
  class Circle;
  struct EarlyFrame {
    PartitionId from;
    Bytes content;
  };

  void on_frame(PartitionId from, ByteView content);

  Carrier& carrier_;
  std::unique_ptr<Circle> everybody_, team_;
  uint32_t teams_ = 0;
  std::mutex mutex_;  // guards the next
  std::vector<EarlyFrame> early_;
};

}  // namespace slowlight::transport
