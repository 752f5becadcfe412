// Offered and carried load, and loads.csv. Both are payload over the capacity of the hosts' links, in the
// measured part of the LoadPeriod.
#pragma once

#include <functional>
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

// Counts what is offered, and leaves it to a subclass to say what was carried.
//
// A flow is offered at its start or, if it waits, when it could begin on an empty network. One without an end
// offers all that its sender's link could carry.
class LoadFigures {
 public:
  virtual ~LoadFigures() = default;

  const LoadPeriod& period() const { return period_; }

  virtual void add_epoch(const Segment& records) = 0;

  // Over the whole run.
  virtual uint64_t goodput_of(HostId host) const = 0;

  // Takes every flow once. `done` is kNever if it is unfinished at the run's end.
  virtual void add(const Flow& flow, VirtualTime offered_at, VirtualTime done, bool was_due) = 0;

  // It is soon to be added.
  virtual void prefetch_for(const Flow& flow) const;

  // Before the flows that were unfinished then are added, and only if none is endless. Those that start later
  // need not be added.
  void end_period_by(VirtualTime end) {
    period_.measured.to = std::min(period_.measured.to, std::max(period_.measured.from, end));
  }

  // Once the hosts' folders are complete. Returns a warning if a report there is of no use.
  virtual std::optional<std::string> read_reports() { return std::nullopt; }

  // A burst is offered over the time that its busiest host link needs for it, and until its last flow could
  // be sent.
  virtual Load offered() const {
    return offered_until(period_.is_burst() ? std::max(busiest_done(), last_offer_) : period_.measured.to);
  }

  // Up to the run's end if that cut flows short. Otherwise a burst is carried until its last flow is done.
  virtual Load carried(VirtualTime run_end) const = 0;

  virtual void write_table() const = 0;

 protected:
  struct Offer {
    uint64_t bytes = 0;     // in the period
    uint64_t sendable = 0;  // of those, before it ends
  };

  LoadFigures(const OutputContext& context, const LoadPeriod& period)
      : context_(context), period_(period), offers_(context.topology.nics()) {}

  const OutputContext& context() const { return context_; }

  // For add() to call.
  Offer offer(const Flow& flow, VirtualTime time);

  uint64_t offered_to(HostId host) const;
  VirtualTime busiest_done() const;
  Load offered_until(VirtualTime end) const;
  Load load_of(Period period, const std::function<uint64_t(HostId)>& bytes_of) const;

 private:
  struct Offers {
    uint64_t from = 0, to = 0;  // bytes
  };

  const OutputContext& context_;
  LoadPeriod period_;
  std::vector<Offers> offers_;  // by a NIC's link
  VirtualTime last_offer_;  // when a burst's last flow could have been sent, or the period's end if earlier
};

}  // namespace slowlight
