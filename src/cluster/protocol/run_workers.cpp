#include "cluster/protocol/run_workers.hpp"

#include <algorithm>

namespace slowlight {
namespace {

// All the others wait whenever one loses a core, so that costs far more than its own time.
constexpr double kMeritPerRobbed = 10;

bool holds_part(const RunWorkers::Member& member, PartitionId part) {
  if (!member.inventory || member.inventory->empty()) return false;
  return std::ranges::count(member.inventory->rbegin()->second, part) > 0;
}

}  // namespace

// It takes the place of the likest one that has dropped out, and not been replaced. Workers may share a
// machine or a state folder, and a restart may change either.
RunWorkers::Process RunWorkers::lineage_of(const MachineInfo& newcomer) const {
  Process own{newcomer.address, newcomer.pid};
  if (dropouts_.empty()) return own;
  std::set<Process> present;
  for (const auto& [id, member] : members_) {
    if (Process(member.machine.address, member.machine.pid) == own) return member.lineage;
    if (dropouts_.contains(member.lineage)) present.insert(member.lineage);
  }
  std::pair<int, Process> likest{0, own};
  for (const auto& [lineage, dropouts] : dropouts_) {
    const MachineInfo& last = dropouts.machine;
    const int likeness = 4 * (Process(last.address, last.pid) == own) +
                         2 * (last.boot_id == newcomer.boot_id) + (last.disk == newcomer.disk);
    if (likeness > likest.first && !present.contains(lineage)) likest = {likeness, lineage};
  }
  return likest.second;
}

void RunWorkers::add(WorkerId id, const MachineInfo& machine) {
  members_[id] = {.machine = machine, .lineage = lineage_of(machine)};
  missing_ -= missing_ > 0;
}

void RunWorkers::remove(WorkerId id) {
  missing_ += members_.at(id).strikes < kStrikesMax || members_.at(id).exclusion.was_short_handed;
  for (const auto& [from, to] : outages_) {
    const WorkerId other = from == id ? to : from;
    if ((from == id || to == id) && members_.at(id).partition && !members_.at(other).partition)
      doubted_.insert(other);
  }
  doubted_.erase(id);
  members_.erase(id);
  std::erase_if(outages_, [&](const auto& outage) { return outage.first == id || outage.second == id; });
  if (rivals_) rivals_->erase(id);
  if (anchor_ == id) choose_anchor();
}

std::string RunWorkers::name(WorkerId id) const {
  const MachineInfo& machine = members_.at(id).machine;
  const auto partition = members_.at(id).partition;
  return fmt::format("{}{} ({}, pid {})", partition ? fmt::format("worker {}", *partition) : "a spare worker",
                     machine.name.empty() ? "" : " on " + machine.name, machine.address, machine.pid);
}

bool RunWorkers::note_unreachable(WorkerId from, const std::string& address) {
  bool is_news = false;
  has_changed_sides_ = false;
  for (auto& [id, member] : members_) {
    member.probed.reset();
    member.reached.clear();
    if (member.machine.address != address || id == from) continue;
    outages_.emplace(from, id);
    is_news |= known_cuts_.emplace(std::minmax(machine(from).address, address)).second;
  }
  return is_news;
}

bool RunWorkers::note_reached(WorkerId from, const std::string& address) {
  std::set<WorkerId> candidates = rivals_.value_or(std::set<WorkerId>());
  if (anchor_) candidates.insert(*anchor_);
  for (const WorkerId id : candidates) {
    if (machine(id).address == address) members_.at(from).reached.insert(id);
  }
  if (anchor_ && machine(*anchor_).address == address) doubted_.erase(from);
  return std::erase_if(outages_, [&](const auto& outage) {
           return outage.first == from && machine(outage.second).address == address;
         }) > 0;
}

void RunWorkers::choose_anchor() {
  rivals_.reset();
  if (has_changed_sides_ && may_be_cut() && members_.contains(*anchor_) && is_fit(*anchor_)) return;
  has_changed_sides_ = false;
  anchor_.reset();
  const std::set<WorkerId> left_out = cut_off();
  for (const auto& [id, member] : members_) {
    if (!anchor_ && may_be_cut() && member.partition && is_fit(id) && !left_out.contains(id)) anchor_ = id;
  }
}

bool RunWorkers::is_untried(WorkerId id) const {
  const auto member = members_.find(id);
  return anchor_ && anchor_ != id && may_be_cut() && member != members_.end() &&
         (has_changed_sides_ || !member->second.partition) && !member->second.reached.contains(*anchor_);
}

// One that was left out, and a spare, since all that had work may be behind cuts.
std::vector<std::pair<WorkerId, WorkerId>> RunWorkers::choose_rivals() {
  if (!anchor_) return {};
  if (!rivals_) {
    const std::set<WorkerId> left_out = cut_off();
    std::map<bool, WorkerId> by_kind;
    for (const auto& [id, member] : members_) {
      if (is_fit(id) && (left_out.contains(id) || is_untried(id))) by_kind[member.partition.has_value()] = id;
    }
    rivals_.emplace();
    for (const auto& [had_work, rival] : by_kind) rivals_->insert(rival);
    told_of_rivals_.clear();
  }
  std::vector<std::pair<WorkerId, WorkerId>> probes;
  for (const auto& [id, member] : members_) {
    if (!told_of_rivals_.insert(id).second) continue;
    for (const WorkerId rival : *rivals_) {
      if (id != rival && !outages_.contains({id, rival}) && !outages_.contains({rival, id}))
        probes.emplace_back(id, rival);
    }
  }
  return probes;
}

bool RunWorkers::change_sides() {
  bool has_changed = false;
  for (const WorkerId rival : rivals_.value_or(std::set<WorkerId>())) {
    const size_t before = usable().size();
    const auto side = std::pair(std::exchange(anchor_, rival), std::exchange(has_changed_sides_, true));
    if (usable().size() > before) {
      has_changed = true;
    } else {
      std::tie(anchor_, has_changed_sides_) = side;
    }
  }
  return has_changed;
}

std::optional<WorkerId> RunWorkers::on_trial(WorkerId id, const std::string& peer) const {
  std::optional<WorkerId> found;
  bool has_proven = false;
  for (const auto& [each, member] : members_) {
    has_proven |= member.is_proven;
    if (!member.partition || member.is_proven) continue;
    if (member.machine.address == peer || (each == id && !found)) found = each;
  }
  return has_proven ? found : std::nullopt;
}

void RunWorkers::on_commit(std::span<const PartitionId> team, bool was_full_length) {
  known_cuts_.clear();
  for (auto& [id, member] : members_) {
    member.is_proven = member.partition.has_value();
    member.has_played = member.partition && std::ranges::binary_search(team, *member.partition);
    if (!member.partition) continue;
    dropouts_.erase(member.lineage);
    if (!was_full_length || !is_fit(id)) continue;
    member.strikes = 0;
    member.exclusion = {};
  }
}

std::vector<WorkerId> RunWorkers::tick(WallDuration elapsed, WallDuration patience) {
  now_ += elapsed;
  std::vector<WorkerId> overdue;
  for (auto& [id, member] : members_) {
    member.unanswered = member.inventory ? WallDuration{} : member.unanswered + elapsed;
    if (member.unanswered > patience && !std::exchange(member.is_excused, true)) overdue.push_back(id);
  }
  return overdue;
}

bool RunWorkers::all_answered() const {
  return std::ranges::all_of(members_, [](const auto& entry) {
    return entry.second.inventory || entry.second.is_excused || entry.second.is_quiet;
  });
}

bool RunWorkers::is_deadlocked() const {
  const auto any_is = [this](Activity activity) {
    return std::ranges::any_of(members_, [&](const auto& entry) {
      return entry.second.partition && entry.second.activity == activity;
    });
  };
  return !any_is(Activity::kWorking) && any_is(Activity::kWaiting);
}

// Of two choices that are as small, the one that keeps those at work is safer: a spare may be behind a cut
// too.
std::set<WorkerId> RunWorkers::cut_off() const {
  const std::set<WorkerId> by_blame = cover_outages(false), spares_first = cover_outages(true);
  return spares_first.size() <= by_blame.size() ? spares_first : by_blame;
}

std::set<WorkerId> RunWorkers::cover_outages(bool spares_first) const {
  std::set<WorkerId> left_out;
  for (auto outages = outages_; !outages.empty();) {
    // On the side that the run has left; unfit anyway; in outages; at their far end.
    std::map<WorkerId, std::tuple<bool, bool, size_t, size_t>> blame;
    for (const auto& [from, to] : outages) {
      for (const WorkerId end : {from, to}) {
        auto& [left_behind, unfit, involved, accused] = blame[end];
        left_behind = has_changed_sides_ && is_untried(end);
        unfit = is_ruled_out(end) || (spares_first && !members_.at(end).partition);
        ++involved;
        accused += end == to;
      }
    }
    const WorkerId worst =
        std::ranges::max_element(blame, {}, [](const auto& each) { return each.second; })->first;
    left_out.insert(worst);
    std::erase_if(outages,
                  [&](const auto& outage) { return outage.first == worst || outage.second == worst; });
  }
  // Outages become known bit by bit, so an early choice may have been made needless by the later ones.
  for (const WorkerId id : std::set(left_out)) {
    const auto needs_it_out = [&](const auto& outage) {
      return (outage.first == id && !left_out.contains(outage.second)) ||
             (outage.second == id && !left_out.contains(outage.first));
    };
    if (!is_ruled_out(id) && std::ranges::none_of(outages_, needs_it_out)) left_out.erase(id);
  }
  return left_out;
}

std::vector<WorkerId> RunWorkers::usable() const {
  const std::set<WorkerId> left_out = cut_off();
  std::vector<WorkerId> ids, resting;
  for (const auto& [id, member] : members_) {
    if (!is_fit(id) || left_out.contains(id) || is_untried(id)) continue;
    const auto dropouts = dropouts_.find(member.lineage);
    (dropouts != dropouts_.end() && now_ < dropouts->second.rests_until ? resting : ids).push_back(id);
  }
  return ids.empty() ? resting : ids;
}

std::vector<WorkerId> RunWorkers::ranked() const {
  std::vector<WorkerId> ids = usable();
  std::set<PartitionId> kept;
  for (const WorkerId id : ids) {
    if (const Member& member = members_.at(id); member.partition && !member.is_shunned)
      kept.insert(*member.partition);
  }
  const auto is_awaited = [&](const Member& spare) {
    return spare.understudies && !kept.contains(*spare.understudies);
  };
  std::ranges::stable_sort(ids, std::greater(), [&](WorkerId id) {
    const Member& member = members_.at(id);
    return std::tuple(!member.is_too_small, !member.is_shunned, member.partition.has_value(),
                      member.partition || !member.has_failed_to_copy, is_awaited(member),
                      member.merit / (1 + kMeritPerRobbed * member.machine.robbed));
  });
  return ids;
}

std::optional<WorkerId> RunWorkers::understudy(PartitionId partition) const {
  for (const auto& [id, member] : members_) {
    if (member.understudies == partition) return id;
  }
  return std::nullopt;
}

void RunWorkers::assign(uint32_t wanted, std::optional<PartitionId> suspect, uint64_t lot) {
  std::vector<WorkerId> left = ranked();
  if (!doubted_.empty()) {  // The run may have changed sides.
    std::set<WorkerId> untried;
    for (const auto& [id, member] : members_) {
      if (is_untried(id)) untried.insert(id);
    }
    doubted_ = std::move(untried);
  }
  left.resize(std::min<size_t>(left.size(), wanted));
  std::vector<std::optional<WorkerId>> chosen(left.size());
  const auto fill = [&](const auto& suits) {
    for (PartitionId partition = 0; partition < chosen.size(); ++partition) {
      if (chosen[partition]) continue;
      const auto found =
          std::ranges::find_if(left, [&](WorkerId id) { return suits(members_.at(id), partition); });
      if (found == left.end()) continue;
      chosen[partition] = *found;
      left.erase(found);
    }
  };
  fill([](const Member& member, PartitionId partition) { return member.partition == partition; });
  fill([](const Member& member, PartitionId partition) { return member.understudies == partition; });
  fill(holds_part);
  fill([](const Member&, PartitionId) { return true; });
  if (suspect && !chosen.empty())
    std::swap(chosen[std::min<size_t>(*suspect, chosen.size() - 1)], chosen[lot % chosen.size()]);

  for (auto& [id, member] : members_) {
    member.partition = member.understudies = std::nullopt;
    member.is_passed_over = false;
  }
  assigned_.clear();
  assigned_machines_.clear();
  for (const auto& id : chosen) {
    members_.at(*id).partition = PartitionId(assigned_.size());
    assigned_.push_back(*id);
    assigned_machines_.push_back(machine(*id));
  }
}

bool RunWorkers::is_vacant(PartitionId partition) const {
  const auto member = members_.find(assigned_.at(partition));
  return member == members_.end() || !member->second.partition;
}

std::vector<PartitionId> RunWorkers::occupied() const {
  std::vector<PartitionId> partitions;
  for (PartitionId partition = 0; partition < assigned_.size(); ++partition) {
    if (!is_vacant(partition)) partitions.push_back(partition);
  }
  return partitions;
}

std::set<PartitionId> RunWorkers::keepers() const {
  const std::vector<PartitionId> all = occupied();
  const MachineInfo& first = assigned_machines_[all.front()];
  const auto distance = [&](PartitionId partition) {
    const MachineInfo& other = assigned_machines_[partition];
    return other.disk == first.disk ? 0 : other.boot_id == first.boot_id ? 1 : 2;
  };
  return {all.front(), *std::ranges::max_element(all, {}, distance)};
}

std::set<WorkerId> RunWorkers::one_for_each_disk() const {
  std::set<DiskId> disks;
  std::set<WorkerId> ids;
  for (const auto& [id, member] : members_) {
    if (disks.insert(member.machine.disk).second) ids.insert(id);
  }
  return ids;
}

}  // namespace slowlight
