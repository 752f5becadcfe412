#include "cluster/standby_process.hpp"

#include <fcntl.h>

#include <algorithm>
#include <csignal>
#include <nlohmann/json.hpp>
#include <thread>

#include "base/system.hpp"
#include "base/terminal.hpp"
#include "cluster/cluster.hpp"
#include "cluster/monitor/disk_watch.hpp"
#include "cluster/monitor/machine_facts.hpp"
#include "cluster/net/canvasser.hpp"
#include "cluster/net/console.hpp"
#include "cluster/net/event_loop.hpp"
#include "cluster/net/login.hpp"
#include "cluster/net/peer_service.hpp"
#include "cluster/net/seeker.hpp"
#include "cluster/net/stop_signals.hpp"
#include "cluster/net/token_source.hpp"
#include "cluster/run/event_log.hpp"
#include "cluster/run/old_results.hpp"
#include "cluster/run/output_folder.hpp"
#include "cluster/run/standby_link.hpp"
#include "cluster/standby/follower.hpp"
#include "cluster/store/ledger.hpp"
#include "transport/listener.hpp"

namespace slowlight {
namespace {

// In the ledger of a standby that was killed before it had stored a term.
bool is_left_by_a_start(const std::string& name) { return name == "lock" || NewFile::is_unfinished(name); }

// Empty if it has no summary.
std::string shown(const Path& folder, const char* key) {
  const nlohmann::json summary = summary_at_hand(folder);
  return summary.contains(key) && summary[key].is_string() ? summary.value(key, "") : "";
}

// How the folder's run has ended, if that is for good.
std::optional<Outcome> final_end_in(OutputFolder& folder, const std::string& status) {
  if (status != "complete" && status != "aborted") return std::nullopt;
  const auto history = survey_history(folder.ledger());
  if (!history) return std::nullopt;
  if (status == "complete" && history->is_complete()) return Outcome{Outcome::Status::kComplete};
  if (!crash_report_stands(folder.path() / "crash", *history)) return std::nullopt;
  return Outcome{Outcome::Status::kFailed, shown(folder.path(), "reason")};
}

// A number that this folder keeps through a reboot, and that no copy of its files has.
uint64_t identify_folder(LocalDisk& ledger) {
  const std::string lock = Path(kLockPath).filename();
  if (ledger.read_or_none(lock).empty()) ledger.append(lock, encode(random_word()));
  ledger.sync(lock);
  ledger.sync("");
  struct statx file {};
  or_throw(statx(AT_FDCWD, (ledger.path() / lock).c_str(), 0, STATX_INO | STATX_BTIME, &file),
           "read the lock");
  const statx_timestamp made = file.stx_mask & STATX_BTIME ? file.stx_btime : statx_timestamp{};
  return checksum(
      fmt::format("{} {} {} {}", ledger.read_or_none(lock), file.stx_ino, made.tv_sec, made.tv_nsec));
}

class StandbyProcess final : private Follower::Network {
 public:
  StandbyProcess(const StandbyOptions& options, const transport::Token& token)
      : options_(options),
        token_(token),
        places_{{options.join, transport::NetAddress::parse(options.join)}} {
    listen_.port = port_.port();
    signals_.await([this](const std::string& reason) {
      is_stopped_ = true;
      follower_.end({Outcome::Status::kInterrupted, reason});
    });
  }

  Follower::Verdict follow() {
    while (!follower_.verdict()) io_.run_one();
    const std::optional<Outcome> end = follower_.verdict()->end;
    std::optional<JobResult> closed;  // in a job, since the disk may hang
    const bool has_won = !end || (is_stopped_ && follower_.has_won());
    executor_.run(
        JobQueue::kCommit,
        [this, &end, has_won] {
          if (has_won) record_vote();
          close_folder(end && end->status == Outcome::Status::kRefused);
        },
        [&closed](const JobResult& result) { closed = result; });
    while (!closed) io_.run_one();
    if (closed->error) std::rethrow_exception(closed->error);
    return follower_.verdict().value();
  }

