#include "experiment/fault_rules.hpp"

#include <algorithm>
#include <cmath>

#include "experiment/experiment.hpp"
#include "experiment/limits.hpp"
#include "experiment/units.hpp"
#include "traffic/pattern.hpp"
#include "traffic/portable_math.hpp"

namespace slowlight {
namespace {

// One direction of each.
std::vector<LinkId> cables_of_kind(const Topology& topology, CableKind kind) {
  std::vector<LinkId> cables;
  for (LinkId id = 0; id < topology.links().size(); ++id) {
    const Link& link = topology.link(id);
    const auto [low, high] = std::minmax(topology.node(link.from).tier, topology.node(link.to).tier);
    const CableKind own = low == Tier::kHost    ? CableKind::kHost
                          : high == Tier::kCore ? CableKind::kCore
                          : high == Tier::kTor  ? CableKind::kFabric
                                                : CableKind::kAggregation;
    const bool fits =
        kind == own || kind == CableKind::kAll || (kind == CableKind::kFabric && own != CableKind::kHost);
    if (fits && id < link.reverse) cables.push_back(id);
  }
  return cables;
}

std::vector<LinkId> both_directions(const Topology& topology, std::span<const LinkId> cables) {
  std::vector<LinkId> links;
  for (const LinkId cable : cables) links.insert(links.end(), {cable, topology.link(cable).reverse});
  return links;
}

// Returns all links that the rule may strike.
std::vector<LinkId> read_share(const Setting& entry, const Topology& topology, FaultRule& rule) {
  rule.among = entry["links"].choice<CableKind>({"host", "aggregation", "core", "fabric", "all"});
  const std::vector<LinkId> cables = cables_of_kind(topology, *rule.among);
  if (cables.empty()) entry["links"].fail("is a kind of link that this network lacks.\nChoose another.");
  const double share = entry["share"].number(0, 1);
  rule.cables = std::lround(share * static_cast<double>(cables.size()));
  if (rule.cables == 0 && share > 0) {
    entry["share"].fail("is {} of {} links, which rounds to none.\nRaise it, or write 0 for no fault.",
                        entry["share"].text(), cables.size());
  }
  return both_directions(topology, cables);
}

void read_repetition(const Setting& entry, FaultRule& rule) {
  rule.every = entry["every"].positive_duration();
  rule.length = entry["for"].positive_duration();
  rule.is_random = entry["timing"].or_default("periodic").choice<bool>({"periodic", "random"});
  rule.redraws = entry["redraw"] && entry["redraw"].boolean();
  if (rule.length > rule.every)
    entry["for"].fail("is longer than `every`, which counts from one start to the next.\nShorten it.");
}

FaultRule read_rule(const Setting& entry, const Topology& topology, VirtualTime stop) {
  entry.allow_keys({"link", "switch", "links", "share", "at", "until", "every", "for", "timing", "redraw",
                    "down", "rate", "loss", "reroute", "host", "pause", "crash"});
  if (!entry.at_most_one_of({"link", "switch", "links", "host"})) {
    entry.fail(
        "needs either `link` or `switch`, or `links` and their `share`, or `host`.\nFor example `link: "
        "tor0<>agg0.1` or "
        "`switch: core3`.");
  }
  const auto require_beside = [&](std::string_view needed, Setting::Names keys) {
    for (const std::string_view key : keys) {
      if (entry[key] && !entry[needed]) entry[key].fail("needs `{}`.\nAdd that, or remove it.", needed);
    }
  };
  require_beside("links", {"share", "redraw"});
  require_beside("host", {"pause", "crash"});
  require_beside("every", {"for", "timing", "redraw"});
  FaultRule rule;
  if (entry["links"]) rule.fault.links = read_share(entry, topology, rule);
  read_fault(entry, topology, stop, rule.fault);
  if (rule.among) rule.fault.links = {};
  if (entry["every"]) read_repetition(entry, rule);
  return rule;
}

class FaultDrawer {
 public:
  FaultDrawer(const Topology& topology, Experiment& experiment)
      : topology_(topology), experiment_(experiment) {}

  // A larger share keeps the cables of a smaller one, and a longer time the episodes of a shorter one.
  void draw(const FaultRule& rule, const Setting& entry) {
    constexpr uint64_t kFaultStreams = 0x6661'756c'7473;  // "faults"
    const uint64_t key = mix(experiment_.seed, kFaultStreams, rule.fault.drawn_by.value());
    if (rule.is_random && !rule.fault.hosts.empty()) return draw_for_each_host(rule, entry, key);
    if (!rule.among) return add_episodes(rule, entry, key, [&] { return rule.fault.links; });
    if (rule.cables == 0) return;
    const std::vector<LinkId> all = cables_of_kind(topology_, *rule.among);
    std::vector<LinkId> cables;
    const auto deal = [&](uint64_t seed) {
      Random dealer(seed);
      shuffle_front(cables = all, rule.cables, dealer);
    };
    deal(key);
    uint64_t redraws = 0;
    const uint32_t together = rule.is_random && !rule.redraws ? 1 : rule.cables;
    for (uint32_t first = 0; first < rule.cables; first += together) {
      add_episodes(rule, entry, mix(key, first), [&] {
        auto links = both_directions(topology_, std::span(cables).subspan(first, together));
        if (rule.redraws) deal(mix(key, kFaultStreams, ++redraws));
        return links;
      });
    }
  }

