#include "cluster/protocol/understudies.hpp"

namespace slowlight {

void cast_understudies(WorkerPool& pool, RunWorkers& workers, const Assignment& assignment,
                       CheckpointCopier& copier) {
  std::set<PartitionId> in_doubt;
  for (const auto& [worker, member] : workers.members()) {
    if (member.partition && (member.is_leaving || pool.is_quiet(worker))) in_doubt.insert(*member.partition);
  }
  for (auto& [worker, member] : workers.members()) {
    if (member.understudies &&
        (member.is_leaving || member.is_quiet || in_doubt.erase(*member.understudies) == 0))
      member.understudies.reset();
  }
  if (in_doubt.empty()) return;
  for (const WorkerId worker : workers.ranked()) {
    RunWorkers::Member& spare = workers.members().at(worker);
    if (in_doubt.empty() || spare.partition || spare.understudies || !spare.inventory) continue;
    const PartitionId partition = in_doubt.extract(in_doubt.begin()).value();
    spare.understudies = partition;
    pool.send(worker, {assignment.incarnation(), message::Prepare{assignment.sealed_briefing(), partition}});
    copier.on_understudy(assignment.incarnation(), partition);
  }
}

}  // namespace slowlight
