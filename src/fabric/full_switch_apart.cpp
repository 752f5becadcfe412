// Batches in which the order among ports cannot matter. They cost nothing for the ports that are idle.
#include <algorithm>

#include "fabric/full_switch.hpp"

namespace slowlight {

void FullSwitch::prefetch(size_t arrivals) const {
  prefetch_bytes(this, sizeof *this);
  prefetch_all(turns_);
  SwitchElement::prefetch(arrivals);
}

// Usually all that the switch has and gets would not be too much for one queue, even if each packet were of
// the largest size. Then no packet and no port needs a look.
bool FullSwitch::are_ports_independent(std::span<const Packet> arrivals, VirtualTime horizon,
                                       Workspace& workspace) {
  if (coupling_ & (kComparesPorts | kKeepsFlows | kTurnsBack)) return false;
  if (!arrivals.empty() && !router_.holds_until(horizon)) {
    const auto [first, last] = std::ranges::minmax(arrivals, {}, &Packet::time);
    if (last.time >= router_.follow_faults(first.time)) return false;
  }
  if (!(coupling_ & kSharesBuffer)) return true;
  if (!is_calm_ && !(is_calm_ = !pauses_anybody())) return false;
  return admission_.buffer.surely_admits(arrivals.size() * network_.topology.mtu()) ||
         admits_each_input(arrivals, workspace);
}

bool FullSwitch::admits_each_input(std::span<const Packet> arrivals, Workspace& workspace) const {
  std::vector<uint64_t>& by_input = workspace.bytes_by_input;
  by_input.assign(received_.size(), 0);
  const uint32_t lossless = admission_.buffer.lossless();
  uint64_t lossy_bytes = 0;
  for (const Packet& packet : arrivals) {
    by_input[packet.to.input()] += packet.bytes;
    lossy_bytes += packet.bytes * uint64_t{~lossless >> packet.priority() & 1};
  }
  return admission_.buffer.surely_admits(by_input, lossy_queue_max() + lossy_bytes);
}

uint64_t FullSwitch::lossy_queue_max() const {
  uint64_t most = 0;
  for (const PortExtras& extras : extras_) most = std::max(most, extras.lossy_bytes);
  return most;
}

// A port has work if it gets a packet or has a turn. The turns are given anew afterwards.
void FullSwitch::run_apart(std::span<Packet> arrivals, VirtualTime horizon, Workspace& workspace) {
  std::vector<uint32_t>& ports = workspace.ports;
  ports.clear();
  for (const Turn& turn : turns_) {
    ports.push_back(turn.port);
    prefetch_bytes(&ports_[turn.port], sizeof(SwitchPort));
    prefetch_bytes(&extras_[turn.port], sizeof(PortExtras));
  }
  if (stamps_) prefetch_extensions(arrivals);
  deal_out(arrivals, workspace);
  ArrivalSorter& sorter = workspace.sorter;
  std::erase_if(ports, [&](uint32_t port) { return sorter.is_busy(port); });
  ports.insert(ports.end(), sorter.busy_ports().begin(), sorter.busy_ports().end());

  for (const uint32_t port : ports)
    run_alone(port, sorter.sorted(port, Precedes(network_)), horizon, workspace);
  turns_.clear();
  for (const uint32_t port : ports) {
    extras_[port].has_turn = eligible(port) != 0;
    if (extras_[port].has_turn) turns_.push_back({ports_[port].busy_until, port});
  }
  std::ranges::make_heap(turns_, std::greater{});
}

void FullSwitch::deal_out(std::span<Packet> arrivals, Workspace& workspace) {
  const auto is_lost = [&](const Packet& packet) { return !packet.has(Packet::kPause) && loss_of(packet); };
  const TreeRoute* tree = router_.tree();
  if (tree != nullptr && (!has_faulty_input_ || std::ranges::none_of(arrivals, is_lost)))
    return deal_by_tree(arrivals, *tree, sprays_, extras_.data(), workspace);
  deal_one_by_one(arrivals, workspace);
}

[[gnu::target("avx2,bmi2"), gnu::flatten]] void FullSwitch::run_alone(uint32_t port, PortArrivals arrivals,
                                                                      VirtualTime horizon,
                                                                      Workspace& workspace) {
  const PortExtras& extras = extras_[port];
  Timetable::in_batches(arrivals, horizon, [&](PortArrivals batch, VirtualTime end) {
    if (!extras.is_plain || extras.paused != 0 || !admission_.headers_fit(port, batch) ||
        !book(
            ports_[port], extras.rules, batch, end, workspace,
            [&](std::span<const Booking> leaving) {
              if (extras.stamps) stamp_booked(port, batch, leaving);
            },
            [&](const Packet& packet) { admission_.release(packet, port); },
            [&](const Packet& packet) { admission_.take(packet, port); }))
      run_port(port, batch, end, workspace);
  });
}

void FullSwitch::prefetch_extensions(std::span<const Packet> arrivals) {
  constexpr int kPacketsMax = 16;  // of one port: about what it sends in a batch
  for (const Turn& turn : turns_) {
    queues_.visit_while(ports_[turn.port], [&, left = kPacketsMax](const Packet& packet) mutable {
      network_.extensions.prefetch(packet);
      return --left > 0;
    });
  }
  network_.extensions.prefetch(arrivals);
}

// A packet starts before the arrivals of its picosecond. One that starts as it arrives finds no queue.
[[gnu::flatten, gnu::noinline]] void FullSwitch::stamp_booked(uint32_t port, PortArrivals arrivals,
                                                              std::span<const Booking> leaving) {
  const PortRules& rules = extras_[port].rules;
  QueuePeaks::ByPriority queues = ports_[port].bytes_at;
  queues[0] = rules.queue_bytes(ports_[port], 0);
  const uint32_t mask = rules.per_priority ? kPriorities - 1 : 0;
  auto next = arrivals.begin();
  for (const Booking& booking : leaving) {
    const Packet& packet = *booking.packet;
    for (; next != arrivals.end() && (*next)->time < booking.start; ++next)
      queues[(*next)->priority() & mask] += (*next)->bytes;
    const uint32_t left = queues[packet.priority() & mask] -= packet.bytes;
    stamp(packet, port, booking.start, packet.time == booking.start ? 0 : left);
  }
}

}  // namespace slowlight
