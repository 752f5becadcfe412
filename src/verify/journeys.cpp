#include <algorithm>
#include <atomic>
#include <unordered_map>

#include "base/side_by_side.hpp"
#include "verify/checks.hpp"
#include "verify/faults.hpp"
#include "verify/frame_table.hpp"
#include "verify/packet_hash.hpp"

namespace slowlight::verify {
namespace {

// Among a host's packets of these numbers.
int64_t count_sampled_of(uint64_t host, int64_t seq, int64_t end) {
  constexpr int64_t kBlock = 256;
  int64_t found = 0;
  while (seq < end) {
    const uint64_t packet = host << 32 | (seq & UINT32_MAX);
    if (seq % kBlock != 0 || end - seq < kBlock) {
      found += is_in_sample(packet) ? 1 : 0;
      ++seq;
      continue;
    }
    // The first step turns a block into another, in some order. So the first product grows by a constant.
    const uint64_t first = fold(packet) / kBlock * kBlock;
#pragma GCC unroll 8
    for (uint64_t index = 0; index < kBlock; ++index) found += is_sampled_fold(first + index) ? 1 : 0;
    seq += kBlock;
  }
  return found;
}

void count(Count& total, uint64_t packet, int64_t arrival_ps) {
  ++total.packets;
  total.checksum += scramble(packet * 0x9e3779b97f4a7c15 + arrival_ps);
}

// Of all the packets that the hosts sent. It hashes each, and so takes all cores.
int64_t count_sampled(const Record& record) {
  constexpr int64_t kShareMax = 1 << 24;
  struct Share {
    uint64_t host;
    int64_t from, to;
  };
  std::vector<Share> shares;
  int64_t packets = 0;
  for (uint64_t host = 0; host < record.hosts.size(); ++host) {
    if (record.hosts[host].sent >
        bytes_in(record.host_rate_bps(host), record.end_ps() + 1000) + std::ssize(record.links_of(host)))
      throw BadRecord("h{} cannot have sent {} packets", host, record.hosts[host].sent);
    packets += record.hosts[host].sent;
    const int64_t end = record.first_seq + record.hosts[host].sent;
    for (int64_t from = record.first_seq; from < end; from += kShareMax)
      shares.push_back({host, from, std::min(from + kShareMax, end)});
  }
  std::atomic<int64_t> total = 0;
  const auto count_share = [&](size_t index) {
    const auto [host, from, to] = shares[index];
    total += count_sampled_of(host, from, to);
  };
  side_by_side(shares.size(), count_share, std::min<size_t>(packets / kShareMax, busy_threads()));
  return total;
}

// A row of the trace.
struct Event {
  int64_t time_ps = 0;
  uint64_t packet = 0;
  int64_t seq = 0;
  uint32_t link = 0;
  bool leaves = false;
  int64_t bytes = 0;
  int64_t done_ps = 0, needed_ps = 0;    // if it leaves
  int64_t destination = 0, ordinal = 0;  // if not, and the second only at a host
};

[[gnu::flatten]] void parse_event(const Record& record, const TableReader& row, Event& event) {
  const int64_t time_ps = row.integer(0);
  row.expect(time_ps / 1000 <= record.summary.virtual_ns, "the event lies after the run's end");
  const uint64_t link_id = row.integer(3);
  row.expect(link_id < record.links.size(), "there is no such link");
  const LinkRow& link = record.links[link_id];
  const int64_t seq = row.integer(5);
  const std::optional<uint64_t> packet = record.packet_id(row.integer(4), seq);
  row.expect(packet.has_value(), "this packet was never sent");
  const std::string_view kind = row.text(1);
  event = {time_ps, *packet, seq, static_cast<uint32_t>(link_id), kind == "send" || kind == "forward"};
  const uint32_t node = event.leaves ? link.from : link.to;
  row.expect(row.text(2) == record.node_names[node], "the link does not touch this node");
  if (record.is_host(node)) {
    row.expect(kind == "send" || kind == "receive", "a host can only send and receive");
  } else {
    row.expect(kind == "forward" || kind == "arrive", "a switch has only arrivals, which it forwards");
  }
  event.bytes = row.integer(7);
  if (event.leaves) {
    event.done_ps = row.integer(9);
    event.needed_ps = serialization_ps(event.bytes, link.rate_bps);
  } else {
    event.destination = row.integer(6);
    if (record.is_host(node)) event.ordinal = row.integer(10);
  }
}

// Where a traced packet was last seen: on a link, or in the switch at its end.
struct Whereabouts {
  uint32_t link = 0;
  bool arrived = false;
  int64_t arrival_ps = 0;
  int64_t seq = 0;  // in full
  int64_t bytes = 0;
};

std::string name_of(const Record& record, uint64_t packet, const Whereabouts& last) {
  return fmt::format("packet {} of {}", last.seq, record.node_names[packet >> 32]);
}

struct LinkHistory {
  int64_t busy_until_ps = 0;
  Count sent;
  Count received;
};

class Journeys {
 public:
  Journeys(const Record& record, DropLog& drops)
      : record_(record),
        trace_(record.folder / "trace.csv.zst",
               "time_ps,event,node,link,src,seq,dst,bytes,tos,done_ps,ordinal",
               std::bind_front(parse_event, std::cref(record))),
        drops_(drops),
        faults_(record),
        links_(record.links.size()),
        ordinals_(record.links.size(), -1),
        seqs_(record.links.size(), -1) {}

