#include "cluster/protocol/checkpoint_depot.hpp"

#include "base/room_wait.hpp"
#include "cluster/store/checkpoint_file.hpp"

namespace slowlight {

bool CheckpointDepot::take(const Message& message) {
  if (const auto* order = std::get_if<message::Deposit>(&message.body)) {
    copy(message.incarnation, *order);
  } else if (const auto* question = std::get_if<message::ListParts>(&message.body)) {
    list(message.incarnation, question->run);
  } else if (const auto* ended = std::get_if<message::Forget>(&message.body)) {
    forget(ended->run);
  } else {
    return false;
  }
  return true;
}

void CheckpointDepot::copy(Incarnation incarnation, const message::Deposit& order) {
  const auto key = [](const message::Deposit& of) {
    return std::tie(of.run, of.checkpoint, of.part, of.holder);
  };
  for (const auto& job : jobs_) {
    if (key(job->order) == key(order) && std::exchange(job->incarnation, incarnation) != incarnation) return;
  }
  const auto job = jobs_.emplace_back(std::make_shared<Job>());
  job->order = order;
  job->incarnation = incarnation;
  auto work = [this, job] {
    if (job->cancelled) throw Error("the copy was cancelled");
    const RoomWait::Optional optional;
    const RunFolder folder(job->order.run);
    folder.make(state_);
    copy_part(*network_.reach(job->order.holder, job->cancelled), state_,
              {folder, job->order.checkpoint, job->order.part});
  };
  executor_.run(JobQueue::kDepot, std::move(work), [this, job](const JobResult& result) {
    jobs_.remove(job);
    network_.send({job->incarnation, message::Deposited{job->order.checkpoint, job->order.part,
                                                        result.error ? describe(result.error) : ""}});
  });
}

// The run has failed, so a copy that is under way may be waiting for a machine that is gone.
void CheckpointDepot::list(Incarnation incarnation, RunId run) {
  cancel(run, incarnation);
  auto listed = std::make_shared<message::PartsListed>();
  executor_.run(
      JobQueue::kDepot, [this, run, listed] { listed->inventory = RunFolder(run).list_parts(state_); },
      [this, incarnation, listed](const JobResult&) {
        network_.send({incarnation, std::move(*listed)});
      });
}

void CheckpointDepot::forget(RunId run) {
  cancel(run);
  executor_.run(
      JobQueue::kDepot, [this, run] { state_.remove(RunFolder(run).root()); }, [](const JobResult&) {});
}

void CheckpointDepot::prune(const message::Prune& prune) {
  executor_.run(
      JobQueue::kDepot,
      [this, prune] { prune_checkpoints(state_, RunFolder(prune.run), prune.newest, prune.kept); },
      [](const JobResult&) {});
}

void CheckpointDepot::cancel(RunId run, Incarnation present) {
  jobs_.remove_if(
      [&](const auto& job) { return job->cancelled = job->order.run == run && job->incarnation != present; });
}

void CheckpointDepot::cancel() {
  for (const auto& job : std::exchange(jobs_, {})) job->cancelled = true;
}

}  // namespace slowlight
