// A worker's hosts, as the engine sees them: packets in, packets out, and a horizon.
//
// Each host is a block of shared memory (contract/port.hpp) and a part of a real process, or a few whole ones
// (pack.hpp). A thread of the engine runs a batch of hosts on its own core: it wakes their processes, and is
// woken when they have paused. So batches should be large and steady: a rack, or all that is ready.
//
// A guest's failure is an event of the experiment, and is returned. The machine's failure (no memory, no
// process ids, a process killed from outside, files out of reach) is thrown as Error, and the pool is then
// good only to be destroyed.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/bytes.hpp"
#include "base/error.hpp"
#include "base/ids.hpp"
#include "base/pages.hpp"
#include "base/time.hpp"
#include "contract/file_request.hpp"
#include "rdma/cable.hpp"
#include "results/records.hpp"

namespace slowlight {
struct Experiment;
class FileCache;
class Topology;
class Traffic;
}  // namespace slowlight

namespace slowlight::supervisor {

// Names a departed packet's bytes among those of its sender.
using BodyHandle = uint32_t;

using Body = rdma::Body;
using Delivery = rdma::Arrival;
using Sent = rdma::Departure;

// With RDMA, packets of different NICs may be out of order, and brief, unless the host is in
// `trace.arrivals`.
struct Activation {
  HostId host = 0;
  VirtualTime horizon;                 // not below the host's last
  std::span<const Delivery> arrivals;  // any number: all from its last horizon to this one, in order

  // Results.
  std::span<const Sent> departures;  // in order; they last until this thread's next run()
  VirtualTime wake;                  // its next work if nothing arrives: not before the horizon, or kNever
};

struct HostFailure {
  VirtualTime time;
  HostId host = 0;
  std::string reason;     // one line, which names the host
  std::string backtrace;  // may be empty

  void serialize(auto& archive) { archive(time, host, reason, backtrace); }
};

// What decides the end of a run, over this pool's hosts. No part depends on horizons.
struct HostsStatus {
  uint64_t programs_alive = 0;     // processes that run, and programs yet to start
  uint64_t flows_outstanding = 0;  // that these hosts are still to report
  VirtualTime last_report;         // when a flow was last reported
  VirtualTime last_activity;       // the latest of the hosts' clocks
  VirtualTime last_exit;           // of a process
  VirtualTime first_failure = kNever;
};

// If set, answers each DebugEvent (contract/debug_event.hpp) while the real process that sent it waits.
using Debugger = std::function<Bytes(ByteView event, pid_t process)>;

// Why a checkpoint cannot be taken.
class NoCheckpoint : public Error {
 public:
  using Error::Error;
};

class HostPool {
 public:
  struct Options {
    std::vector<HostId> hosts;      // those of this partition
    unsigned threads = 1;           // how many will call run()
    std::span<const Bytes> images;  // to go on from a checkpoint: one for each of `hosts`
    PageReader* pages = nullptr;    // and what they refer to
    Debugger debugger;
    bool is_replay = false;                       // so every host counts as one of `trace.arrivals`
    bool debugs_calls = true;                     // or else it hears only of long turns
    std::vector<contract::BlobId> programs;       // that hosts will run: fetched while they start
    const std::atomic<bool>* given_up = nullptr;  // once it is set, a call that waits for a host throws
    VirtualTime passed_until;  // some machine has got this far, so the watchdog is more patient before it
    unsigned peers = 0;        // other workers, whose connections take descriptors too
  };

  // Kills the hosts' processes and waits for them. They also die if this process is killed.
  virtual ~HostPool() = default;

  // ---- From the engine's threads, at once. A host is in one batch at a time, and may change threads.

  // Runs each host to its horizon. `thread` is the caller's number, below Options::threads. If it was pinned
  // at its first call, the hosts run on whichever core it has. The arrivals' bodies are not needed
  // afterwards. A host that has failed takes its arrivals and does nothing.
  virtual void run(unsigned thread, std::span<Activation> batch) = 0;

  // If another thread's run() waits for the host, moves the host's processes to the caller's core.
  virtual void attract(HostId /*host*/) {}

  // As after the host's last activation; a new host's is time zero.
  virtual VirtualTime wake(HostId host) const = 0;

  // A departed packet. It stays until it is released, once. A restored pool holds none.
  virtual Body body(HostId sender, BodyHandle handle) const = 0;
  virtual void release(HostId sender, BodyHandle handle) = 0;

  // Covers at least every run() that has returned. Its cost follows the threads, not the hosts.
  virtual HostsStatus status() const = 0;

  // The least by time and then host.
  virtual std::optional<HostFailure> failure() const = 0;

  // Adds one of a switch, which has its node's number for `host`.
  virtual void fail(const HostFailure& failure) = 0;

  // ---- While no run() is in progress. These use all threads' cores by themselves.

  // Ends the run at `end`, which no horizon has passed: programs get SIGTERM, and each host runs alone for
  // its grace (contract::Port). Their output counts. What they send goes nowhere and is not counted, and no
  // exit is a failure.
  virtual void finish(VirtualTime end) = 0;

  // Adds the epoch's host totals, drops, file operations, completions, unsupported calls.
  virtual void close_epoch(Segment& segment) = 0;

  // Puts the memory of each of `hosts` into `pages`, and gives its image with its index among them, from
  // several threads at once. Follows close_epoch(). Throws NoCheckpoint, after which the hosts can go on.
  using TakeImage = std::function<void(size_t index, Bytes image)>;
  virtual void checkpoint(std::span<const HostId> hosts, PageStore& pages, const TakeImage& take) = 0;

  // If so, that throws only for a process that has been killed from outside.
  virtual bool can_checkpoint() const { return true; }

  // Makes `hosts` its own: ends those that are not among them, and starts those that it lacks from their
  // `images`. The others go on undisturbed. All bodies have been released. `traffic` replaces the last.
  virtual void change_hosts(std::span<const HostId> hosts, std::span<const Bytes> images, PageReader& pages,
                            const Traffic* traffic) = 0;

  // Begins to kill the processes and free the hosts' memory, in the background. The pool is then good only to
  // be destroyed.
  virtual void dismiss() {}

  // ---- From any thread.

  // Used by the hosts' processes so far.
  virtual double cpu_seconds() const = 0;

  // An estimate from a few hosts, with their page tables and their share of common pages.
  virtual uint64_t memory_bytes() const { return 0; }

  // The living processes, but for the first of each pack.
  virtual uint64_t forks() const { return 0; }
};

// Makes the hosts' processes; their programs are loaded when they first run. `traffic` is null if the
// experiment has none. The arguments outlive the pool. Throws InputError if the machine is unfit.
std::unique_ptr<HostPool> start_hosts(const Experiment& experiment, const Topology& topology,
                                      const Traffic* traffic, FileCache& files,
                                      const HostPool::Options& options);

}  // namespace slowlight::supervisor
