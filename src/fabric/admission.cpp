#include "fabric/admission.hpp"

namespace slowlight {

bool Admission::make_room(const Packet& packet, uint32_t port, Workspace& workspace) {
  const uint32_t own = 1U << packet.priority();
  if (has_pfc_priority(packet)) {
    if (is_lossless(packet)) return false;
    const uint64_t missing = buffer.shortfall(bytes_against(packet, port), packet.bytes);
    return draw(packet, missing, {port, own}, workspace);
  }
  const PortRules& rules = extras_[port].rules;
  const auto& trim = rules.settings->trim;
  const bool as_header = trim && is_header(packet, port);
  const Queues queues{port, as_header || rules.per_priority ? own : lossy_priorities(port)};
  if (is_shared_ && !as_header) return make_shared_room(packet, queues, workspace);
  const uint64_t missing =
      bytes_in(queues) + packet.bytes - (as_header ? trim->header_buffer_bytes : rules.buffer_bytes);
  return draw(packet, missing, queues, workspace);
}

bool Admission::make_shared_room(const Packet& packet, Queues queues, Workspace& workspace) {
  const uint64_t held = bytes_in(queues);
  const bool per_priority = extras_[queues.port].rules.per_priority;
  uint64_t missing = buffer.shortfall(held, packet.bytes);
  // Nothing is turned away while a lower priority has a longer queue.
  for (const uint32_t lower = per_priority ? queues.priorities - 1 : 0; lower != 0;) {
    const Queues longest = longest_queue(lower);
    if (bytes_in(longest) <= held) break;
    const uint32_t last = ports_[longest.port].tails[highest_priority(longest.priorities)];
    const uint32_t freed = queues_.at(last).bytes;
    push_out_(longest.port, last, packet.time, workspace);
    if (freed >= missing) return true;
    missing -= freed;
  }
  // With no queue to draw in, the port would be shut out by those that hold the buffer.
  if (held == 0) queues = longest_queue(per_priority ? queues.priorities : UINT8_MAX);
  return draw(packet, missing, queues, workspace);
}

bool Admission::draw(const Packet& packet, uint64_t bytes, Queues rivals, Workspace& workspace,
                     const Lottery::Exemption& is_spared) {
  Lottery::Exemption is_exempt = is_spared;
  if (has_pfc_priority(packet))
    is_exempt = [&](uint32_t place) {
      return is_lossless(queues_.at(place)) || (is_spared && is_spared(place));
    };
  const auto losers = workspace.lottery.draw(packet, bytes, queues_, ports_[rivals.port], rivals.priorities,
                                             salt_, is_exempt);
  for (const Lottery::Rival& loser : losers) push_out_(rivals.port, loser.place, packet.time, workspace);
  return !losers.empty();
}

uint64_t Admission::bytes_in(Queues queues) const {
  uint64_t bytes = 0;
  for (uint32_t left = queues.priorities; left != 0; left &= left - 1)
    bytes += ports_[queues.port].bytes_at[std::countr_zero(left)];
  return bytes;
}

// Of the lossy queues of these priorities at all ports; of equals, the first. No queue if all are empty.
Admission::Queues Admission::longest_queue(uint32_t priorities) const {
  Queues longest;
  uint64_t most = 0;
  for (uint32_t port = 0; port < ports_.size(); ++port) {
    for (uint32_t left = ports_[port].occupied & priorities & lossy_priorities(port); left != 0;
         left &= left - 1) {
      const Queues queue{port, left & -left};
      if (bytes_in(queue) > most) most = bytes_in(longest = queue);
    }
  }
  return longest;
}

}  // namespace slowlight
