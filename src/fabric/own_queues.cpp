#include "fabric/own_queues.hpp"

#include <algorithm>

namespace slowlight {

OwnQueues::OwnQueues(std::span<const SwitchPort> ports, const QueueStore& store, uint32_t queues,
                     uint32_t quantum_bytes)
    : stored_ports_(ports),
      store_(store),
      quantum_bytes_(quantum_bytes),
      ports_(ports.size(), {.queues = std::vector<Queue>(queues)}) {}

void OwnQueues::set_turn(uint32_t port, uint32_t priority, uint32_t queue, bool may_send) {
  Ring& ring = ports_[port].rings[priority];
  if (may_send) {
    ring.turns.push_back(queue);
    ring.lanes[queue].deficit_bytes = quantum_bytes_;
  } else {
    std::erase(ring.turns, queue);
  }
  ports_[port].ready = (ports_[port].ready & ~(1U << priority)) | !ring.turns.empty() << priority;
}

void OwnQueues::add(uint32_t port, uint32_t place, Note note) {
  const Packet& packet = store_.at(place);
  Port& own = ports_[port];
  std::vector<Lane>& lanes = own.rings[packet.priority()].lanes;
  if (lanes.empty()) lanes.resize(own.queues.size());
  if (place >= entries_.size()) entries_.resize(place + 1);
  entries_[place] = {kNone, note};
  own.queues[note.queue].bytes += packet.bytes;
  Lane& lane = lanes[note.queue];
  const bool was_empty = lane.first == kNone;
  (was_empty ? lane.first : entries_[lane.last].next) = place;
  lane.last = place;
  if (was_empty && !own.queues[note.queue].is_held) set_turn(port, packet.priority(), note.queue, true);
}

OwnQueues::Note OwnQueues::remove(uint32_t port, uint32_t place, bool is_sent) {
  const Packet& packet = store_.at(place);
  const auto [next, note] = entries_[place];
  Lane& lane = ports_[port].rings[packet.priority()].lanes[note.queue];
  uint32_t before = kNone;
  for (uint32_t at = lane.first; at != place; at = entries_[at].next) before = at;
  (before == kNone ? lane.first : entries_[before].next) = next;
  if (next == kNone) lane.last = before;
  if (is_sent) lane.deficit_bytes -= packet.bytes;
  ports_[port].queues[note.queue].bytes -= packet.bytes;
  if (lane.first == kNone) set_turn(port, packet.priority(), note.queue, false);
  return note;
}

uint32_t OwnQueues::next(uint32_t port, uint32_t priority) {
  Ring& ring = ports_[port].rings[priority];
  for (;; std::rotate(ring.turns.begin(), ring.turns.begin() + 1, ring.turns.end())) {
    Lane& lane = ring.lanes[ring.turns.front()];
    if (lane.deficit_bytes >= store_.at(lane.first).bytes) return lane.first;
    lane.deficit_bytes += quantum_bytes_;  // for its next turn
  }
}

void OwnQueues::set_held(uint32_t port, uint32_t queue, bool is_held) {
  if (std::exchange(ports_[port].queues[queue].is_held, is_held) == is_held) return;
  for (uint32_t priority = 0; const Ring& ring : ports_[port].rings) {
    if (!ring.lanes.empty() && ring.lanes[queue].first != kNone) set_turn(port, priority, queue, !is_held);
    ++priority;
  }
}

std::vector<uint32_t> OwnQueues::places_at(uint32_t port, uint32_t priority) const {
  const SwitchPort& stored = stored_ports_[port];
  if ((stored.occupied >> priority & 1) == 0) return {};
  std::vector<uint32_t> places{stored.tails[priority]};
  while (!store_.is_first(stored, places.back())) places.push_back(store_.before(places.back()));
  std::ranges::reverse(places);
  return places;
}

void OwnQueues::save(Encoder& encoder) const {
  for (uint32_t port = 0; port < ports_.size(); ++port) {
    encoder(ports_[port].queues);
    for (uint32_t priority = 0; const Ring& ring : ports_[port].rings) {
      for (const uint32_t place : places_at(port, priority++)) encoder(entries_[place].note);
      for (const uint16_t queue : ring.turns) encoder(queue, ring.lanes[queue].deficit_bytes);
    }
  }
}

void OwnQueues::load(Decoder& decoder) {
  const auto require = [](bool fits) {
    if (!fits) throw DecodeError("a switch's checkpoint does not fit its code's queues");
  };
  for (uint32_t port = 0; port < ports_.size(); ++port) {
    const size_t queues = ports_[port].queues.size();
    decoder(ports_[port].queues);
    require(ports_[port].queues.size() == queues);
    for (uint32_t priority = 0; Ring & ring : ports_[port].rings) {
      for (const uint32_t place : places_at(port, priority++)) {
        Note note;
        decoder(note);
        require(note.queue < queues);
        add(port, place, note);
      }
      const std::vector<uint16_t> found = ring.turns;
      for (uint16_t& queue : ring.turns) {
        decoder(queue);
        require(queue < queues);
        decoder(ring.lanes[queue].deficit_bytes);
      }
      require(std::ranges::is_permutation(found, ring.turns));
    }
  }
}

}  // namespace slowlight
