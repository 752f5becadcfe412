#include "results/balance.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "contract/waits.hpp"
#include "results/measurements.hpp"
#include "results/polling.hpp"
#include "results/switch_tables.hpp"

namespace slowlight {
namespace {

// Stored manifests depend on these two. A host to which nothing has happened need never be listed.
uint64_t hash_of(const HostTotals& totals) {
  const auto& [host, digest, sent, delivered, bytes] = totals;
  return mix(host, digest, sent, delivered, bytes) - mix(host, 0, 0, 0, 0);
}

// Linear in the tally, so it may be split in any way. The factor is odd, so no single link's error vanishes.
uint64_t hash_of(uint64_t link, const Tally& tally) {
  return (mix(link, 0) | 1) * (tally.checksum + tally.packets * kGoldenRatio);
}

// Once it is committed, such an id would stop every `resume`.
bool covers_measurements(const NetworkExtent& network, const Segment& records) {
  const auto all = [&]<class Record, class Id>(Id Record::*id, size_t count,
                                               const char* kind = Record::kKind) {
    return std::ranges::all_of(measurements_of<Record>(records, kind),
                               [&](const Record& record) { return record.*id < count; });
  };
  const auto [hosts, nodes, links] = network;
  return all(&PortSample::link, links) && all(&PortSample::link, links, PortSample::kOpenKind) &&
         all(&HeldPort::link, links) && all(&PortMarks::link, links) && all(&Stall::input, links) &&
         all(&Stall::output, links) && all(&NodeCounts::node, nodes) && all(&SwitchTotals::node, nodes) &&
         all(&QueuePeaks::node, nodes) && all(&SwitchRow::node, nodes) && all(&HostCounts::host, hosts) &&
         all(&RdmaCounts::host, hosts) && all(&ExhaustedPairs::host, hosts) &&
         all(&UnsentDrops::host, hosts) && all(&LoadSample::host, hosts) &&
         all(&StreamLoadSample::host, hosts) && all(&OpaqueLoadSample::host, hosts) &&
         all(&LateLoadSample::host, hosts) && all(&ReporterLoadSample::host, hosts) &&
         all(&ReceiptSample::host, hosts) && all(&PollingRecord::host, hosts) &&
         all(&contract::Release::host, hosts);
}

}  // namespace

bool NetworkExtent::covers(const Segment& records) const {
  using std::ranges::all_of;
  return all_of(records.hosts, [&](const HostTotals& totals) { return totals.host < hosts; }) &&
         all_of(records.file_ops, [&](const FileOp& op) { return op.host < hosts; }) &&
         all_of(records.links, [&](const LinkAudit& audit) { return audit.link < links; }) &&
         all_of(
             records.trace,
             [&](const TraceEvent& event) { return event.link < links && host_of(event.source) < nodes; }) &&
         all_of(records.drops, [&](const Drop& drop) {
           return drop.node < nodes && host_of(drop.source) < nodes &&
                  static_cast<size_t>(drop.reason) < kDropReasons;
         });
}

Balance& Balance::operator+=(const Balance& other) {
  hosts += other.hosts;
  wires += other.wires;
  missing += other.missing;
  loaded += other.loaded;
  drops += other.drops;
  strays += other.strays;
  return *this;
}

std::optional<std::string> Balance::objection(const Seam& start) const {
  const Seam implied = start_at(start.time);
  if (strays > 0) return "a record names a host, switch or link that the network lacks";
  if (implied.wires != start.wires) return "the two ends of a link disagree";
  if (implied.dropped == start.dropped) return std::nullopt;
  return fmt::format("{} packets were dropped, but {} are neither delivered nor in flight",
                     start.dropped + drops, static_cast<int64_t>(missing));
}

Balance Bookkeeper::close(const Segment& segment, const NetworkExtent& network) {
  for (const HostTotals& now : segment.hosts) {
    HostTotals& last = totals_.try_emplace(now.host, HostTotals{now.host}).first->second;
    of_hosts_.hosts += hash_of(now) - hash_of(last);
    of_hosts_.missing += (now.sent - now.delivered) - (last.sent - last.delivered);
    last = now;
  }
  Balance balance = of_hosts_;
  balance.missing -= segment.packets_queued;
  for (const SwitchTotals& totals : measurements_of<SwitchTotals>(segment))
    balance.missing += totals.sent - totals.received;
  balance.drops = segment.drops.size();
  balance.strays = network.covers(segment) && covers_measurements(network, segment) ? 0 : 1;
  for (const auto& [link, sent, received, on_wire] : segment.links) {
    balance.wires += hash_of(link, on_wire);
    balance.loaded += hash_of(link, sent) - hash_of(link, received);
    balance.missing -= on_wire.packets;
  }
  return balance;
}

}  // namespace slowlight
