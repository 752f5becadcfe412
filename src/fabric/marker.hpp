// The policy that writes into packets. See policies.hpp.
#pragma once

#include "contract/headers.hpp"
#include "fabric/draws.hpp"
#include "fabric/switch_port.hpp"

namespace slowlight {

struct Marker {
  static uint32_t coupling(const TierSettings&, PortKinds ports) {
    return std::ranges::any_of(ports, &PortSettings::telemetry) * kMoreThanQueues;
  }

  // Sets Congestion Experienced, by the queue without the packet itself. True if that changed a packet.
  static bool mark(Packet& packet, const SwitchPort& port, const PortRules& rules, QueueStore& queues,
                   uint64_t salt) {
    return rules.queue_bytes(port, packet.priority()) > rules.unmarked_bytes && can_take_mark(packet) &&
           mark_above_minimum(packet, port, rules, queues, salt);
  }

  static bool can_take_mark(const Packet& packet) {
    const uint8_t codepoint = packet.tos & contract::kEcnMask;
    return codepoint != 0 && codepoint != contract::kEcnCongested;
  }

 private:
  // Packets compete for a mark if they come within so many packet times. One leaves a third of the bias, as
  // senders send in pairs and more. Many would bring marks noticeably sooner (journal/marks-and-phase.md).
  static constexpr int kOverlapPackets = 4;

  static bool earns_mark(const Packet& packet, uint64_t queue_bytes, const EcnSettings& ecn, uint64_t salt) {
    if (queue_bytes <= ecn.bytes_min) return false;
    if (queue_bytes > ecn.bytes_max && ecn.bytes_min != ecn.bytes_max) return true;
    // A ramp of no width is a step, which holds its probability for every longer queue.
    const uint64_t width = std::max<uint64_t>(ecn.bytes_max - ecn.bytes_min, 1);
    const uint64_t height = std::min(queue_bytes - ecn.bytes_min, width);
    return draws::mark(salt, packet.id()) * width < draws::threshold(ecn.probability) * height;
  }

  // Of senders whose bursts overlap in time, the same one is always a moment later, and would meet the longer
  // queue for ever. So a mark that is owed to that order alone goes to a drawn one of them.
  [[gnu::noinline]] static bool mark_above_minimum(Packet& packet, const SwitchPort& port,
                                                   const PortRules& rules, QueueStore& queues,
                                                   uint64_t salt) {
    const std::optional<EcnSettings>& ecn = rules.settings->ecn_at(packet.priority());
    const uint64_t queue_bytes = rules.queue_bytes(port, packet.priority());
    if (!ecn || !earns_mark(packet, queue_bytes, *ecn, salt)) return false;
    const auto companion =
        rules.marks_at_dequeue
            ? std::nullopt
            : draw_companion(packet, packet.time - kOverlapPackets * rules.serialization(packet.bytes),
                             queues, port, rules.sharing_with(packet), salt);
    Packet& other = companion ? queues.at(companion->place) : packet;
    const bool is_owed_to_order = other.flow != packet.flow && can_take_mark(other) &&
                                  !earns_mark(packet, queue_bytes - companion->bytes_ahead, *ecn, salt);
    (is_owed_to_order ? other : packet).tos |= contract::kEcnCongested;
    return true;
  }
};

}  // namespace slowlight
