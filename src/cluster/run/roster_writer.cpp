#include "cluster/run/roster_writer.hpp"

#include <algorithm>

namespace slowlight {

void RosterWriter::update(const Coordinator& coordinator, const std::string& hindrance) {
  using Phase = Coordinator::Phase;
  const RunWorkers& workers = coordinator.workers();
  const Phase phase = coordinator.phase();
  if (phase >= Phase::kEnding) return update_at_end(hindrance);
  Roster roster{.state = "running",
                .lookahead = coordinator.assignment().division().placement.lookahead,
                .secret = status_secret_,
                .hindrance = hindrance.empty() ? coordinator.hindrance() : hindrance};
  if (phase == Phase::kGathering) roster.state = "frozen";
  if (!coordinator.has_run()) roster.state = "starting";
  if (coordinator.is_recovering()) roster.state = "recovering";
  for (PartitionId id = 0; id < workers.assigned().size(); ++id) {
    if (coordinator.assignment().plays(id)) continue;
    roster.idle.push_back(id);
    if (phase == Phase::kRunning && workers.is_vacant(id)) roster.vacant.push_back(id);
  }
  const auto key =
      std::tuple(coordinator.incarnation(),
                 fmt::format("{}{}{}{}/{}", roster.state, phase == Phase::kGathering, roster.hindrance,
                             fmt::join(roster.idle, " "), roster.vacant.size()),
                 workers.members().size());
  if (std::exchange(written_, key) == key) return;
  roster.incarnation = coordinator.assignment().incarnation();
  roster.partitions = workers.assigned_machines();
  roster.spares =
      std::ranges::count_if(workers.members(), [](const auto& entry) { return !entry.second.partition; });
  last_ = std::move(roster);
  write();
}

void RosterWriter::update_at_end(const std::string& hindrance) {
  if (last_ && std::exchange(last_->hindrance, hindrance) != hindrance) write();
}

// If this fails, so will the next commit, which says why.
void RosterWriter::write() {
  executor_.run(
      JobQueue::kRoster, [this, roster = *last_] { folder_.write_roster(roster); }, [](const JobResult&) {});
}

}  // namespace slowlight