 private:
  void draw_for_each_host(const FaultRule& rule, const Setting& entry, uint64_t key) {
    FaultRule own = rule;
    for (const HostId host : rule.fault.hosts) {
      strike_hosts({host}, topology_, own.fault);
      add_episodes(own, entry, mix(key, host), [&] { return own.fault.links; });
    }
  }

  void add_episodes(const FaultRule& rule, const Setting& entry, uint64_t key, const auto& next_links) {
    const VirtualTime end = std::min(rule.fault.until, experiment_.stop);
    Random random(key);
    const auto gap = [&] {
      if (!rule.is_random) return rule.every - rule.length;
      const double gap_ps =
          -portable_log(1 - draw_fraction(random)) * static_cast<double>(to_ps(rule.every - rule.length));
      return Duration{static_cast<int64_t>(std::min(gap_ps, static_cast<double>(to_ps(kDurationMax))))};
    };
    Fault fault = rule.fault;
    if (rule.is_random) fault.from += gap();
    for (; fault.from < end; fault.from = std::min(fault.until, end) + gap()) {
      if (rule.every > 0s) fault.until = std::min(fault.from + rule.length, rule.fault.until);
      if (fault.is_crash() && fault.until - fault.from < experiment_.base_round_trip) break;
      fault.links = next_links();
      add(fault, entry);
    }
  }

  void add(const Fault& fault, const Setting& entry) {
    const auto require = [&](uint64_t count, uint64_t most, std::string_view what) {
      if (count <= most) return;
      entry.fail("brings the {} past the limit of {}.\nGive an earlier `until`, raise `every`, or {}.", what,
                 most, fault.hosts.empty() ? "lower `share`" : "name fewer hosts");
    };
    experiment_.faults.push_back(fault);
    require(experiment_.faults.size(), kEpisodesMax, "episodes of all faults");
    require(outages_ += fault.is_down(), kOutagesMax, "episodes in which something is down");
    require(links_ += std::max(fault.links.size(), fault.hosts.size()), kEpisodeLinksMax,
            fault.links.empty() ? "hosts of all episodes" : "links of all episodes");
  }

  const Topology& topology_;
  Experiment& experiment_;
  uint64_t outages_ = 0, links_ = 0;
};

// What a NIC has taken over from its host by then must not outlast the outage.
void check_length_of_crash(const Setting& entry, const FaultRule& rule, Duration round_trip) {
  const bool repeats = rule.every > 0s;
  if ((repeats ? rule.length : rule.fault.until - rule.fault.from) >= round_trip) return;
  entry[repeats ? "for" : "until"].fail(
      "ends a crash within the network's round trip.\nLet it last {} or more.", format_duration(round_trip));
}

}  // namespace

void refuse_restarts_of_players(const Setting& section, const Experiment& experiment) {
  if (!experiment.traffic) return;
  for (const Setting& entry : section.items()) {
    if (!entry["crash"] || !entry["crash"].boolean() || (!entry["until"] && !entry["for"])) continue;
    const std::vector<HostId> hosts = entry["host"].hosts(experiment.traffic->hosts);
    for (const ProgramSettings& program : experiment.programs) {
      const auto own = std::ranges::find_if(
          hosts, [&](HostId host) { return std::ranges::binary_search(program.hosts, host); });
      if (own == hosts.end() || !uses_placeholder({program}, "flows")) continue;
      entry.fail(
          "restarts h{}, whose program would then play its {{flows}} a second time.\nRemove `until`, `every` "
          "and `for`, so that it stays down, or pause it.",
          own->number);
    }
  }
}

void read_faults(const Setting& section, const Topology& topology, Experiment& experiment) {
  const std::vector<Setting> entries = section.items();
  if (entries.size() > kFaultsMax)
    section.fail("has {} entries.\nThe limit is {}.", entries.size(), kFaultsMax);
  FaultDrawer drawer(topology, experiment);
  for (uint32_t place = 0; place < entries.size(); ++place) {
    FaultRule rule = read_rule(entries[place], topology, experiment.stop);
    if (rule.fault.is_crash()) check_length_of_crash(entries[place], rule, experiment.base_round_trip);
    if (rule.among || rule.every > 0s) {
      rule.fault.drawn_by = place;
      drawer.draw(experiment.fault_rules.emplace_back(std::move(rule)), entries[place]);
    } else {
      experiment.faults.push_back(std::move(rule.fault));
    }
  }
}

}  // namespace slowlight
