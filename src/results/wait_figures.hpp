// What the results say about waits and jobs. Earlier models estimated what hosts now record.
#pragma once

#include "results/jobs.hpp"
#include "results/records.hpp"

namespace slowlight {

class WaitFigures {
 public:
  virtual ~WaitFigures() = default;

  // When a flow's wait was over, or kNever. A reply is due with its request.
  struct Begin {
    VirtualTime due;
    VirtualTime known;  // to its sender
  };

  virtual void add_epoch(const Segment& records) = 0;

  // Takes every flow, in order, with kNever for one that is unfinished at the run's end. `latency` is
  // IdealTimes', for a flow of a job.
  virtual Begin add(const Flow& flow, const Waits& waits, VirtualTime done, const IdealFlow& ideal,
                    Duration latency) = 0;

  virtual void flush() = 0;

  // After the last add(). The jobs are in the order of their starts.
  virtual std::vector<JobSummary> finish(std::span<const IdealEnd> trace_ends) = 0;

  // Says so if a flow was done before it could be: its job would look quicker than it can be.
  virtual std::optional<std::string> false_report() const = 0;

  // Says what a job lacks, if that is no unfinished flow.
  virtual std::optional<std::string> warning() const { return {}; }
};

}  // namespace slowlight
