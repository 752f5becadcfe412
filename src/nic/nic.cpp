#include "nic/nic.hpp"

#include <array>

namespace slowlight::nic {

Nic::Nic(contract::NicPort& cable, const HostContext& context, HostHooks hooks)
    : goodput_(context.port, context.arena, hooks.flush_port),
      cable_(cable),
      context_(context),
      pool_(context.port),
      is_slowed_(context.port.config.has_slowed_nics),
      first_(*this, 0),
      further_(context.arena),
      hooks_(hooks),
      draws_(context.port.config.spreads.vary() ? context.arena.create<Draws>(context.port.config)
                                                : nullptr) {}

[[gnu::hot]] void Nic::begin_activation() {
  pool_.begin_activation();
  first_.prefetch();
  arrival_ = cable_.arrivals;
  arrivals_end_ = arrival_ + cable_.arrival_count;
  next_arrival_ = arrival_ != arrivals_end_ ? arrival_->time : kNever;
  if (is_slowed_) [[unlikely]]
    follow_rates();
}

[[gnu::noinline]] void Nic::follow_rates() {
  for (uint32_t index = 0; index < context_.port.config.nics; ++index) {
    egress(index).set_rate(context_.port.sending_rates[index]);
    if (const VirtualTime end = std::exchange(context_.port.sending_ends[index], kTimeZero); end != kTimeZero)
      egress(index).end_packet_at(end);
  }
}

// False if the packet is not to be listed.
[[gnu::noinline]] bool Nic::prepare_listing(TransmitPool::Buffer buffer, uint32_t bytes) {
  if (!departed_ahead_) {
    hooks_.flush_port();
    pool_.on_flushed();
    return true;
  }
  skip_departures(--*departed_ahead_);
  activity.add(Activity::kSent, 0, bytes);
  pool_.give_up_claim(buffer);
  return false;
}

[[gnu::noinline]] void Nic::report_drop(const Arrival& arrival, DropReason reason) {
  if (reason == DropReason::kSocketFull) {
    if (!std::exchange(activity.has_overflowed, true)) overflows_ = {.has_ended = true};
    if (overflows_.has_ended) {
      overflows_ = {.earlier = overflows_.total(),
                    .first = context_.now(),
                    .packets_before = std::max(activity.packets, 1U) - 1};
    }
    overflows_.last = context_.now();
    overflows_.packets_handled = activity.packets - std::min(++overflows_.packets_before, activity.packets);
  }
  if (cable_.drop_count == contract::NicPort::kDropsMax) hooks_.flush_port();
  cable_.drops[cable_.drop_count++] = {context_.now(), arrival.sequence, NicId{arrival.source},
                                       arrival.bytes,  arrival.tos,      reason,
                                       arrival.nic};
}

[[gnu::noinline]] Egress& Nic::further_egress(uint32_t number) {
  while (further_.size() <= number) further_.push_back(nullptr);
  if (!further_[number])
    further_[number] =
        context_.arena.create<Egress>(*this, number, number >= Sender::kInside ? inside_ : nullptr);
  return *further_[number];
}

void Nic::set_relay(Relay& relay) {
  relay_ = &relay;
  relayed_ = context_.arena.create<std::array<Relayed, kHostNicsMax>>()->data();
}

// A packet for the inside is not in the pool, so even a mute NIC leaves it to the stack to free.
[[gnu::noinline]] void Nic::divert(const Outbound& packet, uint32_t number, VirtualTime last_bit) {
  if (number < Sender::kInside) return pool_.discard(packet.buffer);  // it is mute
  const uint32_t index = number - Sender::kInside;
  if (!relay_ || is_mute_) return inside_->carry(packet, last_bit);
  relayed_[index].inside.push_back(context_.arena, {nullptr, packet.buffer, packet.bytes, packet.priority});
  relay_->note_sent_inside(index, packet.bytes);
}

void Nic::pass_inside(uint32_t index, VirtualTime last_bit) {
  if (relayed_[index].discarded != 0) return void(--relayed_[index].discarded);
  inside_->carry(relayed_[index].inside.pop_front(), std::max(last_bit, context_.now()));
}

// After the run's end no packet gets as far as the relay.
[[gnu::noinline]] uint64_t Nic::await_stamp(Sender& sender, uint32_t egress, uint32_t priority) {
  if (!relay_ || is_mute_ || egress >= Sender::kInside || context_.now() >= context_.port.terminate) return 0;
  relay_->stamp_packet(egress);
  awaited_stamps_.push_back(context_.arena, {&sender, ++last_ticket_, egress, priority});
  return last_ticket_;
}

void Nic::take_stamp(uint32_t index, uint32_t priority, VirtualTime first_bit) {
  for (uint32_t i = 0; i < awaited_stamps_.size(); ++i) {
    const AwaitedStamp awaited = awaited_stamps_[i];
    if (awaited.index != index || awaited.priority != priority) continue;
    awaited_stamps_.erase(i);
    if (awaited.sender) awaited.sender->on_stamp(awaited.ticket, first_bit);
    return;
  }
}

void Nic::forget(Sender& sender) {
  for (uint32_t i = 0; i < awaited_stamps_.size(); ++i) {
    if (awaited_stamps_[i].sender == &sender) awaited_stamps_[i].sender = nullptr;
  }
  if (std::exchange(sender.unsent_bytes, 0) != 0) {
    first_.forget(sender);
    for (Egress* egress : further_)
      if (egress) egress->forget(sender);
  }
  while (FurtherBacklogs* backlogs = sender.further_backlogs) {
    sender.further_backlogs = backlogs->next;
    context_.arena.destroy(backlogs);
  }
}

bool Nic::holds_unsent() const {
  return first_.holds_unsent() ||
         std::ranges::any_of(further_, [](const Egress* egress) { return egress && egress->holds_unsent(); });
}

void Nic::mute(bool is_mute) {
  is_mute_ = is_mute;
  for (uint32_t index = 0; index < context_.port.config.nics; ++index) egress(index).mute(is_mute);
}

void Nic::discard_waiting() {
  for (Relayed& relayed : std::span(relayed_, relay_ ? kHostNicsMax : 0)) {
    for (; !relayed.inside.empty(); ++relayed.discarded)
      inside_->carry(relayed.inside.pop_front(), context_.now());
  }
  first_.start_all();
  for (Egress* egress : further_)
    if (egress) egress->start_all();
  if (draws_) draws_->forget_arrivals();
}

[[gnu::noinline]] std::optional<VirtualTime> Nic::admit(const Arrival& arrival) {
  constexpr uint32_t kRingPackets = 4096;
  const VirtualTime ready = arrival.time + context_.port.config.net.rx_delay +
                            (draws_ ? draws_->rx_delay(arrival.time) : Duration{});
  const VirtualTime seen = awake_from(ready);
  if (seen == ready) return seen;
  if (std::exchange(ring_ends_, seen) != seen) in_ring_ = 0;
  if (in_ring_ == kRingPackets) {
    report_drop(arrival, DropReason::kDiscarded);
    return std::nullopt;
  }
  ++in_ring_;
  return seen;
}

[[gnu::noinline]] VirtualTime Nic::awake_from(VirtualTime time) const {
  const contract::Outages* outages = context_.port.config.outages;
  return outages ? outages->awake_from(time) : time;
}

PacketTotals Nic::sent(uint32_t index) const {
  const PacketTotals all = relay_ ? relayed_[index].left : handed_over(index);
  return {all.packets - sent_before_[index].packets, all.bytes - sent_before_[index].bytes};
}

void Nic::reset_totals() {
  first_received_ = {};
  std::ranges::fill(further_received_, PacketTotals{});
  for (uint32_t index = 0; index < context_.port.config.nics; ++index) {
    sent_before_[index] = {};
    sent_before_[index] = sent(index);
  }
}

PacketTotals Nic::handed_over(uint32_t index) const {
  if (index == 0) return first_.sent();
  return index < further_.size() && further_[index] ? further_[index]->sent() : PacketTotals{};
}

}  // namespace slowlight::nic
