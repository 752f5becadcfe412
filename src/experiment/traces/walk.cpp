#include "experiment/traces/walk.hpp"

#include <deque>
#include <list>
#include <queue>
#include <set>

#include "experiment/traces/collective_order.hpp"

namespace slowlight {
namespace {

class TraceWalk {
 public:
  TraceWalk(const Trace& trace, MomentFlows& flows) : trace_(trace), flows_(flows), order_(trace) {
    for (uint32_t step = 0; step < trace.steps.size(); ++step) tasks_.push_back({.step = step});
    for (const TraceDependency& each : trace.dependencies) link(each.awaited, each.step, each.is_on_begin);
    for (const TraceStep& step : trace.steps) {
      if (step.time > 0ns && step.processor != TraceStep::kNoProcessor)
        computing_.emplace(step.rank, step.processor);
    }
  }

  std::vector<CollectiveAlgorithm> run() && {
    for (uint32_t task = 0; task < tasks_.size(); ++task) {
      if (tasks_[task].unmet == 0) enqueue(task);
    }
    while (!ready_.empty()) {
      const uint32_t task = std::get<2>(ready_.top());
      ready_.pop();
      perform(task);
    }
    refuse_unfinished();
    return std::move(collectives_);
  }

 private:
  static constexpr uint32_t kNone = UINT32_MAX;

  // A trace's steps are the first tasks. A collective adds its transfers, and two for each member: it enters,
  // and leaves.
  enum class Role : uint8_t { kStep, kEnter, kLeave, kTransfer };

  struct Task {
    Moment moment;          // the latest of what it has awaited so far
    uint32_t step = kNone;  // of a transfer, the kEnter task of its sender
    uint32_t unmet = 0;
    uint32_t first_edge = kNone;
    uint32_t to = 0, pieces = 1;  // of a transfer, which carries one of so many pieces
    uint32_t collective = 0;      // of a transfer, as in Flow::position
    Role role = Role::kStep;
    bool is_done = false;
  };

  struct Edge {
    uint32_t waiter, next;
    bool is_on_begin;
  };

  // A send or a receive that has begun, and lacks the other.
  struct Unmatched {
    uint32_t task;
    MomentFlows::Sent sent;
  };

  struct Group {
    std::map<uint32_t, uint32_t> places;  // by rank
    std::vector<uint32_t> first_tasks;    // of its collectives
  };

  void link(uint32_t awaited, uint32_t waiter, bool is_on_begin = false) {
    edges_.push_back({waiter, std::exchange(tasks_[awaited].first_edge, edges_.size()), is_on_begin});
    ++tasks_[waiter].unmet;
  }

  // As in LogGOPSim, messages go before a computation that is ready with them.
  void enqueue(uint32_t task) {
    ready_.emplace(tasks_[task].moment.estimate, task < trace_.steps.size() && trace_.steps[task].time > 0ns,
                   task);
  }

  // A chain hands its moment on, since copies of a growing one would be quadratic.
  void meet(uint32_t waiter, Moment moment) {
    Moment& own = tasks_[waiter].moment;
    if (own.size() < moment.size()) std::swap(own, moment);
    own.raise_to(moment);
    if (--tasks_[waiter].unmet == 0) enqueue(waiter);
  }

  uint32_t rank_of(const Task& task) const { return trace_.steps[task.step].rank; }

  void announce(const Task& task, Moment& moment, bool is_begin) {
    for (uint32_t edge = task.first_edge; edge != kNone; edge = edges_[edge].next) {
      if (edges_[edge].is_on_begin != is_begin) continue;
      if (task.role != Role::kTransfer) flows_.shorten(moment, rank_of(task));  // which both ends await
      meet(edges_[edge].waiter, moment);
    }
  }

  void end(Task& task) {
    task.is_done = true;
    const bool is_kept = task.role == Role::kLeave;  // for the group's next collective
    if (task.first_edge != kNone && !is_kept) {
      const Edge& edge = edges_[task.first_edge];
      if (edge.next == kNone && !edge.is_on_begin) return meet(edge.waiter, std::exchange(task.moment, {}));
    }
    announce(task, task.moment, false);
    if (!is_kept) task.moment = {};
  }

