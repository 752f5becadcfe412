// A switch element with every feature. Its ports affect each other, through the buffer, PFC and adaptive
// routing, so they take their turns in time order, and within a picosecond by their number, before arrivals.
//
// Most of the time a shared buffer is far from full, though. If no threshold could be reached even with all
// of a batch queued and nothing sent, the order among ports cannot matter, and each runs the batch by itself.
#pragma once

#include "fabric/outages.hpp"
#include "fabric/router.hpp"
#include "fabric/switch_element.hpp"

namespace slowlight {

class FullSwitch final : public SwitchElement {
 public:
  FullSwitch(Network& network, ElementId id);

  VirtualTime run(std::span<Packet> arrivals, VirtualTime horizon, Workspace& workspace) override;
  VirtualTime first_work() const override { return next_work(); }
  void prefetch(size_t arrivals) const override;
  void close_epoch(VirtualTime end, Workspace& workspace) override;
  Bytes save(VirtualTime now) override;
  void requeue(uint32_t port, const Packet& packet) override;
  VirtualTime load(ByteView state) override;
  bool pauses_anybody() const override;
  Bytes save_port(uint32_t port) override;
  void adopt_port(uint32_t port, ByteView state) override;
  VirtualTime end_adoptions() override;
  bool promises_room(const Influx& influx, VirtualTime until) override;
  VirtualTime run_up_ports(std::span<Packet> arrivals, VirtualTime horizon, Workspace& workspace) override;

 private:
  struct Turn {
    VirtualTime time;
    uint32_t port = 0;

    auto operator<=>(const Turn&) const = default;
    void serialize(auto& archive) { archive(time, port); }
  };

  using Loser = std::pair<Packet, uint32_t>;  // a packet, and the port at which it has no place

  void add_held(std::span<uint64_t> by_input) const override { admission_.buffer.add_held(by_input); }

  // full_switch.cpp
  void run_together(std::span<Packet> arrivals, VirtualTime horizon, Workspace& workspace);
  void run_port(uint32_t port, PortArrivals arrivals, VirtualTime horizon, Workspace& workspace);
  void deal_one_by_one(std::span<Packet> arrivals, Workspace& workspace);
  bool survives_link(const Packet& packet, Workspace& workspace);
  uint32_t find_port(Packet& packet, Workspace& workspace);
  void arrive(Packet& packet, uint32_t port, Workspace& workspace);
  bool take_in(Packet& packet, uint32_t port, Workspace& workspace);
  void obey_pause(const Packet& frame, uint32_t port, Workspace& workspace);
  void accept(Packet& packet, uint32_t port, Workspace& workspace);
  void resume_senders(VirtualTime now);
  void give_turn(uint32_t port, VirtualTime now);
  void take_turns(VirtualTime horizon, Workspace& workspace);
  void advance(VirtualTime horizon, Workspace& workspace);
  void take_outage_step(Workspace& workspace);
  VirtualTime next_work() const;
  void serve(uint32_t port, VirtualTime now, Workspace& workspace);
  void send_pause(uint32_t port, VirtualTime now, Workspace& workspace);
  void send_packet(uint32_t port, uint32_t eligible, VirtualTime now, Workspace& workspace);
  Duration serialization(uint32_t port, uint32_t bytes, VirtualTime now) const;
  void stamp(const Packet& packet, uint32_t port, VirtualTime now, uint64_t queue_bytes);
  uint32_t choose_priority(uint32_t port, uint32_t eligible);
  uint32_t choose_by_bytes(uint32_t port, uint32_t eligible);

  // find_port(), arrive() and advance(), for the other files.
  uint32_t port_for(Packet& packet, Workspace& workspace);
  void let_in(Packet& packet, uint32_t port, Workspace& workspace);
  void take_steps(VirtualTime horizon, Workspace& workspace);

  // Called before a port changes. Null if it is not measured.
  PortSample* measure(uint32_t port, VirtualTime now, Workspace& workspace) {
    PortExtras& extras = extras_[port];
    if (!extras.meter) return nullptr;
    return &extras.meter->note_change(now, ports_[port], extras.paused != 0, workspace);
  }

