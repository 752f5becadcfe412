// The worker's side of one host: it fills the port before an activation, then checks and empties it.
//
// Every value is read from the port once, into the worker's own memory, and checked there. What makes no
// sense fails the run by the host's name. Packets are checked in host_packets.hpp, requests are answered in
// host_requests.hpp, and the ends of programs are judged in host_ends.hpp.
#pragma once

#include <bit>
#include <span>
#include <utility>
#include <vector>

#include "supervisor/context.hpp"
#include "supervisor/host_doze.hpp"
#include "supervisor/host_goodput.hpp"
#include "supervisor/host_packets.hpp"
#include "supervisor/host_rdma.hpp"
#include "supervisor/output.hpp"
#include "supervisor/pool_trimmer.hpp"
#include "supervisor/process/block.hpp"

namespace slowlight::supervisor {

// One thread at a time uses it, but any may call body() and release().
class Host {
 public:
  // What the watchdog has seen of this host.
  struct Watch {
    VirtualTime clock = kNever;
    uint32_t traps = 0, slices = 0;
    double cpu_s = 0;      // used by its programs since the clock first showed that
    double counted_s = 0;  // likewise, but while the runtime counted their instructions
    VirtualTime
        computing_since;  // on several cores a computation moves the clock, and counted_s outlasts that
    double fired_cpu_s = 0;
    unsigned looks_asleep = 0;
    bool fired = false;
  };

  Host(Context& context, HostId id, Block block);

  // For a new host. A restored one is deserialized instead.
  void configure();
  void report_to(Progress& progress) const;

  void join(Pack& pack) { pack_ = &pack; }
  void note_process(uint32_t slot, pid_t pid) { port_.processes[slot].pid = first_pid_ = pid; }

  // Nearly all that a batch touches is cold. These start the misses of each step for all its hosts at once.
  void prefetch() const;
  void prefetch_port(std::span<const Delivery> arrivals) const {
    packets_.prefetch_arrivals(arrivals);
    if (doze_) doze_->prefetch();
  }
  void prefetch_departures() const { packets_.prefetch_departures(); }

  // False, with nothing done, unless it can be left asleep up to the horizon.
  bool doze(std::span<const Delivery> arrivals, VirtualTime horizon, const Staging& staging,
            std::vector<Sent>& departures) {
    return doze_ && pass_asleep(arrivals, horizon, staging, departures);
  }

  // Goes as far as arrivals fit and its NICs keep their rates. False if the host need not run for that.
  bool stage(std::span<const Delivery>& arrivals, VirtualTime horizon, Staging& staging);

  // Makes the next activation the last.
  void terminate_at(VirtualTime end);

  // Before its pack is rung, which may start it from here on.
  void prepare(contract::Command command) {
    port_.command = command;
    port_.listener = 0;
    std::atomic_ref(port_.state).store(contract::Port::kDue, std::memory_order_release);
  }

  // Before a process is made for it.
  void expect_process() { port_.state = contract::Port::kRunning; }

  bool is_running() const { return std::atomic_ref(port_.state).load() != contract::Port::kPaused; }
  bool waits_in_line() const { return std::atomic_ref(port_.state).load() == contract::Port::kDue; }

  // After a pause.
  bool wants_to_leave() const { return port_.pause == contract::Pause::kLeave; }

  // Has its next pause ring this thread's doorbell. Ask is_running() afterwards: it may have paused already.
  void listen(unsigned thread) { std::atomic_ref(port_.listener).store(thread + 1); }

  // After a pause: empties the lists, and answers. True if the activation is over.
  bool collect(std::vector<Sent>& departures);

  // The host runs no more. `reason` names it.
  void fail(std::string reason, std::string backtrace = {});

  // It runs no more, through the fault of another in its pack.
  void abandon();

  // Between activations. Now and then gives the system back the transmit buffers that a past burst needed.
  void trim_pool() { trimmer_.trim_if_due(packets_.handled(), block_, context_.pool); }

  void close_epoch(Segment& segment);

  // The living processes, by slot.
  std::vector<std::pair<uint32_t, pid_t>> processes() const;

  // As the port names it, unchecked, and also the first process.
  std::vector<pid_t> claimed_pids() const;

  HostId id() const { return id_; }
  Pack& pack() const { return *pack_; }  // changes only while that is locked
  const Block& block() const { return block_; }
  VirtualTime wake() const { return wake_; }
  VirtualTime wake_with_nics() const { return rdma_ ? std::min(wake_, rdma_->wake()) : wake_; }
  VirtualTime clock() const { return rdma_ ? std::max(clock_, rdma_->last_activity()) : clock_; }
  void prefetch_for_nics() const { prefetch_line(&wake_), prefetch_line(&rdma_); }
  HostRdma* rdma() const { return rdma_.get(); }  // may be null
  VirtualTime horizon() const { return interval_.horizon; }
  bool has_failed() const { return failed_; }
  bool has_programs() const { return programs_alive_ != 0; }

  void serialize(auto& archive) {
    archive(packets_, interval_.horizon, wake_, clock_, programs_alive_, output_);
    if (rdma_) archive(*rdma_);
    if (doze_) archive(*doze_);
  }

  unsigned runner = 0;  // where it last ran, or should first run
  Watch watch;

 private:
  // The NICs serve the host through the grace too.
  Interval nics_interval() const { return {interval_.start, interval_.horizon}; }
  VirtualTime horizon_of_rates(VirtualTime first_arrival, VirtualTime horizon);
  bool pass_asleep(std::span<const Delivery> arrivals, VirtualTime horizon, const Staging& staging,
                   std::vector<Sent>& departures);
  Segment close_nics_epoch();
  bool take_lists(std::vector<Sent>& departures);
  bool take_journal(ByteView journal);
  void end_activation();
  bool serve(contract::Pause pause);
  void judge(contract::Pause pause, ByteView message);
  bool fail_overwritten(std::string_view what);
  void fail_at(VirtualTime time, std::string reason, std::string backtrace);

  Context& context_;
  Block block_;
  contract::Port& port_;
  std::atomic<Pack*> pack_ = nullptr;
  HostId id_;
  Interval interval_;
  VirtualTime wake_;
  VirtualTime clock_;  // when it last did something
  PoolTrimmer trimmer_;
  uint32_t programs_alive_ = 0;
  bool failed_ = false;
  pid_t first_pid_ = 0;
  std::unique_ptr<HostRdma> rdma_;
  HostPackets packets_;
  std::optional<HostDoze> doze_;
  HostGoodput goodput_;
  HostOutput output_;
  std::unique_ptr<Segment> nics_last_epoch_;  // closed at the run's end, so that nothing later counts
};

}  // namespace slowlight::supervisor
