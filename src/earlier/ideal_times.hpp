// The ideal times of models 2 to 10. They went by the routing and by the sender's packets, and model 10's
// also by what flows' times showed of their transport.
#pragma once

#include <set>

#include "earlier/timed_waits.hpp"
#include "experiment/ideal_time.hpp"
#include "results/measurements.hpp"

namespace slowlight::earlier {

// A host began a packet that was larger than any that it had sent in the epoch.
struct LargestPacket {
  using Plain = void;
  static constexpr const char* kKind = "largest";

  VirtualTime start;
  uint32_t host = 0;
  uint32_t bytes = 0;  // IP length
};

// The transports that a run has shown to spread a flow over several paths. Such a flow speaks for its class,
// and for all that its sender's program plays.
struct Spreaders {
  std::set<FlowClass> classes;
  std::set<size_t> programs;  // places in the experiment's
};

// Up to model 14 the detours of all faults counted, and a flow had its quickest path's latency on every
// other. A dragonfly's longer paths did not count.
IdealRules model_14_ideals(const Experiment& experiment, const Topology& topology, Spreads spreads = {});

// Before model 10 a link knew one backlog: the last, the one just added, or both from the earlier start.
void keep_one_backlog(SharedLink& link, uint32_t model);

class RoutedIdeals final : public IdealTimes {
 public:
  RoutedIdeals(const Experiment& experiment, const Topology& topology, uint32_t model, Spreaders known = {});

  void add_epoch(const Segment& records);

  // Of the flow that next() is about to take.
  void note_done(VirtualTime done) { done_ = done; }

  const Spreaders& spreaders() const { return spreaders_; }

 private:
  VirtualTime end_of_waits(const Flow& flow, const Waits& untimed) override;
  Duration way_of(const Flow& flow, const Waits& waits, VirtualTime begins) override;
  void note_added(SharedLink& link) const override { keep_one_backlog(link, model_); }
  uint32_t packet_bytes_of(const Flow& flow) const;
  bool proves_spreading(const Flow& flow, Duration taken);
  bool plays(size_t program, const Flow& flow) const;

  const Experiment& experiment_;
  const Topology& topology_;
  uint32_t model_;
  Timings timings_{experiment_.traffic.value(), model_};
  EmptyNetwork all_paths_;
  std::vector<VirtualTime> routing_changes_;        // at which a flow may be on two paths for a moment
  std::vector<std::vector<LargestPacket>> growth_;  // by host; ascending in time and size
  Spreaders spreaders_;
  VirtualTime done_ = kNever;
};

}  // namespace slowlight::earlier
