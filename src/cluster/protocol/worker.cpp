#include "cluster/protocol/worker.hpp"

#include "base/room_wait.hpp"
#include "cluster/store/stored.hpp"
#include "results/measurements.hpp"
#include "results/segment.hpp"

namespace slowlight {
namespace {

using Kind = message::Trouble::Kind;

message::Trouble classify(const std::exception_ptr& error) {
  try {
    std::rethrow_exception(error);
  } catch (const Unreachable& unreachable) {
    return {Kind::kUnreachable, unreachable.what(), unreachable.address};
  } catch (const transport::PeerLost& lost) {
    return {Kind::kLinkBroken, lost.what()};
  } catch (const BadCheckpoint& bad) {
    return {Kind::kBadCheckpoint, bad.what()};
  } catch (const ModelError& wrong) {
    return {Kind::kModel, wrong.what()};
  } catch (const InputError& unfit) {
    return {Kind::kUnfit, unfit.what()};
  } catch (const std::bad_alloc&) {
    return {Kind::kMachine, "out of memory. Give the run more machines, or raise the memory limit."};
  } catch (const std::exception&) {
    return {Kind::kMachine, describe(error)};
  }
}

}  // namespace

Worker::Worker(message::Hello hello, Disk& state, Executor& executor, Machine& machine)
    : hello_(std::move(hello)),
      state_(state),
      executor_(executor, [this] { go_on_if_quiet(); }),
      machine_(machine),
      depot_(state, executor, machine, [this] {
        if (exit_with_) machine_.exit(*exit_with_);
      }) {}

void Worker::on_connected(const std::string& own_address, std::vector<std::string> aliases) {
  connected_ = true;
  silence_ = {};
  hello_.machine.address = own_address;
  hello_.machine.aliases = std::move(aliases);
  machine_.send({.body = hello_});
  machine_.send({.body = message::Heartbeat{.sent = executor_.now()}});
}

void Worker::on_disconnected() {
  connected_ = false;
  frozen_from_ = lease_end_ = {};
  incarnation_ = {};
  depot_.cancel();
  stop([] {});
  if (has_given_notice_) quit(false);
}

void Worker::give_notice() {
  if (std::exchange(has_given_notice_, true)) return;
  connected_ ? machine_.send({.body = message::Notice{}}) : quit(false);
}

bool Worker::hears_coordinator() const {
  return connected_ && silence_ <= 4 * heartbeat_interval(failure_timeout_);
}

void Worker::mind_room(bool has_partition) {
  WaitingWrites* const writes = machine_.waiting_writes();
  if (writes && room_.update(*writes, has_partition ? incarnation_ : Incarnation{}))
    reply(message::LacksRoom{});
}

void Worker::on(message::RoomChecked& answer) {
  if (const WaitingWrites* writes = machine_.waiting_writes()) room_.on_answer(*writes, answer);
}

void Worker::tick(WallDuration elapsed) {
  mind_room(stage_ == Stage::kAssigned);
  if (!connected_) return;
  const auto before =
      std::exchange(activity_, stage_ == Stage::kAssigned ? session_->activity() : decltype(activity_){});
  unchanged_ = activity_ == before ? unchanged_ + elapsed : WallDuration{};
  if ((silence_ += elapsed) > silence_max(failure_timeout_)) {
    machine_.disconnect(fmt::format("it was silent for {:g} s", to_seconds(failure_timeout_)));
    on_disconnected();
  } else if ((since_heartbeat_ += elapsed) >= heartbeat_interval(failure_timeout_)) {
    since_heartbeat_ = {};
    reply(message::Heartbeat{.activity = unchanged_ > failure_timeout_ ? activity_.first : Activity::kWorking,
                             .sent = executor_.now(),
                             .round_trip = round_trip_.get(),
                             .disk_stalled = machine_.disk_stalled()});
  }
}

void Worker::on_heard() {
  silence_ = {};
  frozen_from_ = is_told_to_freeze_
                     ? WallDuration{}
                     : std::min(lease_end_, executor_.now() + silence_that_freezes(failure_timeout_));
}

void Worker::on_message(Message message) {
  on_heard();
  // After any prune, which would remove the pages of a copy that is half made.
  if (std::holds_alternative<message::Deposit>(message.body) && message.incarnation == incarnation_)
    return in_background(
        JobQueue::kBulk, [] {}, [this, message] { depot_.take(message); });
  if (depot_.take(message)) return;
  const auto is = [&]<class... Body>(Body...) { return (std::holds_alternative<Body>(message.body) || ...); };
  if (is(message::RollCall{})) incarnation_ = message.incarnation;
  const bool at_any_time =
      is(message::Heartbeat{}, message::RollCall{}, message::Release{}, message::Dismiss{}, message::Prune{},
         message::Probe{}, message::StandBy{}, message::Gauge{});
  const Stage needed = is(message::Assign{}, message::Prepare{}) ? Stage::kIdle : Stage::kAssigned;
  if (!at_any_time && (message.incarnation != incarnation_ || stage_ != needed)) return;
  try {
    std::visit([this](auto& body) { on(body); }, message.body);
  } catch (const std::exception&) {
    reply(classify(std::current_exception()));
  }
}

void Worker::on_error(const std::exception_ptr& error) {
  if (stage_ == Stage::kAssigned) reply(classify(error));
}

Session::Done Worker::unless_stopped(std::function<void()> then) {
  return [this, stops = stops_, then = std::move(then)](const std::exception_ptr& error) {
    if (stops != stops_) return;
    if (error) return reply(classify(error));
    then();
  };
}

void Worker::in_background(JobQueue queue, std::function<void()> work, std::function<void()> then) {
  executor_.run(queue, std::move(work),
                [done = unless_stopped(std::move(then))](const JobResult& result) { done(result.error); });
}

void Worker::stop(std::function<void()> then) {
  ++stops_;
  stopping_ = true;
  after_stop_.push_back(std::move(then));
  if (stage_ == Stage::kAssigned) {
    stage_ = Stage::kClosing;
    session_->close([this] {
      stage_ = Stage::kNone;
      executor_.run(
          JobQueue::kBulk, [this] { parts_.reset(); }, [](const JobResult&) {});
    });
  } else if (stage_ == Stage::kIdle) {
    stage_ = Stage::kNone;
  }
  go_on_if_quiet();
}

void Worker::go_on_if_quiet() {
  while (stage_ == Stage::kNone && executor_.is_quiet() && !after_stop_.empty()) {
    session_.reset();
    const auto then = std::move(after_stop_.front());
    after_stop_.pop_front();
    then();
  }
}

void Worker::quit(bool success) {
  if (std::exchange(is_quitting_, true)) return;
  depot_.cancel();
  stop([this, success] {
    exit_with_ = success;
    if (depot_.is_quiet()) machine_.exit(success);
  });
}

void Worker::on(message::Heartbeat& heartbeat) {
  failure_timeout_ = heartbeat.failure_timeout;
  is_told_to_freeze_ = heartbeat.freezes;
  if (heartbeat.sent) {
    round_trip_.on_returned(*heartbeat.sent, executor_.now());
    if (heartbeat.lease > 0s) lease_end_ = std::max(lease_end_, *heartbeat.sent + heartbeat.lease);
  }
  on_heard();
}

void Worker::on(message::RollCall& call) {
  status_secret_ = call.status_secret;
  folder_ = RunFolder(call.run);
  depot_.cancel(call.run, incarnation_);  // a copy may be waiting for a machine that is gone
  stop([this, stops = stops_ + 1] {
    if (stops != stops_) return;
    auto inventory = std::make_shared<Inventory>();
    in_background(
        JobQueue::kCommit, [this, inventory, folder = folder_] { *inventory = folder.list_parts(state_); },
        [this, inventory] {
          stage_ = Stage::kIdle;
          reply(message::Idle{std::move(*inventory)});
        });
  });
}

void Worker::on(message::StandBy& stand_by) {
  executor_.run(
      JobQueue::kBulk, [this, tenancy = stand_by.tenancy] { tell_other_tenants(state_, tenancy); },
      [](const JobResult&) {});
}

// A roll call comes before any assignment, and waits for this. What fails here fails again there.
void Worker::on(message::Prepare& prepare) {
  stopping_ = false;
  auto work = [this, prepare = std::move(prepare), folder = folder_] {
    folder.make(state_);
    machine_.prepare(decode<Briefing>(unseal(prepare.briefing).value_or("")), prepare.partition, stopping_);
  };
  executor_.run(JobQueue::kFiles, std::move(work), [](const JobResult&) {});
}

void Worker::on(message::Assign& assign) {
  briefing_ = std::make_shared<Briefing>(decode<Briefing>(unseal(assign.briefing).value_or("")));
  partition_ = assign.partition;
  mind_room(true);  // before the first write
  session_ = machine_.open_session(*briefing_, incarnation_, partition_);
  stage_ = Stage::kAssigned;
  stopping_ = false;
  const size_t held_bytes =
      machine_.checkpoint_bytes_held(briefing_->placement.elements_of(partition_).size());
  books_ = {};
  parts_.emplace(state_, folder_, partition_, held_bytes);
  auto fetched = std::make_shared<std::shared_ptr<FetchedCheckpoint>>();
  auto restore = [this, fetched, folder = folder_, id = assign.checkpoint, sources = assign.sources,
                  tenancy = briefing_->tenancy,
                  // No checkpoint ends epoch 0, so the name is free, and the next prune covers it.
                  room = CheckpointFetcher::Room{folder_.pages({0, incarnation_}, partition_), held_bytes}] {
    folder.make(state_);
    note_tenancy(state_, tenancy);
    if (!id) return fetcher_.forget();
    *fetched = fetcher_.fetch(folder, *id, sources, room, [this](const std::string& holder) {
      return holder == kCoordinatorsDisk ? session_->reach_coordinator() : machine_.reach(holder, stopping_);
    });
  };
  in_background(JobQueue::kBulk, std::move(restore), [this, fetched] {
    reply(message::Fetched{});
    const std::weak_ptr checkpoint = *fetched;
    session_->start(std::move(*fetched), unless_stopped([this, checkpoint] {
                      if (const auto kept = checkpoint.lock()) kept->free_unpacked_pages();
                      reply(message::Ready{});
                    }));
  });
  has_fetched_ = true;
}

void Worker::forget_fetched() {
  if (std::exchange(has_fetched_, false))
    executor_.run(
        JobQueue::kBulk, [this] { fetcher_.forget(); }, [](const JobResult&) {});
}

void Worker::on(message::RunEpoch& run) {
  if (!run.replay || run.order.checkpoint) forget_fetched();
  run.order.lease_end = &frozen_from_;
  auto result = std::make_shared<EpochResult>();
  PageStore* pages = run.order.checkpoint
                         ? &parts_->begin({run.epoch + 1, incarnation_}, run.base, run.has_one_disk)
                         : nullptr;
  if (run.shift) session_->expect_shift(*std::exchange(run.shift, std::nullopt));
  session_->run_epoch(
      run.order, pages, result, unless_stopped([this, run, result] {
        reply(message::Finished{run.epoch, result->segment.end, result->ending, result->failure,
                                result->costs, session_->take_cpu_seconds()});
        if (!run.is_newcomer) store_results(run, result);
      }));
}

void Worker::on(message::SatOut& sat_out) {
  session_->sit_out(sat_out.end, std::move(sat_out.shifted),
                    unless_stopped([this] { reply(message::Followed{session_->take_cpu_seconds()}); }));
}

void Worker::store_results(const message::RunEpoch& run, const std::shared_ptr<EpochResult>& result) {
  auto stored = std::make_shared<message::SegmentStored>(message::SegmentStored{run.epoch});
  const bool to_commit = !run.replay && result->ending != Ending::kGuestFailed;
  if (run.is_dated) add_measurement(result->segment, briefing_->origin);
  auto store = [this, stored, result, to_commit, has_shifted = result->costs.move_s > 0,
                network = session_->extent(), name = folder_.segment(run.epoch, incarnation_, partition_)] {
    stored->balance = books_.close(result->segment, network);
    if (has_shifted) books_ = {};
    put_in_order(result->segment);
    stored->segment = pack_segment(std::exchange(result->segment, {}));
    if (!to_commit) return;
    store_file(state_, name, stored->segment);
    state_.join_before(name);
  };
  in_background(JobQueue::kCommit, std::move(store), [this, stored] { reply(std::move(*stored)); });

  if (!run.order.checkpoint || result->ending != Ending::kNone) return;
  store_part_by({run.epoch + 1, incarnation_}, partition_, [this, result] {
    if (!result->checkpoint_problem.empty()) {
      parts_->abandon();
      throw Error("{}", result->checkpoint_problem);
    }
    parts_->finish(std::exchange(result->checkpoint, {}));
  });
}

// A checkpoint that cannot be stored is only missed: the run goes on without it.
void Worker::store_part_by(CheckpointId checkpoint, PartitionId part, std::function<void()> work) {
  auto store = [work = std::move(work)] {
    const RoomWait::Optional optional;
    work();
  };
  executor_.run(
      JobQueue::kBulk, std::move(store), [this, stops = stops_, checkpoint, part](const JobResult& result) {
        if (stops != stops_) return;
        reply(message::PartStored{checkpoint, part, result.cpu_s / briefing_->threads.at(partition_),
                                  result.error ? describe(result.error) : "",
                                  result.error ? classify(result.error).peer : ""});
      });
}

void Worker::on(message::Probe& probe) {
  machine_.probe(probe.peer, [this, incarnation = incarnation_, peer = probe.peer] {
    machine_.send({incarnation, message::Reached{peer}});
  });
}

void Worker::on(message::Gauge& gauge) {
  message::Gauged answer{gauge.asked};
  machine_.read_gauge(gauge, answer);
  reply(answer);
}

void Worker::on(message::FileAnswer& answer) { session_->on_answer(std::move(answer)); }

// The files go while the guests are still being ended, and then whatever was written meanwhile.
void Worker::on(message::Release& release) {
  const auto forget = [this, release] {
    if (!release.forget) return;
    executor_.run(
        JobQueue::kBulk, [this, folder = RunFolder(release.run)] { state_.remove(folder.root()); },
        [](const JobResult&) {});
  };
  forget_fetched();
  forget();
  stop([this, forget] {
    machine_.forget_inputs();
    forget();
  });
}

}  // namespace slowlight
