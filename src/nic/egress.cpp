#include "nic/egress.hpp"

#include <bit>
#include <tuple>

#include "base/prefetch.hpp"
#include "nic/nic.hpp"

namespace slowlight::nic {
namespace {

constexpr uint64_t kBitPicosecondsPerByte = 8'000'000'000'000;

// Taken before anything else is allocated, so that they share a page with the rest of the host.
constexpr uint32_t kSlotsAtStart = 64;

uint32_t bytes_during(Duration time, Rate rate) {
  constexpr uint64_t kBytesMax = 256 << 20;
  return std::min<uint64_t>(time / rate.time_for(1), kBytesMax);
}

void wake(Sender& sender) {
  sender.stop_awaiting_room();
  sender.on_room();
}

}  // namespace

Egress::Egress(Nic& nic, uint32_t number, Outlet* outlet)
    : number_(number),
      nic_(nic),
      leads_to_cable_(outlet == nullptr),
      context_(nic.context()),
      slots_(context_.arena),
      held_(context_.arena) {
  const HostConfig& config = context_.port.config;
  set_rate(outlet ? config.net.internal_rate : config.link_rates[number]);
  tx_delay_max_ = outlet ? Duration{} : config.net.tx_delay + config.spreads.tx_delay.most();
  pipeline_bytes_ = bytes_during(tx_delay_max_, rate_);
  queue_bytes_max_ = config.net.nic_queue_bytes + 2 * pipeline_bytes_;
  turn_bytes_ = wire_bytes(config.mtu);
  short_bytes_max_ = std::min(config.mtu + pipeline_bytes_, queue_bytes_max_ / 2);
  slots_.reserve(kSlotsAtStart);
}

void Egress::set_rate(Rate rate) {
  rate_ = rate;
  const uint64_t bits = rate.bits_per_second;
  ps_per_byte_ = kBitPicosecondsPerByte % bits == 0 ? kBitPicosecondsPerByte / bits : 0;
}

[[gnu::hot]] void Egress::prefetch() {
  for (size_t i = 0; i < std::min<size_t>(slots_.size(), kSlotsAtStart / 2); i += 2)
    prefetch_line_to_write(&slots_[i]);
}

[[gnu::noinline]] Backlog* Egress::further_backlogs(const Sender& sender) {
  FurtherBacklogs** link = &sender.further_backlogs;
  while (*link && (*link)->egress != number_) link = &(*link)->next;
  if (!*link) (*link = context_.arena.create<FurtherBacklogs>())->egress = number_;
  return (*link)->by_priority;
}

// A closed socket's packets become common. Without a limit on those, a program that opens a socket for each
// packet would never be pushed back.
[[gnu::noinline]] bool Egress::is_short(const Sender& sender, uint32_t priority) {
  return backlog_of(&sender, priority).bytes <= short_bytes_max_ &&
         !is_littered(queues_[priority].common.bytes);
}

[[gnu::noinline]] void Egress::await_room(Sender& sender, uint32_t priority) {
  sender.stop_awaiting_room();
  (sender.backlogs ? waiting_[priority].separate : waiting_[priority].common).push_back(sender);
  awaited_ |= 1 << priority;
}

[[gnu::hot]] void Egress::send(const Outbound& packet, VirtualTime not_before) {
  const VirtualTime now = context_.now();
  const bool delayed = tx_delay_max_ != Duration{} || not_before > now;
  if (!delayed && now >= free_at_ && (occupied_ | paused_) == 0) return start(packet);
  if (packet.sender) packet.sender->unsent_bytes += packet.bytes;
  if (delayed) [[unlikely]]
    return hold(packet.copy(), not_before);
  count(packet);
  enqueue(packet);
}

[[gnu::noinline]] void Egress::send_and_announce(const Outbound& packet, VirtualTime not_before,
                                                 Duration drawn_delay) {
  const Duration lead = least_delay() + drawn_delay;
  if (not_before > context_.now() + lead) {
    push_held({not_before - lead, holds_++, packet, false, true});
  } else {
    nic_.inside().announce(packet, number_ >= Sender::kInside);
  }
  send(packet, not_before);
}

void Egress::forget(Sender& sender) {
  const auto disown = [&](Outbound& packet) {
    if (packet.sender == &sender) packet.sender = nullptr;
  };
  for (uint32_t priority = 0; priority < kNicPriorities; ++priority) {
    Backlog& backlog = backlog_of(&sender, priority);
    for (uint32_t slot = backlog.first; slot != kNoSlot; slot = slots_[slot].next)
      disown(slots_[slot].packet);
    if (sender.backlogs) make_common(priority, backlog);
  }
  for (Held& held : held_) disown(held.packet);
}

void Egress::make_common(uint32_t priority, Backlog& backlog) {
  Backlog& common = queues_[priority].common;
  common.bytes += backlog.bytes;
  if (backlog.first != kNoSlot) {
    if (common.first == kNoSlot) join_circle(priority, common);
    (common.first == kNoSlot ? common.first : slots_[common.last].next) = backlog.first;
    common.last = backlog.last;
    Backlog* before = &backlog;
    while (before->next != &backlog) before = before->next;
    leave_circle(priority, *before);
  }
  backlog = {};
}

// Its turn comes after those of all the others.
[[gnu::always_inline]] inline void Egress::join_circle(uint32_t priority, Backlog& backlog) {
  Backlog* const before = std::exchange(queues_[priority].last_in_turn, &backlog);
  backlog.next = before ? std::exchange(before->next, &backlog) : &backlog;
  backlog.served_bytes = 0;
  occupied_ |= 1 << priority;
}

// The one after `before` leaves.
[[gnu::always_inline]] inline void Egress::leave_circle(uint32_t priority, Backlog& before) {
  Backlog*& last = queues_[priority].last_in_turn;
  if (before.next == &before) {
    last = nullptr;
    occupied_ &= ~(1 << priority);
    return;
  }
  if (last == before.next) last = &before;
  before.next = before.next->next;
}

[[gnu::hot, gnu::flatten, gnu::noinline]] void Egress::start_next() {
  const uint32_t priority = std::bit_width(static_cast<uint32_t>(occupied_ & ~paused_)) - 1;
  TransmitQueue& queue = queues_[priority];
  Backlog& backlog = *queue.last_in_turn->next;
  const uint32_t slot = backlog.first;
  const Outbound packet = slots_[slot].packet;
  backlog.first = std::exchange(slots_[slot].next, std::exchange(free_slot_, slot));
  backlog.bytes -= packet.bytes;
  queue.bytes -= packet.bytes;
  if (backlog.first == kNoSlot) {
    leave_circle(priority, *queue.last_in_turn);
  } else if (backlog.next != &backlog && (backlog.served_bytes += wire_bytes(packet.bytes)) >= turn_bytes_) {
    backlog.served_bytes -= turn_bytes_;
    queue.last_in_turn = &backlog;
  }
  start(packet);
  schedule();

  Sender* const sender = packet.sender;
  if (sender) sender->unsent_bytes -= packet.bytes;
  if (awaited_ >> priority & 1) wake_waiting(packet);
  if (!sender || sender->unsent_bytes >= sender->room_below) return;
  sender->room_below = 0;
  sender->on_room();
}

void Egress::start_all() {
  const uint8_t paused = std::exchange(paused_, 0);
  const VirtualTime free_at = free_at_;
  while (holds_unsent()) occupied_ != 0 ? start_next() : release_held(VirtualTime::max());
  context_.timers.cancel(held_timer_);
  last_ready_ = kTimeZero;
  paused_ = paused;
  free_at_ = number_ < Sender::kInside ? free_at : kTimeZero;  // a packet on the cable goes on
}

bool Egress::is_later(const Held& first, const Held& second) {
  return std::tie(first.until, first.order) > std::tie(second.until, second.order);
}

VirtualTime Egress::delayed(VirtualTime time, VirtualTime& last_ready) {
  if (tx_delay_max_ == Duration{}) return time;
  time += context_.port.config.net.tx_delay;
  return nic_.draws() ? time + nic_.draws()->tx_delay(time, last_ready) : time;
}

[[gnu::noinline]] void Egress::hold(const Outbound& packet, VirtualTime not_before) {
  const VirtualTime ready = delayed(context_.now(), last_ready_);
  const bool counted = not_before <= ready;
  if (counted) count(packet);
  push_held({std::max(ready, not_before), holds_++, packet, counted, false});
}

void Egress::push_held(const Held& held) {
  held_.push_back(held);
  std::push_heap(held_.begin(), held_.end(), is_later);
  if (held_[0].until < held_timer_.when()) context_.timers.arm(held_timer_, held_[0].until);
}

void Egress::release_held(VirtualTime now) {
  while (!held_.empty() && held_[0].until <= now) {
    std::pop_heap(held_.begin(), held_.end(), is_later);
    const Held& held = held_.back();
    if (held.is_announcement) {
      nic_.inside().announce(held.packet, number_ >= Sender::kInside);
    } else {
      if (!held.counted) count(held.packet);
      enqueue(held.packet);
    }
    held_.pop_back();
  }
  if (!held_.empty()) context_.timers.arm(held_timer_, held_[0].until);
}

[[gnu::hot]] void Egress::enqueue(const Outbound& packet) {
  if (free_slot_ == kNoSlot) [[unlikely]]
    add_slot();
  const uint32_t slot = free_slot_;
  free_slot_ = slots_[slot].next;
  slots_[slot] = {packet.copy(), kNoSlot};
  Backlog& backlog = backlog_of(packet.sender, packet.priority);
  if (backlog.first == kNoSlot) join_circle(packet.priority, backlog);
  (backlog.first == kNoSlot ? backlog.first : slots_[backlog.last].next) = slot;
  backlog.last = slot;
  schedule();
}

[[gnu::noinline]] void Egress::add_slot() {
  free_slot_ = slots_.size();
  slots_.push_back({{}, kNoSlot});
}

[[gnu::hot]] void Egress::start(const Outbound& packet) {
  if (packet.stamped && packet.sender) [[unlikely]]
    packet.sender->on_departure(packet.buffer);
  free_at_ = context_.now() + serialization(packet.bytes);
  if (!leads_to_cable_) [[unlikely]]
    return nic_.divert(packet.copy(), number_, free_at_);
  nic_.depart(packet, number_, free_at_);
  sent_.add(packet.bytes);
}

[[gnu::hot]] void Egress::schedule() {
  next_start_ = occupied_ & ~paused_ ? std::max(free_at_, context_.now()) : kNever;
  if (number_ != 0) [[unlikely]]
    set_start_timer();
}

[[gnu::noinline]] void Egress::set_start_timer() {
  if (next_start_ == start_timer_.when()) return;
  next_start_ == kNever ? context_.timers.cancel(start_timer_)
                        : context_.timers.arm(start_timer_, next_start_);
}

// Common senders send at once, so those who find the queue refilled keep their place. The others only tell
// their programs.
[[gnu::noinline]] void Egress::wake_waiting(const Outbound& departed) {
  const uint32_t priority = departed.priority;
  auto& [common, separate] = waiting_[priority];
  const TransmitQueue& queue = queues_[priority];
  const bool half_free = queue.bytes <= queue_bytes_max_ / 2;
  if (half_free || (is_littered(queue.common.bytes + departed.bytes) && !is_littered(queue.common.bytes))) {
    for (Sender& sender : separate)
      if (has_ample_room(sender, priority)) wake(sender);
  } else if (Sender* sender = departed.sender;
             sender && sender->backlogs && separate.is_linked(*sender) && is_short(*sender, priority)) {
    wake(*sender);
  }
  while (!common.empty() && has_ample_room(*common.front(), priority)) {
    called_ = common.front();
    wake(*common.front());
  }
  called_ = nullptr;
  if (common.empty() && separate.empty()) awaited_ &= ~(1 << priority);
}

}  // namespace slowlight::nic
