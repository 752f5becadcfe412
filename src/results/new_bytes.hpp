// What players append to new_bytes.csv, and the goodput that follows.
//
// A player knows which bytes are new, but only when it read them. Its stack knows when bytes came, but not
// which were new. So a report counts in its own interval, up to what came there from the same ports, and the
// rest in the intervals before. The sums are then the player's, and no interval shows more than the link
// carried.
//
// A report that may lack its end leaves its host's last intervals unknown. The flows tell when it does.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "results/measurements.hpp"
#include "results/output.hpp"
#include "traffic/disk_lists.hpp"

namespace slowlight {

// A row whose time is a multiple of this may hold the sum of so long.
inline constexpr int64_t kNewBytesStepNs = 1000;

struct ReportRules {
  VirtualTime last = kNever;  // later reports count for nothing
  int64_t step_ns = kNewBytesStepNs;
};

class NewBytes {
 public:
  // A draft has only some intervals, so it doubts no report for bytes that it cannot place.
  // A player may hold reports back until it ends. It makes them in order, so in a run that is cut short only
  // the intervals before its host's newest report are known.
  enum Extent : uint8_t { kCutShort, kWhole, kDraft };

  NewBytes(const OutputContext& context, ReportRules rules, Extent extent = kCutShort)
      : context_(context), rules_(rules), extent_(extent) {}

  void note_complete() { extent_ = kWhole; }

  // Once the run has ended, before settle().
  void check_ends(VirtualTime end);

  // The epoch's, with the players' reports. In the order of their keys those follow all else of their
  // interval and hosts. Some may lie beyond the window.
  std::vector<GoodputSample> samples_in(const Segment& records);

  // Takes samples and reports in the order of their keys. Shows `write` the samples in that order, where each
  // that awaited a report has its new bytes, or else is unknown.
  void settle(const DiskLists<GoodputSample>& sorted, const std::function<void(const GoodputSample&)>& write);

  const std::optional<std::string>& warning() const { return warning_; }

 private:
  struct Host {
    VirtualTime newest;  // interval with a report
    VirtualTime last_row, last_arrival;
    std::map<HostId, VirtualTime> awaits_until;  // by sender: the end of its datagrams that need a report
    Bytes unfinished_row;
    uint64_t reported = 0, in_streams = 0;  // over the whole run
    bool has_rows = false;                  // in its file, where they may come late
    bool has_ring = false;                  // where they cannot
    bool lacks_end = false;
  };

  std::optional<GoodputSample> read_row(HostId host, std::string_view row);
  void distrust(HostId host, std::string_view reason);

  const OutputContext& context_;
  ReportRules rules_;
  Extent extent_;
  std::map<HostId, Host> hosts_;  // that are measured
  std::vector<bool> is_done_;     // by flow
  std::set<HostId> distrusted_;
  std::optional<std::string> warning_;  // of the first of those
};

}  // namespace slowlight
