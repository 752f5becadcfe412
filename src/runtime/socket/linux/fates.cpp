#include "runtime/socket/linux/fates.hpp"

#include <netinet/in.h>

namespace slowlight::runtime {
namespace {

// TCP, and modules such as Homa, also free in this way what they have used.
std::optional<DropReason> drop_if_freed(uint8_t protocol) {
  if (protocol == kProtocolUdp || protocol == kProtocolIcmp || protocol == IPPROTO_SCTP)
    return DropReason::kDiscarded;
  return std::nullopt;
}

std::optional<DropReason> drop_for(library_fate fate, std::optional<DropReason> if_freed) {
  switch (fate) {
    case LIBRARY_SOCKET_FULL:
      return DropReason::kSocketFull;
    case LIBRARY_PORT_CLOSED:
      return DropReason::kPortClosed;
    case LIBRARY_BAD_PACKET:
      return DropReason::kBadPacket;
    case LIBRARY_REASSEMBLY:
      return DropReason::kReassembly;
    case LIBRARY_FREED:
      return if_freed;
    default:
      return DropReason::kDiscarded;
  }
}

}  // namespace

void Fates::add(const Arrival& arrival, const IpHeader& header) {
  fresh_.push_back(
      arena(), {.arrival = arrival,
                .number = added_,
                .next = added_,
                .if_freed = header.is_fragment() ? DropReason::kReassembly : drop_if_freed(header.protocol),
                .protocol = header.protocol});
  ++added_;
}

uint32_t Fates::place_in_held(uint64_t number) const {
  return held_.partition_point([&](const Packet& packet) { return packet.number < number; });
}

// Null once it is settled.
Fates::Packet* Fates::find(uint64_t number) {
  if (const uint64_t place = number - (added_ - fresh_.size()); place < fresh_.size()) return &fresh_[place];
  const uint32_t place = place_in_held(number);
  return place < held_.size() && held_[place].number == number ? &held_[place] : nullptr;
}

const Arrival* Fates::arrival(uint32_t packet) {
  const uint32_t place = packet - static_cast<uint32_t>(added_ - fresh_.size());
  return place < fresh_.size() ? &fresh_[place].arrival : nullptr;
}

void Fates::for_each_in_circle(Packet& first, const auto& visit) {
  Packet* packet = &first;
  do visit(*packet);
  while ((packet = find(packet->next)) && packet != &first);
}

void Fates::judge(uint32_t number, library_fate fate, uint32_t other_number) {
  Packet* packet = find(widened(number));
  if (!packet || packet->is_inside) return;
  if (fate == LIBRARY_JOINED || fate == LIBRARY_HELD) {
    (fate == LIBRARY_HELD ? packet->is_held : packet->is_inside) = true;
    if (Packet* other = find(widened(other_number))) std::swap(packet->next, other->next);
  } else if (fate == LIBRARY_WHOLE) {
    packet->if_freed = drop_if_freed(packet->protocol);
    for_each_in_circle(*packet, [&](Packet& each) {
      each.drop.reset();
      each.is_inside = &each != packet;
    });
  } else if (const std::optional<DropReason> drop = drop_for(fate, packet->if_freed); drop && !packet->drop) {
    for_each_in_circle(*packet, [&](Packet& each) {
      each.drop = drop;
      if (std::exchange(each.is_held, false) && each.number < added_ - fresh_.size())
        released_.push_back(arena(), each.number);
    });
  }
}

void Fates::settle(uint32_t judged) {
  while (!released_.empty()) {
    const uint32_t place = place_in_held(released_.pop_front());
    end(held_[place]);
    held_.erase(place);
  }
  for (const uint64_t left = added_ - widened(judged); fresh_.size() > left;) {
    const Packet packet = fresh_.pop_front();
    packet.is_held ? held_.push_back(arena(), packet) : end(packet);
  }
}

void Fates::end(const Packet& packet) {
  if (packet.drop) nic_.report_drop(packet.arrival, *packet.drop);
}

}  // namespace slowlight::runtime
