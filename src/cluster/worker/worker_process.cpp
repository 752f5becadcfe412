#include "cluster/worker/worker_process.hpp"

#include <malloc.h>
#include <sys/prctl.h>

#include <algorithm>
#include <asio/signal_set.hpp>

#include "base/system.hpp"
#include "base/terminal.hpp"
#include "cluster/monitor/core_gauge.hpp"
#include "cluster/monitor/core_warmer.hpp"
#include "cluster/monitor/disk_watch.hpp"
#include "cluster/monitor/machine_facts.hpp"
#include "cluster/monitor/status.hpp"
#include "cluster/net/console.hpp"
#include "cluster/net/login.hpp"
#include "cluster/net/seeker.hpp"
#include "cluster/net/token_source.hpp"
#include "cluster/schedule/sharing.hpp"
#include "cluster/store/local_disk.hpp"
#include "cluster/worker/allegiance.hpp"
#include "cluster/worker/claim.hpp"
#include "cluster/worker/membership.hpp"
#include "cluster/worker/partition_session.hpp"
#include "cluster/worker/siblings.hpp"
#include "cluster/worker/state_place.hpp"
#include "cluster/worker/thrifty_disk.hpp"
#include "transport/listener.hpp"

namespace slowlight {
namespace {

constexpr WallDuration kTick = 50ms;

class WorkerProcess final : private Membership {
 public:
  explicit WorkerProcess(const WorkerOptions& options, const std::string& secret)
      : Membership(options.join, options.join_timeout),
        options_(options),
        coordinator_address_(transport::NetAddress::parse(options.join)),
        token_(secret),
        siblings_(options, secret),
        state_(prepare_state(options.state)),
        disk_(state_),
        clock_(state_),
        worker_({{.pid = getpid(),
                  .threads = threads_,
                  .memory_bytes = memory_bytes(),
                  .speed = options.is_local() ? 1 : measure_speed(),
                  .boot_id = boot_id(),
                  .disk = disk_.fingerprint(identify(disk_, random_word(), id_file(disk_)), boot_id()),
                  .clock_file = clock_.path(),
                  .name = options.name,
                  .limits = supervisor::machine_limits()},
                 options.threads == 0,
                 options.family},
                thrifty_disk_, executor_, *this) {
    if (!options.listen.empty()) {
      listen(transport::NetAddress::parse(options.listen));
    } else if (!options.advertise.empty()) {
      listen({transport::kEveryAddress, 0});
    }
    if (!options.or_join.empty()) allegiance_.add_heir(transport::NetAddress::parse(options.or_join));
    await_signal();
    call();
  }

  bool run() {
    io_.run();
    if (worker_.has_given_notice() && success_) siblings_.await_exits();
    if (failure()) std::rethrow_exception(failure());
    return success_ && !(options_.fails_after_notice && worker_.has_given_notice());
  }

 private:
  Worker& worker() override { return worker_; }
  void seek_heirs() override { allegiance_.seek_heirs(seeker_); }

  void log(const std::string& text) override {
    if (!options_.launched) print_remark("slowlight worker: {}\n", text);
  }

  // Whatever is on the disk is safe at any instant, and the guests die with this process.
  [[noreturn]] void die() override {
    if (watch_.stalled() < 1s) unlink(clock_.path().c_str());
    _exit(1);
  }

  void await_signal() {
    signals_.async_wait([this](asio::error_code, int signal) {
      signal == SIGTERM ? on_notice() : die();
      siblings_.give_notice();
      await_signal();
    });
  }

  void tick(WallDuration elapsed) {
    if (options_.launched && !worker_.has_given_notice() && has_login_ended() &&
        !allegiance_.outlives_login(worker_, elapsed))
      die();
    if (allegiance_.is_to_leave(elapsed)) on_closed("another has taken its run over", true, false);
    worker_.tick(elapsed);
    warmer_.tick(elapsed);
    siblings_.reap();
    patience_ = worker_.failure_timeout();
    if (const auto links = links_.lock()) links->tick(elapsed, clock_.read().clock_ns);
    if (room_.complaint().empty()) watch_.tick(elapsed, worker_.failure_timeout());
    keep_up(elapsed, watch_.hangs() ? watch_.complaint() : "");
  }

