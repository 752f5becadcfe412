#include "results/watches.hpp"

#include <algorithm>
#include <map>
#include <set>

#include "contract/headers.hpp"
#include "experiment/buffer_rule.hpp"
#include "results/table_file.hpp"

namespace slowlight {
namespace {

using Queue = std::pair<LinkId, uint64_t>;  // a link and a priority

Queue waiter_of(const Stall& stall) { return {stall.input, stall.priority}; }
Queue holder_of(const Stall& stall) { return {stall.output, stall.priority}; }

// The inputs that stay paused even if all leaves their switches but the packets of these stalls.
std::set<Queue> held_by(const std::vector<Stall>& stalls, const OutputContext& context) {
  const Topology& topology = context.topology;
  const SwitchSettings& settings = context.experiment.switches;
  std::map<Queue, Stall> inputs;
  for (const Stall& stall : stalls) {
    if (const auto [entry, is_new] = inputs.emplace(waiter_of(stall), stall); !is_new)
      entry->second.bytes += stall.bytes;
  }
  const auto shared = [](const Stall& input) { return std::min(input.bytes, input.shared_bytes); };
  std::map<NodeId, uint64_t> thresholds;
  for (const auto& [queue, input] : inputs) thresholds[topology.link(input.input).to] += shared(input);
  for (auto& [node, bytes] : thresholds) {
    const BufferRule rule(settings, topology, node);
    bytes = rule.threshold_with(rule.all_bytes - bytes);
  }
  std::set<Queue> held;
  for (const auto& [queue, input] : inputs) {
    const NodeId node = topology.link(input.input).to;
    const uint64_t offset = settings.of(topology, node).pfc.value_or(PfcSettings{}).resume_offset_bytes;
    const bool is_too_full = shared(input) != 0 && shared(input) + offset > thresholds.at(node);
    if (input.quiet_from != kNever && (input.bytes >= input.bytes_to_hold || is_too_full)) held.insert(queue);
  }
  return held;
}

// Those that last for ever: what is left when stalls are taken away whose port the others do not keep paused.
// An input counts as paused only once nothing more can come by it.
std::vector<Stall> lasting(std::vector<Stall> stalls, VirtualTime now, const std::set<uint64_t>* busy_links,
                           const OutputContext& context) {
  for (Stall& stall : stalls) {
    if (stall.quiet_from > now && (busy_links == nullptr || busy_links->contains(stall.input)))
      stall.quiet_from = kNever;
  }
  std::set<Queue> held;
  do {
    held = held_by(stalls, context);
  } while (std::erase_if(stalls, [&](const Stall& stall) { return !held.contains(holder_of(stall)); }) != 0);
  std::erase_if(stalls, [](const Stall& stall) { return stall.quiet_from == kNever; });
  std::ranges::sort(stalls);
  return stalls;
}

// The one that the oldest stall leads into. There are no dead ends.
std::vector<Stall> first_cycle(const std::vector<Stall>& stalls) {
  std::vector<Stall> path;
  for (Stall stall = stalls.front(); std::ranges::count(path, stall) == 0;) {
    path.push_back(stall);
    stall = *std::ranges::find(stalls, holder_of(stall), waiter_of);
  }
  return {std::ranges::find(path, path.back().output, &Stall::input), path.end()};
}

// Empty if no cycle goes through that queue.
std::vector<Stall> shortest_cycle(const std::multimap<Queue, Stall>& by_waiter, Queue through) {
  std::map<Queue, Stall> reached_by;
  std::vector<Queue> reached{through};
  for (size_t i = 0; i < reached.size() && !reached_by.contains(through); ++i) {
    for (auto [entry, end] = by_waiter.equal_range(reached[i]); entry != end; ++entry) {
      const Stall& stall = entry->second;
      if (reached_by.emplace(holder_of(stall), stall).second) reached.push_back(holder_of(stall));
    }
  }
  if (!reached_by.contains(through)) return {};
  std::vector<Stall> cycle{reached_by.at(through)};
  while (waiter_of(cycle.back()) != through) cycle.push_back(reached_by.at(waiter_of(cycle.back())));
  std::ranges::reverse(cycle);
  return cycle;
}

}  // namespace

void DeadlockWatch::add_epoch(const CommittedEpoch& epoch) {
  const Segment& records = epoch.records;
  std::set<uint64_t> busy_links;
  std::vector<Stall> standing = measurements_of<Stall>(records);
  for (const LinkAudit& link : records.links) {
    if (!standing.empty() && link.on_wire.packets != 0) busy_links.insert(link.link);
  }
  stalls_ = lasting(std::move(standing), records.end, &busy_links, context_);
  std::map<VirtualTime, std::vector<Stall>> witnessed;
  for (const auto& [time, stall] : measurements_of<StallAtOutage>(records)) witnessed[time].push_back(stall);
  for (auto& [time, stalls] : witnessed) {
    stalls = lasting(std::move(stalls), time, nullptr, context_);
    if (!stalls.empty()) at_outages_[time] = std::move(stalls);
  }
}

// What stood at an outage is left out if all of it still stands later.
std::optional<std::string> DeadlockWatch::warning() const {
  std::optional<std::string> text = name_cycles(stalls_);
  std::vector<Stall> later = stalls_;
  for (auto outage = at_outages_.rbegin(); outage != at_outages_.rend(); ++outage) {
    const std::vector<Stall>& stalls = outage->second;
    if (std::ranges::includes(later, stalls)) continue;
    text = fmt::format("When a link went down at {} ns: {}{}", to_ns(outage->first),
                       name_cycles(stalls).value_or(""), text ? ". Later: " + *text : "");
    later = stalls;
  }
  return text;
}

std::optional<std::string> DeadlockWatch::name_cycles(const std::vector<Stall>& stalls) const {
  if (stalls.empty()) return std::nullopt;

  std::vector<Stall> cycle = first_cycle(stalls);
  std::string text = describe(cycle);
  std::multimap<Queue, Stall> by_waiter;
  for (const Stall& stall : stalls) by_waiter.emplace(waiter_of(stall), stall);
  std::set<Queue> named;  // or found to be in no cycle
  for (const Stall& stall : cycle) named.insert(holder_of(stall));
  for (const Stall& stall : stalls) {
    if (!named.insert(waiter_of(stall)).second) continue;
    cycle = shortest_cycle(by_waiter, waiter_of(stall));
    if (!cycle.empty()) text += ". " + describe(cycle);
    for (const Stall& each : cycle) named.insert(holder_of(each));
  }
  return text;
}

std::string DeadlockWatch::describe(std::span<const Stall> cycle) const {
  std::string ports;
  VirtualTime since;
  for (const Stall& stall : cycle) {
    ports += (ports.empty() ? "" : ", ") + context_.topology.link_name(stall.output);
    since = std::max(since, stall.since);
  }
  return fmt::format("PFC deadlock at priority {} since {} ns: the ports {} wait for each other",
                     cycle.front().priority, to_ns(since), ports);
}

TtlWatch::TtlWatch(const OutputContext& context)
    : topology_(context.topology),
      has_long_detours_(topology_.nodes().size() - topology_.hosts() >= contract::kDefaultTtl &&
                        std::ranges::any_of(context.experiment.faults, &Fault::reroutes)) {}

void TtlWatch::add_epoch(const CommittedEpoch& epoch) {
  if (warning_ || topology_.fat_tree()) return;
  for (const Drop& drop : epoch.records.drops) {
    if (drop.reason != DropReason::kTtlExpired || !topology_.has(drop.source)) continue;
    const uint32_t switches = topology_.hops(topology_.uplink(drop.source).to, drop.destination);
    if (switches < contract::kDefaultTtl && !has_long_detours_) continue;
    warning_ = fmt::format(
        "packets ran out of TTL, first from h{} to h{}. Their path crosses {} switches{}, and a TTL of {} "
        "lasts "
        "for {}. Shorten the path, or have the program raise IP_TTL.",
        host_of(drop.source), host_of(drop.destination), switches,
        has_long_detours_ ? " before any detour" : "", int{contract::kDefaultTtl}, contract::kDefaultTtl - 1);
    return;
  }
}

void RetryWatch::add_epoch(const CommittedEpoch& epoch) {
  hosts_ = measurements_of<ExhaustedPairs>(epoch.records);
}

std::optional<std::string> RetryWatch::warning() const {
  if (hosts_.empty()) return std::nullopt;
  uint64_t pairs = 0;
  for (const ExhaustedPairs& own : hosts_) pairs += own.pairs;
  return fmt::format(
      "RDMA queue pairs ran out of retries ({} in all, such as one of h{}), so their messages never "
      "complete, however "
      "late `stop` is. Set switch.pfc against losses, or raise the programs' timeout against long queues",
      pairs, std::ranges::min(hosts_, {}, &ExhaustedPairs::host).host);
}

void UnsentWatch::add_epoch(const CommittedEpoch& epoch) {
  hosts_ = measurements_of<UnsentDrops>(epoch.records);
  std::ranges::sort(hosts_, {}, &UnsentDrops::host);
}

void UnsentWatch::finish(VirtualTime /*end*/) {
  if (hosts_.empty()) return;
  TableFile table(context_.files, "unsent.csv", "host,dropped");
  for (const UnsentDrops& drops : hosts_) table.add_row("{},{}\n", drops.host, drops.packets);
  table.flush();
}

std::optional<std::string> UnsentWatch::warning() const {
  if (hosts_.empty()) return std::nullopt;
  uint64_t packets = 0;
  for (const UnsentDrops& drops : hosts_) packets += drops.packets;
  return fmt::format(
      "Linux dropped {} packets before they reached a link, as a full qdisc does. They count as neither sent "
      "nor dropped: unsent.csv has them by host",
      packets);
}

}  // namespace slowlight
