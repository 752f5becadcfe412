#include "cluster/run/roster_writer.hpp"

#include <algorithm>

namespace slowlight {

void RosterWriter::update(const Coordinator& coordinator, const std::string& hindrance) {
  using Phase = Coordinator::Phase;
  const RunWorkers& workers = coordinator.workers();
  const Phase phase = coordinator.phase();
  if (phase >= Phase::kEnding) return;
  Roster roster{.state = "running",
                .lookahead = coordinator.assignment().division().placement.lookahead,
                .secret = status_secret_,
                .hindrance = hindrance.empty() ? coordinator.hindrance() : hindrance};
  if (phase == Phase::kGathering) roster.state = "frozen";
  if (!coordinator.has_run()) roster.state = "starting";
  if (coordinator.is_recovering()) roster.state = "recovering";
  const auto key =
      std::tuple(coordinator.incarnation(),
                 fmt::format("{}{}{}", roster.state, phase == Phase::kGathering, roster.hindrance),
                 workers.members().size());
  if (std::exchange(written_, key) == key) return;
  roster.incarnation = coordinator.assignment().incarnation();
  roster.partitions = workers.assigned_machines();
  roster.spares =
      std::ranges::count_if(workers.members(), [](const auto& entry) { return !entry.second.partition; });
  // If this fails, so will the next commit, which says why.
  executor_.run(
      JobQueue::kRoster, [this, roster = std::move(roster)] { folder_.write_roster(roster); },
      [](const JobResult&) {});
}

}  // namespace slowlight
