#include "results/audit.hpp"

#include <algorithm>

#include "base/error.hpp"
#include "results/balance.hpp"

namespace slowlight {
namespace {

void write_host_clocks(const OutputContext& context) {
  const std::vector<HostClock> clocks = clocks_of(context.experiment, context.topology.hosts());
  if (clocks.empty()) return;
  std::string rows = "host,offset_ns,drift_ppb\n";
  for (size_t host = 0; host < clocks.size(); ++host)
    rows += fmt::format("{},{},{}\n", host, to_ns(clocks[host].offset), clocks[host].drift_ppb);
  context.files.create("host_clocks.csv", rows);
}

}  // namespace

Audit::Audit(const OutputContext& context)
    : context_(context),
      hosts_(context.topology.hosts()),
      links_(context.topology.links().size()),
      numbers_(context.experiment),
      drops_(context.files, "drops.csv.zst",
             fmt::format("time_ns,place,reason,src,seq,dst,bytes,tos,time_ps{}",
                         context.topology.host_nics() > 1 ? ",src_nic,dst_nic" : "")),
      drops_hash_(XXH3_createState(), XXH3_freeState) {
  XXH3_128bits_reset(drops_hash_.get());
  write_host_clocks(context);
}

// A link without a record agrees as it did before, unless packets were then on its wire.
void Audit::check_links(const Segment& records) const {
  const auto failure = [&](uint64_t link, uint64_t sent, uint64_t found) {
    return Error("the audit failed at {} ns: the two ends of {} disagree ({} packets sent, {} found)",
                 to_ns(records.end), context_.topology.link_name(LinkId(link)), sent, found);
  };
  Receipts excess = records.receipts;  // over what the senders imply
  const auto check_link = [&](const LinkAudit& change) {
    Tally sent = links_[change.link].sent, found = links_[change.link].received;
    sent += change.sent;
    (found += change.received) += change.on_wire;
    if (found.packets != sent.packets) throw failure(change.link, sent.packets, found.packets);
    excess.add(change.link, found.checksum - sent.checksum);
  };
  auto loaded = loaded_.begin();
  for (const LinkAudit& change : records.links) {
    for (; loaded != loaded_.end() && *loaded <= change.link; ++loaded) {
      if (*loaded < change.link) check_link({.link = *loaded});
    }
    check_link(change);
  }
  for (; loaded != loaded_.end(); ++loaded) check_link({.link = *loaded});
  if (excess == Receipts{}) return;
  for (const LinkAudit& change : records.links) {
    const uint64_t packets = links_[change.link].sent.packets + change.sent.packets;
    if (excess.sum * change.link == excess.by_link) throw failure(change.link, packets, packets);
  }
  throw Error("the audit failed at {} ns: the two ends of several links disagree", to_ns(records.end));
}

void Audit::check(const Segment& records) {
  if (!NetworkExtent{hosts_.size(), context_.node_names.size(), links_.size()}.covers(records))
    throw Error("an epoch's records belong to another network");
  check_links(records);
  std::vector<HostTotals> hosts = hosts_;
  for (const HostTotals& totals : records.hosts) hosts[totals.host] = totals;

  PacketCounts counts{.dropped = counts_.dropped + records.drops.size(),
                      .in_flight = records.packets_queued,
                      .hops = counts_.hops};
  for (const HostTotals& totals : hosts) {
    counts.sent += totals.sent;
    counts.delivered += totals.delivered;
    counts.bytes_delivered += totals.bytes_delivered;
  }
  for (const SwitchTotals& totals : measurements_of<SwitchTotals>(records)) {
    counts.sent += totals.sent;
    counts.delivered += totals.received;
  }
  for (const LinkAudit& link : records.links) {
    counts.in_flight += link.on_wire.packets;
    counts.hops += link.received.packets;
  }
  if (counts.sent != counts.delivered + counts.dropped + counts.in_flight) {
    throw Error(
        "the audit failed at {} ns: {} packets were sent, but {} delivered, {} dropped and {} in flight",
        to_ns(records.end), counts.sent, counts.delivered, counts.dropped, counts.in_flight);
  }

  for (const LinkId id : loaded_) links_[id].on_wire = {};
  loaded_.clear();
  for (const LinkAudit& change : records.links) {
    LinkAudit& link = links_[change.link];
    link.sent += change.sent;
    link.on_wire = change.on_wire;
    link.received = {link.received.packets + change.received.packets,
                     link.sent.checksum - link.on_wire.checksum};  // as the receipts have shown
    if (change.on_wire != Tally{}) loaded_.emplace_back(change.link);
  }
  hosts_ = std::move(hosts);
  counts_ = counts;
  numbers_.add_epoch(records);
}

void Audit::add_epoch(const CommittedEpoch& epoch) {
  drops_.write_rows<Drop>(
      epoch.records.drops,
      [this](Rows& rows, const Drop& drop) {
        const uint32_t kind = drop.bytes + 7 * drop.tos;
        const auto add = [&](auto... nics) {
          rows.add(Rows::Like{}, to_ns(drop.time), Rows::Like{2 * drop.node + 1},
                   context_.node_names[drop.node], name_of(drop.reason), host_of(drop.source),
                   numbers_.of(host_of(drop.source), drop.sequence),
                   Rows::Like{2 * (kind * kHostsMax + host_of(drop.destination))}, host_of(drop.destination),
                   drop.bytes, drop.tos, to_ps(drop.time), nics...);
        };
        context_.topology.host_nics() > 1 ? add(index_of(drop.source), index_of(drop.destination)) : add();
      },
      [this](ByteView text) { XXH3_128bits_update(drops_hash_.get(), text.data(), text.size()); });
}

std::string Audit::host_rows() const {
  fmt::memory_buffer rows;
  for (HostId host = 0; host < hosts_.size(); ++host) {
    const HostTotals& totals = hosts_[host];
    fmt::format_to(fmt::appender(rows), FMT_COMPILE("{},{},{},{},{:016x}\n"), host, totals.sent,
                   totals.delivered, totals.bytes_delivered, totals.digest);
  }
  return fmt::to_string(rows);
}

std::string Audit::digest() const {
  const HashState state(XXH3_createState(), XXH3_freeState);
  XXH3_copyState(state.get(), drops_hash_.get());
  const std::string rows = host_rows();
  XXH3_128bits_update(state.get(), rows.data(), rows.size());
  const XXH128_hash_t hash = XXH3_128bits_digest(state.get());
  return fmt::format("{:016x}{:016x}", hash.high64, hash.low64);
}

void Audit::finish(VirtualTime /*end*/) {
  context_.files.create("hosts.csv", "host,sent,delivered,bytes_delivered,digest\n" + host_rows());
  TableFile table(context_.files, "links.csv.zst",
                  "link,from,to,rate_bps,latency_ps,delay_ps,faults,"
                  "sent,sent_checksum,received,received_checksum,on_wire,on_wire_checksum");
  std::vector<uint8_t> faulty(links_.size());
  for (const Fault& fault : context_.experiment.faults) {
    for (const LinkId link : fault.links) faulty[link] = 1;
  }
  table.write_rows<LinkAudit>(links_, [&](Rows& rows, const LinkAudit& audit) {
    const LinkId id(&audit - links_.data());
    const Link& link = context_.topology.link(id);
    const Tier tier = context_.topology.node(link.from).tier;
    const Duration delay = tier == Tier::kHost ? Duration{} : context_.experiment.switches.latency_of(tier);
    const auto cells = [](const Tally& tally) {
      return fmt::format(FMT_COMPILE("{},{:016x}"), tally.packets, tally.checksum);
    };
    rows.add(id, context_.node_names[link.from], context_.node_names[link.to], link.rate.bits_per_second,
             to_ps(link.latency), to_ps(delay), faulty[id], cells(audit.sent), cells(audit.received),
             cells(audit.on_wire));
  });
}

}  // namespace slowlight
