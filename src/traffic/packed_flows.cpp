#include "traffic/packed_flows.hpp"

#include <utility>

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
  put_packed(packed, 2 * uint64_t{flow.id}, flow.src.number, flow.dst.number,
             static_cast<uint32_t>(flow.kind) << 2 | static_cast<uint32_t>(flow.origin), flow.bytes,
             to_ns(flow.start));
  if (flow.origin != FlowOrigin::kFile) put_packed(packed, FlowId{flow.after + 1}, flow.position);
}

Flow take_flow(ByteView& packed) {
  Flow flow;
  flow.id = take_packed(packed) / 2;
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

void pack_waits(Bytes& packed, const Waits& waits) {
  const bool has_more = waits.delay != 0ns || waits.enough != 0 || !waits.computations.empty();
  put_packed(packed, 2 * waits.after.size() + (has_more ? 1 : 0));
  for (FlowId last = 0; const FlowId awaited : waits.after)
    put_packed(packed, awaited - std::exchange(last, awaited));
  if (!has_more) return;
  put_packed(packed, to_ps(waits.delay), waits.enough, waits.computations.size());
  for (const ComputationTime time : waits.computations) put_packed(packed, time.code);
}

void take_waits(ByteView& packed, Waits& waits) {
  waits.clear();
  const uint64_t head = take_packed(packed);
  for (FlowId last = 0; waits.after.size() < head / 2;) waits.after.push_back(last += take_packed(packed));
  if (head % 2 == 0) return;
  waits.delay = Duration(take_packed(packed));
  waits.enough = take_packed(packed);
  for (uint64_t left = take_packed(packed); left > 0; --left)
    waits.computations.push_back({static_cast<uint32_t>(take_packed(packed))});
}

void pack_computation(Bytes& packed, const NumberedComputation& numbered) {
  const auto& [number, computation] = numbered;
  put_packed(packed, 2 * uint64_t{number} + 1, computation.nic.number, uint32_t{computation.processor + 1},
             computation.ends_job);
}

bool starts_with_computation(ByteView packed) { return !packed.empty() && packed.front() % 2 != 0; }

NumberedComputation take_computation(ByteView& packed) {
  NumberedComputation taken{static_cast<uint32_t>(take_packed(packed) / 2)};
  taken.computation.nic = NicId{take_packed(packed)};
  taken.computation.processor = take_packed(packed) - 1;
  taken.computation.ends_job = take_packed(packed);
  return taken;
}

}  // namespace slowlight
