// Decides how far virtual time may go, and when an epoch and the run end. It performs no I/O, and sees only
// the merged shares, so every partition's copy makes the same decisions without another word between them.
//
// Each window runs from the global minimum (the floor) to at most one skew bound later (the cap). That is
// promise 2, and the jump over idle time comes with it. Under strict sync the bound is the lookahead, so a
// packet sent in one window is due in a later one. Under causal sync it is wider, and the engine's horizons
// keep order.
//
//   while (auto window = synchronizer.next_window()) {
//     run the elements to window->cap, and send what they made;
//     post synchronizer.share(...), and give the merged result to on_total();
//   }
#pragma once

#include <optional>

#include "results/epoch.hpp"
#include "sync/window/share.hpp"

namespace slowlight::window {

struct Window {
  VirtualTime floor;  // no unfinished work anywhere is earlier
  VirtualTime cap;    // do only what is earlier
};

class Synchronizer {
 public:
  struct Rules {
    VirtualTime stop;
    Duration skew_bound{};  // positive, and at most `settle`
    Duration settle{};      // see settle_time()
    bool has_traffic = false;
    bool never_rests = false;  // a host's kernel or a switch has timers, which go on for ever
    Duration receive_lag{};    // the longest that an arrival waits in a host for its stack
  };

  // `total` is the merged share of all partitions at `start`.
  Synchronizer(const Rules& rules, VirtualTime start, const Share& total);

  // The next epoch starts where the last ended.
  void begin_epoch(VirtualTime latest_end);

  // Nothing once the epoch's work is done. All partitions give the same `stride`, the most to gain, and the
  // same `limit` on the cap, which is beyond the floor and no earlier than any cap so far.
  std::optional<Window> next_window(Duration stride = Duration::max(), VirtualTime limit = kNever);

  // That of the next window, if there is one.
  std::optional<VirtualTime> next_floor() const {
    return total_.next < epoch_end() ? std::optional(total_.next) : std::nullopt;
  }

  // A partition's share after a window: `local`, and the packets that it sent in the window, which their
  // receivers' shares may lack. `earliest_sent` is the least of their times, or kNever.
  static Share share(Share local, VirtualTime earliest_sent);

  void on_total(const Share& total);

  // On all partitions alike: the epoch goes no further than the highest cap so far.
  void end_at_cap();
  VirtualTime cap() const { return cap_; }

  // Once next_window() has given nothing:
  VirtualTime epoch_end() const;
  Ending ending() const;
  VirtualTime latest_run_end() const { return run_end().time; }
  VirtualTime first_failure() const { return total_.first_failure; }

 private:
  struct End {
    VirtualTime time;
    Ending why;
  };
  End run_end() const;

  Rules rules_;
  Share total_;
  VirtualTime epoch_start_;
  VirtualTime epoch_limit_;
  VirtualTime cap_;  // the highest so far
};

}  // namespace slowlight::window