  std::string check() {
    auto sample_size = std::async(std::launch::async, count_sampled, std::cref(record_));
    for (std::span<const Event> events; !(events = trace_.next()).empty();) {
      for (size_t at = 0; at < events.size(); ++at) {
        const uint32_t later_link = events[std::min(at + 16, events.size() - 1)].link;
        __builtin_prefetch(&record_.links[later_link]);
        __builtin_prefetch(&links_[later_link]);
        take(events[at]);
      }
    }
    take_drops_before(INT64_MAX);
    check_unfinished();
    check_sample(sample_size.get());
    if (is_whole()) check_checksums();
    return fmt::format("{} followed over {} links, exact to the picosecond and in order",
                       is_whole() ? fmt::format("all {} packets", packets_)
                                  : fmt::format("{} of {} packets", packets_, record_.summary.sent),
                       hops_);
  }

 private:
  // Whether the trace holds every event of the run.
  bool is_whole() const {
    const Summary& summary = record_.summary;
    return summary.traces_all && summary.trace_from_ps == 0 && summary.trace_to_ps >= record_.end_ps() + 1000;
  }

  // A trace that starts late meets packets in the middle of their journeys.
  bool may_appear(uint64_t packet) const {
    return record_.summary.trace_from_ps > 0 && !is_in_sample(packet);
  }

  int64_t traced_until_ps(uint64_t packet) const {
    return is_in_sample(packet) ? INT64_MAX : record_.summary.trace_to_ps;
  }

  void take(const Event& event) {
    trace_.expect(event, event.time_ps >= now_ps_, "time goes backwards");
    now_ps_ = event.time_ps;
    take_drops_before(now_ps_);
    has_unsampled_ |= !is_in_sample(event.packet);
    event.leaves ? transmit(event) : arrive(event);
  }

  void transmit(const Event& event) {
    const uint64_t packet = event.packet;
    const uint32_t link_id = event.link;
    const LinkRow& link = record_.links[link_id];
    const auto [entry, is_new] = live_.try_emplace(packet);
    Whereabouts& last = entry->second;
    if (record_.is_host(link.from)) {
      trace_.expect(event, is_new && packet >> 32 == link.from,
                    "the packet is sent twice, or by another host");
      trace_.expect(event, record_.rules.follows(std::exchange(seqs_[link_id], event.seq), event.seq),
                    "the host has sent a later packet already");
      sampled_ += is_in_sample(packet) ? 1 : 0;
    } else if (is_new) {
      trace_.expect(event, may_appear(packet) || packet >> 32 == link.from, "the packet never arrived here");
    } else {
      trace_.expect(event, last.arrived && record_.links[last.link].to == link.from,
                    "the packet has not arrived here");
      trace_.expect(event, now_ps_ >= last.arrival_ps + link.delay_ps,
                    "the packet leaves the switch too early");
    }
    packets_ += is_new ? 1 : 0;
    const int64_t done_ps = event.done_ps, needed_ps = event.needed_ps;
    trace_.expect(event,
                  link.has_faults ? faults_.allows_sending(link_id, event.bytes, now_ps_, done_ps)
                                  : done_ps - now_ps_ == needed_ps,
                  "sending takes {} ps, not {} ps", needed_ps, done_ps - now_ps_);
    LinkHistory& history = links_[link_id];
    trace_.expect(event, now_ps_ >= history.busy_until_ps, "the link is still sending another packet");
    history.busy_until_ps = done_ps;
    last = {.link = link_id, .arrival_ps = done_ps + link.latency_ps, .seq = event.seq, .bytes = event.bytes};
    count(history.sent, packet, last.arrival_ps);
  }

