// Some ports of a store-and-forward switch, which handle a batch of arrivals at a time.
//
// There are two kinds with one behaviour: one for ports that share nothing and use no optional feature
// (plain_switch.hpp), and one for all others (full_switch.hpp). The choice is made per element, so a feature
// that is off costs nothing. This class is what both do alike, and by itself an element with no ports.
#pragma once

#include <functional>
#include <memory>
#include <span>

#include "base/codec.hpp"
#include "fabric/census.hpp"
#include "fabric/marker.hpp"

namespace slowlight {

struct PortExtras;
struct TreeRoute;

// Bounds on the bytes that come to a ToR in some stretch of time.
struct Influx {
  uint64_t on_each = 0;                            // input
  std::array<uint64_t, kPriorities> from_hosts{};  // together
};

class SwitchElement {
 public:
  SwitchElement(Network& network, ElementId id);
  virtual ~SwitchElement() = default;

  // Does everything before `horizon`. `arrivals` are all that come before it, in any order, and are used up.
  // Returns when it next has work if nothing more arrives.
  virtual VirtualTime run(std::span<Packet> arrivals, VirtualTime horizon, Workspace& workspace);

  // When it first has work if nothing arrives, in a run from time zero.
  virtual VirtualTime first_work() const { return kNever; }

  // Adds the epoch's tallies and the count of queued packets to the workspace's records.
  virtual void close_epoch(VirtualTime end, Workspace& workspace);

  // With the index of its port, in an order that requeue() turns into the same queues.
  void visit_queued(const std::function<void(uint32_t, Packet&)>& visitor);

  // The state apart from the queued packets, right after close_epoch(now). Nothing if it is as at time zero.
  virtual Bytes save(VirtualTime /*now*/) { return {}; }

  // To restore a new element: requeue() each packet, and then load(), which returns what run() would.
  // They throw DecodeError if the state does not fit this element.
  virtual void requeue(uint32_t port, const Packet& packet);
  virtual VirtualTime load(ByteView state) { return require_fit(state.empty()), kNever; }

  // Starts to bring the state into the cache, some time before a run() with so many arrivals.
  virtual void prefetch(size_t arrivals) const;

  // ---- At rest, in a layout with two forms.

  // Starts to load what has_queued() and upper_balance() usually need.
  void prefetch_for_census() const {
    prefetch_bytes(&queues_, sizeof queues_);
    prefetch_line(&balance_);
  }
  bool has_queued() const { return queues_.size() != 0; }

  // Of its queues. All but the `lossless` priorities count as lossy. What an input holds is either in the
  // stock, or added to `held_by_input`.
  Stock take_stock(uint8_t lossless, std::span<uint64_t> held_by_input) const;

  // Each packet of these priorities that is queued for another switch, with that switch.
  void visit_leaving(uint8_t priorities, const std::function<void(NodeId, const Packet&)>& visitor);

  // The packets that it has sent to upper switches, less those that it has received as one. It wraps around.
  uint64_t upper_balance() { return balance_ ? *balance_ : count_balance(); }

  // Must follow each run(). If that had the ports in its cache, they are counted now and on its thread.
  void note_run(size_t arrivals) { arrivals >= ports_.size() ? void(count_balance()) : balance_.reset(); }

  // Whether it holds a sender back, or has yet to tell one that it no longer does.
  virtual bool pauses_anybody() const { return false; }

  // For an element that stays, after its neighbours have changed their form.
  void aim_ports();

  // An element that goes leaves its tallies, each port's state, and what visit_queued() gives.
  void record_tallies(Segment& records);
  virtual Bytes save_port(uint32_t /*port*/) { return {}; }

  // A new one takes those up, the packets by requeue(). end_adoptions() returns what run() would.
  virtual void adopt_port(uint32_t /*port*/, ByteView /*state*/) { require_fit(false); }
  virtual VirtualTime end_adoptions() { return kNever; }

  // ---- For a whole ToR of a fat tree: see engine/head_start.hpp.

  // Whether it would pause nobody and refuse nothing before `until`, even if nothing left. If it does all the
  // same, run() throws BrokenSwitchPromise.
  virtual bool promises_room(const Influx& /*influx*/, VirtualTime /*until*/) { return false; }

