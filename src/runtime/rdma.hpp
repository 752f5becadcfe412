// All that the rest of the runtime knows of a host's RDMA devices. HostCommon::rdma is null if it has none.
//
// The devices read and write registered memory at their own times. Those accesses are *quiet* events: they
// wake no thread and end no spell of polling.
#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "contract/registers.hpp"
#include "runtime/kernel.hpp"

namespace slowlight::runtime {

struct Mapping;

struct Builtin;
struct Node;

class Rdma {
 public:
  virtual void begin_activation() = 0;
  virtual void end_activation() = 0;

  // Before a guest runs: the first once its thread is chosen, the second once its real process has the turn.
  virtual void make_due_accesses() = 0;
  virtual void catch_up() = 0;

  // The running thread is its process's last, and exits or execs. Blocks until all that was accepted is
  // stored.
  virtual void stop_space() = 0;

  // These addresses of the running process are about to lose their pages, or else all are.
  virtual void keep_pages(uint64_t begin, uint64_t end) = 0;
  virtual void forget_space() = 0;

  // Likewise a file, from that page on.
  virtual void keep_pages(const Node& file, uint64_t offset) = 0;

  // Whether a key has any of these private pages of the running process.
  virtual bool pins_any(uint64_t begin, uint64_t end) const = 0;

  // These pages of the running process get other addresses.
  virtual void move_pages(uint64_t begin, uint64_t end, uint64_t destination) = 0;

  // Private pages of the running process are about to become this mapping, or have been it: see
  // memory/lent_pages.hpp. Their keys follow them.
  virtual void lend_pages(const Mapping& lent) = 0;
  virtual void take_back_pages(const Mapping& lent) = 0;

  // After a crash, with no process left: forgets all that the connection manager knows.
  virtual void wipe() = 0;

  // The ports' counters begin anew.
  virtual void reset_counts() = 0;

  // What lies in /dev/infiniband and /sys.
  virtual std::span<const Builtin> files() const = 0;

  // ---- For proving that a loop only waits. Its proof tells of all the memory that it uses.

  virtual void begin_watch() = 0;
  virtual void watch(uint64_t address, size_t bytes) = 0;

  // Whether a device can reach any of that, and whether one has.
  virtual bool watches_any() const = 0;
  virtual bool has_touched_watched() const = 0;

  // How many of Host::happenings were only quiet events.
  virtual uint64_t quiet_happenings() const = 0;

  // While this is set, no quiet event but an access to that memory counts as an event at all. The others
  // happen without the clock, so the thread must do nothing but its loop until the next event.
  virtual void await_only_watched(bool only) = 0;

  // If the call in these registers polls a completion queue: where it stores a word of 0 if that is empty.
  struct Poll {
    uint64_t answer;
    const void* queue;
  };
  virtual std::optional<Poll> poll_in(const contract::Registers& registers) = 0;

 protected:
  ~Rdma() = default;
};

Rdma& start_rdma();

// For a scope, on any host. See Rdma::await_only_watched.
class OnlyWatchedAccesses {
 public:
  OnlyWatchedAccesses() { set(true); }
  OnlyWatchedAccesses(const OnlyWatchedAccesses&) = delete;
  ~OnlyWatchedAccesses() { set(false); }

 private:
  static void set(bool only) {
    if (Rdma* rdma = current.host->rdma) rdma->await_only_watched(only);
  }
};

}  // namespace slowlight::runtime
