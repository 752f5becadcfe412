// Tells a disk that hangs from one that is slow. Heartbeats cannot, since they do not depend on the work.
//
// A LocalDisk moves a few megabytes at most in one call, so on a slow disk calls still return. A hang may
// also catch only those who go round it, such as a guest that reads a file. So an idle disk is given a small
// write.
#pragma once

#include "cluster/net/event_loop.hpp"
#include "cluster/store/local_disk.hpp"

namespace slowlight {

class DiskWatch {
 public:
  // `disk` outlives it.
  DiskWatch(asio::io_context& io, LocalDisk& disk) : disk_(disk), prober_(io) {}

  void tick(WallDuration elapsed, WallDuration failure_timeout);

  // In place of tick(), for an output disk. Nothing can stand in for that, so it is waited for as long as
  // missing workers would be. The threads that it holds cannot be ended but with the process, which is as
  // safe as a power cut.
  void wait_or_exit(WallDuration elapsed, const RunPolicy& policy,
                    const std::function<void(const std::string&)>& notify, const std::string& how_to_go_on);
  // The user has asked for an end, so wait_or_exit() exits as soon as the disk hangs.
  void stop_waiting() { is_unwanted_ = true; }

  // For how long one call has been the oldest under way.
  WallDuration stalled() const { return stalled_; }
  bool hangs() const { return stalled_ > patience_; }
  std::string complaint() const;

 private:
  LocalDisk& disk_;
  LocalDisk::Calls calls_;
  WallDuration patience_{};
  WallDuration stalled_{};
  WallDuration idle_{};
  WallDuration hung_{};
  bool is_unwanted_ = false;
  JobThread prober_;
};

}  // namespace slowlight
