#include "traffic/flow_lists.hpp"

#include <array>
#include <bit>
#include <cstring>

#include "base/check.hpp"

namespace slowlight {
namespace {

enum Field : uint8_t { kId, kBack, kPeer, kEnds, kClass, kPosition, kBytes, kStartNs, kFields };
using Fields = std::array<uint64_t, kFields>;

constexpr size_t kPieceLines = 10;  // of the cache, in a usual one

// So that one load of a word has all of a field.
constexpr int kFieldBitsMax = 56;

// It is followed by its flows, each with its fields' excess over `least`.
struct [[gnu::may_alias]] PieceHead {
  Fields least;
  std::array<uint8_t, kFields> bits;
  uint64_t flow_bits;
};

uint64_t bits_from(const char* piece, uint64_t first) {
  uint64_t word = 0;
  std::memcpy(&word, piece + sizeof(PieceHead) + first / 8, sizeof word);
  return word >> first % 8;
}

[[gnu::always_inline]] inline Fields fields_of(HostId host, const ListedFlow& listed) {
  const Flow& flow = listed.flow;
  const bool sends = host_of(flow.src) == host;
  return {flow.id,
          flow.after == kNoFlow ? 0 : FlowId{flow.id - flow.after},
          host_of(flow.src) ^ host_of(flow.dst) ^ host,
          (index_of(flow.src) * kHostNicsMax + index_of(flow.dst)) * 2 + sends,
          (static_cast<uint64_t>(flow.kind) * 4 + static_cast<uint64_t>(flow.origin)) * 2 + listed.waits,
          flow.position,
          flow.bytes,
          static_cast<uint64_t>(to_ns(flow.start))};
}

// Field by field, since a copy of a whole one that has just been made would stall.
[[gnu::always_inline]] inline void set_flow(ListedFlow& listed, HostId host, const auto& field) {
  const uint64_t id = field(kId), back = field(kBack), ends = field(kEnds), kind = field(kClass);
  const auto peer = static_cast<uint32_t>(field(kPeer));
  const uint32_t swap = (host ^ peer) * (ends % 2);  // without a branch, which no CPU could foresee
  Flow& flow = listed.flow;
  flow.id = id;
  flow.after = back == 0 ? kNoFlow : id - back;
  flow.src = nic_of(HostId{peer ^ swap}, ends / 2 / kHostNicsMax);
  flow.dst = nic_of(HostId{host ^ swap}, ends / 2 % kHostNicsMax);
  flow.kind = static_cast<FlowClass>(kind / 8);
  flow.origin = static_cast<FlowOrigin>(kind / 2 % 4);
  flow.position = field(kPosition);
  flow.bytes = field(kBytes);
  flow.start = time_from_ns(static_cast<int64_t>(field(kStartNs)));
  listed.waits = kind % 2 != 0;
}

void unpack(const char* piece, HostId host, size_t first_row, std::span<ListedFlow> flows) {
  const PieceHead head = *reinterpret_cast<const PieceHead*>(piece);
  Fields places{}, masks{};
  for (size_t field = 0, place = 0; field < kFields; place += head.bits[field++]) {
    places[field] = place;
    masks[field] = (uint64_t{1} << head.bits[field]) - 1;
  }
  uint64_t row = first_row * head.flow_bits;
  for (ListedFlow& flow : flows) {
    set_flow(
        flow, host, [&](Field field) __attribute__((always_inline)) {
          return head.least[field] +
                 (masks[field] == 0 ? 0 : bits_from(piece, row + places[field]) & masks[field]);
        });
    row += head.flow_bits;
  }
}

}  // namespace

void FlowLists::store_tail(HostId host) {
  List& list = lists_[host];
  const size_t count = list.tail.size();
  std::array<Fields, kPieceFlows> flows;
  for (size_t row = 0; row < count; ++row) flows[row] = fields_of(host, list.tail[row]);
  std::array<uint64_t, sizeof(PieceHead) / 8 + kPieceFlows * kFields + 1> piece;
  std::memset(piece.data(), 0, sizeof(PieceHead));
  auto& head = *reinterpret_cast<PieceHead*>(piece.data());
  std::array<uint8_t, kFields> varying{};
  size_t varying_count = 0;
  for (uint8_t field = 0; field < kFields; ++field) {
    uint64_t least = UINT64_MAX, most = 0;
    for (size_t row = 0; row < count; ++row) {
      least = std::min(least, flows[row][field]);
      most = std::max(most, flows[row][field]);
    }
    head.least[field] = least;
    head.bits[field] = std::bit_width(most - least);
    head.flow_bits += head.bits[field];
    CHECK(head.bits[field] <= kFieldBitsMax);
    if (least != most) varying[varying_count++] = field;
  }
  char* out = reinterpret_cast<char*>(piece.data()) + sizeof head;
  uint64_t filling = 0, filled = 0;  // bits, less than a byte's between two fields
  for (size_t row = 0; row < count; ++row) {
    for (const uint8_t field : std::span(varying).first(varying_count)) {
      filling |= (flows[row][field] - head.least[field]) << filled;
      std::memcpy(out, &filling, sizeof filling);
      filled += head.bits[field];
      out += filled / 8;
      filling >>= filled & ~7;
      filled %= 8;
    }
  }
  const size_t words = (count * head.flow_bits + 63) / 64;
  std::memcpy(out, &filling, sizeof filling);
  list.pieces.push_back(file_.append({reinterpret_cast<char*>(piece.data()), sizeof head + 8 * words}));
  list.tail.clear();
}

void FlowLists::seal() {
  for (HostId host = 0; host < lists_.size(); ++host) {
    if (!lists_[host].tail.empty()) store_tail(host);
    lists_[host].tail = std::vector<ListedFlow>();
  }
  file_.append(Bytes(sizeof(uint64_t), '\0'));  // for the load of the last field
  file_.seal();
}

ListedFlow FlowLists::at(HostId host, size_t position) const {
  ListedFlow flow;
  unpack(piece_of(host, position), host, position % kPieceFlows, {&flow, 1});
  return flow;
}

std::span<ListedFlow> FlowLists::piece_from(HostId host, size_t position,
                                            std::span<ListedFlow, kPieceFlows> room) const {
  const auto flows = room.first(std::min(kPieceFlows - position % kPieceFlows, size(host) - position));
  if (position + kPieceFlows < size(host)) {  // Other hosts' pieces lie between, so no CPU foresees the next.
    for (size_t line = 0; line < kPieceLines; ++line)
      __builtin_prefetch(piece_of(host, position + kPieceFlows) + 64 * line);
  }
  unpack(piece_of(host, position), host, position % kPieceFlows, flows);
  return flows;
}

FlowId FlowLists::id_at(HostId host, size_t position) const {
  const char* const piece = piece_of(host, position);
  const auto& head = *reinterpret_cast<const PieceHead*>(piece);
  const uint64_t mask = (uint64_t{1} << head.bits[kId]) - 1;
  return head.least[kId] + (bits_from(piece, position % kPieceFlows * head.flow_bits) & mask);
}

}  // namespace slowlight