  void perform(uint32_t index) {
    Task& task = tasks_[index];
    if (task.role == Role::kStep) return perform_step(task);
    if (task.role == Role::kEnter) flows_.shorten(task.moment, rank_of(task), 1);
    if (task.role == Role::kTransfer) {
      const TraceStep& step = trace_.steps[tasks_[task.step].step];
      const uint64_t bytes = (step.bytes - 1) / task.pieces + 1;
      task.moment = flows_.transfer(std::move(task.moment), step.rank, task.to, bytes, task.collective);
    }
    end(task);
  }

  void perform_step(Task& task) {
    const TraceStep& step = trace_.steps[task.step];
    if (step.kind == StepKind::kCollective) {
      if (trace_.members_of(step.peer).size() == 1) return end(task);
      for (const CollectiveOrder::Turn& turn : order_.arrive(task.step)) enter(turn);
      return;
    }
    // A send needs its processor too, but for no time. At the trace's start it gets that at once.
    const bool computes = step.kind == StepKind::kCompute;
    const bool may_find_it_busy = step.kind != StepKind::kReceive && task.moment.size() != 0 &&
                                  computing_.contains({step.rank, step.processor});
    if (computes ? step.time > 0ns : may_find_it_busy) {
      auto [begun, ended] = flows_.compute(task.moment, step.rank, step.time, step.processor);
      announce(task, begun, true);
      task.moment = std::move(ended);
    } else {
      announce(task, task.moment, true);
    }
    computes ? end(task) : post(task);
  }

  void post(Task& task) {
    const TraceStep& step = trace_.steps[task.step];
    const bool receives = step.kind == StepKind::kReceive;
    Unmatched own{task.step, {}};
    if (!receives) {
      if (step.kind == StepKind::kEagerSend && task.first_edge != kNone)
        flows_.shorten(task.moment, step.rank);
      own.sent = step.peer == step.rank
                     ? MomentFlows::Sent{task.moment, task.moment}
                     : flows_.send(task.moment, step.rank, step.peer, step.bytes, step.nic);
      if (step.kind != StepKind::kEagerSend) task.moment = own.sent.acknowledged;
      if (step.kind != StepKind::kRendezvousSend) end(task);
    }
    const auto key = receives ? Way(step.peer, step.rank, step.channel, step.tag)
                              : Way(step.rank, step.peer, step.channel, step.tag);
    std::list<Unmatched>& others = unmatched_[key];
    if (others.empty() || (trace_.steps[others.front().task].kind == StepKind::kReceive) == receives)
      return others.push_back(std::move(own));
    receives ? match(others.front(), task) : match(own, tasks_[others.front().task]);
    others.pop_front();
    if (others.empty()) unmatched_.erase(key);
  }

  void match(const Unmatched& message, Task& receive) {
    const TraceStep& step = trace_.steps[message.task];
    if (step.kind == StepKind::kRendezvousSend) {
      Task& send = tasks_[message.task];
      flows_.shorten(receive.moment, step.peer);
      // Between hosts, a marker of one byte tells the sender that the receive has begun.
      const bool is_known = receive.moment.size() == 0 || flows_.share_host(step.peer, step.rank);
      send.moment.raise_to(is_known
                               ? receive.moment
                               : flows_.send(receive.moment, step.peer, step.rank, 1, step.nic).received);
      end(send);
    }
    receive.moment.raise_to(message.sent.received);
    end(receive);
  }

