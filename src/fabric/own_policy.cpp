#include "fabric/own_policy.hpp"

#include <algorithm>

#include "fabric/draws.hpp"
#include "fabric/own_packets.hpp"
#include "results/switch_tables.hpp"

namespace slowlight {

using rdma::TransportError;

// `start` has already run once, when the experiment was read, so it does not fail here.
OwnPolicy::OwnPolicy(const SwitchView& view, Network& network, const Admission& admission)
    : SwitchView(view),
      CodedSwitch(network.switch_codes, network.topology, view.node_),
      shared_(network),
      admission_(admission),
      lanes_(ports_, queues_, code_.traits().queues, network.topology.mtu()) {
  start(tier_.own.value().parameters);
}

void OwnPolicy::fail(const TransportError& error) {
  has_failed_ = true;
  timers_.clear();
  timer_times_.clear();
  network_.fail_switch(
      now_, node_, fmt::format("{}'s code {} {}", graph_.name(node_), tier_.own.value().file, error.what()));
}

uint32_t OwnPolicy::ask(uint32_t hook, uint32_t subject, VirtualTime now, Workspace& workspace) {
  now_ = now;
  workspace_ = &workspace;
  sent_before_hook_ = sent_;
  code_.device().now = to_ps(now);
  if (now >= rates_until_) show_rates();
  code_.device().free_bytes = tier_.shared_buffer ? static_cast<int64_t>(admission_.buffer.free_bytes()) : 0;
  switch_call& question = code_.question();
  question.subject = subject;
  question.changed = question.queue = 0;
  code_.call(this, hook);
  return question.answer;
}

uint32_t OwnPolicy::ask_about(Packet& packet, uint32_t hook, uint32_t port, uint32_t queue, VirtualTime now,
                              Workspace& workspace) {
  switch_call& question = code_.question();
  show_packet(shared_, packet, code_.traits(), question.packet);
  question.packet.flags |= admission_.is_lossless(packet) * SWITCH_LOSSLESS;
  question.packet.queue = queue;
  const uint32_t result = ask(hook, port, now, workspace);
  if (question.changed != 0) take_changes(shared_, packet, question.packet, question.changed);
  return result;
}

void OwnPolicy::show_rates() {
  rates_until_ = kNever;
  for (uint32_t port = 0; port < ports_.size(); ++port) {
    const RateSpell spell = network_.faults.rate_spell(first_port_ + port, now_);
    code_.device().ports[port].rate = static_cast<int64_t>(spell.rate.bits_per_second);
    rates_until_ = std::min(rates_until_, spell.until);
  }
}

void OwnPolicy::show_port(uint32_t port) {
  switch_port& shown = code_.device().ports[port];
  std::ranges::copy(ports_[port].bytes_at, shown.queue_bytes);
  shown.paused = extras_[port].paused;
}

bool OwnPolicy::routes(const Packet& packet, std::span<const LinkId> links) const {
  if (tier_.routing != Routing::kOwn || has_failed_) return false;
  return links.size() > 1 || (code_.traits().any_port && graph_.uplink(packet.destination).to != node_);
}

bool OwnPolicy::may_take(uint32_t port, std::span<const LinkId> shortest) const {
  if (port >= ports_.size()) return false;
  return std::ranges::binary_search(shortest, first_port_ + port) ||
         (code_.traits().any_port && graph_.link(first_port_ + port).to >= graph_.hosts());
}

uint32_t OwnPolicy::route(Packet& packet, std::span<const LinkId> links, Workspace& workspace) try {
  offered_.assign(links.begin(), links.end());  // the hook may ask for other routes
  switch_call& question = code_.question();
  question.choice_count = links.size();
  std::ranges::transform(links, question.ports, [&](LinkId link) { return link - first_port_; });
  const uint32_t port = ask_about(packet, SWITCH_HOOK_ROUTE, 0, 0, packet.time, workspace);
  if (may_take(port, offered_)) return port;
  throw TransportError("chose port {} in `route`, which {}", port,
                       code_.traits().any_port ? "leads to no switch" : "was not among its choices");
} catch (const TransportError& error) {
  fail(error);
  return offered_.front() - first_port_;
}

switch_verdict OwnPolicy::check_verdict(uint32_t verdict, uint32_t hook, const Packet& packet,
                                        uint32_t port) const {
  const bool admits = hook == SWITCH_HOOK_ADMIT;
  if (verdict > (admits ? SWITCH_FULL : SWITCH_MARK))
    throw TransportError("returned {}, which is no verdict of `{}`", verdict, admits ? "admit" : "depart");
  if (verdict == SWITCH_MARK && !code_.traits().marks)
    throw TransportError("marked a packet, but its hooks lack `.marks = 1`");
  if (verdict >= SWITCH_TRIM && admission_.is_lossless(packet))
    throw TransportError("turned away a packet that PFC protects. Let those with SWITCH_LOSSLESS pass");
  if (verdict == SWITCH_TRIM && !extras_[port].rules.settings->trim)
    throw TransportError("trimmed a packet at a port without switch.trim");
  return static_cast<switch_verdict>(verdict);
}

switch_verdict OwnPolicy::admit(Packet& packet, uint32_t port, Workspace& workspace) {
  switch_verdict verdict = SWITCH_PASS;
  uint16_t queue = 0;
  try {
    if (has(SWITCH_HOOK_ADMIT)) {
      const uint32_t given = ask_about(packet, SWITCH_HOOK_ADMIT, port, 0, packet.time, workspace);
      queue = checked_queue(code_.question().queue);
      verdict = check_verdict(given, SWITCH_HOOK_ADMIT, packet, port);
    }
  } catch (const TransportError& error) {
    fail(error);
  }
  if (verdict != SWITCH_TRIM && verdict != SWITCH_DROP)
    passed_ = {packet.id(), packet.flags, queue, verdict == SWITCH_MARK};
  return verdict;
}

bool OwnPolicy::note_queued(uint32_t port, uint32_t place) {
  const bool has_passed = passed_ && passed_->is(queues_.at(place));
  lanes_.add(port, place, has_passed ? OwnQueues::Note{passed_->queue, true} : OwnQueues::Note{});
  note_ready(port);
  show_port(port);
  return has_passed && std::exchange(passed_, {})->gets_mark;
}

void OwnPolicy::note_turned_away(Packet& packet, uint32_t port, Workspace& workspace) {
  if (!passed_ || !passed_->is(packet)) return;
  leaving_ = {std::exchange(passed_, {})->queue, true};
  lose(packet, port, packet.time, workspace);
}

void OwnPolicy::note_leaving(uint32_t port, uint32_t place, bool is_sent) {
  leaving_ = lanes_.remove(port, place, is_sent);
  note_ready(port);
}

bool OwnPolicy::depart(Packet& packet, uint32_t port, VirtualTime now, Workspace& workspace) try {
  show_port(port);
  if (!leaving_.was_admitted || !has(SWITCH_HOOK_DEPART)) return false;
  const uint32_t given = ask_about(packet, SWITCH_HOOK_DEPART, port, leaving_.queue, now, workspace);
  return check_verdict(given, SWITCH_HOOK_DEPART, packet, port) == SWITCH_MARK;
} catch (const TransportError& error) {
  fail(error);
  return false;
}

void OwnPolicy::lose(Packet& packet, uint32_t port, VirtualTime arrived, Workspace& workspace) {
  show_port(port);
  if (!leaving_.was_admitted || !has(SWITCH_HOOK_LOST)) return;
  const VirtualTime now = std::exchange(packet.time, arrived);
  try {
    ask_about(packet, SWITCH_HOOK_LOST, port, leaving_.queue, now, workspace);
  } catch (const TransportError& error) {
    fail(error);
  }
  packet.time = now;
}

void OwnPolicy::receive(Packet& message, Workspace& workspace) {
  ++received_;
  try {
    if (has(SWITCH_HOOK_RECEIVE)) ask_about(message, SWITCH_HOOK_RECEIVE, 0, 0, message.time, workspace);
  } catch (const TransportError& error) {
    fail(error);
  }
  shared_.extensions.detach(message, workspace.spare_extensions);
}

void OwnPolicy::fire_timer(Workspace& workspace) try {
  const auto [time, number] = *timers_.begin();
  set_timer(number, kNever);
  ask(SWITCH_HOOK_TIMER, number, time, workspace);
} catch (const TransportError& error) {
  fail(error);
}

void OwnPolicy::set_timer(uint32_t number, VirtualTime at) {
  if (const auto old = timer_times_.extract(number)) timers_.erase({old.mapped(), number});
  if (at == kNever) return;
  if (timers_.size() == SWITCH_TIMERS_MAX) throw TransportError("set over {} timers", int{SWITCH_TIMERS_MAX});
  timers_.emplace(at, number);
  timer_times_.emplace(number, at);
}

std::span<const LinkId> OwnPolicy::links_toward(NicId nic) {
  const uint32_t period = workspace_ != nullptr ? network_.faults.period_at(now_).number : 0;
  if (period == 0) return graph_.next_links(node_, nic);
  return workspace_->detours.next_links(graph_, network_.faults, period, node_, nic);
}

// A message has no input, and counts as having come by one beyond the last.
void OwnPolicy::make_message(uint32_t how, uint32_t to, uint32_t port) {
  const switch_message message = code_.question().message;
  if (message.priority >= kPriorities || message.payload_bytes > SWITCH_PAYLOAD_BYTES)
    throw TransportError("sent a message with a priority above 7, or a payload above 64 bytes");
  if (sent_ - sent_before_hook_ == SWITCH_MESSAGES_MAX)
    throw TransportError("sent over {} messages at once", int{SWITCH_MESSAGES_MAX});
  Packet packet{.time = now_,
                .to = Inlet::of(id_, ports_.size()),
                .sequence = static_cast<uint32_t>(network_.experiment.host.first_seq + sent_),
                .source = NicId{node_.number}};
  if (how == SWITCH_ASK_TO_NEIGHBOUR) {
    const NodeId neighbour = graph_.link(link_of_port(port)).to;
    if (neighbour < graph_.hosts())
      throw TransportError("sent to the neighbour of port {}, which is a host", port);
    packet.destination = NicId{neighbour.number};
  } else if (how == SWITCH_ASK_TO_RACK) {
    packet.destination = nic_in_rack(to);
    packet.flags = Packet::kForRack;
  } else {
    nic_of_host(message.from, message.nic);
    packet.destination = nic_of_host(to, message.nic);
  }
  const NodeId receiver = receiver_of(graph_, packet);
  if (receiver == node_) throw TransportError("sent a message to its own rack");
  if (receiver >= graph_.hosts()) {
    const auto& own = network_.experiment.switches.of(graph_, receiver).own;
    if (!own || !own->receives)
      throw TransportError("sent a message to {}, which has no `receive`", graph_.name(receiver));
  }
  const auto links =
      how == SWITCH_ASK_TO_NEIGHBOUR ? std::span<const LinkId>() : links_toward(packet.destination);
  if (how != SWITCH_ASK_TO_NEIGHBOUR && port != SWITCH_NONE && !may_take(port, links))
    throw TransportError("sent a message by port {}, which begins no shortest path to {}", port,
                         graph_.name(receiver));
  fill_message(shared_, packet, message, workspace_->spare_extensions);
  static_assert(kNoPort == SWITCH_NONE);
  if (port == SWITCH_NONE && !links.empty())
    port = links[draws::pick(draws::path(salt_, packet.flow), links.size())] - first_port_;
  messages.emplace_back(packet, port);
  ++sent_;
}

uint32_t OwnPolicy::answer(uint32_t what, uint32_t first, int64_t second) {
  const uint32_t checked = CodedSwitch::answer(what, first, second);
  if (what == SWITCH_ASK_QUEUE_BYTES) return lanes_.bytes_in(first, second);
  if (what == SWITCH_ASK_TIMER) {
    set_timer(first, second >= SWITCH_NEVER ? kNever : std::min(time_from_ps(second), kNever));
  } else if (what == SWITCH_ASK_HOLD || what == SWITCH_ASK_RELEASE) {
    lanes_.set_held(first, second, what == SWITCH_ASK_HOLD);
    if (what == SWITCH_ASK_RELEASE && (lanes_.ready(first) & extras_[first].withheld) != 0)
      released_ports.push_back(first);
    note_ready(first);
  } else if (what >= SWITCH_ASK_TO_NEIGHBOUR) {
    make_message(what, first, second);
  }
  return checked;
}

void OwnPolicy::log(std::string_view name, double value) {
  CodedSwitch::log(name, value);
  SwitchRow row{.time = now_, .node = node_, .value_bits = std::bit_cast<uint64_t>(value)};
  name.copy(row.name.data(), row.name.size());
  add_measurement(workspace_->records, row);
}

void OwnPolicy::close_epoch(Segment& records) const {
  if (sent_ != 0 || received_ != 0) add_measurement(records, SwitchTotals{node_, sent_, received_});
}

void OwnPolicy::save(Encoder& encoder) {
  encoder(code_, sent_, received_, std::vector(timers_.begin(), timers_.end()));
  lanes_.save(encoder);
}

void OwnPolicy::load(Decoder& decoder) {
  const size_t bytes = code_.memory_bytes();
  std::vector<std::pair<VirtualTime, uint32_t>> timers;
  decoder(code_, sent_, received_, timers);
  if (code_.memory_bytes() != bytes ||
      !std::ranges::all_of(timers, is_time, [](auto timer) { return timer.first; }))
    throw DecodeError("a switch's checkpoint does not fit its code");
  timers_.clear();
  timer_times_.clear();
  rates_until_ = kTimeZero;
  for (const auto& [time, number] : timers) set_timer(number, time);
  lanes_.load(decoder);
  for (uint32_t port = 0; port < ports_.size(); ++port) note_ready(port);
}

}  // namespace slowlight
