// Reads the segments of earlier models: format 1 up to model 5, 2 up to model 10, and 3 of model 14.
#pragma once

#include "results/records.hpp"

namespace slowlight::earlier {

// As unpack_segment(), for one that any release may have stored. The records are today's.
Segment unpack_any_segment(ByteView bytes);

// Adds today's records for the stalls of a whole epoch of model 7 or earlier. Those counted a pause once it
// was a millisecond old, or with no packet on any link.
void restate_stalls(Segment& epoch);

}  // namespace slowlight::earlier
