#include "engine/grouping.hpp"

#include <algorithm>
#include <numeric>
#include <utility>

#include "supervisor/pack.hpp"

namespace slowlight {
namespace {

// A run looks at each of a group's elements, busy or not, and work may come to all of them at once.
constexpr size_t ports_max(Stage stage) { return stage == Stage::kHost ? 512 : 1024; }

// When groups share out the recent work, this much still goes by ports, since work moves.
constexpr double kShareByPorts = 0.2;

// Load moves between threads by whole units, so each thread needs a few racks' worth.
constexpr double kRacksPerThreadMin = 3.5;

// A little less than what makes the tuner call a group hot.
constexpr double kThreadSharesMax = 1.3;

constexpr size_t index_of(Stage stage) { return static_cast<size_t>(stage); }

// Whether the local hosts and the local ports of ToRs are those of the same racks.
bool has_whole_racks(const Layout& layout, std::span<const std::vector<ElementId>> stages) {
  if (const auto& tree = layout.topology().fat_tree();
      layout.whole_tors() || !tree || tree->rack_switches() > 1)
    return false;
  const size_t rack_hosts = layout.topology().fat_tree().value().hosts_per_rack;
  const std::span<const ElementId> hosts = stages[index_of(Stage::kHost)];
  return !hosts.empty() && std::ranges::all_of(std::array{Stage::kTorUp, Stage::kTorDown}, [&](Stage stage) {
    const std::span<const ElementId> tors = stages[index_of(stage)];
    bool same = hosts.size() == tors.size() * rack_hosts;
    for (size_t i = 0; same && i < hosts.size(); ++i) {
      same = layout.element(hosts[i]).rack == layout.element(tors[i / rack_hosts]).rack;
    }
    return same;
  });
}

}  // namespace

Grouping::Grouping(const Layout& layout, const std::vector<bool>& is_local, unsigned threads,
                   const GroupCounts& counts, std::span<const uint64_t> recent_ns, Coupling coupling)
    : coupling_(coupling), by_work_(counts.by_work) {
  Stages stages;
  for (ElementId id = 0; id < is_local.size(); ++id) {
    if (is_local[id]) stages[index_of(layout.element(id).stage)].push_back(id);
  }
  for (const std::vector<ElementId>& members : stages) {
    if (members.empty()) continue;
    const Stage stage = layout.element(members.front()).stage;
    if (rack_hosts_ != 0 && (stage == Stage::kTorUp || stage == Stage::kTorDown)) continue;
    const std::vector<double> shares = weigh(layout, members, threads, counts, recent_ns);
    if (stage == Stage::kHost && coupling == Coupling::kByHorizons)
      choose_units(layout, stages, shares, threads);
    split(layout, members, shares, threads);
  }
  find_homes(threads);
  if (rack_hosts_ != 0) add_rack_switches(layout, stages);
  find_positions(is_local.size());
  if (coupling != Coupling::kByBands) find_links(layout);
  if (coupling == Coupling::kByHorizons) find_paths();
}

// Every pod waits for all cores, so there is no point in telling them apart. A run ends only with a pod or a
// rack, or it would tie its neighbours together.
Grouping::Grouping(const Layout& layout, const Grouping& fine, size_t count)
    : coupling_(Coupling::kByHorizons) {
  std::array<size_t, kStages> sizes{}, seen{};
  for (const Group& group : fine.groups_) sizes[index_of(group.stage)] += group.elements.size();
  for (size_t last = 0; const Group& group : fine.groups_) {
    const size_t stage = index_of(group.stage);
    const size_t part = group.stage == Stage::kCoreDown ? 0 : seen[stage] * count / sizes[stage];
    const auto place = [&](ElementId id) {
      return std::pair(layout.element(id).pod, layout.element(id).rack);
    };
    if (seen[stage] == 0 ||
        (part != last && place(group.elements.front()) != place(groups_.back().elements.back()))) {
      groups_.push_back({.stage = group.stage, .unit = static_cast<UnitId>(units_.size())});
      units_.push_back({{groups_.back().unit}, 1, group.stage == Stage::kHost});
      last = part;
    }
    std::ranges::copy(group.elements, back_inserter(groups_.back().elements));
    seen[stage] += group.elements.size();
  }
  find_positions(fine.positions_.size());
  find_links(layout);
  find_paths();
}

void Grouping::find_positions(size_t elements) {
  positions_.assign(elements, {.group = static_cast<uint16_t>(remote_group())});
  for (size_t group = 0; group < size(); ++group) {
    for (size_t slot = 0; slot < groups_[group].elements.size(); ++slot) {
      positions_[groups_[group].elements[slot]] = {static_cast<uint16_t>(group), static_cast<uint16_t>(slot)};
    }
  }
}

// Decides how many groups a stage gets, and returns each member's share of the stage.
std::vector<double> Grouping::weigh(const Layout& layout, std::span<const ElementId> members,
                                    unsigned threads, const GroupCounts& counts,
                                    std::span<const uint64_t> recent_ns) {
  const Stage stage = layout.element(members.front()).stage;
  size_t ports = 0;
  uint64_t work_ns = 0;
  for (const ElementId id : members) {
    ports += layout.element(id).port_count;
    work_ns += counts.by_work[index_of(stage)] ? recent_ns[id] : 0;
  }
  StageShape& shape = stages_[index_of(stage)];
  shape.groups_when_busy = groups_when_busy(stage, ports, threads, coupling_);
  if (stage == Stage::kHost) {
    if (const auto each = supervisor::rack_pack_hosts(layout.topology(), ports, threads))
      shape.groups_when_busy = std::min(shape.groups_when_busy, (ports + *each - 1) / *each);
  }
  shape.groups_min = (ports - 1) / ports_max(stage) + 1;
  shape.groups = counts.by_stage[index_of(stage)];
  if (shape.groups == 0) shape.groups = shape.groups_when_busy;
  if (work_ns == 0) shape.groups = std::max(shape.groups, shape.groups_min);

  const double by_ports = work_ns == 0 ? 1 : kShareByPorts;
  std::vector<double> shares;
  shares.reserve(members.size());
  for (const ElementId id : members) {
    shares.push_back(by_ports * layout.element(id).port_count / ports +
                     (work_ns == 0 ? 0 : (1 - by_ports) * recent_ns[id] / work_ns));
  }
  return shares;
}

// Rack units use up the slack within a pod, so several threads need several pods.
void Grouping::choose_units(const Layout& layout, const Stages& stages, std::span<const double> shares,
                            unsigned threads) {
  if (!has_whole_racks(layout, stages)) return;
  const size_t rack_hosts = layout.topology().fat_tree().value().hosts_per_rack;
  const size_t sharers = std::min<size_t>(threads, stages_[index_of(Stage::kHost)].groups);
  if (sharers > 1) {
    const uint32_t first_pod = layout.element(stages[index_of(Stage::kHost)].front()).pod;
    const uint32_t last_pod = layout.element(stages[index_of(Stage::kHost)].back()).pod;
    if (first_pod == last_pod) return;
    const bool has_rack_packs = !by_work_[index_of(Stage::kHost)] &&
                                supervisor::rack_pack_hosts(layout.topology(), shares.size(), threads);
    for (auto rack = shares.begin(); !has_rack_packs && rack != shares.end(); rack += rack_hosts) {
      if (std::accumulate(rack, rack + rack_hosts, 0.0) * sharers * kRacksPerThreadMin > 1) return;
    }
    middle_pod_ = (first_pod + last_pod + 1) / 2;
  }
  rack_hosts_ = rack_hosts;
}

// How many members, from `first` on, must be in one group. Without coupling that is a busy network's group of
// hosts, which share a process, unless they are too much for one thread.
size_t Grouping::inseparable(Stage stage, std::span<const double> shares, size_t first,
                             unsigned threads) const {
  if (stage != Stage::kHost) return 1;
  if (coupling_ != Coupling::kNone) return std::max<size_t>(rack_hosts_, 1);
  const auto pack_of = [&](size_t index) {
    return (2 * index + 1) * stages_[index_of(stage)].groups_when_busy / (2 * shares.size());
  };
  if (first > 0 && pack_of(first - 1) == pack_of(first)) return 1;
  size_t end = first + 1;
  while (end < shares.size() && pack_of(end) == pack_of(first)) ++end;
  const double share = std::accumulate(shares.begin() + first, shares.begin() + end, 0.0);
  return by_work_[index_of(stage)] && share * threads > kThreadSharesMax ? 1 : end - first;
}

// Into runs with about the same share each, and each a work unit.
void Grouping::split(const Layout& layout, std::span<const ElementId> members, std::span<const double> shares,
                     unsigned threads) {
  const Stage stage = layout.element(members.front()).stage;
  double before = 0;
  size_t current = SIZE_MAX, ports = 0;
  for (size_t first = 0, together = 0; first < members.size(); first += together) {
    together = inseparable(stage, shares, first, threads);
    const Element& element = layout.element(members[first]);
    const double share = std::accumulate(&shares[first], &shares[first] + together, 0.0);
    const auto index = static_cast<size_t>((before + share / 2) * stages_[index_of(stage)].groups);
    const uint8_t half = middle_pod_ != kNowhere && element.pod >= middle_pod_;
    if (index != current || ports >= ports_max(stage) || half != units_.back().half) {
      groups_.push_back({.stage = stage, .unit = static_cast<UnitId>(units_.size())});
      units_.push_back({{groups_.back().unit}, 1, stage == Stage::kHost, half});
      ports = 0;
    }
    groups_.back().elements.insert(groups_.back().elements.end(), &members[first],
                                   &members[first] + together);
    current = index;
    ports += together * element.port_count;
    before += share;
  }
}

// Each half of each stage is spread over all threads, since the halves take turns.
void Grouping::find_homes(unsigned threads) {
  const size_t halves = middle_pod_ == kNowhere ? 1 : 2;
  const auto part = [&](size_t unit) { return std::pair(groups_[unit].stage, units_[unit].half); };
  for (size_t first = 0, count = 0; first < units_.size(); first += count) {
    for (count = 1; first + count < units_.size() && part(first + count) == part(first);) ++count;
    for (size_t i = 0; i < count; ++i) {
      units_[first + i].home = (halves * i + units_[first].half) * threads / (halves * count);
    }
  }
}

void Grouping::add_rack_switches(const Layout& layout, const Stages& stages) {
  const HostId host = host_of_element(stages[index_of(Stage::kHost)].front());
  size_t first = 0;
  for (UnitId id = 0; id < units_.size() && units_[id].has_hosts; ++id) {
    const size_t racks = groups_[id].elements.size() / rack_hosts_;
    const auto add = [&](Stage stage, Duration lead) {
      const auto tors = stages[index_of(stage)].begin() + first;
      groups_.push_back({{tors, tors + racks}, stage, id, lead});
      return static_cast<GroupId>(groups_.size() - 1);
    };
    units_[id].groups = {add(Stage::kTorDown, -layout.delay(layout.topology().uplink(nic_of(host)).reverse)),
                         id, add(Stage::kTorUp, layout.delay(layout.topology().link_of(nic_of(host))))};
    units_[id].size = WorkUnit::kMembersMax;
    first += racks;
  }
}

void Grouping::find_links(const Layout& layout) {
  const size_t count = units_.size();
  distances_.assign(count * count, kUnreachable);
  for (GroupId group = 0; group < size(); ++group) {
    Group& to = groups_[group];
    for (const ElementId id : to.elements) {
      for (const Input& input : layout.inputs_of(id)) {
        const Duration delay = layout.delay(input.link);
        if (positions_[input.from].group == remote_group()) {
          if (coupling_ != Coupling::kNone) feeds_.push_back({input.from, group, delay});
          to.feed_delay_min = std::min(to.feed_delay_min, delay);
          continue;
        }
        const Group& from = groups_[positions_[input.from].group];
        if (from.unit == to.unit && units_[to.unit].is_racks()) continue;
        Duration& distance = distances_[to.unit * count + from.unit];
        distance = std::min(distance, from.lead + delay - to.lead);
      }
    }
  }
  std::ranges::sort(feeds_);
  feeds_.erase(std::unique(feeds_.begin(), feeds_.end()), feeds_.end());
}

// Extends all paths by each link until none gets shorter. Units lie in the order of a packet's way, so a
// tree needs three sweeps.
void Grouping::find_paths() {
  const size_t count = units_.size();
  std::vector<std::tuple<GroupId, GroupId, Duration>> links;
  for (size_t i = 0; i < distances_.size(); ++i) {
    if (distances_[i] == kUnreachable) continue;
    links.emplace_back(i % count, i / count, distances_[i]);
  }
  for (bool shortened = true; std::exchange(shortened, false);) {
    for (const auto& [via, to, delay] : links) {
      for (size_t from = 0; from < count; ++from) {
        const Duration path = distances_[via * count + from] + delay;
        Duration& distance = distances_[to * count + from];
        shortened |= path < distance;
        distance = std::min(distance, path);
      }
    }
  }
  sources_.resize(count);
  for (const auto& [from, to, delay] : links) sources_[to].push_back({from, distances_[to * count + from]});
}

}  // namespace slowlight
