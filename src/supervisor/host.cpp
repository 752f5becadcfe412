#include "supervisor/host.hpp"

#include <algorithm>

#include "base/check.hpp"
#include "base/prefetch.hpp"
#include "experiment/host_outages.hpp"
#include "results/measurements.hpp"
#include "results/new_bytes.hpp"
#include "results/polling.hpp"
#include "supervisor/backtrace.hpp"
#include "supervisor/host_ends.hpp"
#include "supervisor/host_requests.hpp"
#include "supervisor/process/machine.hpp"
#include "supervisor/process/raw.hpp"

namespace slowlight::supervisor {
namespace {

VirtualTime last_exit_of(const contract::Port& port, VirtualTime clock) {
  return std::clamp(read_once(port.last_exit), kTimeZero, clock);
}

bool trims_anywhere(const SwitchSettings& switches) {
  return std::ranges::any_of(switches.tiers, [](const TierSettings& tier) {
    return std::ranges::any_of(tier.ports, [](const PortSettings& port) { return port.trim.has_value(); });
  });
}

void tell_of_load_period(std::vector<Launch>& programs, const Context& context) {
  for (Launch& program : programs) {
    program.env.push_back(
        fmt::format("SLOWLIGHT_LOAD_FROM_NS={}", context.traffic->clock_ns(context.load_period.from)));
    program.env.push_back(
        fmt::format("SLOWLIGHT_LOAD_TO_NS={}", context.traffic->clock_ns(context.load_period.to)));
  }
}

// Whatever is measured, and on every host: a player that did more beside a probe would move its flows.
void ask_for_new_bytes(std::vector<Launch>& programs, const Context& context) {
  for (Launch& program : programs) {
    if (!program.plays_flows) continue;
    program.env.push_back(fmt::format("SLOWLIGHT_GOODPUT_STEP_NS={}", kNewBytesStepNs));
    program.env.push_back(fmt::format("SLOWLIGHT_GOODPUT_FROM_NS={}", context.traffic->clock_ns(kTimeZero)));
    program.env.push_back(fmt::format("SLOWLIGHT_GOODPUT_TO_NS={}", context.traffic->clock_ns(kNever)));
  }
}

// A player's start-up takes no time, and stands for one long before. So it precedes a pause of that instant,
// or flows would find its ports closed.
void ready_players_for_pauses(const std::vector<Launch>& programs, std::span<Period> pauses) {
  for (const Launch& program : programs) {
    if (!program.plays_flows) continue;
    const auto pause = std::ranges::find(pauses, program.start, &Period::from);
    if (pause != pauses.end()) pause->from += Duration{1};
  }
}

}  // namespace

Host::Host(Context& context, HostId id, Block block)
    : context_(context),
      block_(std::move(block)),
      port_(block_.port()),
      id_(id),
      packets_(context, id, block_, output_),
      output_(id) {
  if (context.rdma) rdma_ = std::make_unique<HostRdma>(context, id, block_, goodput_);
  const HostSettings& settings = context.experiment.host.of(id);
  if (settings.kernel && settings.nic_owner == contract::NicOwner::kStack && !rdma_ && !packets_.is_slowed())
    doze_.emplace(block_, context.topology.mtu(), packets_);
}

void Host::configure() {
  const Experiment& experiment = context_.experiment;
  std::vector<Launch> programs = launch_for(experiment, id_);
  if (context_.traffic) tell_of_load_period(programs, context_);
  if (context_.traffic) ask_for_new_bytes(programs, context_);
  const HostSettings& settings = experiment.host.of(id_);
  contract::HostConfig config{.id = id_,
                              .host_count = context_.topology.hosts(),
                              .seed = experiment.seed,
                              .mtu = context_.topology.mtu(),
                              .uptime = settings.uptime,
                              .call_cost = settings.call_cost,
                              .cpu = settings.cpu,
                              .rdma_poll_cost = settings.rdma ? settings.rdma->poll_cost : 0ns,
                              .watchdog = settings.watchdog,
                              .poll_backoff = settings.poll_backoff,
                              .debugged = context_.debugger && context_.debugs_calls,
                              .reports_turns = static_cast<bool>(context_.debugger),
                              .skips_polling = may_use("skipping"),
                              .runs_ahead = may_use("quanta"),
                              .poisons_memory = !may_use("stale_bytes"),
                              .has_traffic = experiment.traffic.has_value(),
                              .has_waits = experiment.traffic && experiment.traffic->has_waits(),
                              .trims = trims_anywhere(experiment.switches),
                              .drains = !kernel_files(experiment.host).empty() && !programs.empty(),
                              .net = settings.net,
                              .tcp_watch = experiment.measure.tcp_watch_of(id_),
                              .goodput_watch = experiment.measure.goodput_watch_of(id_, context_.load_period),
                              .nics = context_.topology.host_nics(),
                              .nic_owner = settings.nic_owner,
                              .pcie_delay = settings.rdma ? settings.rdma->pcie_delay : 0ns,
                              .huge_pages = settings.huge_pages,
                              .has_ipv6 = settings.has_ipv6,
                              .clock = clock_of(experiment, id_),
                              .spreads = settings.spreads};
  for (uint32_t index = 0; index < config.nics; ++index) {
    config.link_rates[index] = context_.topology.uplink(nic_of(id_, index)).rate;
    config.reaches[index] = context_.topology.indices_reached(nic_of(id_, index));
  }
  config.has_slowed_nics = packets_.is_slowed();
  if (settings.rdma) config.net.tx_delay -= settings.rdma->pcie_delay;  // the NICs add that
  HostOutages outages(experiment, id_);
  if (!outages.pauses.empty()) ready_players_for_pauses(programs, outages.pauses);
  block_.configure(config, programs, settings.kernel, {outages.pauses, outages.crashes});
  if (doze_ && outages.empty() && may_use("dozing")) doze_->allow();
  port_.in_vain_from = kNever;
  programs_alive_ = programs.size();
}

void Host::report_to(Progress& progress) const {
  progress.add_programs(programs_alive_, last_exit_of(port_, clock_));
  output_.report_to(progress, context_.traffic);
}

void Host::prefetch() const {
  prefetch_bytes_to_write(this,
                          reinterpret_cast<const char*>(&output_) - reinterpret_cast<const char*>(this));
}

// An activation has one rate for each NIC: that of its first work. The rates of the run's end stay for good.
VirtualTime Host::horizon_of_rates(VirtualTime first_arrival, VirtualTime horizon) {
  const VirtualTime due = interval_.is_after_end() ? interval_.end : std::min(wake_, first_arrival);
  if (due >= horizon) return horizon;
  const VirtualTime until = packets_.follow_rates(due);
  return interval_.is_after_end() ? horizon : std::min(horizon, until);
}

bool Host::pass_asleep(std::span<const Delivery> arrivals, VirtualTime horizon, const Staging& staging,
                       std::vector<Sent>& departures) {
  if (failed_ || interval_.is_after_end() || !doze_->can_pass(arrivals, horizon)) return false;
  CHECK(horizon >= interval_.horizon);
  interval_.start = std::exchange(interval_.horizon, horizon);
  if (!doze_->pass(arrivals, interval_, staging, departures)) return !fail_overwritten("transmit queue");
  wake_ = doze_->wake();
  clock_ = std::max(clock_, doze_->last_event());
  return true;
}

bool Host::stage(std::span<const Delivery>& arrivals, VirtualTime horizon, Staging& staging) {
  CHECK(horizon >= interval_.horizon);
  if (packets_.is_slowed()) [[unlikely]]
    horizon = horizon_of_rates(arrivals.empty() ? horizon : arrivals.front().time, horizon);
  const uint32_t held = doze_ ? doze_->held_count() : 0;
  const bool has_arrivals = packets_.choose(arrivals, horizon, held) || held != 0;
  interval_.start = interval_.horizon;
  interval_.horizon = arrivals.empty() ? horizon : std::min(horizon, arrivals.front().time);
  if (!has_arrivals && wake_ >= interval_.horizon && !interval_.is_after_end() && !rdma_) return false;

  const uint32_t offset = packets_.stage(held, interval_, staging);
  if (doze_) doze_->end();
  if (!failed_) staging.offset = offset;
  if (!failed_ && rdma_) rdma_->stage(nics_interval(), staging);
  port_.horizon = interval_.horizon;
  port_.terminate = interval_.end;
  return !failed_;
}

void Host::terminate_at(VirtualTime end) {
  if (rdma_ && !interval_.is_after_end()) {
    nics_last_epoch_ = std::make_unique<Segment>(close_nics_epoch());
    wake_ = std::min(wake_, end);
  }
  interval_.end = end;
}

bool Host::collect(std::vector<Sent>& departures) {
  if (failed_ || !take_lists(departures)) return true;
  const contract::Pause pause = read_once(port_.pause);
  if (pause != contract::Pause::kDone) return !serve(pause);
  end_activation();
  return true;
}

bool Host::take_lists(std::vector<Sent>& departures) {
  const uint32_t journal_bytes = read_once(port_.journal_bytes);
  port_.journal_bytes = 0;
  if (journal_bytes > contract::block::kJournal.bytes) return fail_overwritten("port");
  if (const char* damaged = packets_.take_lists(interval_, departures)) return fail_overwritten(damaged);
  if (rdma_ && !rdma_->take_lists(nics_interval(), departures))
    return fail_overwritten("list of RDMA commands");
  if (!goodput_.take(port_, context_, id_, interval_.is_after_end()))
    return fail_overwritten("list of goodput");
  if (journal_bytes == 0) return true;
  const Bytes journal(block_.at(contract::block::kJournal.offset), journal_bytes);
  return take_journal(journal);
}

bool Host::take_journal(ByteView journal) {
  const auto delivered = [&](VirtualTime time) {
    return packets_.payload_delivered_by(time) + (rdma_ ? rdma_->payload_placed_by(time) : 0);
  };
  if (rdma_ && context_.experiment.host.of(id_).kernel)
    output_.times_inside_from = rdma_->first_passed_inside();
  const auto problem = output_.read(journal, interval_.end, delivered, context_);
  if (problem) fail_at(problem->time, problem->reason, {});
  return !problem;
}

void Host::end_activation() {
  const VirtualTime wake = read_once(port_.wake);
  const uint32_t programs_alive = read_once(port_.programs_alive);
  const VirtualTime now = read_once(port_.now);
  const Duration added = read_once(port_.polling.added);
  const bool is_added_time_possible = added >= Duration{} && VirtualTime{} + added <= now;
  if (wake < interval_.horizon || programs_alive > 1 << 20 || !is_added_time_possible ||
      (doze_ && !doze_->begin(interval_.horizon))) {
    fail_overwritten("port");
    return;
  }
  watch.fired = port_.overdue = false;
  if (rdma_) rdma_->end_activation();
  wake_ = std::min(wake, packets_.take_first_corrected_end());
  clock_ = std::clamp(now, clock_, interval_.horizon);
  if (programs_alive != programs_alive_)
    context_.progress.add_programs(int64_t{programs_alive} - programs_alive_, last_exit_of(port_, clock_));
  programs_alive_ = programs_alive;
}

// False if the host cannot go on.
bool Host::serve(contract::Pause pause) {
  const uint32_t bytes = read_once(port_.message_bytes);
  if (bytes > contract::block::kMessage.bytes) return fail_overwritten("port");
  const Bytes message(block_.at(contract::block::kMessage.offset), bytes);
  std::optional<Bytes> reply;
  try {
    reply = answer_request(context_, id_, port_, pause, message);
    if (!reply) judge(pause, message);
  } catch (const DecodeError&) {
    return fail_overwritten("request to its worker");
  }
  port_.message_bytes =
      reply ? reply->copy(block_.at(contract::block::kMessage.offset), contract::block::kMessage.bytes) : 0;
  return !failed_;
}

void Host::judge(contract::Pause pause, ByteView message) {
  std::optional<BadEnd> bad = judge_end(
      context_.experiment, id_, pause, message,
      {.is_after_end = interval_.is_after_end(), .is_overdue = watch.fired || read_once(port_.overdue)});
  if (!bad) return;
  for (const auto& [slot, pid] : processes()) {
    if (slot == bad->told.process && bad->told.has_registers)
      bad->frames = backtrace(pid, bad->told, id_, context_);
  }
  fail(std::move(bad->reason), std::move(bad->frames));
}

bool Host::fail_overwritten(std::string_view what) {
  fail(overwritten(id_, what));
  return false;
}

void Host::fail(std::string reason, std::string backtrace) {
  fail_at(read_once(port_.now), std::move(reason), std::move(backtrace));
}

void Host::abandon() {
  failed_ = true;
  wake_ = kNever;
}

void Host::fail_at(VirtualTime time, std::string reason, std::string backtrace) {
  abandon();
  context_.progress.fail(
      {std::clamp(time, interval_.start, interval_.horizon), id_, std::move(reason), std::move(backtrace)});
}

Segment Host::close_nics_epoch() {
  Segment segment;
  segment.hosts.push_back({id_});
  rdma_->close_epoch(segment.hosts.back(), segment);
  return segment;
}

void Host::close_epoch(Segment& segment) {
  segment.hosts.push_back({id_, mix(packets_.digest(), output_.digest()), packets_.sent(),
                           packets_.delivered(), packets_.bytes_delivered()});
  if (rdma_) {
    Segment of_nics = nics_last_epoch_ ? std::move(*nics_last_epoch_) : close_nics_epoch();
    nics_last_epoch_.reset();
    const HostTotals theirs = std::exchange(of_nics.hosts, {}).front();
    HostTotals& totals = segment.hosts.back();
    totals.digest = mix(totals.digest, theirs.digest);
    totals.sent = theirs.sent;
    totals.delivered += theirs.delivered;
    totals.bytes_delivered += theirs.bytes_delivered;
    segment.absorb(std::move(of_nics));
  }
  const contract::PollingTotals totals = read_once(port_.polling);
  const PollingRecord polling{id_, totals.calls, totals.added};
  if (polling.matters(packets_.handled())) add_measurement(segment, polling);
  if (const uint64_t unsent = read_once(port_.dropped_unsent))
    add_measurement(segment, UnsentDrops{id_, unsent});
  const HostCounts counts{.host = id_,
                          .has_sent_datagram = read_once(port_.has_sent_datagram) != 0,
                          .has_call_times = programs_alive_ == 0 || interval_.is_after_end(),
                          .tcp = read_once(port_.tcp_counts),
                          .calls = read_once(port_.call_times.calls)};
  add_measurement(segment, counts);
  if (const Duration pressed = read_once(port_.call_times.pressed); pressed != 0ns)
    add_measurement(segment, PressedHost{id_, pressed});
  if (const contract::Cover strain = read_once(port_.call_times.strain); !strain.early.is_empty())
    add_measurement(segment, StrainedHost{id_, strain});
  goodput_.close_epoch(port_, context_, id_, doze_ ? doze_->held_since() : kNever, segment);
  output_.close_epoch(segment);
}

std::vector<std::pair<uint32_t, pid_t>> Host::processes() const {
  std::vector<std::pair<uint32_t, pid_t>> living;
  const uint32_t last_slot = std::min(read_once(port_.last_slot), contract::Port::kProcessesMax - 1);
  for (uint32_t slot = 0; slot <= last_slot; ++slot) {
    const pid_t pid = port_.processes[slot].pid;
    if (context_.processes.owns(pid)) living.emplace_back(slot, pid);
  }
  return living;
}

std::vector<pid_t> Host::claimed_pids() const {
  std::vector<pid_t> pids = {first_pid_};
  for (const contract::ProcessSlot& slot : port_.processes) {
    if (slot.pid != 0) pids.push_back(slot.pid);
  }
  return pids;
}

}  // namespace slowlight::supervisor
