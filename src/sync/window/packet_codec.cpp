#include "sync/window/packet_codec.hpp"

#include <algorithm>
#include <bit>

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

// It may lie in two cache lines.
void prefetch(const Packet& entry) {
  __builtin_prefetch(&entry.time, 1);
  __builtin_prefetch(&entry.brief, 1);
}

}  // namespace

PacketCodec::PacketCodec(uint32_t partitions)
    : slots_(std::bit_floor(std::clamp(32768 / partitions, 32U, kSlotMask + 1U))) {}

size_t PacketCodec::slot_of(const Packet& packet) const {
  return flow_of(packet) * kGoldenRatio >> 40 & (slots_ - 1);
}

uint16_t PacketCodec::encode(const Packet& packet, Bytes& record) {
  const uint64_t flow = flow_of(packet);
  const size_t slot = slot_of(packet);
  Packet& last = table_[slot];
  const bool is_new_flow = flow != flow_of(last) || packet.ttl != last.ttl || packet.body != last.body ||
                           packet.destination != last.destination;
  const uint16_t lead = slot | (is_new_flow ? kNewFlow : 0) |
                        (shape_of(packet) != shape_of(last) ? kNewShape : 0) |
                        (packet.to != last.to ? kNewInlet : 0);
  transport::Fields<kPacketBytesMax> out;
  if (lead & kNewFlow)
    transport::put_number(out.append(transport::bytes_of(flow)).append(transport::bytes_of(packet.ttl)),
                          body_and_index_of(packet));
  if (lead & kNewShape)
    out.append(transport::bytes_of(packet.bytes))
        .append(transport::bytes_of(packet.tos))
        .append(transport::bytes_of(packet.flags));
  if (lead & kNewInlet) {
    transport::put_change(out, packet.to.element().number, last.to.element().number);
    transport::put_number(out, packet.to.input());
  }
  if (packet.has(Packet::kBrief)) transport::put_change(out, packet.brief, last.brief);
  transport::put_change(out, packet.sequence, last.sequence);
  transport::put_change(out, to_ps(packet.time), to_ps(time_));
  record.append(out.view());
  time_ = packet.time;
  last = packet;
  return lead;
}

Packet PacketCodec::decode(uint16_t lead, transport::CompactReader& in) {
  Packet& packet = table_[lead & (slots_ - 1)];
  if (lead & kNewFlow) {
    const auto flow = in.fixed<uint64_t>();
    packet.source = NicId(flow % kNicsMax);
    packet.flow = flow >> (kHostBits + kNicBits);
    packet.ttl = in.fixed<uint8_t>();
    const uint64_t body_and_index = in.number();
    packet.body = body_and_index;
    packet.destination =
        nic_of(HostId((flow >> kNicBits) % kHostsMax), index_of(packet.source) ^ body_and_index >> 32);
  }
  if (lead & kNewShape) {
    packet.bytes = in.fixed<uint16_t>();
    packet.tos = in.fixed<uint8_t>();
    packet.flags = in.fixed<uint16_t>();
  }
  if (lead & kNewInlet) {
    const ElementId element(in.change(packet.to.element().number));
    packet.to = Inlet::of(element, in.number_below(UINT16_MAX + 1));
  }
  packet.brief = packet.has(Packet::kBrief) ? in.change(packet.brief) : 0;
  packet.sequence = in.change(packet.sequence);
  packet.time = time_ = time_from_ps(in.change(to_ps(time_)));
  transport::CompactReader::require(time_ >= kTimeZero && time_ < kNever);
  return packet;
}

void PacketCodec::encode(const Parcel& parcel, Cursor& at, size_t bytes, Bytes& out) {
  table_.resize(slots_);
  size_t count = 0;
  for (size_t bound = 0, extension = at.extension;
       at.packet + count < parcel.packets.size() && bound < bytes;) {
    const Packet& packet = parcel.packets[at.packet + count++];
    prefetch(table_[slot_of(packet)]);
    bound +=
        kPacketBytesMax + (packet.has(Packet::kExtended) ? parcel.extensions[extension++].head.size() : 0);
  }
  transport::put_number(out, count);
  const size_t leads = out.size();
  out.append(count * sizeof(uint16_t), '\0');
  for (size_t i = 0; i < count; ++i) {
    const Packet& packet = parcel.packets[at.packet++];
    const uint16_t lead = encode(packet, out);
    std::memcpy(&out[leads + i * sizeof lead], &lead, sizeof lead);
    if (!packet.has(Packet::kExtended)) continue;
    const Extension& extension = parcel.extensions[at.extension++];
    transport::put_bytes(out, extension.head);
    transport::put_number(out, extension.telemetry);
  }
}

void PacketCodec::decode(transport::CompactReader& in, Parcel& parcel) {
  table_.resize(slots_);
  transport::CompactReader leads(in.take(in.number_below(UINT32_MAX) * sizeof(uint16_t)));
  for (auto ahead = leads; !ahead.empty();) prefetch(table_[ahead.fixed<uint16_t>() & (slots_ - 1)]);
  while (!leads.empty()) {
    if (!parcel.packets.emplace_back(decode(leads.fixed<uint16_t>(), in)).has(Packet::kExtended)) continue;
    parcel.extensions.push_back({.head = Bytes(in.bytes()), .telemetry = static_cast<uint16_t>(in.number())});
  }
}

}  // namespace slowlight::window
