// The worker's side of one host: it fills the port before an activation, then checks and empties it.
//
// Every value is read from the port once, into the worker's own memory, and checked there. What makes no
// sense fails the run by the host's name.
#pragma once

#include <bit>
#include <span>
#include <utility>
#include <vector>

#include "supervisor/arrival_hash.hpp"
#include "supervisor/context.hpp"
#include "supervisor/output.hpp"
#include "supervisor/pool_trimmer.hpp"
#include "supervisor/process/block.hpp"

namespace slowlight::supervisor {

// What is left of a thread's staging area.
struct Staging {
  // The most that one activation takes.
  static constexpr uint32_t kHostBytesMax = 320 << 10;

  char* all;  // the areas of all threads
  uint32_t offset;
  std::span<const Delivery> upcoming;  // for the host that is staged next
};

// One thread at a time uses it, but any may call body() and release().
class Host {
 public:
  // What the watchdog has seen of this host.
  struct Watch {
    VirtualTime clock = kNever;
    uint64_t traps = 0;
    double cpu_s = 0;  // used by its programs since the clock first showed that
    double fired_cpu_s = 0;
    double search_in_s = 0;  // the CPU time that is left until the next search for a spin
    unsigned looks_asleep = 0;
    bool fired = false;
  };

  Host(Context& context, HostId id, Block block);

  // For a new host. A restored one is deserialized instead.
  void configure();
  void report_to(Progress& progress) const;

  void join(Pack& pack) {
    pack_ = &pack;
    has_shared_ |= pack.hosts.size() > 1;
  }
  void note_process(uint32_t slot, pid_t pid) { port_.processes[slot].pid = first_pid_ = pid; }

  // Nearly all that a batch touches is cold. These start the misses of each step for all its hosts at once.
  void prefetch() const;
  void prefetch_port(std::span<const Delivery> arrivals) const;
  void prefetch_departures() const;

  // Takes as many arrivals as fit, and sets the horizon to match. False if the host need not run for that.
  bool stage(std::span<const Delivery>& arrivals, VirtualTime horizon, Staging& staging);

  // Makes the next activation the last.
  void terminate_at(VirtualTime end) { end_ = end; }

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

  // What its stack has dropped since the last call. No epoch may end between.
  std::span<const Drop> take_fresh_drops() {
    return fresh_drops_ == 0 ? std::span<const Drop>{} : output_.drops().last(std::exchange(fresh_drops_, 0));
  }

  std::vector<KeptArrival> take_kept() { return std::exchange(kept_, {}); }
  VirtualTime unjudged_from() const;

  // The host runs no more. `reason` names it. Damaged memory can bring a crash about, and hardly an exit.
  enum class Fault : uint8_t { kCrash, kOther };
  void fail(Fault fault, std::string reason, std::string backtrace = {});

  // It runs no more, through the fault of another in its pack.
  void abandon();

  // Between activations. Now and then gives the system back the transmit buffers that a past burst needed.
  void trim_pool() { trimmer_.trim_if_due(sent_ + delivered_, block_, context_.pool); }

  void close_epoch(Segment& segment);

  // The living processes, by slot.
  std::vector<std::pair<uint32_t, pid_t>> processes() const;

  // As the port names it, unchecked, and also the first process.
  std::vector<pid_t> claimed_pids() const;

  HostId id() const { return id_; }
  Pack& pack() const { return *pack_; }  // changes only while that is locked
  const Block& block() const { return block_; }
  VirtualTime wake() const { return wake_; }
  VirtualTime clock() const { return clock_; }
  VirtualTime horizon() const { return horizon_; }
  bool has_failed() const { return failed_; }
  bool has_programs() const { return programs_alive_ != 0; }

  void serialize(auto& archive) {
    archive(arrivals_hash_, horizon_, wake_, clock_, nic_free_, programs_alive_);
    archive(sent_, delivered_, bytes_delivered_, output_, has_shared_);
  }

  unsigned runner = 0;  // where it last ran, or should first run
  Watch watch;

 private:
  bool take_lists(std::vector<Sent>& departures);
  bool take(const contract::Departure& departure, std::vector<Sent>& departures);
  bool take(const contract::HostDrop& drop);
  bool take_journal(ByteView journal);
  bool take_last_journal(contract::Trial trial, ByteView journal);  // one after the run's end
  uint64_t payload_delivered_by(VirtualTime time) const;
  void end_activation();
  bool serve(contract::Pause pause);
  Bytes serve_patch(ByteView request);
  void judge(contract::Pause pause, ByteView message);
  bool fail_overwritten(std::string_view what);
  void fail_at(VirtualTime time, Fault fault, std::string reason, std::string backtrace);

  ArrivalHash arrivals_hash_;
  Context& context_;
  Block block_;
  contract::Port& port_;
  std::atomic<Pack*> pack_ = nullptr;
  HostId id_;
  Rate link_rate_;
  VirtualTime start_;  // of the activation in progress: the horizon before
  VirtualTime horizon_;
  VirtualTime wake_;
  VirtualTime clock_;     // when it last did something
  VirtualTime nic_free_;  // when its last packet had left
  VirtualTime end_ = kNever;
  uint64_t sent_ = 0;
  uint64_t delivered_ = 0;
  uint64_t bytes_delivered_ = 0;
  std::span<const Delivery> staged_;  // for the activation in progress
  PoolTrimmer trimmer_;
  uint32_t programs_alive_ = 0;
  uint32_t fresh_drops_ = 0;
  std::vector<KeptArrival> kept_;  // in the present activation
  uint32_t first_seq_;
  bool failed_ = false;
  bool has_shared_ = false;  // a process, at any time since zero
  pid_t first_pid_ = 0;
  HostOutput output_;
  bool on_trial_ = false;  // see contract::Trial
  Bytes held_journal_;
};

}  // namespace slowlight::supervisor
