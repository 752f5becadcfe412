// Who gets the last places in a full queue, and the last before its ECN threshold.
//
// Links of one rate keep their phase for ever, so "first come" would give every place that comes free to the
// same sender. Instead each packet has a ticket, and when an arrival finds no room, the worst ticket among it
// and the last few packets to have come loses. A packet keeps its ticket, so having come a moment earlier is
// no help. The buffer fills to the brim, as many packets of one size are lost as without a lottery, and there
// is no state.
#pragma once

#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "fabric/packet.hpp"

namespace slowlight {

class QueueStore;
struct SwitchPort;

class Lottery {
 public:
  // A queued packet.
  struct Rival {
    uint64_t ticket = 0;
    uint32_t place = 0;  // in the QueueStore
    uint32_t bytes = 0;
  };

  using Exemption = std::function<bool(uint32_t place)>;

  // Draws `packet` against the last arrivals in the port's queues of `priorities`, which has a bit for each.
  // Returns those that must go to free `bytes`, or none if the packet loses. They last until the next draw.
  // Packets that are exempt take no part.
  std::span<const Rival> draw(const Packet& packet, uint64_t bytes, const QueueStore& store,
                              const SwitchPort& port, uint32_t priorities, uint64_t salt,
                              const Exemption& is_exempt = {});

 private:
  std::vector<Rival> beaten_;
};

// A queued packet that came at about the same time as another, and might as well have come after it.
struct Companion {
  uint32_t place = 0;        // in the QueueStore
  uint64_t bytes_ahead = 0;  // of it and of all that came later
};

// Draws evenly among `packet` and all that came to those queues after `since`. Nothing if that gives
// `packet`.
std::optional<Companion> draw_companion(const Packet& packet, VirtualTime since, const QueueStore& store,
                                        const SwitchPort& port, uint32_t priorities, uint64_t salt);

}  // namespace slowlight
