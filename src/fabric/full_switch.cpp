// Queueing and sending.
#include "fabric/full_switch.hpp"

#include <algorithm>
#include <utility>

#include "fabric/promiser.hpp"
#include "fabric/wire_form.hpp"

namespace slowlight {

FullSwitch::FullSwitch(Network& network, ElementId id)
    : SwitchElement(network, id),
      extras_(ports_.size()),
      admission_(view(), std::bind_front(&FullSwitch::push_out, this)),
      own_(view().tier_.own ? std::make_unique<OwnPolicy>(view(), network, admission_) : nullptr),
      router_(view(), admission_, own_.get()),
      coupling_(coupling_of(view().tier_) | network.turns_back * kTurnsBack),
      is_promising_(network.is_promising(id)),
      may_pause_(admission_.buffer.lossless() != 0 && !is_promising_),
      sprays_(view().tier_.routing != Routing::kEcmp),
      paused_since_(ports_.size()),
      pausing_from_(ports_.size()) {
  if (may_pause_) outage_steps_ = outage_steps(network.experiment, network.topology, node_);
  const MeasureSettings& measure = network.experiment.measure;
  for (uint32_t port = 0; port < ports_.size(); ++port) {
    const LinkId link = first_port_ + port;
    PortExtras& extras = extras_[port];
    extras.rules = rules_for(link);
    if (network.form->sender(link) != id) continue;
    const PortSettings& settings = *extras.rules.settings;
    for (uint32_t priority = 0; priority < kPriorities; ++priority)
      extras.weighted |= (settings.weights[priority] != 0) << priority;
    if (settings.weighs_bytes()) extras.by_bytes = std::make_unique<DeficitRobin>();
    if (settings.trim) extras.header_queue = 1U << settings.trim->priority;
    extras.is_slowed = network.faults.slows(link);
    extras.captured = std::ranges::binary_search(measure.pcap_ports, link);
    stamps_ |= extras.stamps = settings.telemetry;
    if (measure.busiest != 0 || std::ranges::binary_search(measure.ports, link)) {
      extras.meter = std::make_unique<PortMeter>(measure, link);
    }
    extras.is_plain = extras.weighted == 0 && !extras.is_slowed && !extras.captured && !extras.meter;
  }
  for (const Input& input : network.form->inputs_of(id))
    has_faulty_input_ |= network.faults.touches(input.link);
}

VirtualTime FullSwitch::run(std::span<Packet> arrivals, VirtualTime horizon, Workspace& workspace) {
  if (own_) return run_own(arrivals, horizon, workspace);
  if (are_ports_independent(arrivals, horizon, workspace)) {
    run_apart(arrivals, horizon, workspace);
  } else {
    is_calm_ = false;
    run_together(arrivals, horizon, workspace);
  }
  if (is_promising_ && admission_.buffer.has_refused)
    throw BrokenSwitchPromise(network_.topology.name(node_), "filled its buffer", horizon);
  queues_.tidy(ports_);
  return next_work();
}

VirtualTime FullSwitch::next_work() const {
  VirtualTime turn = turns_.empty() ? kNever : turns_.front().time;
  if (own_) turn = std::min(turn, own_->next_timer());
  if (outage_steps_taken_ == outage_steps_.size() || !admission_.buffer.pauses_any()) return turn;
  return std::min(turn, outage_steps_[outage_steps_taken_].time);
}

// Flattened, or the steps that an overflow also takes would be calls on every packet's way.
[[gnu::flatten]] void FullSwitch::run_together(std::span<Packet> arrivals, VirtualTime horizon,
                                               Workspace& workspace) {
  network_.extensions.prefetch(arrivals);
  for (Packet* arrival : workspace.sorter.sort(arrivals, Precedes(network_))) {
    Packet& packet = *arrival;
    const VirtualTime now = packet.time;
    advance(now + Duration{1}, workspace);
    router_.follow_faults(now);
    if (const uint32_t port = find_port(packet, workspace); port != kNoPort) arrive(packet, port, workspace);
    if (now < has_room_until_ && admission_.buffer.has_refused) [[unlikely]]
      throw BrokenSwitchPromise(network_.topology.name(node_), "filled its buffer", has_room_until_);
  }
  advance(horizon, workspace);
}

// Packet by packet. Its turn comes whenever it is free and may send, so it needs no heap.
[[gnu::flatten, gnu::noinline]] void FullSwitch::run_port(uint32_t port, PortArrivals arrivals,
                                                          VirtualTime horizon, Workspace& workspace) {
  VirtualTime now = kTimeZero;
  const auto send_until = [&](VirtualTime end) {
    while (eligible(port) != 0 && ports_[port].busy_until < end)
      send_packet(port, eligible(port), std::max(now, ports_[port].busy_until), workspace);
  };
  for (Packet* packet : arrivals) {
    send_until(packet->time + Duration{1});
    now = packet->time;
    take_in(*packet, port, workspace);
  }
  send_until(horizon);
}

void FullSwitch::obey_pause(const Packet& frame, uint32_t port, Workspace& workspace) {
  measure(port, frame.time, workspace);
  for (uint32_t begun = frame.tos & ~extras_[port].paused; begun != 0; begun &= begun - 1) {
    paused_since_[port][std::countr_zero(begun)] = frame.time;
  }
  counts_.obey_pause(std::exchange(extras_[port].paused, frame.tos), frame.tos, frame.time);
  workspace.note_end(frame.time);
  give_turn(port, frame.time);
}

// Counts an arrival. False if a fault has lost it.
[[gnu::always_inline, gnu::used]] inline bool FullSwitch::survives_link(const Packet& packet,
                                                                        Workspace& workspace) {
  count_arrival(packet, workspace);
  if (!has_faulty_input_) return true;
  const auto reason = loss_of(packet);
  if (reason) workspace.drop(network_.topology, packet, node_, *reason);
  return !reason;
}

// Counts an arrival and its hop, and returns the port that it is for. kNoPort if it has been dropped.
[[gnu::always_inline]] inline uint32_t FullSwitch::find_port(Packet& packet, Workspace& workspace) {
  if (packet.has(Packet::kPause)) [[unlikely]]
    return port_paused_by(packet);
  if (!survives_link(packet, workspace) || !take_hop(packet, workspace)) return kNoPort;
  const uint32_t port = router_.route(packet, workspace);
  if (port == kNoPort) workspace.drop(network_.topology, packet, node_, DropReason::kNoRoute);
  return port;
}

// True if it was simply queued. Otherwise every port that needs a turn has been given one.
inline bool FullSwitch::take_in(Packet& packet, uint32_t port, Workspace& workspace) {
  if (packet.has(Packet::kPause)) [[unlikely]] {
    obey_pause(packet, port, workspace);
    return false;
  }
  if (!admission_.admit(packet, port)) [[unlikely]] {
    overflow(packet, port, workspace);
    return false;
  }
  accept(packet, port, workspace);
  return true;
}

inline void FullSwitch::arrive(Packet& packet, uint32_t port, Workspace& workspace) {
  if (!take_in(packet, port, workspace)) return;
  if (owes_pause(packet.to.input())) [[unlikely]] {
    give_turn(packet.to.input(), packet.time);
  } else if (!extras_[port].has_turn && ports_[port].busy_until <= packet.time) {
    return serve(port, packet.time, workspace);  // its turn would be the very next event
  }
  give_turn(port, packet.time);
}

// Queues a packet that has been given room.
void FullSwitch::accept(Packet& packet, uint32_t port, Workspace& workspace) {
  PortSample* sample = measure(port, packet.time, workspace);
  const PortRules& rules = extras_[port].rules;
  if (!rules.marks_at_dequeue && mark(packet, ports_[port], rules) && sample != nullptr) ++sample->marks;
  note_accepted(packet, rules, workspace);
  if (extras_[port].paused != 0) workspace.note_end(packet.time);  // it may never leave
  push(ports_[port], packet);
  if (own_) [[unlikely]]
    queue_for_own(port, packet.priority(), sample);
}

// After a restore, load() replaces what this makes of the buffer.
void FullSwitch::requeue(uint32_t port, const Packet& packet) {
  require_fit(port < ports_.size() && !packet.has(Packet::kPause));
  push(ports_[port], packet);
  admission_.take(packet, port);
}

VirtualTime FullSwitch::end_adoptions() {
  for (uint32_t port = 0; port < ports_.size(); ++port) {
    if (eligible(port) != 0) give_turn(port, kTimeZero);
  }
  return next_work();
}

[[gnu::noinline]] void FullSwitch::resume_senders(VirtualTime now) {
  admission_.buffer.resume_senders();
  for (uint32_t port = 0; port < ports_.size(); ++port) {
    if (owes_pause(port)) give_turn(port, now);
  }
}

// The port looks for something to send as soon as it is free.
void FullSwitch::give_turn(uint32_t port, VirtualTime now) {
  if (std::exchange(extras_[port].has_turn, true)) return;
  turns_.push_back({std::max(now, ports_[port].busy_until), port});
  std::ranges::push_heap(turns_, std::greater{});
}

inline void FullSwitch::take_turns(VirtualTime horizon, Workspace& workspace) {
  while (!turns_.empty() && turns_.front().time < horizon) {
    const Turn turn = turns_.front();
    std::ranges::pop_heap(turns_, std::greater{});
    turns_.pop_back();
    extras_[turn.port].has_turn = false;
    serve(turn.port, turn.time, workspace);
  }
}

// Within a picosecond, the steps of outages come before the turns.
inline void FullSwitch::advance(VirtualTime horizon, Workspace& workspace) {
  while (outage_steps_taken_ < outage_steps_.size() && outage_steps_[outage_steps_taken_].time < horizon)
    take_outage_step(workspace);
  take_turns(horizon, workspace);
}

[[gnu::noinline]] void FullSwitch::take_outage_step(Workspace& workspace) {
  const OutageStep& step = outage_steps_[outage_steps_taken_++];
  take_turns(step.time, workspace);
  if (admission_.buffer.pauses_any()) workspace.note_end(step.time);  // the run has waited for it
  if (step.kind == OutageStep::Kind::kWitness) {
    for (const Stall& stall : stalls(step.time))
      add_measurement(workspace.records, StallAtOutage{step.time, stall});
    return;
  }
  extras_[step.port].is_cut = step.kind == OutageStep::Kind::kRelease;
  if (owes_pause(step.port)) give_turn(step.port, step.time);
}

void FullSwitch::serve(uint32_t port, VirtualTime now, Workspace& workspace) {
  if (owes_pause(port)) [[unlikely]] {
    send_pause(port, now, workspace);
  } else if (eligible(port) != 0) {
    send_packet(port, eligible(port), now, workspace);
  }
  if (eligible(port) != 0) give_turn(port, now);
}

inline Duration FullSwitch::serialization(uint32_t port, uint32_t bytes, VirtualTime now) const {
  if (extras_[port].is_slowed) return network_.faults.serialization(first_port_ + port, bytes, now);
  return extras_[port].rules.serialization(bytes);
}

void FullSwitch::send_pause(uint32_t port, VirtualTime now, Workspace& workspace) {
  measure(port, now, workspace);
  const uint32_t before = std::exchange(extras_[port].advertised, to_pause(port));
  ports_[port].busy_until = now + serialization(port, 0, now);
  const Packet frame{.tos = extras_[port].advertised, .flags = Packet::kPause};
  const VirtualTime arrival = ports_[port].transmitter.send_pause(
      frame, ports_[port].busy_until, network_.form->pause_inlet(first_port_ + port), workspace.outbox);
  for (uint32_t begun = frame.tos & ~before; begun != 0; begun &= begun - 1)
    pausing_from_[port][std::countr_zero(begun)] = arrival;
}

// Strict priorities go first. The others take turns from high to low, each for its weight in packets.
inline uint32_t FullSwitch::choose_priority(uint32_t port, uint32_t eligible) {
  PortExtras& extras = extras_[port];
  if (const uint32_t strict = eligible & ~uint32_t{extras.weighted}; strict != 0)
    return highest_priority(strict);
  if (extras.by_bytes) return choose_by_bytes(port, eligible);
  if (extras.robin_left == 0 || (eligible >> extras.robin & 1) == 0) {
    const uint32_t lower = eligible & ((1U << extras.robin) - 1);
    extras.robin = highest_priority(lower != 0 ? lower : eligible);
    extras.robin_left = extras.rules.settings->weights[extras.robin];
  }
  --extras.robin_left;
  return extras.robin;
}

inline void FullSwitch::send_packet(uint32_t port, uint32_t eligible, VirtualTime now, Workspace& workspace) {
  PortExtras& extras = extras_[port];
  PortSample* sample = measure(port, now, workspace);
  const uint32_t priority = choose_priority(port, eligible);
  Packet& packet =
      own_ ? dequeue_for_own(port, priority, now, sample, workspace) : queues_.pop(ports_[port], priority);
  if (!own_) admission_.release(packet, port);
  const bool marked = extras.rules.marks_at_dequeue && mark(packet, ports_[port], extras.rules);
  if (sample != nullptr) {
    sample->marks += marked;
    sample->packets += 1;
    sample->bytes += packet.bytes;
  }
  if (extras.stamps) stamp(packet, port, now, extras.rules.queue_bytes(ports_[port], packet.priority()));
  if (extras.captured && packet.has(Packet::kExtended))
    capture(network_, workspace, packet, network_.extensions.of(packet).head(),
            {.time = now, .port = first_port_ + port});
  transmit(ports_[port], packet, now, serialization(port, packet.bytes, now), workspace);
  if (admission_.buffer.may_resume_senders()) resume_senders(now);
}

[[gnu::flatten]] void FullSwitch::deal_one_by_one(std::span<Packet> arrivals, Workspace& workspace) {
  workspace.sorter.deal(
      arrivals, ports_.size(), [&](Packet& packet) { return find_port(packet, workspace); },
      [&](uint32_t port) { prefetch_bytes(&ports_[port], sizeof(SwitchPort)); });
}

uint32_t FullSwitch::port_for(Packet& packet, Workspace& workspace) { return find_port(packet, workspace); }
void FullSwitch::let_in(Packet& packet, uint32_t port, Workspace& workspace) {
  arrive(packet, port, workspace);
}
void FullSwitch::take_steps(VirtualTime horizon, Workspace& workspace) { advance(horizon, workspace); }

// `queue_bytes` are those left behind the packet, as it starts at `now`.
void FullSwitch::stamp(const Packet& packet, uint32_t port, VirtualTime now, uint64_t queue_bytes) {
  PortExtras& extras = extras_[port];
  const uint32_t sent_before = extras.wire_bytes_sent;
  extras.wire_bytes_sent += wire_bytes(packet.bytes);
  if (!packet.has(Packet::kExtended)) return;
  const LinkId link = first_port_ + port;
  const Rate rate = extras.is_slowed ? network_.faults.rate(link, now) : extras.rules.settings->rate;
  add_telemetry(network_.extensions.of(packet), packet.bytes, link,
                {.time_ns = static_cast<uint32_t>(to_ns(now)),
                 .wire_bytes_sent = sent_before,
                 .queue_bytes = static_cast<uint32_t>(queue_bytes),
                 .rate_mbps = static_cast<uint32_t>(rate.bits_per_second / 1'000'000)});
}

}  // namespace slowlight
