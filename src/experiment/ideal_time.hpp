// How long a flow takes on an empty network: the yardstick of slowdown. It follows from the network and the
// flow alone, and so is the same under every transport, every routing and every fault.
//
// The bytes travel as UDP datagrams of the full MTU, back to back, over all paths of fewest hops together,
// and in a dragonfly over all others too. On one path the time is that of all of them on the slowest link,
// one packet on each other link, and every latency and delay. A short last packet catches up on quicker
// links. With `completion: sender`, a minimal packet then comes back. Where RDMA NICs cannot fill the MTU,
// their shorter packets count if they are quicker.
#pragma once

#include <unordered_map>
#include <vector>

#include "experiment/experiment.hpp"
#include "experiment/ideal_trace.hpp"
#include "experiment/longer_paths.hpp"
#include "experiment/path_survey.hpp"
#include "topology/topology.hpp"
#include "traffic/awaited.hpp"

namespace slowlight {

inline constexpr uint32_t kUdpHeaderBytes = 28;  // with IP's

// What the ideal spends in a sender and a receiver together.
Duration least_host_delays(const HostSettings& host);

// A packet's time from NIC to NIC, less what it spends between their switches.
Duration at_the_ends(const Experiment& experiment, const Topology& topology, NicId source, NicId destination,
                     uint32_t ip_bytes);

// Of a full packet and a minimal reply. `between` is of a survey from the first.
Duration round_trip(const Experiment& experiment, const Topology& topology, NicId from, NicId to,
                    const LongestPaths& between);

// Of a flow in packets of this IP length, from the first one's arrival at the first switch, but without its
// time on the last link. `host_rate` is the slower NIC's.
Duration time_between_switches(const PathSurvey& survey, uint64_t bytes, uint32_t packet_bytes,
                               Rate host_rate);

// The defaults are today's. Earlier models had others.
struct IdealRules {
  Spreads spreads;
  std::vector<std::vector<LinkId>> outages;  // each a set of links, whose detours count if they are quicker
  bool is_rough = false;              // all paths have the quickest's latency, and no short packet catches up
  bool always_fills_mtu = false;      // even where verbs cannot
  bool keeps_to_fewest_hops = false;  // even in a dragonfly
};

// Remembers what it has found of the paths, so each thread needs its own.
class EmptyNetwork {
 public:
  EmptyNetwork(const Experiment& experiment, const Topology& topology, IdealRules rules = {});

  // From the send call until the last byte can be read.
  Duration one_way(NicId source, NicId destination, uint64_t bytes);

  // In packets of this IP length.
  Duration one_way(NicId source, NicId destination, uint64_t bytes, uint32_t packet_bytes);

  // From when a flow's last byte can be read until its sender can know that.
  Duration acknowledgement(NicId receiver, NicId sender);

  // Of a full packet and a minimal reply, between the hosts that are farthest apart.
  Duration longest_round_trip();

  // The whole network's, and then those of longer paths and of the rules' outages.
  const std::vector<PathSurvey>& surveys(NicId source, NicId destination);

 private:
  const Experiment& experiment_;
  const Topology& topology_;
  IdealRules rules_;
  std::optional<PathSurveyor> surveyor_;
  std::optional<LongerPaths> longer_paths_;
  std::unordered_map<uint64_t, std::vector<PathSurvey>> surveys_;
};

// The earliest that some flows which share a host's link can all be done. It takes them in any order.
struct SharedLink {
  struct Backlog {
    VirtualTime from;
    uint64_t wire_bytes = 0;  // of flows that cannot begin sooner
  };

  // `beside` is the least time that the flow needs beside its time on this link. No flow that is still to
  // come begins before `settled`, so what is over by then is forgotten.
  void add(const Backlog& flow, Duration beside, VirtualTime settled = kTimeZero);
  VirtualTime all_done() const;
  VirtualTime free_at(const Backlog& backlog) const;

  // In order, with a gap between any two.
  std::vector<Backlog> joined(std::vector<Backlog> all, VirtualTime settled) const;

  Rate rate;
  std::vector<Backlog> backlogs;
  size_t left = 0;  // as many as when they were last joined
  Duration latency = Duration::max();
};

// A flow at its best. Its time counts from its start, and so includes its wait.
// Ideal times stop at kNever, which no run reaches. One that got there is only known to be no sooner.
constexpr bool is_beyond_reckoning(VirtualTime ideal) { return to_ns(ideal) >= to_ns(kNever); }

struct IdealFlow {
  Duration time{};
  VirtualTime begins;
  uint64_t wire_bytes = 0;
};

class IdealTimes {
 public:
  // Only for an experiment with traffic.
  IdealTimes(const Experiment& experiment, const Topology& topology, IdealRules rules = {});
  virtual ~IdealTimes() = default;

  // Takes every flow of the experiment, in order.
  IdealFlow next(const Flow& flow, const Waits& waits);

  // For a SharedLink: until the flow would be reported.
  Duration latency(const Flow& flow);

  // Once a flow of the trace has been taken.
  std::span<const IdealEnd> trace_ends() const { return trace_.ends; }

 protected:
  struct AwaitedFlow {
    FlowId id = 0;
    Duration delay{};
  };

  // For a flow that awaits others.
  virtual VirtualTime end_of_waits(const Flow& flow, const Waits& waits);

  // When these are done at its sender, each with its delay. They are some of `waits`.
  VirtualTime all_done(const Flow& flow, const Waits& waits, std::span<const AwaitedFlow> awaited);
  VirtualTime begin_of(FlowId awaited, const Flow& waiter) const {
    return passages_.of(awaited, waiter).begins;
  }

  virtual void note_added(SharedLink& /*link*/) const {}

  // From when it begins until its last byte can be read.
  virtual Duration way_of(const Flow& flow, const Waits& waits, VirtualTime begins);

  // And from then until it is reported.
  Duration answer_to(const Flow& flow);

  EmptyNetwork& network() { return network_; }

 private:
  struct Passage {
    VirtualTime begins, arrives;
    uint64_t wire_bytes = 0;
    NicId source = 0, destination = 0;
  };

  Duration latency(NicId source, NicId destination);
  VirtualTime find_begin(const Flow& flow, const Waits& waits);
  Passage pass(const Flow& flow, const Waits& waits, VirtualTime begins);
  void play_trace(FlowId first_id);

  const TrafficSettings& traffic_;
  const Topology& topology_;
  EmptyNetwork network_;
  Awaited<Passage> passages_;
  std::vector<AwaitedFlow> awaited_;  // kept only for its memory
  IdealTrace trace_;
  size_t trace_flows_taken_ = 0;
};

}  // namespace slowlight
