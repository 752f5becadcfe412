// What the copies are worth, and which are not worth waiting for.
#include <algorithm>

#include "cluster/protocol/checkpoint_copier.hpp"

namespace slowlight {

size_t CheckpointCopier::staying_copies(Part part) const {
  std::set<DiskId> disks;
  for (const auto& [holder, copy] : copies_.at(part)) {
    if (is_staying(holder)) disks.insert(machine(holder).disk);
  }
  return disks.size();
}

bool CheckpointCopier::is_only_with_leavers(Part part) const {
  bool is_with_leaver = false;
  for (const auto& [holder, copy] : copies_.at(part)) {
    if (copy != Copy::kMade || !is_here(holder)) continue;
    if (is_staying(holder)) return false;
    is_with_leaver = true;
  }
  return is_with_leaver;
}

bool CheckpointCopier::needs_leavers() const {
  return std::ranges::any_of(copies_,
                             [this](const auto& entry) { return is_only_with_leavers(entry.first); });
}

std::optional<CheckpointId> CheckpointCopier::whole_without(const std::set<WorkerId>& absent) const {
  std::set<DiskId> disks;
  if (own_) disks.insert(own_machine_.disk);
  for (const WorkerId worker : pool_.ids()) {
    if (!absent.contains(worker)) disks.insert(machine(worker).disk);
  }
  const auto is_at_hand = [&](const auto& copy) {
    return copy.second == Copy::kMade && is_here(copy.first) && disks.contains(machine(copy.first).disk);
  };
  for (const auto& [part, holders] : copies_) {
    if (part.first == tended_ && std::ranges::none_of(holders, is_at_hand)) return std::nullopt;
  }
  return tended_;
}

bool CheckpointCopier::pass_over_slow(WallDuration elapsed, bool holds_up) {
  constexpr WallDuration kPatienceMin = 2s;
  constexpr int kPatiencePerNeeded = 4;
  if (!is_copying()) {
    needed_ = further_ = {};
    return false;
  }
  const auto is_needed = [this](const auto& order) {
    const auto& [part, holder] = order.first;
    const auto is_safe = [this](const auto& copy) {
      return copy.second == Copy::kMade && is_staying(copy.first);
    };
    return copies_.at(part).at(holder) == Copy::kSecond ||
           std::ranges::count_if(copies_.at(part), is_safe) < 2;
  };
  if (std::ranges::any_of(sources_, is_needed)) {
    needed_ += elapsed;
    further_ = {};
    return false;
  }
  if ((further_ += elapsed) < std::max(kPatienceMin, kPatiencePerNeeded * needed_) || !holds_up) return false;
  for (const auto& [copy, source] : std::map(sources_)) {
    const auto& [part, holder] = copy;
    if (!overdue_.contains(holder))
      services_.log.notify(
          fmt::format("a checkpoint's further copy is not waited for, since {} is slow to take it",
                      holder == kOwn ? "the coordinator" : machine(holder).address));
    overdue_.insert(holder);
    settle(part, holder, false);
  }
  needed_ = further_ = {};
  return true;
}

}  // namespace slowlight