  void dial() override {
    coordinator_ = std::make_shared<transport::Connection>(io_.get_executor());
    coordinator_->handlers.on_established = [this] { join(coordinator_address_); };
    hear_coordinator();
    coordinator_->dial(coordinator_address_, transport::Service::kJoin, token_, kDialPatience);
  }

  void on_heir(const transport::ConnectionPtr& connection, const transport::NetAddress& address) {
    if (!is_seeking()) return connection->close();
    if (const auto attempt = std::exchange(coordinator_, connection)) attempt->close();
    hear_coordinator();
    join(address);
  }

  void hear_coordinator() {
    coordinator_->handlers.on_heard = [this] { worker_.on_heard(); };
    coordinator_->handlers.on_message = [this](const Bytes& bytes) { on_message(decode<Message>(bytes)); };
    coordinator_->handlers.on_closed = [this](const std::string& cause, bool refused) {
      on_closed(cause, coordinator_->remote().port() != 0, refused);
    };
  }

  void on_message(Message message) {
    if (!allegiance_.admit(message)) return;
    const auto& body = message.body;
    if (std::holds_alternative<message::Survey>(body)) survey();
    if (std::holds_alternative<message::AddWorker>(body) && !worker_.has_given_notice()) siblings_.add();
    if (const auto* wanted = std::get_if<message::Claim>(&body)) {
      const message::Claimed answer = claim_.take(*wanted);
      if (wanted->cores > 0) send({.body = answer});
    }
    if (const auto* order = std::get_if<message::Tidy>(&body)) {
      use_.end();  // a coordinator that tidies starts no run
      auto answer = std::make_shared<message::Tidied>();
      disk_server_.run([this, answer, order = *order] { *answer = tidy(disk_, order); },
                       [this, answer](const JobResult&) { send({.body = std::move(*answer)}); });
    }
    worker_.on_message(std::move(message));
  }

  // A disk that cannot be read is found out by the first run.
  void survey() {
    const Room room = Room::of_this_machine();
    auto answer = std::make_shared<message::Surveyed>(message::Surveyed{
        options_.family, siblings_.are_possible(), claim_.limit_memory(room.memory_bytes), room.processes});
    disk_server_.run([this, answer] { answer->runs = runs_in(disk_); },
                     [this, answer](const JobResult&) { send({.body = std::move(*answer)}); });
  }

  void join(const transport::NetAddress& address) {
    seeker_.stop();
    allegiance_.on_connected(address);
    // Other machines may join too, and then need to reach this one as they reach the coordinator.
    const bool is_beside_it =
        coordinator_->local().address().is_loopback() && transport::is_served_widely(address.port);
    const std::string local =
        is_beside_it ? kCoordinatorsMachine : coordinator_->local().address().to_string();
    // The machine may have come back with another address.
    if (const std::string host = is_beside_it ? transport::kEveryAddress : local;
        options_.listen.empty() && options_.advertise.empty() && host != listen_host_)
      listen({host, 0});
    if (listen_host_ == "0.0.0.0" && (is_beside_it || coordinator_->local().address().is_v6())) {
      const uint16_t port = listeners_.back().port();
      listeners_.pop_back();
      datagrams_.reset();
      listen({transport::kEveryAddress, port});
    }
    transport::NetAddress own{listen_host_, listeners_.back().port()};
    if (own.is_wildcard()) own.host = local;
    std::vector<std::string> aliases;
    for (const std::string& host :
         own.host == kCoordinatorsMachine ? transport::own_addresses() : std::vector{own.host})
      aliases.push_back(transport::NetAddress{host, own.port}.text());
    if (!options_.advertise.empty()) own = advertised(options_.advertise, own.port);
    on_joined();
    log(fmt::format("joined {} as {}, with its state in {}", address.text(), own.text(), state_.string()));
    std::erase(aliases, own.text());
    worker_.on_connected(own.text(), std::move(aliases));
  }