  // Then, like run() for its up ports alone. `arrivals` are all that come for those.
  virtual VirtualTime run_up_ports(std::span<Packet> arrivals, VirtualTime horizon, Workspace& workspace) {
    return SwitchElement::run(arrivals, horizon, workspace);
  }

 protected:
  // Adds the most that each input has queued at one lossless priority.
  virtual void add_held(std::span<uint64_t> /*by_input*/) const {}

  uint64_t count_balance();
  PortRules rules_for(LinkId link) const;
  LinkId link_of(const SwitchPort& port) const {
    return first_port_ + static_cast<uint32_t>(&port - ports_.data());
  }

  void count_arrival(const Packet& packet, Workspace& workspace) {
    received_[packet.to.input()].add(packet.id(), packet.time - latency_);
    if (packet.has(Packet::kTraced)) [[unlikely]] {
      trace_arrival(network_, workspace, packet, packet.time - latency_);
    }
  }

  // Takes one off the packet's TTL. If it has none to spare, drops it and returns false.
  bool take_hop(Packet& packet, Workspace& workspace) const {
    if (packet.ttl > 1) [[likely]] {
      --packet.ttl;
      return true;
    }
    workspace.drop(network_.topology, packet, node_, DropReason::kTtlExpired);
    return false;
  }

  // Counts the arrivals and their hops, and deals them out in the workspace's sorter by the tree's routes.
  // None may be lost to a fault. Each busy port is prefetched, with its `extras` if there are
  // any.
  void deal_by_tree(std::span<Packet> arrivals, const TreeRoute& tree, bool sprays, const PortExtras* extras,
                    Workspace& workspace);

  // A switch's input i and its link i share a cable.
  uint32_t port_paused_by(const Packet& frame) const {
    return network_.topology.node(node_).first_link + frame.to.input() - first_port_;
  }

  bool mark(Packet& packet, const SwitchPort& port, const PortRules& rules) {
    return Marker::mark(packet, port, rules, queues_, salt_) && ++counts_.marks != 0;
  }

  void push(SwitchPort& port, const Packet& packet) {
    queues_.push(port, packet);
    note_queue(packet.priority(), port.bytes_at[packet.priority()]);
  }
  void note_queue(uint32_t priority, uint32_t bytes) { peaks_[priority] = std::max(peaks_[priority], bytes); }

  static void note_accepted(const Packet& packet, const PortRules& rules, Workspace& workspace) {
    if (rules.faces_host && packet.has(Packet::kForeignBody)) workspace.approaching.push_back(packet);
  }

  // Takes a queued packet out again, and gives it the time at which it lost its place.
  Packet take_back(SwitchPort& port, uint32_t place, VirtualTime now, Workspace& workspace);

  [[gnu::always_inline]] void transmit(SwitchPort& port, const Packet& packet, VirtualTime start,
                                       Duration length, Workspace& workspace) {
    port.busy_until = start + length;
    if (packet.has(kWatched)) [[unlikely]]
      note_leaving(port, packet, {start, port.busy_until}, workspace);
    port.transmitter.send(packet, port.busy_until, places_, workspace.outbox);
  }

  // The quick way to do all of one port's work before `horizon`, given a Timetable's batch of its arrivals.
  // It reports the bookings that will leave while the port is still as it was, then the packets that leave
  // the queue, and those that are left in it. If a packet might be dropped, marked or paused, it does nothing
  // and returns false.
  bool book(SwitchPort& port, const PortRules& rules, PortArrivals arrivals, VirtualTime horizon,
            Workspace& workspace, auto on_leaving, auto on_dequeue, auto on_enqueue);

  // Throws DecodeError unless a restored time or count is one that this element could have had.
  static void require_fit(bool fits);

  Network& network_;
  std::vector<SwitchPort> ports_;
  std::vector<Tally> received_;  // by input
  QueueStore queues_;
  Layout::Places places_;
  Duration latency_;
  uint64_t salt_;
  ElementId id_;
  NodeId node_;
  LinkId first_port_;
  QueuePeaks::ByPriority peaks_{};  // since this element was made
  NodeCounts counts_;

 private:
  std::optional<uint64_t> balance_;       // if it was counted since the last run
  std::vector<uint32_t> ports_to_upper_;  // only with two forms
  bool counts_as_upper_ = false;          // likewise
  uint64_t recorded_balance_ = 0;         // of the tallies that have been handed over
  QueuePeaks::ByPriority recorded_peaks_{};

