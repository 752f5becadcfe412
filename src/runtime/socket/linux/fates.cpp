#include "runtime/socket/linux/fates.hpp"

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

using News = KeptArrival::News;

KeptArrival news_of(const Arrival& arrival, News news, VirtualTime after = {}, uint32_t chunk = 0) {
  return {after, arrival.sequence, arrival.source, news, chunk};
}

}  // namespace

void Fates::add(const Arrival& arrival) {
  fresh_.push_back(arena(), {.arrival = arrival, .number = added_, .next = added_});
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
  if (!packet || (packet->is_inside && fate != LIBRARY_RELEASED)) return;
  if (fate == LIBRARY_KEPT || fate == LIBRARY_RELEASED) {
    for_each_in_circle(*packet, [&](Packet& each) {
      if (std::exchange(each.is_kept, fate == LIBRARY_KEPT)) review(each);
    });
  } else if (fate == LIBRARY_JOINED || fate == LIBRARY_HELD) {
    (fate == LIBRARY_HELD ? packet->is_held : packet->is_inside) = true;
    if (Packet* other = find(widened(other_number))) std::swap(packet->next, other->next);
  } else if (fate == LIBRARY_CHUNK_TAKEN || fate == LIBRARY_NO_CHUNK_TAKEN) {
    const News news = fate == LIBRARY_CHUNK_TAKEN ? News::kChunkTaken : News::kNoChunkTaken;
    chunks_.push_back(arena(), news_of(packet->arrival, news, {}, other_number));
  } else if (fate == LIBRARY_CHUNK_ABANDONED) {
    chunks_.push_back(arena(), news_of(packet->arrival, News::kChunkAbandoned, {}, other_number));
  } else if (fate == LIBRARY_WHOLE) {
    for_each_in_circle(*packet, [&](Packet& each) {
      each.drop.reset();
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

void Fates::review(const Packet& packet) {
  if (packet.number < added_ - fresh_.size()) released_.push_back(arena(), packet.number);
}

void Fates::settle(uint32_t judged) {
  while (!chunks_.empty()) nic_.report_news(chunks_.pop_front());
  while (!released_.empty()) {
    Packet* packet = find(released_.pop_front());
    if (!packet || packet->is_kept) continue;
    if (std::exchange(packet->was_kept, false))
      nic_.report_news(news_of(packet->arrival, News::kReleased, last_judged_));
    if (packet->is_held) continue;
    end(*packet);
    held_.erase(place_in_held(packet->number));
  }
  for (const uint64_t left = added_ - widened(judged); fresh_.size() > left;) {
    Packet packet = fresh_.pop_front();
    last_judged_ = packet.arrival.time;
    packet.was_kept = packet.is_kept;
    if (packet.is_kept) nic_.report_news(news_of(packet.arrival, News::kKept));
    packet.is_held || packet.is_kept ? held_.push_back(arena(), packet) : end(packet);
  }
}

void Fates::end(const Packet& packet) {
  if (packet.drop) nic_.report_drop(packet.arrival, *packet.drop);
}

}  // namespace slowlight::runtime