  SwitchView view() {
    const TierSettings& tier = network_.experiment.switches.of(network_.topology, node_);
    return {network_, tier, ports_, extras_, queues_, salt_, id_, node_, first_port_};
  }
  std::optional<DropReason> loss_of(const Packet& packet) const {
    return network_.faults.loses(network_.layout.input(packet.to).link, packet.id(), packet.time - latency_);
  }
  uint32_t eligible(uint32_t port) const {
    return ports_[port].occupied & ~uint32_t(extras_[port].paused | extras_[port].withheld);
  }
  uint8_t to_pause(uint32_t port) const {
    return extras_[port].is_cut ? 0 : admission_.buffer.to_pause(port);
  }
  bool owes_pause(uint32_t port) const { return may_pause_ && to_pause(port) != extras_[port].advertised; }

  // full_switch_apart.cpp
  bool are_ports_independent(std::span<const Packet> arrivals, VirtualTime horizon, Workspace& workspace);
  bool admits_each_input(std::span<const Packet> arrivals, Workspace& workspace) const;
  uint64_t lossy_queue_max() const;
  void run_apart(std::span<Packet> arrivals, VirtualTime horizon, Workspace& workspace);
  void deal_out(std::span<Packet> arrivals, Workspace& workspace);
  void run_alone(uint32_t port, PortArrivals arrivals, VirtualTime horizon, Workspace& workspace);
  void prefetch_extensions(std::span<const Packet> arrivals);
  void stamp_booked(uint32_t port, PortArrivals arrivals, std::span<const Booking> leaving);

  // full_switch_overflow.cpp
  void overflow(Packet& packet, uint32_t port, Workspace& workspace);
  bool join(Packet& packet, uint32_t port, Workspace& workspace, bool was_refused = false);
  void push_out(uint32_t port, uint32_t place, VirtualTime now, Workspace& workspace);
  void turn_losers_away(VirtualTime now, Workspace& workspace);
  void turn_away(Loser loser, Workspace& workspace);
  bool send_back(const Packet& header, Workspace& workspace);

  // full_switch_own.cpp
  VirtualTime run_own(std::span<Packet> arrivals, VirtualTime horizon, Workspace& workspace);
  void advance_own(VirtualTime horizon, Workspace& workspace);
  void arrive_at_own(Packet& packet, Workspace& workspace);
  void obey_own(VirtualTime now, Workspace& workspace);
  void mark_for_own(Packet& packet, PortSample* sample);
  void queue_for_own(uint32_t port, uint32_t priority, PortSample* sample);
  Packet& dequeue_for_own(uint32_t port, uint32_t priority, VirtualTime now, PortSample* sample,
                          Workspace& workspace);

  // full_switch_state.cpp
  VirtualTime quiet_from(uint32_t input, uint32_t priority, VirtualTime now) const;
  std::vector<Stall> stalls(VirtualTime now);
  void serialize_state(auto& archive);
  void serialize_port(uint32_t port, auto& archive);
  bool is_sound(uint32_t port) const;

  std::vector<PortExtras> extras_;  // by port
  std::vector<Turn> turns_;         // a heap, with the earliest first
  std::vector<Loser> losers_;       // empty between arrivals
  Admission admission_;
  std::unique_ptr<OwnPolicy> own_;  // or null
  Router router_;
  std::vector<OutageStep> outage_steps_;
  uint32_t outage_steps_taken_ = 0;  // they may be taken late while the switch pauses nobody
  bool has_faulty_input_ = false;
  VirtualTime has_room_until_;  // as it has promised for a head start
  uint32_t coupling_;
  bool is_promising_;  // it is a part of a switch, and sees only its own share of the buffer
  bool may_pause_;
  bool sprays_;
  bool stamps_ = false;                                             // some port does
  bool is_calm_ = false;                                            // it is known to pause nobody
  std::vector<std::array<VirtualTime, kPriorities>> paused_since_;  // by port
  // By port: when the latest frame that began a pause reaches its far end.
  std::vector<std::array<VirtualTime, kPriorities>> pausing_from_;
};

}  // namespace slowlight
