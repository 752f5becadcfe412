#include "engine/observer.hpp"

#include <gtest/gtest.h>

#include "results/segment.hpp"

namespace slowlight {
namespace {

template <class Record>
void expect_same_records(const char* what, std::vector<Record>& expected, std::vector<Record>& actual,
                         auto key) {
  std::ranges::sort(expected, {}, key);
  std::ranges::sort(actual, {}, key);
  const auto [wanted, got] = std::ranges::mismatch(expected, actual, {}, key, key);
  if (wanted != expected.end() && got != actual.end()) {
    EXPECT_EQ(key(*wanted), key(*got)) << what;
  }
  EXPECT_EQ(expected.size(), actual.size()) << what;
}

}  // namespace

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
  append(result_.log, measurements_of<SwitchRow>(epoch));
  open_samples_ = measurements_of<PortSample>(epoch, PortSample::kOpenKind);
  result_.stalls = measurements_of<Stall>(epoch);
  for (const NodeCounts& counts : measurements_of<NodeCounts>(epoch)) counts_[counts.node].add(counts);
  result_.totals.resize(counts_.size());
  for (size_t node = 0; const NodeCounts& all : counts_) {
    NodeTotals& totals = result_.totals[node++];
    totals = {all.marks, all.trims, all.pauses, static_cast<uint64_t>(all.paused_ps_by(epoch.end)),
              totals.peaks};
  }
  for (const QueuePeaks& record : measurements_of<QueuePeaks>(epoch)) {
    auto& peaks = result_.totals[record.node].peaks;
    std::ranges::transform(peaks, record.bytes, peaks.begin(), std::ranges::max);
  }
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
  for (const ToyHost& host : hosts_)  // which may be in the next epoch by now
    delivered +=
        std::ranges::count_if(host.arrivals(), [&](const auto& got) { return got.time < epoch.end; });
  uint64_t messages = 0;
  for (const SwitchTotals& totals : measurements_of<SwitchTotals>(epoch))
    messages += totals.sent - totals.received;
  EXPECT_EQ(sent_ + messages, delivered + result_.drops.size() + epoch.drops.size() + in_flight_);
}

Observed Observer::finish() && {
  for (const ToyHost& host : hosts_) result_.arrivals.push_back(host.arrivals());
  result_.port_samples.insert(result_.port_samples.end(), open_samples_.begin(), open_samples_.end());
  keep_busiest(result_.port_samples, scenario_.experiment.measure.busiest);
  std::ranges::stable_sort(result_.log, {},
                           [](const SwitchRow& row) { return std::pair(row.time, row.node); });
  return std::move(result_);
}

size_t Observed::delivered() const {
  size_t count = 0;
  for (const auto& at_host : arrivals) count += at_host.size();
  return count;
}

void expect_same(Observed expected, Observed actual) {
  expect_same_records("trace", expected.trace, actual.trace, [](const TraceEvent& e) {
    return std::tuple(to_ps(e.time), int(e.kind), e.link, e.source, e.sequence, e.destination, e.bytes,
                      int{e.tos}, to_ps(e.done), e.ordinal);
  });
  expect_same_records("drops", expected.drops, actual.drops, [](const Drop& d) {
    return std::tuple(to_ps(d.time), d.node, d.source, d.sequence, d.destination, d.bytes, int{d.tos},
                      name_of(d.reason));
  });
  expect_same_records("port samples", expected.port_samples, actual.port_samples, [](const PortSample& s) {
    return std::tuple(to_ps(s.start), s.link, to_ps(s.busy), to_ps(s.paused), s.queue_byte_ns,
                      s.queue_bytes_max, s.bytes, s.packets, s.marks, s.trims, s.drops);
  });
  expect_same_records("captures", expected.captures, actual.captures, [](const Captured& c) {
    return std::tuple(to_ps(c.time), c.port, c.inbound, c.bytes);
  });
  expect_same_records("log", expected.log, actual.log, [](const SwitchRow& row) {
    return std::tuple(to_ps(row.time), row.node, std::string(row.name.data()), row.value_bits);
  });
  EXPECT_EQ(expected.totals, actual.totals);
  for (HostId host = 0; host < expected.arrivals.size(); ++host) {
    EXPECT_TRUE(expected.arrivals[host] == actual.arrivals[host]) << "h" << host.number << " got other bytes";
  }
}

}  // namespace slowlight
