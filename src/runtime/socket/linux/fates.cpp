#include "runtime/socket/linux/fates.hpp"

#include <tuple>

namespace slowlight::runtime {
namespace {

DropReason drop_for(library_fate fate) {
  switch (fate) {
    case LIBRARY_SOCKET_FULL:
      return DropReason::kSocketFull;
    case LIBRARY_PORT_CLOSED:
      return DropReason::kPortClosed;
    case LIBRARY_BAD_PACKET:
      return DropReason::kBadPacket;
    case LIBRARY_REASSEMBLY:
      return DropReason::kReassembly;
    default:
      return DropReason::kDiscarded;
  }
}

}  // namespace

Fates::~Fates() {
  for (Ring<Packet>* packets : {&held_, &fresh_}) {
    while (!packets->empty()) {
      Packet packet = packets->pop_front();
      packet.drop = packet.drop.value_or(DropReason::kDiscarded);
      end(packet);
    }
    packets->release(arena());
  }
  released_.release(arena());
  parts_.release(arena());
}

void Fates::add(const Arrival& arrival, const uint8_t* bytes, VirtualTime ready) {
  fresh_.push_back(arena(), {.arrival = arrival,
                             .ready = ready,
                             .payload = {arrival, bytes, arrival.bytes},
                             .number = added_,
                             .next = added_});
  if (const auto& ip = header_at<IpHeader>(bytes); ip.is_fragment())
    fresh_.back().fragment_offset = ip.fragment_offset();
  nic_.goodput().hold(arrival.time);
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

VirtualTime Fates::ready_time(uint32_t packet) {
  const uint32_t place = packet - static_cast<uint32_t>(added_ - fresh_.size());
  return place < fresh_.size() ? fresh_[place].ready : kNever;
}

void Fates::for_each_in_circle(Packet& first, const auto& visit) {
  Packet* packet = &first;
  do visit(*packet);
  while ((packet = find(packet->next)) && packet != &first);
}

void Fates::judge(uint32_t number, library_fate fate, uint32_t other_number) {
  Packet* packet = find(widened(number));
  if (!packet || (packet->is_inside && fate != LIBRARY_RELEASED)) return;
  if (fate == LIBRARY_KEPT || fate == LIBRARY_RELEASED) {
    for_each_in_circle(*packet, [&](Packet& each) {
      if (std::exchange(each.is_kept, fate == LIBRARY_KEPT)) review(each);
    });
  } else if (fate == LIBRARY_JOINED || fate == LIBRARY_HELD) {
    (fate == LIBRARY_HELD ? packet->is_held : packet->is_inside) = true;
    if (Packet* other = find(widened(other_number))) std::swap(packet->next, other->next);
  } else if (fate == LIBRARY_IN_STREAM || fate == LIBRARY_RAW) {
    for_each_in_circle(*packet, [&](Packet& each) { each.is_in_stream = fate == LIBRARY_IN_STREAM; });
  } else if (fate == LIBRARY_WHOLE) {
    for_each_in_circle(*packet,
                       [&](Packet& each) { packet->whole_at = std::max(packet->whole_at, each.number); });
    for_each_in_circle(*packet, [&](Packet& each) {
      each.drop.reset();
      each.whole_at = packet->whole_at;
      each.payload.bearer.flow = packet->payload.bearer.flow;
      each.payload.bearer.is_echo_reply = packet->payload.bearer.is_echo_reply;
      each.is_inside = &each != packet;
    });
  } else if (!packet->drop) {
    for_each_in_circle(*packet, [&](Packet& each) {
      each.drop = drop_for(fate);
      if (std::exchange(each.is_held, false)) review(each);
    });
  }
}

uint32_t Fates::split(uint32_t number) {
  Packet* packet = find(widened(number));
  if (!packet) return number;
  Packet* first = packet;  // of the rest
  for_each_in_circle(*packet, [&](Packet& each) {
    if (&each != packet && (first == packet || each.number < first->number)) first = &each;
  });
  Packet* before = packet;
  for_each_in_circle(*packet, [&](Packet& each) { before = &each; });
  std::swap(before->next, packet->next);
  first->is_inside = false;
  return static_cast<uint32_t>(first->number);
}

// Each of joined packets had the same headers before its share of the payload. Of fragments only the first
// had. Behind a tunnel, packets may be joined that each came in fragments.
void Fates::take(const library_data& data) {
  Packet* packet = find(widened(data.packet));
  if (!packet || packet->drop) return;
  const auto order = [](const Packet* part) {
    return std::tuple(part->whole_at, part->fragment_offset, part->number);
  };
  const auto has_headers = [](const Packet& part) { return part.fragment_offset.value_or(0) == 0; };
  int64_t header_bytes = -int64_t{data.payload_bytes}, with_headers = 0;
  for_each_in_circle(*packet, [&](Packet& each) {
    parts_.insert(arena(), parts_.partition_point([&](Packet* part) { return order(part) < order(&each); }),
                  &each);
    header_bytes += each.payload.bytes;
    with_headers += has_headers(each);
  });
  header_bytes /= std::max<int64_t>(with_headers, 1);
  for (long long from = data.position; !parts_.empty();) {
    const Packet& part = *parts_.pop_front();
    const long long to = from + part.payload.bytes - (has_headers(part) ? header_bytes : 0);
    streams.add(data.stream, {part.arrival, data.protocol, data.source_port, data.destination_port},
                std::max(std::exchange(from, to), data.from), std::min(to, data.to));
  }
}

void Fates::review(const Packet& packet) {
  if (packet.number < added_ - fresh_.size()) released_.push_back(arena(), packet.number);
}

void Fates::settle(uint32_t judged) {
  while (!released_.empty()) {
    Packet* packet = find(released_.pop_front());
    if (!packet || packet->is_kept || packet->is_held) continue;
    end(*packet);
    held_.erase(place_in_held(packet->number));
  }
  for (const uint64_t left = added_ - widened(judged); fresh_.size() > left;) {
    const Packet packet = fresh_.pop_front();
    packet.is_held || packet.is_kept ? held_.push_back(arena(), packet) : end(packet);
  }
}

void Fates::end(const Packet& packet) {
  if (packet.drop) nic_.report_drop(packet.arrival, *packet.drop);
  if (!packet.drop && !packet.is_in_stream) {
    nic_.goodput().count_opaque(packet.payload.bearer, packet.payload.bytes);
    nic_.goodput().note_unread(packet.payload.bearer, packet.payload.bytes,
                               packet.fragment_offset.value_or(0) == 0);
  }
  nic_.goodput().release(packet.arrival.time);
}

}  // namespace slowlight::runtime