  void listen(const transport::NetAddress& address) {
    auto token_for = [this](transport::Service service) -> std::optional<transport::Token> {
      if (service == transport::Service::kPeer) return token_;
      if (service == transport::Service::kStatus && !worker_.status_secret().empty())
        return transport::Token(worker_.status_secret());
      return std::nullopt;
    };
    auto on_connection = [this](const transport::ConnectionPtr& connection) {
      connection->handlers.on_message = [this, &asker = *connection](const Bytes& bytes) {
        serve(asker.shared_from_this(), bytes);
      };
    };
    const transport::Listener& listener = listeners_.emplace_back(
        io_, address, transport::Listener::Handlers{std::move(token_for), std::move(on_connection)});
    listen_host_ = address.host;
    datagrams_ = transport::DatagramSocket::open({listener.endpoint().address(), listener.port()});
  }

  void serve(const transport::ConnectionPtr& connection, ByteView bytes) {
    const auto links = links_.lock();
    if (connection->service() == transport::Service::kStatus) {
      const bool cut_off = !worker_.hears_coordinator() || (links && links->is_stalled());
      return connection->send(encode(WorkerStatus{clock_.read(), clock_.path(), cut_off,
                                                  watch_.stalled() > worker_.failure_timeout(),
                                                  worker_.is_held_up(), worker_.may_open_window()}));
    }
    const auto request = decode<PeerRequest>(bytes);
    if (const auto* link = std::get_if<request::Link>(&request)) {
      return links ? links->offer(*link, *connection) : connection->close();
    }
    if (const auto* echo = std::get_if<request::Echo>(&request)) return connection->send(echo->bytes);
    if (const auto* canvass = std::get_if<message::Canvass>(&request)) {
      const message::Vote vote = allegiance_.answer_standby(*canvass);
      if (vote.side == Side::kStandby) keep_waiting();  // it is asked again only by a standby that has won
      return connection->send(encode(vote));
    }
    auto answer = std::make_shared<Bytes>();
    disk_server_.run([this, answer, request] { *answer = serve_disk(disk_, request); },
                     [answer, connection](const JobResult&) { connection->send(std::move(*answer)); });
  }

  void send(const Message& message) override {
    if (is_joined()) coordinator_->send(encode(message));
  }

  void hang_up() override {
    allegiance_.on_disconnected();
    claim_.release();
    use_.begin();
    std::exchange(coordinator_, nullptr)->close();
  }

  std::unique_ptr<Session> open_session(const Briefing& briefing, Incarnation incarnation,
                                        PartitionId partition) override {
    log(fmt::format("running partition {} of {} on {} threads", partition, briefing.addresses.size(),
                    briefing.threads.at(partition)));
    // A run is charged with the worker's start, and with its own attempts that were given up.
    if (std::exchange(charged_run_, briefing.run.id).value_or(briefing.run.id) != briefing.run.id)
      cpu_reported_s_ = process_cpu_seconds() + children_cpu_seconds();
    auto session = std::make_unique<PartitionSession>(
        PartitionSession::Surroundings{io_, token_, clock_.start(incarnation, briefing.start), state_,
                                       [this](const Message& message) { send(message); }, cpu_reported_s_,
                                       inputs_, warmer_},
        briefing,
        MeshLinks::Settings{incarnation, partition, briefing.addresses, worker_.failure_timeout(),
                            [this](const std::exception_ptr& error) { worker_.on_error(error); }, datagrams_,
                            allegiance_.coordinator_host()});
    links_ = session->links();
    return session;
  }

  void prepare(const Briefing& briefing, PartitionId partition, const std::atomic<bool>& cancelled) override {
    inputs_.prepare(briefing, partition, cancelled);
  }

