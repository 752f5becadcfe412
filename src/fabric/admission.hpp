// The policy that gives packets room in a switch's buffer, and chooses who loses theirs. See policies.hpp.
#pragma once

#include "fabric/deficit_robin.hpp"
#include "fabric/port_meter.hpp"
#include "fabric/shared_buffer.hpp"
#include "fabric/switch_port.hpp"

namespace slowlight {

// What a port has beyond a SwitchPort, in a FullSwitch.
struct PortExtras {
  PortRules rules;
  std::unique_ptr<PortMeter> meter;
  uint8_t weighted = 0;      // a bit for each priority in the round robin
  uint8_t header_queue = 0;  // the bit of the priority of trimmed packets
  bool is_slowed = false;    // at some time, by a fault
  bool stamps = false;       // it adds telemetry
  bool captured = false;
  bool is_plain = false;  // none of these but a header queue and telemetry, and no meter

  bool has_turn = false;   // it is in turns_
  bool is_cut = false;     // what the far end sends is lost, so it is not held
  uint8_t paused = 0;      // the priorities that the far end holds
  uint8_t withheld = 0;    // and those of which the switch's own code holds all packets
  uint8_t advertised = 0;  // the priorities that the far end was last told to hold
  uint8_t robin = 0;       // the priority that the round robin is at
  uint8_t robin_left = 0;  // and how many more packets that may send
  uint32_t wire_bytes_sent = 0;
  uint64_t lossy_bytes = 0;                // queued outside the lossless priorities and the header queue
  std::unique_ptr<DeficitRobin> by_bytes;  // in the place of that robin
};

// What a policy that has state sees of its switch element.
struct SwitchView {
  const Network& network_;
  const TierSettings& tier_;
  std::span<const SwitchPort> ports_;
  std::span<PortExtras> extras_;
  const QueueStore& queues_;
  uint64_t salt_;
  ElementId id_;
  NodeId node_;
  LinkId first_port_;
};

class Admission : SwitchView {
 public:
  static uint32_t coupling(const TierSettings& tier, PortKinds ports) {
    uint32_t bits = tier.shared_buffer ? kSharesBuffer : 0U;
    for (const PortSettings& port : ports)
      bits |= port.trim ? kMoreThanQueues | port.trim->returns * kTurnsBack : 0;
    return bits;
  }

  // Has the switch take a loser out of its queue, and call release().
  using PushOut = std::function<void(uint32_t port, uint32_t place, VirtualTime now, Workspace&)>;
  Admission(const SwitchView& view, PushOut push_out) : SwitchView(view), push_out_(std::move(push_out)) {}

  bool has_pfc_priority(const Packet& packet) const { return buffer.lossless() >> packet.priority() & 1; }
  bool is_lossless(const Packet& packet) const {
    return has_pfc_priority(packet) && buffer.can_pause(packet.to.input(), packet.priority());
  }

  // Whether the buffer of trimmed packets, if the port has one, could hold all that come for it.
  bool headers_fit(uint32_t port, PortArrivals arrivals) const {
    if (extras_[port].header_queue == 0) return true;
    const TrimSettings& trim = extras_[port].rules.settings->trim.value();
    uint64_t bytes = ports_[port].bytes_at[trim.priority];
    for (const Packet* packet : arrivals)
      bytes += packet->bytes * uint64_t{packet->priority() == trim.priority};
    return bytes <= trim.header_buffer_bytes;
  }

  // A lossless packet counts against its input, so no port is full for it.
  bool has_room(const Packet& packet, uint32_t port) const {
    if (is_lossless(packet)) return true;
    const PortRules& rules = extras_[port].rules;
    const uint64_t held = bytes_against(packet, port);
    if (is_header(packet, port) && !has_pfc_priority(packet))
      return held + packet.bytes <= rules.settings->trim.value().header_buffer_bytes;
    return is_shared_ ? buffer.has_room(held, packet.bytes) : held + packet.bytes <= rules.buffer_bytes;
  }

  // Takes room in the buffer, if there is any.
  bool admit(const Packet& packet, uint32_t port) {
    if (is_lossless(packet)) return buffer.admit_lossless(packet.to.input(), packet.priority(), packet.bytes);
    if (has_room(packet, port)) [[likely]]
      return take(packet, port), true;
    if (is_managed_ && !is_header(packet, port) && packet.bytes <= buffer.free_bytes())
      return take(packet, port), true;
    buffer.has_refused |= is_shared_ && (has_pfc_priority(packet) || !is_header(packet, port));
    return false;
  }

  // For one that admit() has refused: pushes queued packets out, unless it loses. Then take() must follow.
  bool make_room(const Packet& packet, uint32_t port, Workspace& workspace);

  // For one whose queue counts as full: pushes as many bytes out of that, unless it loses.
  bool displace(const Packet& packet, uint32_t port, const Lottery::Exemption& is_in_another,
                Workspace& workspace) {
    return draw(packet, packet.bytes, {port, 1U << packet.priority()}, workspace, is_in_another);
  }

  // Takes room that is sure to be there.
  void take(const Packet& packet, uint32_t port) {
    if (is_lossless(packet)) return buffer.take_lossless(packet.to.input(), packet.priority(), packet.bytes);
    count_lossy(packet, port, packet.bytes);
  }

  void release(const Packet& packet, uint32_t port) {
    if (is_lossless(packet))
      return buffer.release_lossless(packet.to.input(), packet.priority(), packet.bytes);
    count_lossy(packet, port, -int64_t{packet.bytes});
  }

  SharedBuffer buffer{network_.experiment.switches, network_.experiment.faults, network_.topology, node_};

 private:
  // Some of one port's queues.
  struct Queues {
    uint32_t port = 0;
    uint32_t priorities = 0;  // a bit for each
  };

  uint32_t lossy_priorities(uint32_t port) const {
    return UINT8_MAX & ~buffer.lossless() & ~uint32_t{extras_[port].header_queue};
  }
  bool is_header(const Packet& packet, uint32_t port) const {
    return extras_[port].header_queue >> packet.priority() & 1;
  }

  void count_lossy(const Packet& packet, uint32_t port, int64_t bytes) {
    if (has_pfc_priority(packet)) [[unlikely]] {
      buffer.unpausable_bytes[port][packet.priority()] += bytes;
      buffer.take(bytes);
    } else if (!is_header(packet, port)) {
      extras_[port].lossy_bytes += bytes;
      if (is_shared_) buffer.take(bytes);
    }
  }

  // What the port holds of the queue that a lossy packet counts against.
  uint64_t bytes_against(const Packet& packet, uint32_t port) const {
    if (has_pfc_priority(packet)) return buffer.unpausable_bytes[port][packet.priority()];
    return extras_[port].rules.per_priority || is_header(packet, port)
               ? ports_[port].bytes_at[packet.priority()]
               : extras_[port].lossy_bytes;
  }

  bool make_shared_room(const Packet& packet, Queues queues, Workspace& workspace);
  bool draw(const Packet& packet, uint64_t bytes, Queues rivals, Workspace& workspace,
            const Lottery::Exemption& is_spared = {});
  uint64_t bytes_in(Queues queues) const;
  Queues longest_queue(uint32_t priorities) const;

  const bool is_shared_ = tier_.shared_buffer.has_value();
  const bool is_managed_ = tier_.own && tier_.own->manages_buffer;  // so no threshold holds for lossy packets
  const PushOut push_out_;
};

}  // namespace slowlight
