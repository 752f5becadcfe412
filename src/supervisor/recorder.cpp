#include "supervisor/recorder.hpp"

#include <xxhash.h>

#include "base/codec.hpp"

namespace slowlight::supervisor {
namespace {

// Enough to show which field of a header differs.
constexpr uint16_t kSendBytesStored = 128;

static_assert(std::has_unique_object_representations_v<PacketRecord>);

void append(Bytes& records, const PacketRecord& record, const char* body) {
  records.append(reinterpret_cast<const char*>(&record), sizeof record);
  if (body != nullptr) records.append(body, record.stored_bytes);
}

}  // namespace

RecordedPacket record_of(HostId host, const Sent& sent, Body parts) {
  const char* body = parts.joined(sent.bytes).data();
  const uint16_t stored = std::min(sent.bytes, kSendBytesStored);
  return {{sent.start, XXH3_64bits(body, sent.bytes), sent.sequence, host, sent.destination, sent.bytes,
           stored, PacketRecord::Direction::kSend, sent.tos, sent.ttl, sent.nic},
          Bytes(body, stored)};
}

std::vector<RecordedPacket> recorded_packets(const Segment& segment, HostId host) {
  std::vector<RecordedPacket> packets;
  const auto records = segment.measurements.find(PacketRecord::kKind);
  if (records == segment.measurements.end()) return packets;
  for (Decoder decoder(records->second); decoder.remaining() != 0;) {
    PacketRecord record;
    decoder.read(&record, sizeof record);
    Bytes stored(record.stored_bytes, '\0');
    decoder.read(stored.data(), stored.size());
    if (record.host == host) packets.push_back({record, std::move(stored)});
  }
  return packets;
}

Recorder::Recorder(const std::vector<HostId>& hosts) {
  for (const HostId host : hosts) records_[host] = {};
}

void Recorder::add(std::span<const Activation> batch, const HostPool& pool) {
  if (records_.empty()) return;
  for (const Activation& activation : batch) {
    const auto found = records_.find(activation.host);
    if (found == records_.end()) continue;
    for (const Delivery& arrival : activation.arrivals) {
      append(found->second,
             {arrival.time, 0, arrival.sequence, activation.host, arrival.source, arrival.bytes,
              arrival.body.head != nullptr ? arrival.bytes : uint16_t{0}, PacketRecord::Direction::kArrival,
              arrival.tos, arrival.ttl, arrival.nic},
             arrival.body.joined(arrival.bytes).data());
    }
    for (const Sent& sent : activation.departures) {
      const RecordedPacket packet = record_of(activation.host, sent, pool.body(activation.host, sent.body));
      append(found->second, packet, packet.stored.data());
    }
  }
}

void Recorder::close_epoch(Segment& segment) {
  for (auto& [host, records] : records_) {
    if (!records.empty()) segment.measurements[PacketRecord::kKind] += std::exchange(records, {});
  }
}

}  // namespace slowlight::supervisor
