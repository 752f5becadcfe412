#include "sync/window/packet_codec.hpp"

#include <algorithm>
#include <bit>
#include <utility>

#include "base/prefetch.hpp"
#include "base/random.hpp"

// A record is: the count of packets; a lead of one byte for each; the slot of each that has another than the
// packet before it; and their fields. The slots come first since the tables lie in no cache, and their misses
// should overlap.
//
// Most packets differ from their flow's last only in three *steps*: of time, sequence and brief word. Their
// widths are in the lead, so they are written and read as one word, without a branch.

namespace slowlight::window {
namespace {

using transport::fold;
using transport::unfold;

constexpr uint32_t kSlotsMax = 1 << 13;
constexpr size_t kPacketsMax = 512;  // in a record

// A lead's low four bits choose the widths.
enum Lead : uint8_t { kWidths = 15, kOtherSlot = 16, kNewInlet = 32, kNewTos = 64, kRare = 128 };
enum Rare : uint8_t { kNewFlow = 1, kNewShape = 2, kWideSteps = 4 };

// In bits, from the lowest. Without any for the time, a packet follows the last as that did the one before
// it.
constexpr std::array<uint8_t, 4> kSequenceBits{4, 8, 8, 16}, kBriefBits{4, 0, 8, 16}, kGapBits{0, 16, 24, 32};

struct Widths {
  uint32_t sequence_mask, brief_mask, gap_mask;
  uint8_t brief_at, gap_at, bytes;
};

constexpr std::array<Widths, kWidths + 1> kWidthsByLead = [] {
  std::array<Widths, kWidths + 1> all{};
  const auto mask = [](int bits) { return static_cast<uint32_t>((uint64_t{1} << bits) - 1); };
  for (size_t lead = 0; lead < all.size(); ++lead) {
    const uint8_t sequence = kSequenceBits[lead % 4], brief = kBriefBits[lead % 4], gap = kGapBits[lead / 4];
    const uint8_t both = sequence + brief, bytes = (both + gap) / 8;
    all[lead] = {mask(sequence), mask(brief), mask(gap), sequence, both, bytes};
  }
  return all;
}();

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

// Each is zero if the packets are alike in it.
uint32_t flow_difference(const Packet& a, const Packet& b) {
  return (a.source.number ^ b.source.number) | (a.destination.number ^ b.destination.number) |
         (a.body ^ b.body) | (a.flow ^ b.flow) | (a.ttl ^ b.ttl);
}
uint32_t shape_difference(const Packet& a, const Packet& b) {
  return (a.bytes ^ b.bytes) | (a.flags ^ b.flags);
}

[[gnu::always_inline]] inline void encode_rare(uint8_t rare, const Packet& packet, Packet& last,
                                               transport::FieldWriter& out) {
  out.append(transport::bytes_of(rare));
  if (rare & kNewFlow) {
    out.append(transport::bytes_of(flow_of(packet))).append(transport::bytes_of(packet.ttl));
    out.number(body_and_index_of(packet));
  }
  if (rare & kNewShape)
    out.append(transport::bytes_of(packet.bytes)).append(transport::bytes_of(packet.flags));
  if (rare & kWideSteps) {
    out.change(packet.sequence, last.sequence);
    out.change(packet.brief, last.brief);
  }
}

// Returns its flags.
[[gnu::always_inline]] inline uint8_t decode_rare(transport::CompactReader& in, Packet& last) {
  const auto rare = in.fixed<uint8_t>();
  if (rare & kNewFlow) {
    const auto flow = in.fixed<uint64_t>();
    last.source = NicId(flow % kNicsMax);
    last.flow = flow >> (kHostBits + kNicBits);
    last.ttl = in.fixed<uint8_t>();
    const uint64_t body_and_index = in.number();
    last.body = body_and_index;
    last.destination =
        nic_of(HostId((flow >> kNicBits) % kHostsMax), index_of(last.source) ^ body_and_index >> 32);
  }
  if (rare & kNewShape) {
    last.bytes = in.fixed<uint16_t>();
    last.flags = in.fixed<uint16_t>();
  }
  if (rare & kWideSteps) {
    last.sequence = in.change(last.sequence);
    last.brief = in.change(last.brief);
  }
  return rare;
}

// Returns the lead, but for kOtherSlot.
[[gnu::always_inline]] inline uint8_t encode_packet(const Packet& packet, Packet& last, auto& trail,
                                                    transport::FieldWriter& out) {
  const uint64_t time_ps = to_ps(packet.time), gap_ps = time_ps - std::exchange(trail.time_ps, time_ps);
  uint64_t gap = fold(gap_ps), sequence = fold(uint64_t{packet.sequence} - last.sequence),
           brief = fold(packet.brief - last.brief);
  uint8_t lead = 0;
  const uint64_t wide = (sequence | brief) >> kSequenceBits[3] | gap >> kGapBits[3];
  const uint32_t flow = flow_difference(packet, last), shape = shape_difference(packet, last);
  if ((wide | flow | shape) != 0) [[unlikely]] {
    lead = kRare;
    encode_rare((flow != 0) * kNewFlow | (shape != 0) * kNewShape | (wide != 0) * kWideSteps, packet, last,
                out);
    if (wide != 0) {
      out.number(gap);
      trail.gap_ps = gap_ps;
      sequence = brief = gap = 0;
    }
    const Packet before = std::exchange(last, packet);
    last.tos = before.tos;
    last.to = before.to;
  }
  if (packet.tos != last.tos) {
    lead |= kNewTos;
    out.append(transport::bytes_of(last.tos = packet.tos));
  }
  if (packet.to != last.to) {
    lead |= kNewInlet;
    out.change(packet.to.element_number, trail.element);
    out.number(packet.to.input());
    last.to = packet.to;
  }
  trail.element = packet.to.element_number;
  last.sequence = packet.sequence;
  last.brief = packet.brief;

  // The narrowest steps only rise, so they need no sign.
  const bool is_narrowest = ((sequence | brief) & ~uint64_t{30}) == 0;
  const unsigned pair = !is_narrowest * (1 + ((sequence >> kSequenceBits[1] | brief) != 0) +
                                         ((sequence | brief) >> kSequenceBits[2] != 0));
  const unsigned time = (std::exchange(trail.gap_ps, gap_ps) != gap_ps) *
                        (1 + (gap >> kGapBits[1] != 0) + (gap >> kGapBits[2] != 0));
  const Widths& widths = kWidthsByLead[4 * time + pair];
  out.word((sequence | brief << widths.brief_at) >> is_narrowest | gap << widths.gap_at, widths.bytes);
  return lead | (4 * time + pair);
}

// `last` is copied before its steps are written, or the copy would wait for those stores to land.
[[gnu::always_inline]] inline void decode_packet(uint8_t lead, transport::CompactReader& in, Packet& last,
                                                 auto& trail, Packet& packet) {
  if ((lead & kRare) != 0 && (decode_rare(in, last) & kWideSteps) != 0) [[unlikely]]
    trail.gap_ps = in.change(0);
  packet = last;
  if (lead & kNewTos) last.tos = packet.tos = in.fixed<uint8_t>();
  uint32_t element = packet.to.element_number;
  if (lead & kNewInlet) {
    last.to.element_number = packet.to.element_number = element = in.change(trail.element);
    last.to.input_number = packet.to.input_number = in.number_below(UINT16_MAX + 1);
  }
  trail.element = element;
  const Widths& widths = kWidthsByLead[lead & kWidths];
  const uint64_t word = in.word(widths.bytes);
  const bool is_narrowest = lead % 4 == 0;
  last.sequence = packet.sequence = last.sequence + unfold((word & widths.sequence_mask) << is_narrowest);
  last.brief = packet.brief =
      last.brief + unfold((word >> widths.brief_at & widths.brief_mask) << is_narrowest);
  const uint64_t keeps_gap = -uint64_t{widths.gap_mask == 0};
  trail.gap_ps = (trail.gap_ps & keeps_gap) | unfold(word >> widths.gap_at & widths.gap_mask);
  trail.time_ps += trail.gap_ps;
  transport::CompactReader::require(trail.time_ps < static_cast<uint64_t>(to_ps(kNever)));
  packet.time = time_from_ps(trail.time_ps);
}

}  // namespace

PacketCodec::PacketCodec(uint32_t partitions)
    : slots_(std::bit_floor(std::clamp(32768 / partitions, 32U, kSlotsMax))) {}

void PacketCodec::encode(const Parcel& parcel, Cursor& at, size_t bytes, Bytes& out) {
  table_.resize(slots_);
  Entry* const table = table_.data();
  const std::span<const Packet> packets = std::span(parcel.packets).subspan(at.packet);
  std::array<uint16_t, kPacketsMax> slots;
  size_t count = 0, bound = 0;
  for (size_t extension = at.extension; count < std::min(packets.size(), kPacketsMax) && bound < bytes;
       ++count) {
    slots[count] = flow_of(packets[count]) * kGoldenRatio >> 40 & (slots_ - 1);
    prefetch_line_to_write(&table[slots[count]]);
    bound += kPacketBytesMax;
    if (packets[count].has(Packet::kExtended))
      bound += kExtensionBytesMax + parcel.extensions[extension++].head.size();
  }
  at.packet += count;
  transport::put_number(out, count);
  thread_local Bytes room;
  if (room.size() < bound + transport::FieldWriter::kSlackBytes) room.resize(2 * bound);
  char* const leads = room.data();
  transport::FieldWriter fields(leads + count);
  Trail trail = trail_;  // in registers
  for (size_t i = 0; i < count; ++i) {
    const bool is_other = std::exchange(trail.slot, slots[i]) != slots[i];
    leads[i] = static_cast<char>(is_other * kOtherSlot);
    fields.word(slots[i], is_other * sizeof(uint16_t));
  }
  for (size_t i = 0; i < count; ++i) {
    leads[i] |= encode_packet(packets[i], table[slots[i]], trail, fields);
    if (!packets[i].has(Packet::kExtended)) continue;
    const Extension& extension = parcel.extensions[at.extension++];
    fields.number(extension.head.size());
    fields.append(extension.head).number(extension.telemetry);
  }
  trail_ = trail;
  out.append(leads, fields.end() - leads);
}

void PacketCodec::decode(transport::CompactReader& record, Parcel& parcel) {
  table_.resize(slots_);
  Entry* const table = table_.data();
  transport::CompactReader in = record;  // in registers
  Trail trail = trail_;
  const ByteView leads = in.take(in.number_below(kPacketsMax + 1));
  std::array<uint16_t, kPacketsMax> slots;
  for (size_t i = 0; i < leads.size(); ++i) {
    const bool is_other = (leads[i] & kOtherSlot) != 0;
    const uint16_t named = in.word(is_other * sizeof(uint16_t)) & (slots_ - 1);
    slots[i] = trail.slot ^= (trail.slot ^ named) & -uint16_t{is_other};
    prefetch_line_to_write(&table[trail.slot]);
  }
  for (size_t i = 0; i < leads.size(); ++i) {
    Packet& packet = parcel.packets.emplace_back();
    decode_packet(leads[i], in, table[slots[i]], trail, packet);
    if (!packet.has(Packet::kExtended)) continue;
    parcel.extensions.push_back({.head = Bytes(in.bytes()), .telemetry = static_cast<uint16_t>(in.number())});
  }
  trail_ = trail;
  record = in;
}

}  // namespace slowlight::window
