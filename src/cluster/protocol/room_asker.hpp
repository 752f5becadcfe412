// Lets a worker's writes wait for room, if its state lies on the output folder's disk and that is full.
//
// Nothing tells which machines share a file system or a quota. So a write that finds no room keeps what it
// has taken and waits, while the coordinator tries its own disk. If that is full too, the run is frozen. If
// it has room and the write still finds none, the disk is this machine's own, and the write fails.
#pragma once

#include "base/room_wait.hpp"
#include "cluster/protocol/messages.hpp"

namespace slowlight {

class RoomAsker {
 public:
  // Writes wait only while the worker has a partition. Returns whether the coordinator is to be asked.
  bool update(WaitingWrites& writes, Incarnation at_work_for);
  void on_answer(const WaitingWrites& writes, const message::RoomChecked& answer);

 private:
  Incarnation incarnation_;
  bool has_asked_ = false;  // and has no answer yet
  uint64_t refusals_ = 0;   // at the last answer
  uint64_t successes_ = 0;  // at the last update
  uint32_t denials_ = 0;    // answers in a row, during this wait, that the output disk was not full
};

}  // namespace slowlight
