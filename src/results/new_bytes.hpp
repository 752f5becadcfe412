// What players append to new_bytes.csv, and the goodput that follows.
//
// A player knows which bytes are new, but only when it read them. Its stack knows when bytes came, but not
// which were new. So a report counts in its own interval, up to what came there from the same ports, and the
// rest in the intervals before. The sums are then the player's, and no interval shows more than the link
// carried.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "results/measurements.hpp"
#include "results/output.hpp"
#include "traffic/disk_lists.hpp"

namespace slowlight {

class NewBytes {
 public:
  // A draft has only some intervals, so it doubts no report for bytes that it cannot place.
  // A player may hold reports back until it ends. It makes them in order, so in a run that is cut short only
  // the intervals before its host's newest report are known.
  enum Extent : uint8_t { kCutShort, kWhole, kDraft };

  explicit NewBytes(const OutputContext& context, Extent extent = kCutShort)
      : context_(context), extent_(extent) {}

  void note_complete() { extent_ = kWhole; }

  // The epoch's reports. In the order of their keys they follow all else of their interval and hosts.
  std::vector<GoodputSample> reports_in(const Segment& records);

  // Takes samples and reports in the order of their keys. Shows `write` the samples in that order, where each
  // that awaited a report has its new bytes, or else is unknown.
  void settle(const DiskLists<GoodputSample>& sorted, const std::function<void(const GoodputSample&)>& write);

  const std::optional<std::string>& warning() const { return warning_; }

 private:
  std::optional<GoodputSample> read_row(HostId host, std::string_view row);
  void distrust(HostId host, std::string_view reason);

  const OutputContext& context_;
  Extent extent_;
  std::map<HostId, VirtualTime> newest_;  // interval with a report
  std::map<HostId, Bytes> unfinished_rows_;
  std::set<HostId> distrusted_;
  std::optional<std::string> warning_;  // of the first of those
};

}  // namespace slowlight
