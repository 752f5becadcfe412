// What all the hosts of one pool share.
#pragma once

#include <atomic>
#include <deque>
#include <mutex>

#include "contract/transmit_pool.hpp"
#include "experiment/experiment.hpp"
#include "fabric/fault_plan.hpp"
#include "files/file_cache.hpp"
#include "rdma/common.hpp"
#include "results/file_asks.hpp"
#include "results/periods.hpp"
#include "supervisor/host_pool.hpp"
#include "supervisor/pack.hpp"
#include "supervisor/process/process_group.hpp"
#include "supervisor/spilled_bodies.hpp"
#include "supervisor/translation_cache.hpp"

namespace slowlight::supervisor {

// Safe to use from any thread.
class Progress {
 public:
  void add_programs(int64_t change, VirtualTime last_exit) {
    raise(last_exit_, last_exit);
    programs_alive_ += change;
  }

  // Before the hosts report afresh.
  void forget_counts() { programs_alive_ = flows_outstanding_ = 0; }

  void add_flows_due(uint64_t flows) { flows_outstanding_ += flows; }

  void flows_reported(uint64_t flows, VirtualTime time) {
    raise(last_report_, time);
    flows_outstanding_ -= flows;
  }

  void fail(const HostFailure& failure) {
    const std::lock_guard lock(mutex_);
    if (failure_ && std::pair(failure_->time, failure_->host) < std::pair(failure.time, failure.host)) return;
    failure_ = failure;
    first_failure_ = failure.time;
  }

  std::optional<HostFailure> failure() const {
    const std::lock_guard lock(mutex_);
    return failure_;
  }

  // Without `last_activity`. Whoever sees a flow as reported also sees the time of that report, and
  // likewise for an exit.
  HostsStatus status() const {
    return {.programs_alive = programs_alive_,
            .flows_outstanding = flows_outstanding_,
            .last_report = last_report_,
            .last_exit = last_exit_,
            .first_failure = first_failure_};
  }

 private:
  static void raise(std::atomic<VirtualTime>& latest, VirtualTime time) {
    VirtualTime last = latest;
    while (last < time && !latest.compare_exchange_weak(last, time)) {
    }
  }

  std::atomic<uint64_t> programs_alive_ = 0;
  std::atomic<uint64_t> flows_outstanding_ = 0;
  std::atomic<VirtualTime> last_report_ = kTimeZero;
  std::atomic<VirtualTime> last_exit_ = kTimeZero;
  std::atomic<VirtualTime> first_failure_ = kNever;
  mutable std::mutex mutex_;
  std::optional<HostFailure> failure_;
};

// Null if the experiment's hosts have no RDMA.
std::unique_ptr<rdma::Common> make_rdma_common(const Experiment& experiment, const Topology& topology);

struct Context {
  const Experiment& experiment;
  const Topology& topology;
  const Traffic* traffic;
  FileCache& files;
  const Debugger debugger;
  const bool debugs_calls;
  const bool is_replay;
  const contract::PoolLayout pool;
  TranslationCache& translations;
  ProcessGroup processes;
  std::deque<Pack> packs;  // enough for each host to get its own
  const std::atomic<bool>* given_up;
  const VirtualTime passed_until;
  const Period load_period =
      traffic ? slowlight::load_period(experiment, topology).measured : Period{kNever, kNever};
  const FaultPlan faults{experiment.faults, topology, experiment.seed};
  const std::unique_ptr<rdma::Common> rdma = make_rdma_common(experiment, topology);
  std::atomic<size_t> packs_used = 0;
  SpilledBodies spilled;
  FileAsks file_asks;
  alignas(64) Progress progress;

  Pack& new_pack() { return packs[packs_used++]; }
};

}  // namespace slowlight::supervisor
