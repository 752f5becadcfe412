// Every random choice of the fabric. Each is a hash of the seed and of model identities, so it needs no state
// and comes out the same whoever makes it. Results depend on these exact functions.
#pragma once

#include "base/ids.hpp"
#include "base/random.hpp"
#include "base/time.hpp"

namespace slowlight::draws {

enum Purpose : uint8_t { kTie = 1, kSalt, kMark, kLoss, kTicket, kSlack, kCompanion };

// Packets that reach a switch in the same picosecond are handled in the order of this, then of their links.
constexpr uint64_t tie(uint64_t seed, VirtualTime time, LinkId link) {
  return mix(mix(seed, kTie) + to_ps(time), link);
}

// 24 bits that stand for the 5-tuple. The first word has the low halves of both ends.
constexpr uint32_t flow(NicId source, NicId destination, uint64_t protocol, uint64_t source_port,
                        uint64_t destination_port) {
  const uint64_t low = source.number << 16 | (destination.number & 0xffff),
                 high = source.number >> 16 << 16 | destination.number >> 16;
  return mix(low << 32 | source_port << 16 | destination_port, high << 32 | protocol) >> 40;
}

constexpr uint64_t salt(uint64_t seed, NodeId node) { return mix(seed, kSalt, node); }

// `key` is a flow or a packet's identity.
constexpr uint32_t path(uint64_t salt, uint64_t key) { return mix(salt + key) >> 32; }

// What telemetry calls a path that has gone on through one more port.
constexpr uint16_t path_through(uint16_t path, LinkId port) { return mix(path, port) >> 48; }

// Scales 32 bits to a number below `count`.
constexpr uint32_t pick(uint32_t draw, uint32_t count) { return uint64_t{draw} * count >> 32; }

// In the lottery for a full queue's last places, the lowest loses. A packet that is trimmed gets a new one.
constexpr uint64_t ticket(uint64_t salt, uint64_t packet_id, uint32_t bytes) {
  return mix(salt + kTicket + bytes, packet_id);
}

// True with a chance of one in `count`.
constexpr bool is_companion(uint64_t salt, uint64_t packet_id, uint32_t count) {
  return pick(mix(salt + kCompanion, packet_id, count) >> 32, count) == 0;
}

// How much longer than the shortest a queue may be for adaptive routing to take it: up to eight such packets.
constexpr uint32_t slack(uint64_t salt, uint64_t packet_id, uint32_t bytes) {
  return pick(mix(salt + kSlack, packet_id) >> 32, 8 * bytes);
}

// These two give 32 bits, which fall below threshold(p) with the probability p.
constexpr uint64_t mark(uint64_t salt, uint64_t packet_id) { return mix(salt + kMark, packet_id) >> 32; }
constexpr uint64_t loss(uint64_t seed, LinkId link, uint64_t packet_id) {
  return mix(seed, kLoss, link, packet_id) >> 32;
}

constexpr uint64_t threshold(double probability) { return static_cast<uint64_t>(probability * 0x1p32); }

}  // namespace slowlight::draws