  bool has_run() { return folder_.ledger().status_of(kRunFile).has_value(); }
  bool has_epochs() {
    return std::ranges::any_of(folder_.ledger().list(""), [](const std::string& name) {
      return name.ends_with(".manifest") || name.ends_with(".segments");
    });
  }
  const std::optional<Outcome>& final_end() const { return settings_.final_end; }
  const transport::NetAddress& listen() const { return listen_; }
  const std::string& coordinator_host() const { return coordinator_host_; }

 private:
  // From here on only a `resume` in this folder goes on with the run. examples/kubernetes.yml looks for it.
  void record_vote() try {
    folder_.log(kEventLog, "", EventLog::line_of("won the workers' vote"));
  } catch (const Error&) {  // A full disk is dealt with by what follows.
  }

  // A launch that was refused leaves nothing here either, or the next would find another run.
  void close_folder(bool is_refused) {
    folder_.ledger().sync("");
    folder_.check_in_place();
    const bool may_be_void = (is_refused && settings_.term.run == 0) || !has_run();
    if (may_be_void && !has_epochs()) folder_.undo();
  }

  Follower::Settings open_folder() {
    const Path& path = folder_.path();
    const auto refuse = [&](const char* what) {
      folder_.undo();
      throw InputError("{} holds {}. Give the standby a new folder.", path.string(), what);
    };
    if (fs::exists(path) && !fs::is_empty(path) && !fs::exists(path / kLedgerFolder)) refuse("other files");
    folder_.lock_to_resume(LocalDisk::Holder::kStandby);
    LocalDisk& ledger = folder_.ledger();
    const auto run = load_run(ledger);
    Term term = Office::in(ledger).term;
    if (run) term.run = run->id;
    if (term.run == 0) {
      if (fs::exists(path / "summary.json") || load_manifest(ledger, 0))
        refuse("a run that has lost its record");
      if (LocalDisk(path).list("").size() > 1 || !std::ranges::all_of(ledger.list(""), is_left_by_a_start))
        refuse("other files");
      fs::permissions(path, fs::perms::owner_all);  // Nothing here tells who could read the originals.
      folder_.mark().begin_attempt();
    }
    fs::permissions(ledger.path(), fs::perms::owner_all);  // as of an earlier coordinator
    const std::string status = shown(path, "status");
    return {identify_folder(ledger),
            static_cast<uint32_t>(random_word()),
            view_of_files(),
            term,
            options_.join_timeout > 0s ? std::optional(options_.join_timeout) : std::nullopt,
            [&ledger] { return ledger.calls().begun; },
            !status.empty() && status != "running",
            final_end_in(folder_, status)};
  }

  // Until it takes over, its port tells the next standby to be patient, and a `resume` what to expect.
  transport::Listener::Handlers waiting_room() {
    return {[this](transport::Service service) -> std::optional<transport::Token> {
              if (service == transport::Service::kRival && follower_.run() != 0)
                return token_of_run(follower_.run());
              return service == transport::Service::kFollow ? std::optional(token_) : std::nullopt;
            },
            [this](const transport::ConnectionPtr& connection) {
              connection->handlers.on_message = [this, &caller = *connection](const Bytes& bytes) {
                caller.send(encode(answer(caller.service(), decode<Note>(bytes))));
              };
            }};
  }

  Note answer(transport::Service service, const Note& question) {
    if (service == transport::Service::kFollow) return note::Wait{.is_from_standby = true};
    const auto& [term, meant] = std::get<note::Rival>(question);
    return term.number == 0 ? follower_.answer_resume(meant) : note::Rival{};
  }

