// The coordinator's view of wall time: what limited an epoch, and which factor the next one should hold.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "results/epoch.hpp"
#include "sync/pacing/scaling.hpp"

namespace slowlight::pacing {

// Why the workers had to wait for their next order: too many earlier epochs were not committed yet.
struct Holdup {
  enum Kind : uint8_t { kWorkerDisk, kOutputDisk, kResults, kStandby };

  Kind kind = kResults;
  PartitionId partition = 0;  // whose disk

  auto operator<=>(const Holdup&) const = default;
};

using Holdups = std::map<Holdup, double>;  // in seconds

// Of an empty exchange, over the partitions.
double median_latency(std::span<const EpochCosts> costs);

// An epoch's wall time by cause. The parts add up to the whole, but for the time between epochs.
struct Diagnosis {
  double compute_s = 0;    // the mean partition's work
  double imbalance_s = 0;  // what waiting for each window's slowest partition added
  double latency_s = 0;    // what the exchanges would have cost with nothing to carry
  double bandwidth_s = 0;  // what they cost beyond that
  double pacing_s = 0;

  std::string limited_by;   // as in epochs.csv
  PartitionId slowest = 0;  // by the measure that `limited_by` names, or else with the most work
};

// `costs` has an entry for each partition.
Diagnosis diagnose(std::span<const EpochCosts> costs, const Holdups& holdups = {});

// Of an epoch that covered so many virtual seconds.
Pace pace_of(std::span<const EpochCosts> costs, double virtual_s);

// Whether the run slept to hold the factor that was asked for. A raised one leaves time to sleep too.
bool has_time_to_spare(std::span<const EpochCosts> costs);

// Waits until several epochs in a row, over several seconds, say that some change would gain.
class Evidence {
 public:
  struct Gain {
    double factor = 0;
    size_t machines = 0;  // on how many
  };

  // After each epoch. Gives the typical gain, at most once.
  std::optional<Gain> add(Gain gain, std::span<const EpochCosts> costs);

 private:
  std::vector<Gain> gains_;  // of each epoch in the row
  double agreed_s_ = 0;
  bool said_ = false;
};

// Notices when a run would be faster on fewer machines, as exchanges cost more than sharing saves.
class SizeAdvisor {
 public:
  // After each epoch. Gives a sentence for the user at most once, when several epochs in a row have agreed.
  std::optional<std::string> observe(std::span<const EpochCosts> costs);

 private:
  Evidence evidence_;
};

// Notices when a strict run is limited by the latency of its exchanges, of which causal sync needs fewer.
class CausalAdvisor {
 public:
  // Like SizeAdvisor's. An exchange would gain `strides` times as much virtual time under causal sync.
  std::optional<std::string> observe(std::span<const EpochCosts> costs, double strides);

 private:
  Evidence evidence_;
};

// Rises at once when the factor cannot be held, to a little above what the load needs. Falls only after
// several epochs in a row that needed much less, so that a load which wavers leaves it still.
//
// A pause or an outage that is ridden out is no overload: no factor would have hidden it. It shows as one
// window that accounts for most of the delay, and is overlooked unless such misses have become the rule.
class DilationController {
 public:
  explicit DilationController(std::optional<double> wanted) : wanted_(wanted.value_or(0)), target_(wanted_) {}

  // For EpochOrder::dilation: never below what the experiment asks for, and zero if it asks for none.
  double target() const { return target_; }
  bool holds_wanted() const { return wanted_ > 0 && target_ == wanted_; }

  // For EpochOrder::exchange_s. One slow exchange may have been a pause.
  double exchange_s() const { return std::min(last_exchange_s_, earlier_exchange_s_); }

  // After each epoch that was run at target(), and covered `length`.
  void observe(Duration length, std::span<const EpochCosts> costs);

 private:
  struct Epoch {
    double busy_s = 0;    // in windows
    double length_s = 0;  // of virtual time
    bool missed = false;

    double need() const { return busy_s / length_s; }  // the least factor that it could have held
  };

  std::optional<double> overload(bool stalled) const;

  double wanted_;
  double target_;
  double last_exchange_s_ = 0;
  double earlier_exchange_s_ = 0;
  std::deque<Epoch> recent_;  // the latest since the target rose
};

}  // namespace slowlight::pacing
