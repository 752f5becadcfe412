// What the coordinator asks of the partitions for one epoch, and what each says about it afterwards.
#pragma once

#include <atomic>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.hpp"
#include "base/time.hpp"

namespace slowlight {

// Every partition gets the same order.
struct EpochOrder {
  VirtualTime latest_end = kNever;

  // The partitions agree on an earlier end once this much wall time has gone. Zero, for a replay: the epoch
  // ends at `latest_end` exactly, unless the run ends first.
  double wall_budget_s = 0;

  // An unpaced epoch may take so much more, while it keeps up with this dilation.
  double overtime_s = 0, usual_dilation = 0;

  double dilation = 0;      // the factor to hold by waiting; zero for as fast as possible
  bool checkpoint = false;  // ignored if the run ends in this epoch
  double checkpoint_s = 0;  // what one is likely to cost
  double exchange_s = 0;    // what ends each window, however short that is

  // What the next order's `latest_end` will be, if that epoch is sure to be unpaced. The team may then begin
  // it, and work for `run_on_s` while the coordinator hears of this one.
  std::optional<VirtualTime> next_end;
  double run_on_s = 0;

  // No window opens after this time of the steady clock, until it has moved on. Each worker sets its own.
  const std::atomic<WallDuration>* lease_end = nullptr;

  void serialize(auto& archive) {
    archive(latest_end, wall_budget_s, dilation, checkpoint, checkpoint_s, exchange_s);
    archive(overtime_s, usual_dilation, next_end, run_on_s);
  }
};

// Why the run ended with this epoch. All partitions say the same.
enum class Ending : uint8_t { kNone, kStop, kFlowsReported, kProgramsExited, kGuestFailed };

// When a partition opened a window, had computed it, and had sent its part of the round. In seconds from the
// epoch's first, by its own clock.
struct Lap {
  float opened_s = 0, computed_s = 0, sent_s = 0;

  void serialize(auto& archive) { archive(opened_s, computed_s, sent_s); }
};

// Where one partition's wall time went. See dilation.hpp for what is made of it.
struct EpochCosts {
  double wall_s = 0;        // since the previous epoch ended
  double compute_s = 0;     // running its elements
  double critical_s = 0;    // the sum, over the windows, of the longest compute of any partition
  double exchange_s = 0;    // sending, and waiting for the others
  double sending_s = 0;     // the first of those two
  double pacing_s = 0;      // holding the dilation
  double checkpoint_s = 0;  // taking one, if it did
  double move_s = 0;        // handing elements over afterwards; zero if it did not
  double latency_s = 0;     // of one exchange that carries nothing, as last timed
  double longest_s = 0;     // of one window, with its exchange
  double busy = 0;          // the share of wall_s in which its threads had a task
  bool on_pace = false;     // it held the ordered dilation, within 2%
  bool is_raised = false;   // that was more than the experiment asks for
  uint64_t windows = 0;
  uint64_t frames_sent = 0;
  uint64_t bytes_sent = 0;
  uint64_t bytes_received = 0;
  uint64_t packets = 0;          // that its hosts sent and received
  uint64_t memory_bytes = 0;     // of the worker and its hosts, at the end
  uint64_t forks = 0;            // the processes that its hosts had then added
  std::string shape;             // of the exchange, the fastest so far; empty with one partition
  bool parks_bodies = false;     // chosen at start-up
  std::vector<float> element_s;  // compute for each of its elements, in their order
  std::vector<float> awaited_s;  // by partition: in the rounds in which this one waited for it last
  std::vector<Lap> laps;         // of its first windows, up to kLapsMax

  // ---- What the coordinator adds.

  // Sums over the windows: when half of the team, nine tenths and all had sent their parts of the round.
  double half_s = 0, most_s = 0, last_s = 0;
  double tail_s = 0;        // between the last two, in the windows in which this one was last
  double late_start_s = 0;  // the part of that by which it had opened them late
  double disk_s = 0;        // for which the epoch's order waited for earlier epochs to be stored
  double robbed = 0;        // the time that its threads have lately lost, over the time that they ran
  // When it had joined, was ready, ended this epoch, and had last stored a checkpoint and a copy of one. In
  // the run's wall time.
  double joined_s = 0, ready_s = 0, finished_s = 0, saved_s = 0, copied_s = 0;

  static constexpr size_t kLapsMax = 256;

  void serialize(auto& archive) {
    archive(wall_s, compute_s, critical_s, exchange_s, pacing_s, checkpoint_s, latency_s, longest_s, on_pace);
    archive(windows, frames_sent, bytes_sent, bytes_received, packets, memory_bytes, shape, element_s, busy);
    archive(is_raised, parks_bodies, move_s, awaited_s, sending_s, laps, forks);
  }
};

}  // namespace slowlight
