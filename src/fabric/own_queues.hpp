// The queues among which a switch's own code chooses, and which it holds and releases.
//
// The packets stay in their ports' queues of the QueueStore, in the order in which they came. So the buffer's
// accounts, the lottery, the marks and checkpoints see them as ever. This only threads a second list through
// them, a *lane* for each queue and priority, and says which of a priority's packets leaves next.
#pragma once

#include "base/codec.hpp"
#include "fabric/switch_port.hpp"

namespace slowlight {

class OwnQueues {
 public:
  // What is kept for a queued packet.
  struct Note {
    uint16_t queue = 0;
    bool was_admitted = false;  // by the code, which is then told of its end

    void serialize(auto& archive) { archive(queue, was_admitted); }
  };

  OwnQueues(std::span<const SwitchPort> ports, const QueueStore& store, uint32_t queues,
            uint32_t quantum_bytes);

  // For the packet that the store has just put at this place.
  void add(uint32_t port, uint32_t place, Note note);

  // For one that is about to leave the store. Only a packet that is sent uses up its lane's turn.
  Note remove(uint32_t port, uint32_t place, bool is_sent);

  // The place of the next to be sent, by deficit round robin. The priority is ready().
  uint32_t next(uint32_t port, uint32_t priority);

  // A bit for each priority with a packet that is not held.
  uint8_t ready(uint32_t port) const { return ports_[port].ready; }

  void set_held(uint32_t port, uint32_t queue, bool is_held);
  uint32_t queue_at(uint32_t place) const { return entries_[place].note.queue; }
  uint32_t bytes_in(uint32_t port, uint32_t queue) const { return ports_[port].queues[queue].bytes; }

  // load() follows the store's restore, and throws DecodeError.
  void save(Encoder& encoder) const;
  void load(Decoder& decoder);

 private:
  static constexpr uint32_t kNone = UINT32_MAX;

  struct Lane {
    uint32_t first = kNone, last = kNone;  // places
    uint32_t deficit_bytes = 0;
  };
  struct Ring {
    std::vector<Lane> lanes;      // by queue; empty until the priority is used
    std::vector<uint16_t> turns;  // the lanes that may send, the present one first
  };
  struct Queue {
    uint32_t bytes = 0;
    bool is_held = false;

    void serialize(auto& archive) { archive(is_held); }
  };
  struct Port {
    std::array<Ring, kPriorities> rings;
    std::vector<Queue> queues;
    uint8_t ready = 0;
  };
  struct Entry {
    uint32_t next = kNone;  // in its lane
    Note note;
  };

  void set_turn(uint32_t port, uint32_t priority, uint32_t queue, bool may_send);
  std::vector<uint32_t> places_at(uint32_t port, uint32_t priority) const;  // the oldest first

  std::span<const SwitchPort> stored_ports_;
  const QueueStore& store_;
  uint32_t quantum_bytes_;
  std::vector<Port> ports_;
  std::vector<Entry> entries_;  // by place
};

}  // namespace slowlight
