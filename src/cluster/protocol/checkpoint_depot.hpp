// A depot holds copies of checkpoints for runs in which it has no
// partition. That goes on apart from its own run, which neither waits for it nor cancels it.
#pragma once

#include <atomic>
#include <functional>
#include <list>
#include <memory>

#include "cluster/protocol/executor.hpp"
#include "cluster/protocol/messages.hpp"

namespace slowlight {

class CheckpointDepot {
 public:
  class Network {
   public:
    virtual ~Network() = default;

    // To the coordinator; dropped if there is none.
    virtual void send(const Message& message) = 0;

    // For background jobs: another worker's state folder. Its calls throw Unreachable, as they do soon after
    // `cancelled` is set.
    virtual std::unique_ptr<ReadableDisk> reach(const std::string& address,
                                                const std::atomic<bool>& cancelled) = 0;
  };

  // `on_quiet` is called whenever its last job is done.
  CheckpointDepot(Disk& state, Executor& executor, Network& network, std::function<void()> on_quiet)
      : state_(state), executor_(executor, std::move(on_quiet)), network_(network) {}

  // False if the message is not for it. A copy that a later incarnation orders again goes on as that one's.
  bool take(const Message& message);

  // Not by take(): a worker prunes in turn with its own checkpoints.
  void prune(const message::Prune& prune);

  // Ends every copy that is under way or waiting, or those that a run's other incarnations have ordered.
  void cancel();
  void cancel(RunId run, Incarnation present = {});
  bool is_quiet() const { return executor_.is_quiet(); }

 private:
  struct Job {
    message::Deposit order;
    Incarnation incarnation;
    std::atomic<bool> cancelled = false;
  };

  void copy(Incarnation incarnation, const message::Deposit& order);
  void list(Incarnation incarnation, RunId run);
  void forget(RunId run);

  Disk& state_;
  CountingExecutor executor_;
  Network& network_;
  std::list<std::shared_ptr<Job>> jobs_;  // under way or waiting, unless cancelled
};

}  // namespace slowlight
