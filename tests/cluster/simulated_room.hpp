// RoomWait for a simulated machine. A job that may have to wait in the middle runs on a stack of its own.
#pragma once

#include "base/room_wait.hpp"
#include "cluster/simulated_disk.hpp"

namespace slowlight {

class SimulatedRoom final : public WaitingWrites {
 public:
  // It serves the disk until abandon().
  explicit SimulatedRoom(SimulatedDisk& disk);

  std::string complaint() const override { return jobs_.empty() ? "" : "the disk is full"; }
  uint64_t refusals() const override { return refusals_; }
  uint64_t successes() const override { return successes_; }
  void let_writes_wait(bool may_wait) override { may_wait_ = may_wait; }

  // Begins the queue's first job, or goes on with it. Returns whether it has ended, or throws what it threw.
  bool advance(size_t queue, const std::function<void()>& work);

  // Its process has died, so the jobs that wait end without another change to the disk.
  void abandon();

 private:
  class Job;

  SimulatedDisk& disk_;
  bool may_wait_ = false;
  uint64_t refusals_ = 0;
  uint64_t successes_ = 0;
  std::map<size_t, std::shared_ptr<Job>> jobs_;  // by queue
  Job* running_ = nullptr;
};

}  // namespace slowlight