  void tick(WallDuration elapsed) {
    if (options_.launched && has_login_ended() && !follower_.has_pact())
      follower_.end({Outcome::Status::kAborted, "the coordinator's login has ended"});
    watch_room(elapsed);
    follower_.tick(elapsed);
    if (without_room_ == 0s) watch_disk(elapsed);  // Such a wait is no hang.
    if (!follower_.wants_connection()) return;
    for (const auto& [name, place] : places_) seeker_.dial(place);
  }

  // While it follows, a wait would hold up the run. Afterwards there may be nobody else to go on.
  void watch_room(WallDuration elapsed) {
    const WallDuration patience = follower_.policy().join_timeout;
    const std::string complaint = folder_.room().complaint();
    if (!complaint.empty() && without_room_ == 0s)
      notify(fmt::format("{}. It goes on if room is made within {:g} s", complaint, to_seconds(patience)));
    without_room_ = complaint.empty() ? 0s : without_room_ + elapsed;
    folder_.room().let_writes_wait(follower_.may_take_over() && without_room_ <= patience);
  }

  void watch_disk(WallDuration elapsed) {
    watch_.wait_or_exit(elapsed, follower_.policy(), std::bind_front(&StandbyProcess::notify, this),
                        "start the standby again");
    if (!is_stopped_ || watch_.stalled() <= follower_.policy().failure_timeout / 2) return;
    notify(watch_.complaint() + ". Giving up.");
    _exit(1);
  }

  std::string own_address() const {
    if (!options_.advertise.empty()) return advertised(options_.advertise, listen_.port).text();
    if (!listen_.is_wildcard()) return listen_.text();
    const auto local = coordinator_->local().address();
    return transport::NetAddress{local.is_loopback() ? kCoordinatorsMachine : local.to_string(), listen_.port}
        .text();
  }

  void on_found(const transport::ConnectionPtr& connection, const transport::NetAddress& address) {
    coordinator_ = connection;
    connection->handlers.on_heard = [this] { follower_.on_heard(); };
    connection->handlers.on_closed = [this](const std::string& cause, bool) { follower_.disconnect(cause); };
    connection->handlers.on_message = [this, address](const Bytes& bytes) {
      auto note = decode<Note>(bytes);
      if (std::holds_alternative<note::Welcome>(note)) coordinator_host_ = address.host;
      if (const auto* wait = std::get_if<note::Wait>(&note);
          wait && !wait->heir.empty() && wait->heir != own_address() &&
          places_.emplace(wait->heir, locate(wait->heir, address.host)).second)
        notify(fmt::format("waiting behind the standby at {}", wait->heir));
      follower_.on_note(std::move(note));
    };
    follower_.on_connected(address.text(), own_address());
  }

  void send(const Note& note) override { coordinator_->send(encode(note)); }
  void hang_up() override { std::exchange(coordinator_, nullptr)->close(); }
  void canvass(const std::string& worker, const message::Canvass& canvass) override {
    canvasser_.ask(locate(worker, coordinator_host_), canvass);
  }
  void notify(const std::string& text) override { print_remark("slowlight standby: {}\n", text); }

  const StandbyOptions& options_;
  const transport::Token& token_;
  std::map<std::string, transport::NetAddress> places_;  // where a coordinator may be
  Console console_;
  asio::io_context io_{1};
  transport::NetAddress listen_ = transport::NetAddress::parse(options_.listen);
  transport::Listener port_{io_, listen_, waiting_room()};
  OutputFolder folder_{options_.output};
  Follower::Settings settings_ = open_folder();
  ThreadExecutor executor_{io_};
  Follower follower_{settings_, folder_.ledger(), executor_, *this};
  Seeker seeker_{io_,
                 transport::Service::kFollow,
                 token_,
                 {std::bind_front(&StandbyProcess::on_found, this),
                  std::bind_front(&Follower::on_call_failed, &follower_)}};
  Canvasser canvasser_{io_, token_, std::bind_front(&Follower::on_vote, &follower_)};
  DiskWatch watch_{io_, folder_.ledger()};
  StopSignals signals_{io_};
  Ticker ticker_{io_, 50ms, [this](WallDuration elapsed) { tick(elapsed); }};