  void arrive(const Event& event) {
    const uint64_t packet = event.packet;
    const uint32_t link_id = event.link;
    const auto [entry, is_new] =
        live_.try_emplace(packet, Whereabouts{.link = link_id, .arrival_ps = now_ps_, .seq = event.seq});
    Whereabouts& last = entry->second;
    trace_.expect(event, !is_new || may_appear(packet), "the packet was never sent on this link");
    trace_.expect(event, !last.arrived && last.link == link_id && last.seq == event.seq,
                  "the packet is not on this link");
    trace_.expect(event, now_ps_ == last.arrival_ps, "the packet arrives {} ps {}",
                  std::abs(now_ps_ - last.arrival_ps), now_ps_ < last.arrival_ps ? "early" : "late");
    trace_.expect(event, is_new || event.bytes == last.bytes, "the packet has {} bytes, and was sent with {}",
                  event.bytes, last.bytes);
    last.arrived = true;
    count(links_[link_id].received, packet, now_ps_);
    packets_ += is_new ? 1 : 0;
    ++hops_;
    const LinkRow& link = record_.links[link_id];
    if (!record_.is_host(link.to)) {
      if (event.destination == link.to) live_.erase(entry);  // a message for this switch
      return;
    }
    trace_.expect(event, event.destination == link.to, "the packet reaches the wrong host");
    // A packet that the last link lost is not handed over, and shares its ordinal with the next.
    trace_.expect(event, event.ordinal + (link.has_faults ? 1 : 0) > ordinals_[link_id],
                  "the host saw this packet before an earlier one");
    ordinals_[link_id] = event.ordinal;
    live_.erase(entry);
  }

  void take_drops_before(int64_t time_ps) {
    const bool needs_all = has_unsampled_ || is_whole();
    while (const DropLog::Drop* drop = drops_.take_before(time_ps, needs_all)) {
      const uint64_t packet = drop->packet;
      if (drop->is_by_fault()) {
        drops_.expect(faults_.allows_drop(drop->node, DropLog::kReasons[drop->reason], drop->time_ps),
                      "no such fault struck a link to that place then");
      }
      const auto entry = live_.find(packet);
      if (entry == live_.end()) {
        // A message may be dropped by its maker, or lost on its last link.
        const bool is_at_end =
            !record_.is_host(packet >> 32) && (packet >> 32 == drop->node || drop->is_by_fault());
        const bool must_be_live =
            !record_.is_host(drop->node) && !is_at_end && (is_whole() || is_in_sample(packet));
        drops_.expect(!must_be_live, "the trace shows that the packet was not there");
        continue;
      }
      const Whereabouts& last = entry->second;
      drops_.expect(drop->time_ps >= traced_until_ps(packet) ||
                        (last.arrived && record_.links[last.link].to == drop->node),
                    "the trace shows that the packet was not there");
      live_.erase(entry);
    }
  }

  void check_unfinished() const {
    // A switch records an arrival only once its delay has passed.
    std::vector<int64_t> delays_ps(record_.nodes.size());
    for (const LinkRow& link : record_.links) delays_ps[link.from] = link.delay_ps;
    int64_t in_flight = 0;
    for (const auto& [packet, last] : live_) {
      const int64_t until_ps = std::min(traced_until_ps(packet), record_.end_ps());
      const uint32_t node = record_.links[last.link].to;
      const std::string& place = record_.node_names[node];
      if (!last.arrived && last.arrival_ps + delays_ps[node] < until_ps) {
        throw BadRecord("{} should have reached {} at {} ps, and never did", name_of(record_, packet, last),
                        place, last.arrival_ps);
      }
      if (until_ps == record_.end_ps() && ++in_flight > record_.summary.in_flight) {
        throw BadRecord("{} was neither delivered nor dropped; it was last seen bound for or in {}",
                        name_of(record_, packet, last), place);
      }
    }
  }

  void check_sample(int64_t expected) const {
    if (sampled_ != expected)
      throw BadRecord("the trace should hold {} sampled packets, but has {}", expected, sampled_);
  }

  void check_checksums() const {
    for (size_t id = 0; id < links_.size(); ++id) {
      const LinkRow& link = record_.links[id];
      if (links_[id].sent != link.sent || links_[id].received != link.received) {
        throw BadRecord("the trace of the link from {} to {} does not add up to that link's audit",
                        record_.node_names[link.from], record_.node_names[link.to]);
      }
    }
  }

  const Record& record_;
  FrameTable<Event> trace_;
  DropLog& drops_;
  const Faults faults_;
  std::unordered_map<uint64_t, Whereabouts> live_;  // by packet
  std::vector<LinkHistory> links_;
  std::vector<int64_t> ordinals_;  // by link: of its last traced arrival
  std::vector<int64_t> seqs_;      // and of the last traced packet that it sent
  int64_t now_ps_ = 0;
  int64_t packets_ = 0;
  int64_t sampled_ = 0;
  int64_t hops_ = 0;
  bool has_unsampled_ = false;  // among the packets traced so far
};

}  // namespace

std::string check_journeys(const Record& record, DropLog& drops) { return Journeys(record, drops).check(); }

}  // namespace slowlight::verify
