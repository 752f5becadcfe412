#include <algorithm>
#include <cmath>
#include <set>

#include "base/table_reader.hpp"
#include "verify/checks.hpp"

namespace slowlight::verify {
namespace {

TableReader epochs_of(const Record& record) {
  return {record.folder / "epochs.csv",
          "epoch,start_ns,end_ns,wall_s,dilation_target,dilation,limited_by,slowest_partition,lookahead_ns"};
}

// The rows of one window.
struct Window {
  std::pair<int64_t, int64_t> number{-1, -1};  // the epoch, and the window within it
  int64_t clock_max_ps = 0;
  int64_t next_min_ps = INT64_MAX;
};

// The rows of one epoch in skew.csv.zst.
struct EpochSkew {
  int64_t partitions = 0;
  int64_t rows = 0;
  int64_t windows = 0;
  std::string floors;
  int64_t ahead_ps = 0;
  int64_t behind_ps = 0;
};

// The widest that the manual allows a partition's clock to be ahead.
class Bounds {
 public:
  explicit Bounds(const Record& record) : is_strict_(record.summary.sync == "strict") {
    std::vector<int64_t> delays_ps(record.nodes.size());
    for (const LinkRow& link : record.links) delays_ps[link.from] = link.delay_ps;
    for (const LinkRow& link : record.links) {
      // Without a latency, the shortest frame and the far switch still take their time.
      latencies_ps_.insert(link.latency_ps > 0 ? link.latency_ps
                                               : serialization_ps(0, link.rate_bps) + delays_ps[link.to]);
      most_ps_ = std::max(most_ps_, 12 * link.latency_ps);
    }
    latencies_ps_.insert(most_ps_);  // as when no link joins two partitions
  }

  int64_t with_lookahead(int64_t ns) const {
    const auto found = latencies_ps_.lower_bound((std::min(ns, INT64_MAX / 2000) + 1) * 1000);
    if (found == latencies_ps_.begin() || *std::prev(found) / 1000 != ns)
      throw BadRecord("no link has the latency of the lookahead, {} ns", ns);
    return with_latency(*std::prev(found));
  }

  int64_t widest() const { return with_latency(*latencies_ps_.rbegin()); }

 private:
  int64_t with_latency(int64_t ps) const {
    constexpr int64_t kLeastPs = 32'000'000;
    return is_strict_ ? ps : std::clamp(16 * ps, kLeastPs, most_ps_);
  }