  // Returns the first of its tasks.
  uint32_t add_collective(const TraceStep& step, uint64_t bytes) {
    const std::vector<uint32_t>& ranks = trace_.members_of(step.peer);
    collectives_.push_back({step.shape, static_cast<uint32_t>(ranks.size()), bytes});
    const auto schedule = schedule_of(collectives_.back());
    const auto first = static_cast<uint32_t>(tasks_.size());
    for (uint32_t entry = first; entry < first + 2 * ranks.size(); entry += 2) {
      tasks_.insert(tasks_.end(), {{.unmet = 1, .role = Role::kEnter}, {.role = Role::kLeave}});
      link(entry, entry + 1);
    }
    const size_t first_transfer = tasks_.size();
    CollectiveSchedule::Indices awaited;
    for (uint64_t index = 0; index < schedule->transfers(); ++index, awaited.clear()) {
      const CollectiveSchedule::Transfer transfer = schedule->at(index);
      const uint32_t entry = first + 2 * transfer.from, task = tasks_.size();
      tasks_.push_back({.step = entry,
                        .to = ranks[transfer.to],
                        .pieces = static_cast<uint32_t>(schedule->pieces()),
                        .collective = static_cast<uint32_t>(collectives_.size()),
                        .role = Role::kTransfer});
      schedule->add_awaited(index, awaited);
      for (const uint64_t earlier : awaited) link(first_transfer + earlier, task);
      link(entry, task);
      link(task, first + 2 * transfer.to + 1);
    }
    // A root receives nothing, so it ends when it has sent all.
    if (step.shape == CollectiveShape::kBroadcast) schedule->add_last(0, awaited);
    for (const uint64_t last : awaited) link(first_transfer + last, first + 1);
    return first;
  }

  void enter(const CollectiveOrder::Turn& turn) {
    Task& task = tasks_[turn.step];
    const TraceStep& step = trace_.steps[turn.step];
    Group& group = groups_[step.peer];
    for (auto place = static_cast<uint32_t>(group.places.size()); place < trace_.members_of(step.peer).size();
         ++place)
      group.places[trace_.members_of(step.peer)[place]] = place;
    if (turn.number == group.first_tasks.size())
      group.first_tasks.push_back(add_collective(step, turn.bytes));
    const uint32_t own = 2 * group.places.at(step.rank), entry = group.first_tasks[turn.number] + own;
    if (turn.number > 0) {
      const uint32_t left = group.first_tasks[turn.number - 1] + own + 1;
      tasks_[left].is_done ? task.moment.raise_to(std::exchange(tasks_[left].moment, {})) : link(left, entry);
    }
    tasks_[entry].step = tasks_[entry + 1].step = task.step;
    uint32_t& to_next = tasks_[entry + 1].first_edge;  // the group's next, if this rank came to that first
    (to_next == kNone ? to_next : edges_[to_next].next) = task.first_edge;
    task.is_done = true;
    meet(entry, std::exchange(task.moment, {}));
  }

  void refuse_unfinished() const {
    for (const auto& [key, left] : unmatched_) {
      const TraceStep& step = trace_.steps[left.front().task];
      const bool receives = step.kind == StepKind::kReceive;
      trace_.fail(step,
                  "rank {} never gets to a {} with tag {} for this {}.\nAdd one, or check what it waits for.",
                  step.peer, receives ? "send" : "receive", step.tag, receives ? "receive" : "send");
    }
    for (uint32_t step = 0; step < trace_.steps.size(); ++step) {
      if (!tasks_[step].is_done)
        trace_.fail(trace_.steps[step],
                    "this could never begin, since steps wait for each other in a circle.\nCorrect the "
                    "dependencies.");
    }
  }

  const Trace& trace_;
  MomentFlows& flows_;
  CollectiveOrder order_;
  std::deque<Task> tasks_;
  std::deque<Edge> edges_;
  using Turn = std::tuple<Duration, bool, uint32_t>;
  std::priority_queue<Turn, std::vector<Turn>, std::greater<>> ready_;
  std::set<std::pair<uint32_t, uint16_t>> computing_;              // the ranks' processors that ever do
  using Way = std::tuple<uint32_t, uint32_t, uint32_t, uint64_t>;  // ends, channel and tag
  std::map<Way, std::list<Unmatched>> unmatched_;
  std::map<uint32_t, Group> groups_;
  std::vector<CollectiveAlgorithm> collectives_;
};

}  // namespace

std::vector<CollectiveAlgorithm> walk_trace(const Trace& trace, MomentFlows& flows) {
  return TraceWalk(trace, flows).run();
}

}  // namespace slowlight
