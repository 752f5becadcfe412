// Flows, computations and their waits in a few bytes each, as the coordinator sorts them by host and sends
// them.
#pragma once

#include "base/bytes.hpp"
#include "traffic/flow.hpp"

namespace slowlight {

struct NumberedComputation {
  uint32_t number = 0;
  Computation computation;
};

void pack_flow(Bytes& packed, const Flow& flow);
void pack_computation(Bytes& packed, const NumberedComputation& numbered);
void pack_waits(Bytes& packed, const Waits& waits);

bool starts_with_computation(ByteView packed);  // rather than a flow

// These take from the front, and throw DecodeError if it ends early.
Flow take_flow(ByteView& packed);
NumberedComputation take_computation(ByteView& packed);
void take_waits(ByteView& packed, Waits& waits);

}  // namespace slowlight
