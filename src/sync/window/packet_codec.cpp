#include "sync/window/packet_codec.hpp"

#include <algorithm>
#include <bit>
#include <utility>

#include "base/prefetch.hpp"
#include "base/random.hpp"

namespace slowlight::window {
namespace {

// A packet's lead is 16 bits: its slot, and which groups of fields differ from the packet there. A record has
// all the leads first, since the tables lie in no cache and their misses should overlap.
constexpr uint16_t kSlotMask = 0x1fff;
constexpr uint16_t kNewFlow = 1 << 13;
constexpr uint16_t kNewShape = 1 << 14;
constexpr uint16_t kNewInlet = 1 << 15;

constexpr size_t kPacketBytesMax = 66;
constexpr size_t kExtensionBytesMax = 20;  // but for its head

static_assert(kHostBits + kNicBits + 24 <= 64);

uint64_t flow_of(const Packet& packet) {
  return (uint64_t{packet.flow} << kHostBits | host_of(packet.destination)) << kNicBits |
         packet.source.number;
}

// Most packets go between NICs of one index, and then the destination's takes no room.
uint64_t body_and_index_of(const Packet& packet) {
  return uint64_t{index_of(packet.source) ^ index_of(packet.destination)} << 32 | packet.body;
}

uint64_t shape_of(const Packet& packet) {
  return packet.bytes | uint64_t{packet.tos} << 16 | uint64_t{packet.flags} << 24;
}

// Returns the lead's bits. The time is left to the caller.
[[gnu::always_inline]] inline uint16_t encode_packet(const Packet& packet, Packet& last,
                                                     transport::FieldWriter& out) {
  uint16_t lead = 0;
  if (packet.source != last.source || packet.destination != last.destination || packet.flow != last.flow ||
      packet.body != last.body || packet.ttl != last.ttl) {
    lead |= kNewFlow;
    out.append(transport::bytes_of(flow_of(packet))).append(transport::bytes_of(packet.ttl));
    out.number(body_and_index_of(packet));
  }
  if (shape_of(packet) != shape_of(last)) {
    lead |= kNewShape;
    out.append(transport::bytes_of(packet.bytes))
        .append(transport::bytes_of(packet.tos))
        .append(transport::bytes_of(packet.flags));
  }
  if (packet.to != last.to) {
    lead |= kNewInlet;
    out.change(packet.to.element().number, last.to.element().number);
    out.number(packet.to.input());
  }
  if (packet.has(Packet::kBrief)) out.change(packet.brief, last.brief);
  out.change(packet.sequence, last.sequence);
  last = packet;
  return lead;
}

// Both copies are written field by field, since copying one would wait for its stores to land.
[[gnu::always_inline]] inline void decode_packet(uint16_t lead, transport::CompactReader& in, Packet& last,
                                                 Packet& packet) {
  if (lead & kNewFlow) {
    const auto flow = in.fixed<uint64_t>();
    const NicId source(flow % kNicsMax);
    last.source = packet.source = source;
    last.flow = packet.flow = flow >> (kHostBits + kNicBits);
    last.ttl = packet.ttl = in.fixed<uint8_t>();
    const uint64_t body_and_index = in.number();
    last.body = packet.body = body_and_index;
    last.destination = packet.destination =
        nic_of(HostId((flow >> kNicBits) % kHostsMax), index_of(source) ^ body_and_index >> 32);
  }
  if (lead & kNewShape) {
    last.bytes = packet.bytes = in.fixed<uint16_t>();
    last.tos = packet.tos = in.fixed<uint8_t>();
    last.flags = packet.flags = in.fixed<uint16_t>();
  }
  if (lead & kNewInlet) {
    last.to.element_number = packet.to.element_number = in.change(last.to.element_number);
    last.to.input_number = packet.to.input_number = in.number_below(UINT16_MAX + 1);
  }
  last.brief = packet.brief = last.has(Packet::kBrief) ? in.change(last.brief) : 0;
  last.sequence = packet.sequence = in.change(last.sequence);
}

}  // namespace

PacketCodec::PacketCodec(uint32_t partitions)
    : slots_(std::bit_floor(std::clamp(32768 / partitions, 32U, kSlotMask + 1U))) {}

void PacketCodec::encode(const Parcel& parcel, Cursor& at, size_t bytes, Bytes& out) {
  table_.resize(slots_);
  Entry* const table = table_.data();
  const auto slot_of = [mask = slots_ - 1](const Packet& packet) {
    return flow_of(packet) * kGoldenRatio >> 40 & mask;
  };
  std::span<const Packet> packets = std::span(parcel.packets).subspan(at.packet);
  size_t count = 0, bound = 0;
  for (size_t extension = at.extension; count < packets.size() && bound < bytes; ++count) {
    prefetch_line_to_write(&table[slot_of(packets[count])]);
    bound += kPacketBytesMax;
    if (packets[count].has(Packet::kExtended))
      bound += kExtensionBytesMax + parcel.extensions[extension++].head.size();
  }
  at.packet += count;
  transport::put_number(out, count);
  const size_t start = out.size(), lead_bytes = count * sizeof(uint16_t);
  out.resize(start + lead_bytes + bound + transport::FieldWriter::kSlackBytes);
  transport::FieldWriter leads(&out[start]), fields(&out[start + lead_bytes]);
  VirtualTime time = time_;
  for (const Packet& packet : packets.first(count)) {
    const size_t slot = slot_of(packet);
    leads.append(
        transport::bytes_of(static_cast<uint16_t>(slot | encode_packet(packet, table[slot], fields))));
    fields.change(to_ps(packet.time), to_ps(std::exchange(time, packet.time)));
    if (!packet.has(Packet::kExtended)) continue;
    const Extension& extension = parcel.extensions[at.extension++];
    fields.number(extension.head.size());
    fields.append(extension.head).number(extension.telemetry);
  }
  time_ = time;
  out.resize(fields.end() - out.data());
}

void PacketCodec::decode(transport::CompactReader& record, Parcel& parcel) {
  table_.resize(slots_);
  Entry* const table = table_.data();
  const size_t mask = slots_ - 1;
  transport::CompactReader in = record;  // in registers
  transport::CompactReader leads(in.take(in.number_below(UINT32_MAX) * sizeof(uint16_t)));
  for (auto ahead = leads; !ahead.empty();) prefetch_line_to_write(&table[ahead.fixed<uint16_t>() & mask]);
  VirtualTime time = time_;
  while (!leads.empty()) {
    const auto lead = leads.fixed<uint16_t>();
    Packet& packet = parcel.packets.emplace_back(table[lead & mask]);
    decode_packet(lead, in, table[lead & mask], packet);
    packet.time = time = time_from_ps(in.change(to_ps(time)));
    transport::CompactReader::require(time >= kTimeZero && time < kNever);
    if (!packet.has(Packet::kExtended)) continue;
    parcel.extensions.push_back({.head = Bytes(in.bytes()), .telemetry = static_cast<uint16_t>(in.number())});
  }
  time_ = time;
  record = in;
}

}  // namespace slowlight::window
