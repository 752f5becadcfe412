// Offered and carried load, and loads.csv. Both are payload over the capacity of the hosts' links, in the
// measured part of the LoadPeriod.
//
// A flow is offered at its start or, in a job, when it could begin on an empty network. One without an end
// offers all that its sender's link could carry. What was carried is each host's goodput. But the fabric
// cannot tell a program's own headers, acknowledgements and repeats from its data, so they are taken out by
// the share that they had in the whole run, within what the flows under way allow. Where losses, reordering
// or other programs leave too much doubt, there is no figure.
#pragma once

#include <optional>
#include <vector>

#include "results/output.hpp"
#include "results/periods.hpp"

namespace slowlight {

inline constexpr const char* kLoadTableName = "loads.csv";

struct Load {
  Period period;
  std::optional<double> share;  // none if the period is empty, or the records do not tell
};

class Loads {
 public:
  explicit Loads(const OutputContext& context);

  const LoadPeriod& period() const { return period_; }
  bool has_goodput() const { return has_goodput_; }

  void add_epoch(const Segment& records);

  // Over the whole run.
  uint64_t goodput_of(HostId host) const { return hosts_[host].run_goodput; }

  // Takes every flow once. `done` is kNever if it is unfinished at the run's end.
  void add(const Flow& flow, VirtualTime offered_at, VirtualTime done, bool was_due);

  // A burst is offered over the time that its busiest host link needs for it, and until its last flow could
  // be sent.
  Load offered() const;

  // Up to the run's end if that cut flows short. Otherwise a burst is carried until its last flow is done.
  Load carried(VirtualTime run_end) const;

  void write_table() const;

 private:
  struct Host {
    uint64_t offered_from = 0;  // bytes of the flows that start in the period
    uint64_t offered_to = 0;
    uint64_t sendable = 0;      // of offered_from, before the period ends
    uint64_t under_way_to = 0;  // and of those that started earlier and were not yet done
    uint64_t inside_to = 0;     // of those that began and were done in the period
    uint64_t finished_to = 0, due_to = 0, due_from = 0;  // of all flows
    uint64_t goodput = 0;                                // in the period
    uint64_t run_goodput = 0, run_opaque = 0;

    uint64_t carried_max() const { return std::min(goodput, under_way_to); }
    uint64_t carried() const;
    uint64_t carried_if_answers() const;  // if all that is not the flows' answered what this host sent
    uint64_t doubt() const;               // how much of carried_max() may not be the flows'
  };

  Load load_of(Period period, const auto& bytes_of_host) const;
  bool is_in_doubt() const;

  const OutputContext& context_;
  LoadPeriod period_;
  bool has_model_2_figures_;
  bool is_open_;  // the period ends with the flows
  std::vector<Host> hosts_;
  uint64_t drops_ = 0;
  VirtualTime last_offer_;  // when the last flow could have been sent, or the period's end if that is earlier
  VirtualTime last_done_;   // of the flows that start before the period ends
  bool has_warm_up_ = false;  // some start before it
  bool has_goodput_ = false;  // the records of the first release hold none
};

}  // namespace slowlight