  transport::ConnectionPtr coordinator_;
  std::string coordinator_host_;
  WallDuration without_room_{};
  bool is_stopped_ = false;  // by a signal
};

// Tells the voters of the new term, since some may still be waiting for the old coordinator's orders.
void proclaim_takeover(const std::stop_token& stop, Follower::Verdict verdict,
                       const std::string& coordinator_host, const transport::Token& token) {
  asio::io_context io(1);
  auto& untold = verdict.pact.voters;
  Canvasser canvasser(io, token, [&](const message::Vote& answer) { untold.erase(answer.voter); });
  const Ticker ticker(io, 1s, [&](WallDuration) {
    for (const auto& [voter, address] : untold)
      canvasser.ask(locate(address, coordinator_host), {verdict.term});
  });
  const std::stop_callback on_stop(stop, [&] { io.stop(); });
  while (!untold.empty() && io.run_one() > 0) continue;
}

}  // namespace

Outcome run_standby(const StandbyOptions& options) {
  remove_shipped(options.shipped);
  raise_soft_limit(RLIMIT_NOFILE);
  if (options.launched) std::signal(SIGPIPE, [](int) {});
  const std::string secret = read_secret(options.token_file);
  const transport::Token token(secret);

  auto process = std::make_unique<StandbyProcess>(options, token);
  const Follower::Verdict verdict = process->follow();
  if (const auto end = process->final_end(); end && verdict.end && verdict.end->ends_for_good()) {
    print_remark("slowlight standby: {} holds the {} run already\n", options.output.string(),
                 end->status == Outcome::Status::kComplete ? "complete" : "failed");
    return *end;
  }
  if (verdict.leaves_folder || (verdict.end && !process->has_run())) {
    if (!verdict.leaves_folder && process->has_epochs()) {
      return {Outcome::Status::kRefused,
              fmt::format("the run has ended, and {}/{}/{} is missing. The epochs there are kept. `slowlight "
                          "resume` mends it from a worker's copy, or copy it from the coordinator's folder.",
                          options.output.string(), kLedgerFolder, kRunFile)};
    }
    if (verdict.end->status != Outcome::Status::kComplete) return *verdict.end;
    return {Outcome::Status::kRefused, "the run was over before this standby had a copy."};
  }

  ClusterOptions cluster{.policy = verdict.charter.policy};
  std::jthread herald;
  if (!verdict.end) {
    cluster = {.listen = process->listen().text(),
               .workers = verdict.charter.workers,
               .threads = verdict.charter.threads,
               .state = verdict.charter.state,
               .token_file = options.token_file,
               .ssh = verdict.charter.ssh,
               .policy = verdict.charter.policy,
               .inherited = {{secret, verdict.charter.machines}}};
    herald = std::jthread(proclaim_takeover, verdict, process->coordinator_host(), token);
  }
  if (options.join_timeout > 0s) cluster.policy.join_timeout = options.join_timeout;
  process.reset();
  Outcome outcome = Cluster(cluster, options.output / kLocalStateFolder)
                        .run({.output = options.output,
                              .resumes = true,
                              .named_run = verdict.term.run,
                              .takes_over = true,
                              .ended = verdict.end,
                              .interregnum = verdict.end ? std::nullopt : std::optional(verdict.interregnum),
                              .followed = verdict.followed});
  outcome.is_detached |=
      verdict.end && verdict.end->is_detached && outcome.status == Outcome::Status::kInterrupted;
  // What has ended the run may also keep its results from being written, as a full disk does.
  const bool was_cut_short = verdict.end && verdict.end->status != Outcome::Status::kComplete;
  if (!was_cut_short || outcome.status != Outcome::Status::kRefused) return outcome;
  print_remark("slowlight standby: no results were written here: {}\n", outcome.reason);
  return *verdict.end;
}

}  // namespace slowlight
