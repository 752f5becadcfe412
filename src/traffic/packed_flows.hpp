// Flows and their waits in a few bytes each, as the coordinator sorts them by host and sends them.
#pragma once

#include "base/bytes.hpp"
#include "traffic/flow.hpp"

namespace slowlight {

void pack_flow(Bytes& packed, const Flow& flow);
void pack_waits(Bytes& packed, FlowId flow, const Waits& waits);

// Both take from the front, and throw DecodeError if it ends early.
Flow take_flow(ByteView& packed);
void take_waits(ByteView& packed, FlowId flow, Waits& waits);

}  // namespace slowlight
