#include "cluster/protocol/widener.hpp"

#include <algorithm>
#include <array>

namespace slowlight {
namespace {

constexpr uint32_t kPartingsMax = 20;

std::vector<WorkerId> at_most(uint32_t count, std::vector<WorkerId> ids) {
  ids.resize(std::min<size_t>(ids.size(), count));
  return ids;
}

}  // namespace

std::vector<MachineInfo> Widener::machines_of(std::span<const WorkerId> ids) const {
  std::vector<MachineInfo> machines;
  for (const WorkerId id : ids) machines.push_back(workers_.machine(id));
  return machines;
}

bool Widener::widen(const Failure& failure, uint32_t most, RunWorkers::Recall recall) {
  const auto& [failed, team, is_in_shift] = failure;
  const auto partition = workers_.members().at(failed).partition;
  const std::vector<WorkerId> live = at_most(most, workers_.live(recall));
  const PartitionId place(std::ranges::find(live, failed) - live.begin());
  if (!partition || (!is_in_shift && !std::ranges::binary_search(team, *partition)) || place == live.size())
    return false;
  const std::vector<MachineInfo> machines = machines_of(live);
  if (!partitioner_.can_hold(machines, 0)) return false;
  auto ways =
      std::to_array<std::pair<Spreading, const char*>>({{Spreading::kEvenly, "evenly"},
                                                        {Spreading::kByMemory, "by their memory"},
                                                        {Spreading::kByProcessIds, "by their process ids"}});
  std::ranges::stable_sort(ways, {}, [&](const auto& way) { return tries_[{live.size(), way.first}].count; });
  for (const auto& [way, words] : ways) {
    Tries& tries = tries_[{live.size(), way}];
    const bool may_help = way == Spreading::kEvenly && (live.size() > team.size() || is_in_shift);
    if (tries.is_spent || (!may_help && !partitioner_.lightens(*partition, way, machines, place))) continue;
    tries = {.count = tries.count + 1, .is_spent = true};
    log_.notify(fmt::format("the share of {} may have been too large, so all {} workers share the hosts {}",
                            workers_.name(failed), live.size(), words));
    spread(live, way);
    return true;
  }
  return false;
}

bool Widener::part_hosts(WorkerId failed, uint32_t most, bool is_lost) {
  const auto partition = workers_.members().at(failed).partition;
  const std::vector<WorkerId> live = at_most(most, workers_.live(RunWorkers::Recall::kAll));
  if ((is_lost ? most : live.size()) < 2 || !partition || partings_ == kPartingsMax ||
      !partitioner_.suspect_hosts_of(*partition))
    return false;
  ++partings_;
  log_.notify(fmt::format("some hosts of {} may be far larger than others, so they are parted",
                          workers_.name(failed)));
  spread(live, Spreading::kApart);
  return true;
}

void Widener::spread(std::span<const WorkerId> live, Spreading way) {
  workers_.recall(live);
  partitioner_.spread(way);
  if (!is_spread()) left_s_ = std::exchange(stay_s_, 4 * stay_s_);
}

bool Widener::make_room(uint32_t wanted, uint32_t most) {
  const std::vector<WorkerId> chosen = at_most(wanted, workers_.ranked());
  const std::vector<WorkerId> live = at_most(most, workers_.live(RunWorkers::Recall::kResting));
  if (live.size() <= chosen.size() || partitioner_.can_hold(machines_of(chosen), 1)) return false;
  log_.notify(
      fmt::format("{} of the workers cannot hold the run, so all {} take part", chosen.size(), live.size()));
  workers_.recall(live);
  return true;
}

bool Widener::on_epoch(double wall_s) {
  if (!is_spread()) return false;
  left_s_ -= wall_s;
  return !is_spread() && partitioner_.end_spread();
}

}  // namespace slowlight
