// Who rests or is left out, and when each works again.
#include <algorithm>

#include "cluster/protocol/run_workers.hpp"

namespace slowlight {
namespace {

WallDuration lengthened(WallDuration rest, uint32_t times) {
  constexpr uint32_t kDoublingsMax = 10;
  return rest * (1 << std::min(2 * times, kDoublingsMax));
}

}  // namespace

bool RunWorkers::note_dropout(WorkerId id, WallDuration rest) {
  Dropouts& dropouts = dropouts_[members_.at(id).lineage];
  dropouts.machine = machine(id);
  if (++dropouts.count < kStrikesMax) return false;
  dropouts.rests_until = now_ + lengthened(rest, dropouts.count - kStrikesMax);
  return true;
}

bool RunWorkers::has_any_restarted() const {
  return std::ranges::any_of(members_, [this](const auto& entry) {
    const auto dropouts = dropouts_.find(entry.second.lineage);
    return dropouts != dropouts_.end() && !entry.second.is_passed_over &&
           dropouts->second.machine.boot_id == entry.second.machine.boot_id;
  });
}

void RunWorkers::exclude(WorkerId id, uint32_t among, WallDuration rest) {
  Exclusion& exclusion = members_.at(id).exclusion;
  exclusion.among = among;
  exclusion.until = now_ + lengthened(rest, exclusion.count++);
  exclusion.is_for_cut = false;
}

std::vector<WorkerId> RunWorkers::pardon(uint32_t wanted, bool is_recovering) {
  std::multimap<uint32_t, WorkerId> excluded;  // by `among`
  for (const auto& [id, member] : members_) {
    if (member.exclusion.until && !member.is_leaving) excluded.emplace(member.exclusion.among, id);
  }
  if (excluded.empty()) return {};
  // The most workers that the run could have, with only those of them that have failed among fewer.
  uint32_t size = 0, workers = usable().size();
  // A try that ends in another undone move counts as no failure, so it could repeat for ever.
  const bool may_be_undone =
      !is_recovering && std::ranges::any_of(members_, [](const auto& each) { return each.second.is_proven; });
  const bool needs_any = workers == 0 && !may_be_undone;
  for (const auto& [among, id] : excluded) {
    if (const uint32_t reached = std::min(++workers, wanted); reached > among) size = reached;
  }
  std::vector<WorkerId> pardoned;
  for (const auto& [among, id] : excluded) {
    Member& member = members_.at(id);
    const bool is_last_resort = needs_any && member.exclusion.is_for_cut;
    if (among >= size && now_ < member.exclusion.until && !is_last_resort) continue;
    give_another_try(member);
    pardoned.push_back(id);
  }
  return pardoned;
}

void RunWorkers::give_another_try(Member& member) {
  member.exclusion.until.reset();
  member.strikes = kStrikesMax - 1;
  member.complaint.clear();
}

std::vector<WorkerId> RunWorkers::live(Recall recall) const {
  std::vector<WorkerId> ids = ranked(), left_out;
  if (recall == Recall::kNobody) return ids;
  std::set<WorkerId> passed = cut_off();
  passed.insert(ids.begin(), ids.end());
  for (const auto& [id, member] : members_) {
    if (passed.contains(id) || is_untried(id) || !is_at_hand(member)) continue;
    if (is_fit(id)) ids.push_back(id);
    if (member.exclusion.until && recall == Recall::kAll) left_out.push_back(id);
  }
  ids.insert(ids.end(), left_out.begin(), left_out.end());
  return ids;
}

void RunWorkers::recall(std::span<const WorkerId> ids) {
  for (const WorkerId id : ids) {
    Member& member = members_.at(id);
    member.is_shunned = member.is_too_small = false;
    if (member.exclusion.until) give_another_try(member);
    if (const auto dropouts = dropouts_.find(member.lineage); dropouts != dropouts_.end())
      dropouts->second.rests_until = {};
  }
}

void RunWorkers::recall_dropouts() {
  for (auto& [lineage, dropouts] : dropouts_) dropouts.rests_until = {};
}

}  // namespace slowlight