  static Duration longest_backlog(const PortRules& rules, PortArrivals arrivals, VirtualTime busy_until);
  static constexpr uint32_t kWatched = Packet::kTraced | Packet::kTimed;
  void note_leaving(const SwitchPort& port, const Packet& packet, Period sending, Workspace& workspace);
};

bool SwitchElement::book(SwitchPort& port, const PortRules& rules, PortArrivals arrivals, VirtualTime horizon,
                         Workspace& workspace, auto on_leaving, auto on_dequeue, auto on_enqueue) {
  if (port.queued_bytes > rules.calm_bytes) return false;
  Timetable timetable(workspace.bookings.data(), port.busy_until);
  // What is queued behind the horizon stays there, and delays no packet that leaves before it.
  uint64_t staying_bytes = port.queued_bytes;
  QueuePeaks::ByPriority staying = port.bytes_at;
  uint32_t flags = 0;
  queues_.visit_while(port, [&](const Packet& packet) {
    timetable.add_queued(packet, rules.serialization(packet.bytes));
    flags |= packet.flags;
    staying_bytes -= packet.bytes;
    staying[packet.priority()] -= packet.bytes;
    return timetable.end() < horizon && timetable.bookings().size() < Timetable::kBatchMax;
  });
  size_t queued = timetable.bookings().size();
  if (queued == Timetable::kBatchMax) return false;
  const VirtualTime queue_end = timetable.end();
  // A queue holds at most all that came since it was last empty. Only beyond its peak is that worth a count.
  QueuePeaks::ByPriority bounds = port.bytes_at, peaks = peaks_;
  const auto add_all = [&](auto serialization) {
    for (const Packet* packet : arrivals) {
      const uint32_t priority = packet->priority(), bytes = packet->bytes;
      const VirtualTime now = packet->time;
      flags |= packet->flags;
      const Booking* booking = timetable.add(*packet, serialization(bytes));
      const uint32_t kept = -uint32_t{Timetable::follows_its_like(booking, now)};
      uint32_t& bound = bounds[priority];
      bound = std::max(bound & kept, staying[priority]) + bytes;
      if (bound > peaks[priority]) [[unlikely]] {
        bound = staying[priority] + Timetable::bytes_up_to(booking);
        peaks[priority] = std::max(peaks[priority], bound);
      }
    }
  };
  if (rules.byte_ps != 0) [[likely]] {
    add_all([byte_ps = uint64_t{rules.byte_ps}](uint32_t bytes) {
      return Duration{byte_ps * wire_bytes(bytes)};
    });
  } else {
    add_all([&](uint32_t bytes) { return rules.serialization(bytes); });
  }
  if ((flags & Packet::kPause) != 0) return false;
  // A queue holds no more than the link can send until it would be free.
  const Duration calm{static_cast<int64_t>(rules.calm_bytes - staying_bytes) * rules.byte_ps_min};
  if (!arrivals.empty() && timetable.end() - arrivals.front()->time > calm &&
      longest_backlog(rules, arrivals, queue_end) > calm)
    return false;

  peaks_ = peaks;
  const std::span<const Booking> leaving = timetable.starting_before(horizon);
  port.busy_until = leaving.data()[std::ssize(leaving) - 1].end;
  on_leaving(leaving);
  if ((flags & kWatched) != 0) [[unlikely]] {
    for (const Booking& each : leaving) note_leaving(port, *each.packet, {each.start, each.end}, workspace);
  }
  port.transmitter.send(leaving, places_, workspace.outbox);
  for (auto booking = leaving.begin(); queued != 0 && booking != leaving.end(); ++booking) {
    if (booking->is_queued == 0) continue;
    on_dequeue(queues_.pop(port, booking->priority));
    --queued;
  }
  for (const Booking& booking : timetable.bookings().subspan(leaving.size())) {
    if (booking.is_queued != 0) continue;
    queues_.push(port, *booking.packet);
    on_enqueue(*booking.packet);
  }
  if ((flags & Packet::kForeignBody) != 0 && rules.faces_host) {
    for (const Packet* packet : arrivals) note_accepted(*packet, rules, workspace);
  }
  return true;
}

std::unique_ptr<SwitchElement> make_switch_element(Network& network, ElementId id);

}  // namespace slowlight
