#include "engine/observer.hpp"

#include <gtest/gtest.h>

#include "results/segment.hpp"

namespace slowlight {

Observer::Observer(const Scenario& scenario, const std::vector<ToyHost>& hosts)
    : scenario_(scenario),
      hosts_(hosts),
      unreceived_(scenario.topology.links().size()),
      counts_(scenario.topology.nodes().size()) {}

void Observer::add(std::vector<Segment> parts) {
  const Segment epoch = merge_segments(std::move(parts));
  audit(epoch);
  const auto append = [](auto& to, const auto& from) { to.insert(to.end(), from.begin(), from.end()); };
  append(result_.trace, epoch.trace);
  append(result_.drops, epoch.drops);
  append(result_.port_samples, measurements_of<PortSample>(epoch));
  open_samples_ = measurements_of<PortSample>(epoch, PortSample::kOpenKind);
  result_.stalls = measurements_of<Stall>(epoch);
  for (const NodeCounts& counts : measurements_of<NodeCounts>(epoch)) counts_[counts.node].add(counts);
  result_.totals.clear();
  for (const NodeCounts& all : counts_)
    result_.totals.push_back({all.marks, all.trims, all.pauses, all.paused_ps_by(epoch.end)});
  for (const auto& [record, bytes] : captures_of(epoch)) {
    result_.captures.push_back({record.time, record.port, record.inbound != 0, Bytes(bytes)});
  }
}

void Observer::audit(const Segment& epoch) {
  std::vector<Tally> on_wire(unreceived_.size());
  in_flight_ = epoch.packets_queued;
  for (const LinkAudit& link : epoch.links) {
    unreceived_[link.link] +=
        {link.sent.packets - link.received.packets, link.sent.checksum - link.received.checksum};
    on_wire[link.link] = link.on_wire;
    in_flight_ += link.on_wire.packets;
    if (link.link < hosts_.size()) sent_ += link.sent.packets;
  }
  EXPECT_TRUE(on_wire == unreceived_);
  size_t delivered = 0;
  for (const ToyHost& host : hosts_) delivered += host.arrivals().size();
  EXPECT_EQ(sent_, delivered + result_.drops.size() + epoch.drops.size() + in_flight_);
}

Observed Observer::finish() && {
  for (const ToyHost& host : hosts_) result_.arrivals.push_back(host.arrivals());
  result_.port_samples.insert(result_.port_samples.end(), open_samples_.begin(), open_samples_.end());
  keep_busiest(result_.port_samples, scenario_.experiment.measure.busiest);
  return std::move(result_);
}

}  // namespace slowlight
