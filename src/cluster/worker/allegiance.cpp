#include "cluster/worker/allegiance.hpp"

#include "cluster/monitor/machine_facts.hpp"
#include "cluster/net/peer_service.hpp"
#include "cluster/store/stored.hpp"

namespace slowlight {

Allegiance::Allegiance(Disk& state, Executor& executor, const transport::NetAddress& join,
                       std::function<void(const Message&)> reply)
    : state_(state),
      executor_(executor),
      join_(join.text()),
      voter_(random_word(), std::move(reply)),
      coordinator_(join) {
  try {
    for (const RunId run : RunFolder::list(state)) {
      const auto record = load_record<Record>(state, RunFolder(run).term());
      if (!record) continue;
      voter_.learn(record->term);
      if (record->join == join_) heirs_.insert(record->heirs.begin(), record->heirs.end());
    }
  } catch (const Error&) {  // That is as safe as an empty disk, and the first run reports it.
  }
}

void Allegiance::on_connected(const transport::NetAddress& coordinator) {
  const std::lock_guard lock(mutex_);
  coordinator_ = coordinator;
  voter_.on_connected();
}

bool Allegiance::admit(const Message& message) {
  if (!voter_.admit(message)) return false;
  if (const auto* reign = std::get_if<message::Reign>(&message.body)) {
    heirs_ = {coordinator_.text()};
    if (!reign->heir.empty()) heirs_.insert(locate(reign->heir, coordinator_.host).text());
    heirs_.erase(join_);
    store(reign->term.run);
  }
  return true;
}

// It stores only news, since the run may be over and forgotten.
message::Vote Allegiance::answer_standby(const message::Canvass& canvass) {
  const bool is_news = !canvass.pact && canvass.term.outranks(voter_.term_of(canvass.term.run));
  const message::Vote vote = voter_.answer_standby(canvass);
  if (is_news) store(canvass.term.run);
  return vote;
}

bool Allegiance::is_to_leave(WallDuration elapsed) {
  fenced_for_ = voter_.is_fenced() ? fenced_for_ + elapsed : 0s;
  return fenced_for_ > 1s;
}

bool Allegiance::outlives_login(const Worker& worker, WallDuration elapsed) {
  if (worker.hears_coordinator() && coordinator_.text() == join_) disowned_for_ += elapsed;
  return !heirs_.empty() && disowned_for_ <= worker.failure_timeout();
}

std::string Allegiance::coordinator_host() const {
  const std::lock_guard lock(mutex_);
  return coordinator_.host;
}

void Allegiance::store(RunId run) {
  const Record record{voter_.term_of(run), join_, {heirs_.begin(), heirs_.end()}};
  if (std::exchange(stored_, record) == record) return;
  auto work = [&state = state_, record, folder = RunFolder(run)] {
    folder.make(state);
    mend_file(state, folder.term(), seal(encode(record)));
  };
  // In the queue in which the run is forgotten.
  executor_.run(JobQueue::kBulk, std::move(work), [](const JobResult&) {});
}

}  // namespace slowlight
