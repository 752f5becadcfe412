// What a host tells its worker of its goodput. See nic/goodput.hpp. Usable without libc.
#pragma once

#include <cstdint>

#include "base/ids.hpp"
#include "base/period.hpp"

namespace slowlight::contract {

// The share of a packet's `bytes` that falls in `part`, if they pass evenly during `whole`. Adjoining parts
// add up exactly.
inline uint64_t share_during(Period part, Period whole, uint32_t bytes) {
  const auto passed_by = [&](VirtualTime time) {
    return static_cast<uint64_t>(__uint128_t{bytes} * to_ps(time - whole.from) / to_ps(whole.length()));
  };
  part = part.within(whole);
  if (!part.is_empty() && part.length() == whole.length()) return bytes;
  return part.is_empty() ? 0 : passed_by(part.to) - passed_by(part.from);
}

struct GoodputWatch {
  Period load;          // the measured part of the LoadPeriod
  Period window;        // of goodput.csv
  Duration interval{};  // zero if the host is not in that table

  // Shows `visit` the start of each of the table's intervals that has some of a packet's bytes, and how many.
  void for_each_share(Period whole, uint32_t bytes, const auto& visit) const {
    if (interval == Duration{}) return;
    for (Period rest = whole.within(window); !rest.is_empty();) {
      const VirtualTime start = rest.from - (rest.from - kTimeZero) % interval, end = start + interval;
      if (const uint64_t share = share_during(rest.within({start, end}), whole, bytes)) visit(start, share);
      rest.from = end;
    }
  }
};

// Since the last pause, and so no more than a host can hold.
struct GoodputTotals {
  uint32_t stream_bytes = 0;       // that a protocol of the stack has freed of repeats
  uint32_t opaque_bytes = 0;       // that may hold a program's or a module's own headers and repeats
  uint32_t load_bytes = 0;         // of both, in the load's period
  uint32_t stream_load_bytes = 0;  // of those
};

// Who knows how many of a row's bytes are new. Stored.
enum class GoodputBasis : uint8_t {
  kStack,         // all count
  kAwaitsReport,  // they are for a player, which tells
  kUnknown,       // they are for a player, which does not
  kReport,        // this is what a player has told. No host says so.
};

// With its receiver, a flow of goodput.csv.
struct FlowKey {
  NicId source;  // the first of its host, since that table goes by hosts
  uint16_t source_port = 0, destination_port = 0;
  uint8_t protocol = 0;
  GoodputBasis basis{};

  bool operator==(const FlowKey&) const = default;
};

struct Receipt {
  VirtualTime start;  // of the interval
  uint64_t bytes;
  FlowKey flow;
};

}  // namespace slowlight::contract
