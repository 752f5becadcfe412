// The progress line, on standard error: redrawn in place on a terminal, else a plain line now and then.
#pragma once

#include <string>

#include "cluster/protocol/coordinator.hpp"
#include "experiment/experiment.hpp"
#include "results/run_state.hpp"

namespace slowlight {

// Rounded up, in seconds, minutes or hours.
std::string show_wall(double seconds);

// `dilation` is that of the last few epochs.
std::string describe_time_left(const Experiment& experiment, VirtualTime now, double dilation,
                               JobProgress job);

// One line about a run that is under way.
std::string describe_progress(const Coordinator& coordinator, const Experiment& experiment,
                              const WorkerPool& pool, uint32_t workers_wanted, JobProgress job);

class ProgressLine {
 public:
  ProgressLine();

  bool is_due() const;
  void show(const std::string& text);

  // A line that stays.
  void say(const std::string& text);

  // Call it before printing anything else.
  void clear();

 private:
  bool on_terminal_;
  bool drawn_ = false;
  std::string last_text_;
  WallDuration last_time_;
};

}  // namespace slowlight