  WallDuration disk_stalled() const override { return watch_.stalled(); }
  void read_gauge(const message::Gauge& asked, message::Gauged& answer) override {
    if (asked.warms) warmer_.keep_for(CoreGauge::kProbesFor);
    const CoreGauge::Reading reading = gauge_.read(asked.probes, asked.skips);
    answer = {answer.asked, reading.robbed, reading.stopped, reading.watched_s,
              options_.is_local() ? 0 : reading.speed};
  }
  WaitingWrites* waiting_writes() override { return &room_; }
  void forget_inputs() override { inputs_.clear(); }

  void probe(const std::string& address, std::function<void()> reached) override {
    probe_peer(io_, locate(address, allegiance_.coordinator_host()), token_, worker_.failure_timeout(),
               std::move(reached));
  }

  std::unique_ptr<ReadableDisk> reach(const std::string& address,
                                      const std::atomic<bool>& cancelled) override {
    return std::make_unique<RemoteDisk>(address, token_, patience_, cancelled,
                                        allegiance_.coordinator_host());
  }

  void exit(bool success) override {
    success_ = success;
    io_.stop();
  }

  const WorkerOptions& options_;
  transport::NetAddress coordinator_address_;
  transport::Token token_;
  Siblings siblings_;
  Path state_;
  EpochDisk disk_;
  ThriftyDisk thrifty_disk_{disk_};
  ClockFile clock_;
  PartitionInputs inputs_{state_};
  std::atomic<WallDuration> patience_ = RunPolicy{}.failure_timeout;  // for background jobs

  asio::io_context io_{1};
  asio::signal_set signals_{io_, SIGINT, SIGTERM};
  ThreadExecutor executor_{io_};
  JobThread disk_server_{
      io_};  // apart from the job queues, in which this worker may be waiting for the asker's disk
  DiskWatch watch_{io_, disk_};
  const uint32_t threads_ = options_.threads > 0 ? options_.threads : usable_cores();
  CoreWarmer warmer_{CoreWarmer::suits(threads_)};
  CoreGauge gauge_{threads_, &warmer_.idle_clock()};
  Worker worker_;
  Allegiance allegiance_{disk_, executor_, coordinator_address_,
                         [this](const Message& reply) { send(reply); }};
  Seeker seeker_{io_,
                 transport::Service::kJoin,
                 token_,
                 {std::bind_front(&WorkerProcess::on_heir, this),
                  std::bind_front(&Allegiance::on_heir_failed, &allegiance_)}};
  StateUse use_{disk_};
  MachineClaim claim_;
  RoomWait room_{state_};  // ends before the threads
  Ticker ticker_{io_, kTick, [this](WallDuration elapsed) { tick(elapsed); }};
  std::list<transport::Listener> listeners_;  // the last is announced
  std::shared_ptr<transport::DatagramSocket> datagrams_;
  std::string listen_host_;
  std::weak_ptr<MeshLinks> links_;

  transport::ConnectionPtr coordinator_;  // none between attempts
  std::optional<RunId> charged_run_;
  double cpu_reported_s_ = 0;
  bool success_ = false;
};

}  // namespace

bool run_worker(WorkerOptions options) {
  remove_shipped(options.shipped);
  if (options.family == 0) options.family = random_word();
  prctl(PR_SET_NAME, "slowlight");  // a launcher starts it as /proc/self/exe
  raise_soft_limit(RLIMIT_NOFILE);
  // Left to itself, malloc raises both to tens of megabytes, which each of hundreds of arenas then keeps.
  mallopt(M_MMAP_THRESHOLD, 2 << 20);
  mallopt(M_TRIM_THRESHOLD, 2 << 20);
  std::optional<Console> console;
  if (!options.launched) console.emplace();
  return WorkerProcess(options, read_secret(options.token_file)).run();
}

}  // namespace slowlight
