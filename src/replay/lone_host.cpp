#include "replay/lone_host.hpp"

#include <sched.h>

#include <algorithm>

#include "results/host_folders.hpp"

namespace slowlight::replay {
namespace {

// Of busy time in one activation. It bounds the sent packets that wait to be compared.
constexpr Duration kStep = 20us;

// The host and this thread take turns twice a call, which is several times faster on one core.
void speed_up_logging() {
  static char buffer[BUFSIZ];
  std::setvbuf(stderr, buffer, _IOFBF, sizeof buffer);
  cpu_set_t cores{};
  CPU_SET(sched_getcpu(), &cores);
  sched_setaffinity(0, sizeof cores, &cores);
}

}  // namespace

LoneHost::LoneHost(const Experiment& experiment, FileStore& store, const Path& folder, const Options& options,
                   VirtualTime passed_until, TurnJudge ends_turn)
    : host_(options.host),
      hosts_folder_(folder / "hosts"),
      ends_turn_(std::move(ends_turn)),
      inputs_(experiment, store, folder, {host_}) {
  std::filesystem::remove_all(hosts_folder_ / fmt::format("h{}", host_));
  if (options.strace) log_.emplace(stderr);
  if (options.strace && !options.gdb) speed_up_logging();
  if (options.gdb) {
    const Path root = folder / fmt::format("root-h{}", host_);
    store.write_tree(root);
    gdb_.emplace(root, options.pid, KernelSymbols(experiment.host.of(host_).kernel, host_));
  }
  supervisor::HostPool::Options pool_options{.is_replay = true, .passed_until = passed_until};
  pool_options.debugs_calls = log_ || gdb_;
  if (log_ || gdb_ || ends_turn_)
    pool_options.debugger = [this](ByteView message, pid_t pid) { return on_report(message, pid); };
  pool_ = inputs_.start_hosts(pool_options);
}

void LoneHost::play(const Segment& epoch, VirtualTime until) {
  std::vector<supervisor::RecordedPacket> packets = supervisor::recorded_packets(epoch, host_);
  std::vector<supervisor::Delivery> arrivals;
  for (supervisor::RecordedPacket& packet : packets) {
    if (packet.direction == supervisor::PacketRecord::Direction::kSend) {
      sends_.expect(std::move(packet));
    } else {
      const char* body = packet.stored.empty() ? nullptr : packet.stored.data();
      arrivals.push_back({packet.time,
                          {body},
                          packet.sequence,
                          packet.peer,
                          packet.bytes,
                          packet.tos,
                          packet.ttl,
                          static_cast<uint8_t>(packet.nic)});
    }
  }
  const VirtualTime end = std::min(epoch.end, until);
  for (std::span<const supervisor::Delivery> left = arrivals; now_ < end && !failure();) {
    const VirtualTime next = std::min(pool_->wake(host_), left.empty() ? kNever : left.front().time);
    const VirtualTime horizon =
        std::min({next + kStep, end, gdb_ ? std::max(gdb_->break_time(), now_) : kNever});
    const size_t count =
        std::ranges::lower_bound(left, horizon, {}, &supervisor::Delivery::time) - left.begin();
    activate(left.first(count), horizon);
    left = left.subspan(count);
  }
}

void LoneHost::activate(std::span<const supervisor::Delivery> arrivals, VirtualTime horizon) {
  supervisor::Activation activation{host_, horizon, arrivals};
  if (log_) log_->expect(arrivals);
  pool_->run(0, {&activation, 1});
  if (log_) log_->finish_activation();
  for (const supervisor::Sent& sent : activation.departures) {
    sends_.check(supervisor::record_of(host_, sent, pool_->body(host_, sent.body)));
    pool_->release(host_, sent.body);
  }
  const std::optional<supervisor::HostFailure> failed = failure();
  now_ = failed ? failed->time : horizon;
  sends_.check_none_missing(now_);
  write_output();
  if (gdb_ && !failed) gdb_->between_activations(now_);
}

void LoneHost::finish(bool run_ends) {
  if (log_) log_->break_line();
  if (gdb_) gdb_->at_end(now_);
  if (run_ends && !failure()) pool_->finish(now_);
  write_output();
  if (log_) log_->break_line();
}

void LoneHost::write_output() {
  Segment records;
  pool_->close_epoch(records);
  if (!records.hosts.empty()) totals_ = records.hosts.back();
  apply_file_ops(hosts_folder_, records.file_ops);
  for (const FileOp& change : records.file_ops) {
    if (is_muted_ || !contract::names_a_stream(change.path)) continue;
    if (log_) log_->break_line();
    std::fflush(stderr);
    std::fwrite(change.data.data(), 1, change.data.size(),
                change.path.starts_with("stderr") ? stderr : stdout);
    std::fflush(stdout);
  }
}

Bytes LoneHost::on_report(ByteView message, pid_t real_pid) {
  contract::DebugEvent event{};
  Decoder(message).read(&event, sizeof event);
  if (event.kind == contract::DebugEvent::Kind::kLongTurn)
    return !ends_turn_ || ends_turn_(event.time, event.tid) ? "" : "1";
  if (!reporter_ || reporter_->real_pid() != real_pid) reporter_.emplace(real_pid);
  const Report report{event, std::string(message.substr(sizeof event)), *reporter_};
  if (log_) log_->add(report);
  return gdb_ && gdb_->on_report(report) ? "1" : "";
}

}  // namespace slowlight::replay
