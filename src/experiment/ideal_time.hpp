// How long a flow takes on an empty network: the yardstick of slowdown, the same for every transport.
//
// The bytes travel as UDP datagrams of the full MTU, back to back, by the quickest way that routing could
// give them. On one path the time is that of all of them on the slowest link, one packet on each other link,
// and every latency and delay. With `completion: sender`, a minimal packet then comes back. If the sender's
// packets were smaller, and such packets would be quicker, the time is theirs.
#pragma once

#include <unordered_map>
#include <vector>

#include "experiment/experiment.hpp"
#include "experiment/path_survey.hpp"
#include "experiment/spreaders.hpp"
#include "topology/topology.hpp"
#include "traffic/awaited.hpp"

namespace slowlight {

inline constexpr uint32_t kUdpHeaderBytes = 28;  // with IP's

// Of a full packet and a minimal reply. `between` is of a survey from the first.
Duration round_trip(const Experiment& experiment, const Topology& topology, NicId from, NicId to,
                    const LongestPaths& between);

// Of a flow in packets of this IP length, from the first one's arrival at the first switch, but without its
// time on the last link. `host_rate` is the slower NIC's.
Duration time_between_switches(const PathSurvey& survey, uint64_t bytes, uint32_t packet_bytes,
                               Rate host_rate);

// Remembers what it has found of the paths, so each thread needs its own.
class EmptyNetwork {
 public:
  // With `hosts_spread`, a flow uses all paths at once even under ECMP.
  EmptyNetwork(const Experiment& experiment, const Topology& topology, bool hosts_spread = false);

  // From the send call until the last byte can be read.
  Duration one_way(NicId source, NicId destination, uint64_t bytes) {
    return one_way(source, destination, bytes, topology_.mtu());
  }

  // In packets of this IP length.
  Duration one_way(NicId source, NicId destination, uint64_t bytes, uint32_t packet_bytes);

  // No way of sending is quicker than this over the same paths: it has no headers, and the hosts take no
  // time.
  Duration one_way_min(NicId source, NicId destination, uint64_t bytes);

  // From when a flow's last byte can be read until its sender can know that.
  Duration acknowledgement(NicId receiver, NicId sender);

  // Of a full packet and a minimal reply, between the hosts that are farthest apart.
  Duration longest_round_trip();

 private:
  // The whole network's, and then those of the detours that faults bring about.
  const std::vector<PathSurvey>& surveys(NicId source, NicId destination);

  const Experiment& experiment_;
  const Topology& topology_;
  std::vector<std::vector<LinkId>> outages_;  // each set of links that routing avoids at some time
  std::optional<SwitchSettings> spraying_;    // if the NICs spread a flow: switches that would do the same
  std::optional<PathSurveyor> surveyor_;
  std::unordered_map<uint64_t, std::vector<PathSurvey>> surveys_;
};

// The earliest that some flows which share a host's link can all be done. It takes them in any order.
class SharedLink {
 public:
  SharedLink(Rate rate, const TrafficRules& rules)
      : rate_(rate), keeps_all_(rules.links_keep_every_backlog) {}

  // `latency` is the least time that the flow needs beside its time on this link. No flow that is still to
  // come begins before `settled`, so what is over by then is forgotten.
  void add(VirtualTime begins, uint64_t wire_bytes, Duration latency, VirtualTime settled = kTimeZero);
  VirtualTime all_done() const;

 private:
  struct Backlog {
    VirtualTime from;
    uint64_t wire_bytes = 0;  // of flows that cannot begin sooner
  };

  VirtualTime free_at(const Backlog& backlog) const;
  void add_to_only_backlog(const Backlog& flow);

  // In order, with a gap between any two.
  std::vector<Backlog> joined(std::vector<Backlog> backlogs, VirtualTime settled) const;

  Rate rate_;
  bool keeps_all_;
  std::vector<Backlog> backlogs_;
  size_t joined_ = 0;  // as many were left when they were last joined
  Duration latency_ = Duration::max();
};

// A flow at its best. Its time counts from its start, and so includes its wait.
struct IdealFlow {
  Duration time{};
  VirtualTime begins;
  uint64_t wire_bytes = 0;
};

class IdealTimes {
 public:
  // Only for an experiment with traffic.
  IdealTimes(const Experiment& experiment, const Topology& topology);

  // Takes every flow of the experiment, in order. `packet_bytes` is the IP length of its largest packets, if
  // that is known, and `done` is when it was reported.
  IdealFlow next(const Flow& flow, const Waits& waits, std::optional<uint32_t> packet_bytes = {},
                 VirtualTime done = kNever);

  // For a SharedLink: until the flow would be reported.
  Duration latency(const Flow& flow);

  // A flow has shown that its transport spreads, but others had come before it. Their ideals may be wrong, so
  // all flows must go to a new object, which first learns from this one.
  bool has_learnt_late() const { return has_learnt_late_; }
  void learn_from(const IdealTimes& earlier) { spreaders_ = earlier.spreaders_; }

 private:
  struct Passage {
    VirtualTime begins, arrives;
    uint64_t wire_bytes = 0;
    NicId source = 0, destination = 0;
    VirtualTime span_ends = kNever;  // of a marker
  };

  Duration latency(NicId source, NicId destination);
  bool routes_change_in(const Flow& flow, Duration taken) const;
  Duration way_of(const Flow& flow, std::optional<uint32_t> packet_bytes, Duration taken, bool waits);
  VirtualTime end_of_waits(const Flow& flow, const Waits& waits);

  const Experiment& experiment_;
  const TrafficSettings& traffic_;
  const Topology& topology_;
  EmptyNetwork network_, spread_network_;
  const std::vector<VirtualTime> routing_changes_;  // at which a flow may be on two paths for a moment
  Spreaders spreaders_;
  bool has_learnt_late_ = false;
  Awaited<Passage> passages_;
};

}  // namespace slowlight
