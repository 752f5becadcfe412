// Chooses how many of a run's machines work, for `--workers auto`. It does no I/O and reads no clock.
//
// A run starts on all, which shows what it computes and what an exchange costs. From there a model
// (scaling.hpp) names a size that should be faster, and the run moves there if enough of it is left to pay
// for that. The model only proposes: a size that has been tried is judged by what it took, scaled to the
// present load. So a wrong guess costs one trial, and a load that changes is followed.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <span>
#include <string>

#include "cluster/protocol/messages.hpp"
#include "sync/pacing/dilation.hpp"

namespace slowlight {

class Sizer {
 public:
  struct Outlook {
    std::span<const MachineInfo> machines;  // all that are usable; a size of N means the first N
    Duration left{};                        // of virtual time, at about this load
    double move_s = 0;                      // what a move between equal sizes costs
    // What an exchange gains on a size from two up. Under causal sync, whole pods make it several times more.
    std::function<double(uint32_t)> stride_on = [](uint32_t) { return 1; };
    std::function<bool(uint32_t)> can_hold = [](uint32_t) { return true; };
  };

  struct Choice {
    uint32_t size = 0;
    std::string why;
  };

  // No size makes a run faster than the dilation that it asks for.
  explicit Sizer(double least_dilation) : least_dilation_(least_dilation) {}

  // The places of the machines to do without, if a share of so much memory would overfill them and the others
  // have room for all.
  static std::set<size_t> too_small(std::span<const MachineInfo> machines, double memory_bytes);

  // The run has been given out afresh.
  void restart();

  // After each epoch of new work, which covered `length`. `costs` has an entry for each machine at work.
  std::optional<Choice> observe(Duration length, std::span<const EpochCosts> costs, const Outlook& outlook);

 private:
  // One epoch. Times are wall seconds for each virtual one.
  struct Sample {
    uint32_t size = 0;
    double capacity = 0;  // of those machines together
    pacing::Pace pace;
    double packets = 0;  // in a virtual second
    double wall_s = 0;   // of the epoch itself

    double dilation() const { return pace.dilation(); }
    Sample at_load_of(const Sample& now) const;
  };

  struct Forecast {
    uint32_t size = 0;
    double dilation = 0;  // at best
    double doubt = 0;     // the share that was taken off for that; none if it was measured
  };

  Forecast forecast(uint32_t size, const Sample& now, const Outlook& outlook) const;
  std::optional<Forecast> fastest(const Sample& now, const Outlook& outlook, double memory_bytes) const;
  bool pays(const Forecast& other, const Sample& now, const Outlook& outlook, double memory_bytes) const;

  double least_dilation_;
  bool is_warm_ = false;              // an epoch has passed since the restart
  std::deque<Sample> recent_;         // since then
  std::map<uint32_t, Sample> tried_;  // by size
  uint32_t moves_ = 0;
  double wall_s_ = 0;  // of all epochs
};

}  // namespace slowlight
