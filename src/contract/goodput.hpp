// What a host tells its worker of its goodput. See nic/goodput.hpp. Usable without libc.
#pragma once

#include <bit>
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

  // A player may report bytes long after they came, and only what came meanwhile tells when. So its datagrams
  // and reports are followed beyond the window, in intervals that grow to an eighth of the time since.
  VirtualTime start_for_reports(VirtualTime time) const {
    if (time < window.to) return time - (time - kTimeZero) % interval;
    const auto passed = static_cast<uint64_t>((time - window.to) / interval);
    const auto coarse = std::bit_width(passed >> 4);
    return window.to + interval * static_cast<int64_t>(passed >> coarse << coarse);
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
  kUnknown,       // nobody tells
  kReport,        // this is what a player has told
  kLateIn,        // from here on they are in no row: see LateLoadSample
  kLateOut,
  kToReporter,  // see ReporterLoadSample
  kReadByReporter,
};

// With its receiver, a flow of goodput.csv.
struct FlowKey {
  NicId source;  // the first of its host, since that table goes by hosts
  uint16_t source_port = 0, destination_port = 0;
  uint8_t protocol = 0;
  GoodputBasis basis{};

  bool operator==(const FlowKey&) const = default;
};

// Where a player may count its new bytes, as guests/common/reports.cpp does, instead of writing rows.
struct NewBytesRing {
  static constexpr uint32_t kRequest = 0x534c;  // of ioctl, on new_bytes.csv
  static constexpr uint32_t kRows = 32;

  struct Row {
    int64_t time_ns;
    uint32_t source;
    uint16_t source_port, destination_port;
    uint64_t bytes;
  };

  uint64_t count;  // since it was named
  Row rows[kRows];
};

// With a start of kNever it is in no interval: a report from before the window, or else a part of the load
// that no report will tell. See OpaqueLoadSample and LateLoadSample.
struct Receipt {
  VirtualTime start;  // of the interval
  uint64_t bytes;
  FlowKey flow;
};

}  // namespace slowlight::contract