  bool is_strict_;
  int64_t most_ps_ = 100'000'000;
  std::set<int64_t> latencies_ps_;
};

using Limits = std::vector<int64_t>;  // of the bound, by epoch, in picoseconds; -1 with one partition

void expect_bound(const Record& record, const TableReader& row, int64_t skew_ps, int64_t bound_ps,
                  int64_t limit_ps) {
  row.expect(bound_ps <= limit_ps, "the bound exceeds the lookahead's, which is {} ps", limit_ps);
  row.expect(bound_ps / 1000 <= record.summary.skew_bound_ns, "the bound exceeds the summary's");
  row.expect(skew_ps <= bound_ps, "a clock is {} ps ahead of unfinished work, and the bound is {} ps",
             skew_ps, bound_ps);
}

std::string describe(int64_t windows, int64_t skew_max_ps) {
  return fmt::format("{} windows; clocks were at most {} ps ahead of unfinished work", windows, skew_max_ps);
}

// Each partition measures against the floors, so its figures add to the others' only if all saw the same.
std::string check_each_window(const Record& record, const Limits& limits_ps) {
  // Until a partition finishes a window, its earliest work may still be what it published after the last one.
  // So each clock is held against the window before as well as against its own.
  Window before;
  Window window;
  int64_t windows = 0;
  int64_t skew_max_ps = 0;
  for (TableReader row(record.folder / "windows.csv.zst", "epoch,window,partition,clock_ps,next_ps,bound_ps");
       row.next();) {
    const std::pair number(row.integer(0), row.integer(1));
    row.expect(number >= window.number, "the window is out of order");
    row.expect(number.first >= 0 && number.first < std::ssize(limits_ps), "there is no such epoch");
    if (number != window.number) {
      const bool follows = number == std::pair(window.number.first, window.number.second + 1);
      before = follows ? window : Window{};
      window = {number};
      ++windows;
    }
    const int64_t limit_ps = limits_ps[number.first];
    if (limit_ps < 0) continue;
    window.clock_max_ps = std::max(window.clock_max_ps, row.integer(3));
    window.next_min_ps = std::min(window.next_min_ps, row.integer(4));
    const int64_t skew_ps = window.clock_max_ps - std::min(window.next_min_ps, before.next_min_ps);
    expect_bound(record, row, skew_ps, row.integer(5), limit_ps);
    skew_max_ps = std::max(skew_max_ps, skew_ps);
  }
  return describe(windows, skew_max_ps);
}

}  // namespace

std::string Rules::check_epoch_skews(const Record& record, const Limits& limits_ps) const {
  std::vector<EpochSkew> epochs(limits_ps.size());
  int64_t skew_max_ps = 0;
  for (TableReader row(record.folder / "skew.csv.zst",
                       "epoch,partition,partitions,windows,floors,ahead_ps,behind_ps,bound_ps");
       row.next();) {
    const int64_t number = row.integer(0);
    row.expect(number >= 0 && number < std::ssize(epochs), "there is no such epoch");
    EpochSkew& epoch = epochs[number];
    if (epoch.rows == 0) epoch = {row.integer(2), 0, row.integer(3), std::string(row.text(4))};
    row.expect(row.integer(1) == epoch.rows++, "a partition is missing or repeated");
    row.expect(
        row.integer(2) == epoch.partitions && row.integer(3) == epoch.windows && row.text(4) == epoch.floors,
        "the partitions did not run the same windows");
    epoch.ahead_ps = std::max(epoch.ahead_ps, row.integer(5));
    epoch.behind_ps = std::max(epoch.behind_ps, row.integer(6));
    row.expect(epoch.ahead_ps <= INT64_MAX - epoch.behind_ps, "the skew is out of range");
    if (limits_ps[number] < 0) continue;
    expect_bound(record, row, epoch.ahead_ps + epoch.behind_ps, row.integer(7), limits_ps[number]);
    skew_max_ps = std::max(skew_max_ps, epoch.ahead_ps + epoch.behind_ps);
  }
  int64_t windows = 0;
  for (size_t number = 0; number < epochs.size(); ++number) {
    const EpochSkew& epoch = epochs[number];
    if (limits_ps[number] >= 0 && (epoch.rows < 2 || epoch.rows != epoch.partitions))
      throw BadRecord("skew.csv.zst lacks a partition of epoch {}", number);
    windows += epoch.windows;
  }
  return describe(windows, skew_max_ps);
}

std::string check_skew(const Record& record) {
  const Bounds bounds(record);
  if (record.summary.json.at("skew_bound_ns") > bounds.widest() / 1000)
    throw BadRecord("the summary's skew_bound_ns is wider than the links allow");
  if (const auto& ns = record.summary.json.at("lookahead_ns"); !ns.is_null()) bounds.with_lookahead(ns);
  Limits limits_ps;
  for (TableReader row = epochs_of(record); row.next();)
    limits_ps.push_back(row.text(8).empty() ? -1 : bounds.with_lookahead(row.integer(8)));
  if (std::ranges::all_of(limits_ps, [](int64_t ps) { return ps < 0; })) return "one partition has one clock";
  const std::string traced =
      record.results.has("windows.csv.zst") ? check_each_window(record, limits_ps) : "";
  const std::string by_epoch = record.rules.check_epoch_skews(record, limits_ps);
  return by_epoch.empty() ? traced : by_epoch;
}

std::string check_epochs(const Record& record) {
  const Summary& summary = record.summary;
  int64_t epochs = 0;
  int64_t end_ns = 0;
  for (TableReader row = epochs_of(record); row.next(); ++epochs) {
    row.expect(row.integer(0) == epochs, "epoch {} should come next", epochs);
    row.expect(row.integer(1) == end_ns, "the epoch starts at {} ns, but the last ended at {} ns",
               row.integer(1), end_ns);
    end_ns = row.integer(2);
    row.expect(end_ns >= row.integer(1), "the epoch ends before it starts");
  }
  if (end_ns != summary.virtual_ns) {
    throw BadRecord("the epochs end at {} ns, but the summary claims {} ns", end_ns, summary.virtual_ns);
  }
  if (summary.status != "complete" && summary.status != "aborted" && summary.status != "detached")
    throw BadRecord("the run is '{}'", summary.status);
  if (record.results.has("flows.csv")) {
    for (TableReader row(record.folder / "flows.csv", "flow,src,dst,bytes,class,start_ns,fct_ns");
         row.next();) {
      if (row.text(6).empty()) continue;
      row.expect(row.integer(6) > 0 && row.integer(6) <= end_ns - row.integer(5),
                 "the flow ends outside the epochs");
    }
  }
  return fmt::format("{} epochs cover 0 to {} ns; the run is {}", epochs, end_ns, summary.status);
}

std::string check_dilation(const Record& record) {
  constexpr double kPrintedPrecision = 1e-4;
  constexpr double kPacingTolerance = 0.02;
  int64_t epochs = 0;
  int64_t paced = 0;
  for (TableReader row = epochs_of(record); row.next(); ++epochs) {
    const int64_t length_ns = row.integer(2) - row.integer(1);
    if (length_ns == 0) continue;
    const double dilation = row.real(3) * 1e9 / static_cast<double>(length_ns);
    row.expect(std::abs(row.real(5) - dilation) <= dilation * kPrintedPrecision, "the dilation was {:.6g}",
               dilation);
    if (row.text(4).empty()) continue;
    row.expect(dilation >= row.real(4) * (1 - kPacingTolerance), "the epoch ran faster than its target");
    ++paced;
  }
  return fmt::format("{} epochs report wall time over virtual time, {} of them paced", epochs, paced);
}

}  // namespace slowlight::verify
