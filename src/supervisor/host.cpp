#include "supervisor/host.hpp"

#include <algorithm>
#include <cstring>

#include "base/check.hpp"
#include "contract/headers.hpp"
#include "results/measurements.hpp"
#include "results/polling.hpp"
#include "supervisor/process/machine.hpp"
#include "supervisor/process/raw.hpp"
#include "supervisor/staged_tails.hpp"

namespace slowlight::supervisor {
namespace {

// A stray process of the host may be writing at this moment, so no value may be read twice.
template <class T>
T read_once(const T& shared) {
  T copy;
  memcpy(static_cast<void*>(&copy), &shared, sizeof copy);
  asm("" : "+m"(copy));
  return copy;
}

// Arrivals of one instant stay together, since a horizon cannot come between them.
size_t count_that_fits(std::span<const Delivery> arrivals) {
  size_t count = 0;
  for (uint64_t bytes = 0; count < std::min<size_t>(arrivals.size(), contract::Port::kArrivalsMax); ++count) {
    bytes += staged_bytes(arrivals[count].bytes);
    if (bytes > Staging::kHostBytesMax) break;
  }
  while (count < arrivals.size() && arrivals[count].time == arrivals[count - 1].time) CHECK(--count > 0);
  return count;
}

bool has_ports(const contract::IpHeader& header) {
  constexpr uint8_t kProtocolSctp = 132;
  const uint8_t protocol = header.protocol;
  return (protocol == contract::kProtocolUdp || protocol == contract::kProtocolTcp ||
          protocol == kProtocolSctp) &&
         !header.is_fragment();
}

bool is_datagram(const contract::IpHeader& header, uint32_t bytes) {
  return header.protocol == contract::kProtocolUdp && !header.is_fragment() &&
         header.version_and_words == contract::IpHeader::kPlain && header.total_bytes == bytes &&
         bytes >= sizeof(contract::IpHeader) + sizeof(contract::UdpHeader);
}

VirtualTime last_exit_of(const contract::Port& port, VirtualTime clock) {
  return std::clamp(read_once(port.last_exit), kTimeZero, clock);
}

bool trims_anywhere(const SwitchSettings& switches) {
  return std::ranges::any_of(switches.tiers, [](const TierSettings& tier) {
    return std::ranges::any_of(tier.ports, [](const PortSettings& port) { return port.trim.has_value(); });
  });
}

}  // namespace

Host::Host(Context& context, HostId id, Block block)
    : context_(context),
      block_(std::move(block)),
      port_(block_.port()),
      id_(id),
      link_rate_(context.topology.uplink(id).rate),
      first_seq_(context.experiment.host.first_seq),
      output_(id) {}

void Host::configure() {
  const Experiment& experiment = context_.experiment;
  const std::vector<Launch> programs = launch_for(experiment, id_);
  const HostSettings& settings = experiment.host.of(id_);
  block_.configure({.id = id_,
                    .host_count = context_.topology.hosts(),
                    .seed = experiment.seed,
                    .link_rate = link_rate_,
                    .mtu = context_.topology.mtu(),
                    .uptime = settings.uptime,
                    .call_cost = settings.call_cost,
                    .poll_backoff = settings.poll_backoff,
                    .debugged = static_cast<bool>(context_.debugger),
                    .fast_path = may_use("fast_path"),
                    .has_traffic = experiment.traffic.has_value(),
                    .trims = trims_anywhere(experiment.switches),
                    .drains = !kernel_files(experiment.host).empty() && !programs.empty(),
                    .net = settings.net,
                    .tcp_watch = experiment.measure.tcp_watch_of(id_)},
                   programs, settings.kernel);
  programs_alive_ = programs.size();
}

void Host::report_to(Progress& progress) const {
  progress.add_programs(programs_alive_, last_exit_of(port_, clock_));
  output_.report_to(progress, context_.traffic);
}

void Host::prefetch() const {
  for (const char* line = reinterpret_cast<const char*>(this); line < reinterpret_cast<const char*>(&output_);
       line += 64) {
    __builtin_prefetch(line, 1);
  }
}

void Host::prefetch_port(std::span<const Delivery> arrivals) const {
  __builtin_prefetch(&port_, 1);
  __builtin_prefetch(port_.buffer_states, 1);
  __builtin_prefetch(port_.departures, 1);
  for (size_t i = 0; i < std::min<size_t>(arrivals.size(), contract::Port::kArrivalsMax); ++i) {
    if (i % 2 == 0) __builtin_prefetch(&port_.arrivals[i], 1);
    __builtin_prefetch(arrivals[i].body.head);
    if (arrivals[i].body.tail == nullptr) continue;
    for (uint32_t at = 64; at < Body::kHeadBytes; at += 64) __builtin_prefetch(arrivals[i].body.head + at);
    __builtin_prefetch(arrivals[i].body.tail);
  }
}

void Host::prefetch_departures() const {
  for (uint32_t i = 0; i < std::min(read_once(port_.departure_count), contract::Port::kDeparturesMax); ++i) {
    __builtin_prefetch(block_.at(context_.pool.data_offset(port_.departures[i].buffer)));
  }
}

bool Host::stage(std::span<const Delivery>& arrivals, VirtualTime horizon, Staging& staging) {
  CHECK(horizon >= horizon_);
  const std::span<const Delivery> staged = arrivals.first(count_that_fits(arrivals));
  arrivals = arrivals.subspan(staged.size());
  staged_ = staged;
  start_ = horizon_;
  horizon_ = arrivals.empty() ? horizon : arrivals.front().time;
  if (staged.empty() && wake_ >= horizon_ && end_ == kNever) return false;

  VirtualTime last = start_;
  uint32_t offset = staging.offset;
  contract::Arrival* next = port_.arrivals;
  static_assert(contract::Port::kArrivalsMax <= 64);
  StagedTails tails;
  StagingHints hints{.upcoming = staging.upcoming};
  for (const Delivery& packet : staged) {
    CHECK(packet.time >= last && packet.time < horizon_);
    last = packet.time;
    const uint16_t tail_back = tails.refer(packet, offset);
    hints.heads_only |= uint64_t{tail_back != 0} << (next - port_.arrivals);
    *next++ = {packet.time, offset, packet.sequence, packet.source, packet.bytes, packet.tos, tail_back};
    offset += tail_back != 0 ? Body::kHeadBytes : staged_bytes(packet.bytes);
    delivered_ += packet.bytes != 0;
    bytes_delivered_ += packet.bytes;
  }
  arrivals_hash_.copy_and_add(staged, staging.all + staging.offset, ArrivalHash::widest(), hints);
  if (!failed_) staging.offset = offset;
  port_.staging = reinterpret_cast<const uint8_t*>(contract::staging::kAddress);
  port_.horizon = horizon_;
  port_.terminate = end_;
  port_.arrival_count = staged.size();
  return !failed_;
}

bool Host::collect(std::vector<Sent>& departures) {
  if (failed_ || !take_lists(departures)) return true;
  const contract::Pause pause = read_once(port_.pause);
  if (pause != contract::Pause::kDone) return !serve(pause);
  end_activation();
  return true;
}

bool Host::take_lists(std::vector<Sent>& departures) {
  const uint32_t departure_count = read_once(port_.departure_count);
  const uint32_t drop_count = read_once(port_.drop_count);
  const uint32_t journal_bytes = read_once(port_.journal_bytes);
  port_.departure_count = port_.drop_count = port_.journal_bytes = 0;
  if (departure_count > contract::Port::kDeparturesMax || drop_count > contract::Port::kDropsMax ||
      journal_bytes > contract::block::kJournal.bytes) {
    return fail_overwritten("port");
  }
  for (uint32_t i = 0; i < departure_count; ++i) {
    if (!take(read_once(port_.departures[i]), departures)) return fail_overwritten("transmit queue");
  }
  for (uint32_t i = 0; i < drop_count; ++i) {
    if (!take(read_once(port_.drops[i]))) return fail_overwritten("list of drops");
  }
  if (journal_bytes == 0 && end_ == kNever) return true;
  const Bytes journal(block_.at(contract::block::kJournal.offset), journal_bytes);
  return end_ == kNever ? take_journal(journal) : take_last_journal(read_once(port_.trial), journal);
}

bool Host::take(const contract::Departure& departure, std::vector<Sent>& departures) {
  const contract::PoolLayout& pool = context_.pool;
  if (!pool.contains(departure.buffer) || departure.bytes < sizeof(contract::IpHeader) ||
      departure.bytes > std::min(pool.capacity(departure.buffer), context_.topology.mtu()) ||
      departure.time < start_) {
    return false;
  }
  if (end_ != kNever) {
    free_buffer(block_.view(), departure.buffer);
    return true;
  }
  const char* packet = block_.at(pool.data_offset(departure.buffer));
  const contract::IpHeader header = read_once(*reinterpret_cast<const contract::IpHeader*>(packet));
  const HostId destination = host_of_address(header.destination);
  const VirtualTime start = departure.time - link_rate_.serialization(departure.bytes);
  if (start < std::max(start_, nic_free_) || start >= horizon_) return false;
  if (destination >= context_.topology.hosts() || destination == id_) return false;
  contract::Be16 ports[2] = {0, 0};
  if (has_ports(header) && header.header_bytes() + sizeof ports <= departure.bytes) {
    memcpy(ports, packet + header.header_bytes(), sizeof ports);
  }
  nic_free_ = departure.time;
  BodyHandle body = departure.buffer;
  if (!pool.may_stay_in_flight(body)) [[unlikely]] {
    body = context_.spilled.add(pooled_body(block_.view(), pool, body).joined(departure.bytes));
    free_buffer(block_.view(), departure.buffer);
  }
  departures.push_back({start, departure.time, static_cast<uint32_t>(first_seq_ + sent_++), body,
                        static_cast<uint16_t>(destination), static_cast<uint16_t>(departure.bytes), ports[0],
                        ports[1], header.protocol, header.tos, header.ttl,
                        is_datagram(header, departure.bytes)});
  return true;
}

bool Host::take(const contract::HostDrop& drop) {
  if (end_ != kNever) return true;
  if (drop.is_news) {
    kept_.push_back({drop.time, drop.sequence, drop.source, drop.news, drop.chunk});
    return true;
  }
  if (drop.time < start_ || drop.time >= horizon_ || drop.source >= context_.topology.hosts() ||
      delivered_ == 0 || drop.bytes > bytes_delivered_) {
    return false;
  }
  ++fresh_drops_;
  --delivered_;
  bytes_delivered_ -= drop.bytes;
  output_.add({drop.time, drop.sequence, node_of(id_), drop.source, static_cast<uint16_t>(id_), drop.bytes,
               drop.tos, drop.reason});
  return true;
}

bool Host::take_journal(ByteView journal) {
  const auto delivered = [&](VirtualTime time) { return payload_delivered_by(time); };
  const auto problem = output_.read(journal, end_, delivered, context_);
  if (problem) fail_at(problem->time, Fault::kOther, problem->reason, {});
  return !problem;
}

// The totals run ahead of the host's clock, as far as the horizon, on which no verdict may depend.
uint64_t Host::payload_delivered_by(VirtualTime time) const {
  uint64_t bytes = bytes_delivered_ - delivered_ * sizeof(contract::IpHeader);
  const std::span<const Drop> drops = output_.drops();
  for (auto drop = drops.rbegin(); drop != drops.rend() && drop->time >= time; ++drop)
    bytes += drop->bytes - sizeof(contract::IpHeader);
  for (auto packet = staged_.rbegin(); packet != staged_.rend() && packet->time > time; ++packet)
    bytes -= packet->bytes == 0 ? 0 : packet->bytes - sizeof(contract::IpHeader);
  return bytes;
}

VirtualTime Host::unjudged_from() const { return read_once(port_.unjudged_from); }

void Host::end_activation() {
  const VirtualTime wake = read_once(port_.wake);
  const uint32_t programs_alive = read_once(port_.programs_alive);
  if (wake < horizon_ || programs_alive > 1 << 20) {
    fail_overwritten("port");
    return;
  }
  watch.fired = port_.overdue = false;
  wake_ = std::min(wake, kNever);
  clock_ = std::clamp(read_once(port_.now), clock_, horizon_);
  if (programs_alive != programs_alive_)
    context_.progress.add_programs(int64_t{programs_alive} - programs_alive_, last_exit_of(port_, clock_));
  programs_alive_ = programs_alive;
}

// False if the host cannot go on.
bool Host::serve(contract::Pause pause) {
  const uint32_t bytes = read_once(port_.message_bytes);
  if (bytes > contract::block::kMessage.bytes) return fail_overwritten("port");
  const Bytes message(block_.at(contract::block::kMessage.offset), bytes);
  Bytes reply;
  try {
    if (pause == contract::Pause::kFiles) {
      reply = context_.files.serve(id_, message);
    } else if (pause == contract::Pause::kPatch) {
      reply = serve_patch(message);
    } else if (pause == contract::Pause::kDebug && context_.debugger) {
      const auto slot =
          from_bytes<uint32_t>(message.substr(0, sizeof(uint32_t))) % contract::Port::kProcessesMax;
      const pid_t pid = read_once(port_.processes[slot].pid);
      if (context_.processes.owns(pid)) reply = context_.debugger(message, pid);
    } else if (pause != contract::Pause::kFlush && pause != contract::Pause::kLeave) {
      judge(pause, message);
    }
  } catch (const DecodeError&) {
    return fail_overwritten("request to its worker");
  }
  port_.message_bytes =
      reply.copy(block_.at(contract::block::kMessage.offset), contract::block::kMessage.bytes);
  return !failed_;
}

Bytes Host::serve_patch(ByteView request) {
  return Bytes(bytes_of(context_.code.patch(id_, from_bytes<contract::protocol::PatchRequest>(request))));
}

bool Host::fail_overwritten(std::string_view what) {
  fail(Fault::kCrash, overwritten(id_, what));
  return false;
}

void Host::fail(Fault fault, std::string reason, std::string backtrace) {
  fail_at(read_once(port_.now), fault, std::move(reason), std::move(backtrace));
}

void Host::abandon() {
  failed_ = true;
  wake_ = kNever;
}

void Host::fail_at(VirtualTime time, Fault fault, std::string reason, std::string backtrace) {
  abandon();
  context_.progress.fail({std::clamp(time, start_, horizon_), id_, std::move(reason), std::move(backtrace),
                          fault == Fault::kCrash && has_shared_});
}

void Host::close_epoch(Segment& segment) {
  segment.hosts.push_back(
      {id_, mix(arrivals_hash_.value(), output_.digest()), sent_, delivered_, bytes_delivered_});
  const contract::PollingTotals totals = read_once(port_.polling);
  const PollingRecord polling{id_, totals.calls, totals.added};
  if (polling.matters(sent_ + delivered_)) add_measurement(segment, polling);
  if (const uint64_t unsent = read_once(port_.dropped_unsent))
    add_measurement(segment, UnsentDrops{id_, unsent});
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
