#include "rdma/host_nics.hpp"

#include "rdma/nic.hpp"

namespace slowlight::rdma {

HostNics::HostNics(Common& common, Observer& observer, HostId host, std::span<const Rate> rates,
                   bool takes_shortcuts, uint32_t first_sequence)
    : host_(host),
      count_(rates.size()),
      bus_{common, observer, takes_shortcuts, Cause::kInOrder, first_sequence} {
  nics_.reserve(rates.size());
  for (const Rate rate : rates) nics_.emplace_back(bus_, nic_of(host, nics_.size()), rate);
}

HostNics::~HostNics() = default;

Rate HostNics::rate(uint32_t nic) const { return nics_[nic].rate(); }

VirtualTime HostNics::due_for_listed(VirtualTime host_wake) const {
  return earliest(host_wake, bus_.events.first_waking(),
                  bus_.pauses.empty() ? kNever : bus_.pauses.front().time);
}

VirtualTime HostNics::host_due(VirtualTime host_wake) const {
  return std::min(due_for_listed(host_wake), bus_.backlog.first_waking());
}

std::optional<VirtualTime> HostNics::advance(Cables& cables, VirtualTime horizon, VirtualTime host_wake) {
  bus_.cables = &cables;
  bus_.known_zeros = {};
  do {
    run_nics(horizon, host_wake);
  } while (bus_.backlog.answer_fetch_before(std::min(due_for_listed(host_wake), horizon)));
  const VirtualTime due = std::min(host_due(host_wake), horizon);
  bus_.backlog.settle_before(due);
  if (due != horizon || bus_.backlog.is_pressing()) bus_.backlog.list();
  bus_.events.join_before(due);
  if (due == horizon && !bus_.events.is_crowded()) return std::nullopt;
  if (due == horizon) bus_.backlog.list();
  host_turn_ = {due, bus_.events.fit(std::min(horizon, due + 2 * bus_.common.bus_delay))};
  return host_turn_.to;
}

// What one NIC does reaches another through the host, in two bus delays. A host's only NIC needs no slices,
// since it stops when the answer to what it has told could come.
void HostNics::run_nics(VirtualTime horizon, VirtualTime host_wake) {
  const Duration delay = bus_.common.bus_delay;
  for (;;) {
    const VirtualTime ordered = std::min(bus_.commands.next(), next_of_sockets()) + delay;
    VirtualTime from = ordered;
    for (size_t index = 0; const Nic& nic : nics_)
      from = earliest(from, nic.next(), (*bus_.cables->next[index++])->time);
    const VirtualTime limit = std::min(horizon, host_due(host_wake) + delay);
    if (from >= limit) return;
    const VirtualTime slice_end = count_ == 1 ? kNever : from + std::min(2 * delay, Cables::kRenumberedMax);
    const VirtualTime until = earliest(limit, ordered, bus_.inner.until(from), slice_end);
    if (bus_.takes_shortcuts && until > from && from != in_order_at_) {
      run_apart(from, until);
    } else {
      run_in_order(in_order_at_ = from);
    }
    if (!bus_.takes_shortcuts) bus_.backlog.list();
  }
}

void HostNics::run_apart(VirtualTime from, VirtualTime until) {
  Cables& cables = *bus_.cables;
  const size_t first = cables.departures.size();
  std::exception_ptr error;
  for (size_t index = 0; Nic & nic : nics_) {
    NextArrival& next = cables.next[index++];
    try {
      if (std::min(nic.next(), (*next)->time) < until) next = nic.run_alone(next, until);
    } catch (const TransportError&) {  // another NIC may have an earlier one
      error = std::current_exception();
      until = failed_at_ = nic.last_activity();
    }
  }
  bus_.cause = Cause::kInOrder;
  cables.renumber(first, from);
  bus_.backlog.put_in_order();
  if (error) std::rethrow_exception(error);
}

// One thing. Within a picosecond: arrivals, commands, sockets' packets, and then each NIC's own work.
[[gnu::flatten]] void HostNics::run_in_order(VirtualTime time) {
  const Duration delay = bus_.common.bus_delay;
  std::array<NextArrival, kHostNicsMax>& next = bus_.cables->next;
  const size_t none = nics_.size();
  size_t index = none;
  for (size_t other = 0; other < nics_.size(); ++other) {
    if ((*next[other])->time == time &&
        (index == none || bus_.common.wins_tie(nic_of(host_, other), nic_of(host_, index), time)))
      index = other;
  }
  if (index != none) {
    nics_[index].receive(**next[index]++);
  } else if (bus_.commands.next() + delay == time) {
    index = bus_.commands.first().nic;
    nics_[index].obey(time, bus_.commands.first());
    bus_.commands.drop_first();
  } else if (next_of_sockets() + delay == time) {
    const Outgoing first = of_sockets_.pop().second;
    index = first.nic;
    nics_[index].send_for_socket(time, first);
  } else {
    index = std::ranges::find(nics_, time, &Nic::next) - nics_.begin();
    if (const std::optional<Outgoing> inner = nics_[index].step()) pass_inside(time, *inner);
  }
  bus_.inner.set_busy(index, nics_[index].is_busy_inside());
}

void HostNics::pass_inside(VirtualTime time, const Outgoing& packet) {
  first_passed_inside_ = std::min(first_passed_inside_, time);
  Frames& frames = bus_.common.frames;
  if (const uint32_t index = index_of(packet.destination);
      host_of(packet.destination) == host_ && index < nics_.size()) {
    nics_[index].receive({time, packet.brief != 0 ? Body{} : frames.parts(packet.frame), 0,
                          nic_of(host_, packet.nic), packet.bytes, packet.tos, packet.ttl,
                          static_cast<uint8_t>(index), false, packet.brief});
    bus_.inner.set_busy(index, nics_[index].is_busy_inside());
  }
  bus_.known_zeros = {};
  if (packet.brief == 0) frames.release(packet.frame);
}

VirtualTime HostNics::wake() {
  const VirtualTime due = host_due(std::min(bus_.commands.next(), next_of_sockets()) + bus_.common.bus_delay);
  for (;;) {  // the timers of a later NIC lie in no cache, and make no difference
    Nic& first = *std::ranges::min_element(nics_, {}, &Nic::next);
    if (first.next() >= due || !first.drop_idle_timers()) return earliest(due, first.next());
  }
}

VirtualTime HostNics::last_activity() const {
  VirtualTime last;
  for (const Nic& nic : nics_) last = std::max(last, nic.last_activity());
  return last;
}

bool HostNics::take_commands(ByteView list) {
  const size_t before = bus_.commands.waiting().size();
  if (!bus_.commands.take(list, host_turn_, count_)) return false;
  prefetch_for(bus_.commands.waiting().subspan(before));
  return true;
}

bool HostNics::take_packet(VirtualTime start, Outgoing packet, ByteView bytes) {
  if (!host_turn_.covers(start) || (!of_sockets_.empty() && start < of_sockets_.back().first)) return false;
  packet.frame = bus_.common.frames.copy(bytes);
  packet.is_rdma = false;
  of_sockets_.push({start, packet});
  return true;
}

void HostNics::serialize(auto& archive, const std::function<void(Outgoing&)>& serialize_body) {
  archive(bus_.events, bus_.commands, bus_.pauses, bus_.digest, bus_.counts, bus_.exhausted_pairs,
          bus_.sequence, bus_.inner, of_sockets_, first_passed_inside_);
  for (auto& [start, packet] : of_sockets_) serialize_body(packet);
  for (Nic& nic : nics_) {
    nic.serialize(archive);
    nic.for_each_waiting([&](Outgoing& packet) {
      if (packet.brief == 0) serialize_body(packet);
    });
  }
}

void HostNics::serialize(Encoder& archive) {
  bus_.backlog.list();
  serialize(archive, [&](const Outgoing& packet) {
    archive(Bytes(bus_.common.frames.parts(packet.frame).joined(packet.bytes)));
  });
}

void HostNics::serialize(Decoder& archive) {
  serialize(archive, [&](Outgoing& packet) {
    Bytes body;
    archive(body);
    packet.frame = bus_.common.frames.copy(body);
  });
}

}  // namespace slowlight::rdma
