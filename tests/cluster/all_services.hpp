// Lets one class of a test give a coordinator all that it needs.
#pragma once

#include "cluster/protocol/run_services.hpp"
#include "cluster/protocol/worker_pool.hpp"

namespace slowlight {

struct AllServices : RunLog, Partitioner, InputSource, ResultSink, WorkerDisks {
  RunServices services() { return {*this, *this, *this, *this, *this}; }
};

// A base, so that it is made before a RunCourse.
struct OwnPool {
  WorkerPool own_pool;
};

// All services, doing nothing.
class NoServices : public AllServices {
  Division divide(std::span<const MachineInfo>) override { return {}; }
  placement::Remedy review(VirtualTime, VirtualTime, std::span<const EpochCosts>, const Prospects&) override {
    return {};
  }
  void note_costs(EpochNumber, VirtualTime, VirtualTime, std::span<const EpochCosts>) override {}
  void notify(const std::string&) override {}
  Bytes inputs_for_workers() override { return {}; }
  Pins take_new_pins() override { return {}; }
  void publish(const Manifest&, std::span<const Bytes>) override {}
  void record_crash(const supervisor::HostFailure&, const Segment&, const Pins&) override {}
  Bytes answer(ByteView) override { return {}; }
  std::unique_ptr<ReadableDisk> reach(const std::string&, const std::atomic<bool>&) override { return {}; }
};

}  // namespace slowlight
