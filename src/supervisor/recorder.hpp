// Records all that reaches the hosts of `trace.arrivals`, and what they send, for `slowlight replay`.
// A host is a function of its arrivals, so nothing else is needed to run it again by itself.
#pragma once

#include <map>

#include "supervisor/host_pool.hpp"

namespace slowlight::supervisor {

// In Segment::measurements, each followed by its stored bytes. One host's arrivals are in order, as are its
// sends.
struct PacketRecord {
  static constexpr const char* kKind = "replay 2";
  enum class Direction : uint16_t { kArrival, kSend };

  VirtualTime time;   // an arrival's last bit, or a send's first
  uint64_t hash = 0;  // of a send's bytes, of which only the first are stored
  uint32_t sequence = 0;
  HostId host = 0;
  NicId peer = 0;
  uint16_t bytes = 0;
  uint16_t stored_bytes = 0;
  Direction direction{};
  uint8_t tos = 0;
  uint8_t ttl = 0;
  uint32_t nic = 0;  // the index of the host's own
};

struct RecordedPacket : PacketRecord {
  Bytes stored;
};

RecordedPacket record_of(HostId host, const Sent& sent, Body parts);

// Throws DecodeError.
std::vector<RecordedPacket> recorded_packets(const Segment& segment, HostId host);

class Recorder {
 public:
  explicit Recorder(const std::vector<HostId>& hosts);

  // Once the batch has run. Threads may call it at once, for different hosts.
  void add(std::span<const Activation> batch, const HostPool& pool);

  void close_epoch(Segment& segment);

 private:
  std::map<HostId, Bytes> records_;
};

}  // namespace slowlight::supervisor
