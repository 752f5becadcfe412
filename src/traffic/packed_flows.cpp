#include "traffic/packed_flows.hpp"

#include "base/codec.hpp"
#include "base/varint.hpp"

namespace slowlight {
namespace {

[[gnu::always_inline]] inline uint64_t take_packed(ByteView& packed) {
  const auto next_byte = [&] {
    if (packed.empty()) throw DecodeError("a list of flows ends early");
    const char byte = packed.front();
    packed.remove_prefix(1);
    return byte;
  };
  return take_varint(next_byte).value_or(0);
}

// A string checks its room, and stores its length, for every byte.
[[gnu::flatten]] void put_packed(Bytes& packed, auto... numbers) {
  struct Cursor {
    char* end;
    void push_back(char byte) { *end++ = byte; }
  };
  char bytes[10 * sizeof...(numbers)];
  Cursor out{bytes};
  (put_number(out, numbers), ...);
  packed.append(bytes, out.end - bytes);
}

}  // namespace

void pack_flow(Bytes& packed, const Flow& flow) {
  put_packed(packed, flow.id, flow.src.number, flow.dst.number,
             static_cast<uint32_t>(flow.kind) << 2 | static_cast<uint32_t>(flow.origin), flow.bytes,
             to_ns(flow.start));
  if (flow.origin != FlowOrigin::kFile) put_packed(packed, FlowId{flow.after + 1}, flow.position);
}

Flow take_flow(ByteView& packed) {
  Flow flow;
  flow.id = take_packed(packed);
  flow.src = NicId{take_packed(packed)};
  flow.dst = NicId{take_packed(packed)};
  const uint64_t kind_and_origin = take_packed(packed);
  flow.kind = static_cast<FlowClass>(kind_and_origin >> 2);
  flow.origin = static_cast<FlowOrigin>(kind_and_origin & 3);
  flow.bytes = take_packed(packed);
  flow.start = time_from_ns(static_cast<int64_t>(take_packed(packed)));
  if (flow.origin == FlowOrigin::kFile) return flow;
  flow.after = take_packed(packed) - 1;
  flow.position = take_packed(packed);
  return flow;
}

void pack_waits(Bytes& packed, FlowId flow, const Waits& waits) {
  const bool has_more = waits.delay != 0ns || waits.enough != 0 || waits.has_timing();
  put_packed(packed, 2 * waits.after.size() + (has_more ? 1 : 0));
  for (const FlowId awaited : waits.after) put_packed(packed, flow - awaited);
  if (!has_more) return;
  put_packed(packed, to_ps(waits.delay),
             uint64_t{waits.enough} << 2 | (waits.span ? 2 : 0) | (waits.leads.empty() ? 0 : 1));
  if (waits.span) put_packed(packed, to_ps(*waits.span));
  for (const Duration lead : waits.leads) put_packed(packed, to_ps(lead));
}

void take_waits(ByteView& packed, FlowId flow, Waits& waits) {
  waits.clear();
  const uint64_t head = take_packed(packed);
  while (waits.after.size() < head / 2) waits.after.push_back(flow - take_packed(packed));
  if (head % 2 == 0) return;
  waits.delay = Duration(take_packed(packed));
  const uint64_t more = take_packed(packed);
  waits.enough = more >> 2;
  if (more & 2) waits.span = Duration(take_packed(packed));
  while ((more & 1) && waits.leads.size() < waits.after.size()) waits.leads.emplace_back(take_packed(packed));
}

}  // namespace slowlight
