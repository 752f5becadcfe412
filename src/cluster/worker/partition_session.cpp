#include "cluster/worker/partition_session.hpp"

#include <asio/post.hpp>
#include <numeric>
#include <set>

#include "base/seconds.hpp"
#include "base/side_by_side.hpp"
#include "cluster/monitor/machine_facts.hpp"
#include "cluster/net/peer_service.hpp"
#include "experiment/program_classes.hpp"
#include "supervisor/process/machine.hpp"

namespace slowlight {
namespace {

// Longer than an epoch with its overtime. A run that stands still for longer spins no more.
constexpr WallDuration kWarmBeyondBudget = 5s;

// As far as the launch pinned them under the names that the experiment gives.
std::vector<BlobId> programs_of(std::span<const HostId> hosts, const Experiment& experiment,
                                const Pins& pins) {
  const std::set<HostId> own(hosts.begin(), hosts.end());
  std::set<std::string_view> paths;
  for (const ProgramSettings& program : experiment.programs) {
    if (std::ranges::any_of(program.hosts, [&](HostId host) { return own.contains(host); }))
      paths.insert(program.executable);
  }
  std::vector<BlobId> blobs;
  for (const Pin& pin : pins) {
    if (pin.blob && paths.contains(pin.path)) blobs.push_back(pin.blob);
  }
  return blobs;
}

}  // namespace

PartitionSession::PartitionSession(Surroundings surroundings, const Briefing& briefing,
                                   MeshLinks::Settings links)
    : surroundings_(std::move(surroundings)),
      briefing_(briefing),
      incarnation_(links.incarnation),
      self_(links.self),
      patience_(links.failure_timeout),
      coordinator_host_(links.coordinator_host),
      links_(std::make_shared<MeshLinks>(surroundings_.io, surroundings_.token, std::move(links))),
      earlier_guests_cpu_s_(children_cpu_seconds()),
      thread_(surroundings_.io) {
  // While the checkpoint is fetched and the plan is made. What fails here fails again in build().
  const auto load = [this] {
    surroundings_.inputs.load_experiment(briefing_);
    loading_ = on_thread_or_later([this] { load_inputs(); });
  };
  thread_.run(load, [](const JobResult&) {});
}

bool PartitionSession::is_far() const {
  return briefing_.machine_threads.at(self_) <
         std::reduce(briefing_.threads.begin(), briefing_.threads.end());
}

void PartitionSession::load_inputs() {
  surroundings_.inputs.load(briefing_, self_, std::bind_front(&PartitionSession::ask, this));
}

void PartitionSession::on_thread(std::function<void()> work, Done done) {
  ++jobs_;
  resting_ = false;
  auto told = [&clock = surroundings_.warmer.idle_clock(), work = std::move(work)] {
    const IdleClock::Work at_work(&clock);
    work();
  };
  thread_.run(std::move(told), [this, done = std::move(done)](const JobResult& result) {
    resting_ = --jobs_ == 0;
    done(result.error);
  });
}

// Several of these may be queued, and only the first failure is told.
void PartitionSession::on_run(std::function<void()> work, Done done) {
  auto guarded = [this, work = std::move(work)] {
    if (failure_) std::rethrow_exception(failure_);
    try {
      work();
    } catch (const std::exception&) {
      std::rethrow_exception(failure_ = std::current_exception());
    }
  };
  on_thread(std::move(guarded), [this, done = std::move(done)](const std::exception_ptr& error) {
    if (!error || !std::exchange(has_told_failure_, true)) done(error);
  });
}

void PartitionSession::start(std::shared_ptr<FetchedCheckpoint> checkpoint, Done done) {
  auto work = [this, checkpoint = std::move(checkpoint)] {
    try {
      build(checkpoint.get());
    } catch (const DecodeError& error) {
      if (checkpoint) throw BadCheckpoint("the checkpoint cannot be restored: {}", error.what());
      throw;
    }
  };
  on_run(std::move(work), done);
  await_order({}, std::move(done));
}

// Each order ends the wait that followed the last, and is followed by one itself.
void PartitionSession::await_order(const EpochOrder& last, Done done) {
  const auto await = [this, last, orders = ++orders_] {
    const auto has_order = [&] { return orders_ > orders; };
    run_->run_on(last, has_order);
    rests_after_ = orders;
    const IdleClock::Sleep sleep(&surroundings_.warmer.idle_clock());
    run_->rest(has_order);
  };
  links_->door().ring();
  on_run(await, [done = std::move(done)](const std::exception_ptr& error) {
    if (error) done(error);
  });
}

void PartitionSession::build(FetchedCheckpoint* checkpoint) {
  // Before its peers take them. It is checked again once the hosts' share is known.
  const unsigned peers = briefing_.placement.partitions - 1;
  if (peers > 0) supervisor::check_descriptors({.threads = briefing_.threads.at(self_), .peers = peers});
  surroundings_.inputs.load_experiment(briefing_);
  const Experiment& experiment = surroundings_.inputs.experiment();
  FlowsSource flows;
  if (experiment.traffic) flows = [this](const auto&... arguments) { traffic_files_->pieces(arguments...); };
  files_.emplace(
      surroundings_.state / RunFolder(briefing_.run.id).blobs(),
      [this](ByteView question) { return ask(question); }, std::move(flows),
      std::bind_front(&PartitionSession::fetch_nearby, this));
  files_->add_flow_lists(std::bind_front(class_list_paths, std::cref(experiment)));
  const unsigned threads = briefing_.threads.at(self_);
  carrier_.emplace(links_->door(), self_, briefing_.placement.partitions);
  run_.emplace(experiment, *carrier_, surroundings_.times, briefing_.placement, self_, threads,
               briefing_.start);
  if (is_far() && surroundings_.warmer.is_allowed()) {
    carrier_->spin_briefly(surroundings_.warmer.idle_clock());
    run_->rely_on_warm_cores();
  }
  run_->keep_shape(briefing_.shape, briefing_.parks_bodies);
  run_->cut_at(surroundings_.inputs.cut());
  loading_ = {};
  load_inputs();
  const Traffic* const traffic = surroundings_.inputs.traffic();
  if (traffic) traffic_files_.emplace(experiment, run_->plan().topology, *traffic);
  const auto saved = checkpoint ? decode_partition(run_->plan(), checkpoint->chunks(), checkpoint->pages())
                                : SavedPartition{};
  auto hosts =
      supervisor::start_hosts(experiment, run_->plan().topology, traffic, *files_,
                              {.hosts = run_->plan().hosts,
                               .threads = threads,
                               .images = saved.images,
                               .pages = saved.pages,
                               .programs = programs_of(run_->plan().hosts, experiment, briefing_.run.pins),
                               .given_up = &closed_,
                               .passed_until = briefing_.committed,
                               .peers = peers});
  // On a crowded machine, a partition that waits for its own core keeps all the others waiting too.
  run_->begin(std::move(hosts), saved, threads,
              /*pin_threads=*/briefing_.machine_threads.at(self_) <= usable_cores());
}

void PartitionSession::run_epoch(const EpochOrder& order, PageStore* pages,
                                 std::shared_ptr<EpochResult> result, Done done) {
  const PartitionPlan& plan = run_->plan();
  const bool has_time = order.dilation > 0 && order.dilation == plan.experiment.dilation;
  if (plan.has_warm_cores && !has_time)
    surroundings_.warmer.keep_for(from_seconds(order.wall_budget_s) + kWarmBeyondBudget);
  on_run(
      [this, order, pages, result = std::move(result), shift = std::exchange(shift_, std::nullopt)] {
        *result = shift ? run_and_shift(order, pages, *shift) : run_->run_epoch(order, pages);
        // What was committed since the last checkpoint is compared when a recovery runs it again. One that
        // has left the team has no part in the next.
        const bool reads_all = order.checkpoint || result->ending != Ending::kNone || run_->plan().sits_out();
        files_->check(reads_all, briefing_.threads.at(self_));
        if (const Traffic* traffic = surroundings_.inputs.traffic(); traffic && reads_all)
          traffic->check(briefing_.threads.at(self_));
        guest_cpu_s_ = run_->hosts().cpu_seconds();
        if (result->ending != Ending::kNone) run_->hosts().dismiss();  // beside the last commit
      },
      done);
  await_order(order, std::move(done));
}

void PartitionSession::sit_out(VirtualTime end, std::optional<placement::Placement> shifted, Done done) {
  on_run([this, end, shifted = std::move(shifted)] { run_->follow(end, shifted ? &*shifted : nullptr); },
         done);
  await_order({}, std::move(done));
}

// The flows of the hosts to come are drawn beside the epoch.
EpochResult PartitionSession::run_and_shift(const EpochOrder& order, PageStore* pages,
                                            placement::Placement placement) {
  PartitionInputs& inputs = surroundings_.inputs;
  auto flows =
      std::async(std::launch::async, [&, hosts = placement.hosts_of(self_, run_->plan().topology.hosts())] {
        return inputs.flows_lacking(hosts, std::bind_front(&PartitionSession::ask, this));
      });
  const auto take_flows = [&] {
    if (auto more = flows.get()) {
      inputs.take(std::move(*more));
      traffic_files_.emplace(inputs.experiment(), run_->plan().topology, *inputs.traffic());
    }
    return inputs.traffic();
  };
  const PartitionRun::Shift shift{std::move(placement), take_flows, is_far()};
  return run_->run_epoch(order, pages, &shift);
}

NetworkExtent PartitionSession::extent() const {
  const Topology& topology = run_->plan().topology;
  return {topology.hosts(), topology.nodes().size(), topology.links().size()};
}

std::pair<Activity, uint64_t> PartitionSession::activity() const {
  const bool waiting = links_->door().is_waiting() && !links_->is_dialing();
  const bool sends_only = jobs_ == 1 && orders_ > 0 && rests_after_ == orders_;
  return {resting_ || sends_only ? Activity::kResting
          : waiting              ? Activity::kWaiting
                                 : Activity::kWorking,
          links_->door().waits()};
}

double PartitionSession::take_cpu_seconds() {
  const double used = process_cpu_seconds() + earlier_guests_cpu_s_ + guest_cpu_s_;
  return used - std::exchange(surroundings_.cpu_reported_s, used);
}

void PartitionSession::tell(auto body) {
  asio::post(surroundings_.io, [send = surroundings_.send, message = Message{incarnation_, std::move(body)}] {
    send(message);
  });
}

Bytes PartitionSession::await_answer(auto question) {
  std::unique_lock lock(mutex_);
  if (closed_) throw transport::Interrupted();
  question.request = next_question_++;
  std::future<Bytes> answer = questions_[question.request].get_future();
  lock.unlock();
  tell(std::move(question));
  return answer.get();
}

Bytes PartitionSession::ask(ByteView question) {
  return await_answer(message::FileQuestion{.question = Bytes(question)});
}

std::unique_ptr<ReadableDisk> PartitionSession::reach_coordinator() {
  return coordinators_disk(std::bind_front(&PartitionSession::ask, this));
}

// A peer that fails is the mesh's to report, if it matters.
std::optional<Bytes> PartitionSession::read_from_peer(const std::string& address, BlobId blob) try {
  constexpr size_t kReadBytes = 4 << 20;
  RemoteDisk peer(address, surroundings_.token, patience_, closed_, coordinator_host_);
  const std::string name = fmt::format("{}/{}", RunFolder(briefing_.run.id).blobs(), blob.name().data());
  Bytes bytes;
  for (size_t wanted = 0; bytes.size() == wanted; wanted += kReadBytes)
    bytes += peer.read(name, wanted, kReadBytes).value_or("");
  return bytes;
} catch (const Error&) {
  return std::nullopt;
}

// Others wait for the report, so it is made even if `take` throws: its error need not end the incarnation.
void PartitionSession::fetch_nearby(BlobId blob, const std::function<bool(std::optional<Bytes>)>& take) {
  const std::string holder = await_answer(message::WantFile{.blob = blob});
  const bool is_peer = holder != kOwnDisk && holder != kCoordinatorsDisk;
  try {
    tell(message::FileFetched{blob, take(is_peer ? read_from_peer(holder, blob) : std::nullopt)});
  } catch (const std::exception&) {
    tell(message::FileFetched{blob, false});
    throw;
  }
}

void PartitionSession::on_answer(message::FileAnswer answer) {
  const std::lock_guard lock(mutex_);
  if (auto question = questions_.extract(answer.request))
    question.mapped().set_value(std::move(answer.answer));
}

void PartitionSession::close(std::function<void()> closed) {
  {
    const std::lock_guard lock(mutex_);
    closed_ = true;
    for (auto& [request, question] : std::exchange(questions_, {})) {
      question.set_exception(std::make_exception_ptr(transport::Interrupted()));
    }
  }
  surroundings_.warmer.keep_for(0s);
  links_->close();
  const auto end_run = [this] {
    loading_ = {};
    run_.reset();
    carrier_.reset();
  };
  on_thread(end_run, [closed = std::move(closed)](const std::exception_ptr&) { closed(); });
}

void PartitionSession::keep_files(const Pins& pins) { files_->keep(pins); }

}  // namespace slowlight
