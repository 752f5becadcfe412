// The tables that `measure` records in intervals, and the axis of time that they are drawn on.
#pragma once

#include <cmath>
#include <nlohmann/json.hpp>

#include "base/table_reader.hpp"
#include "verify/settings.hpp"

namespace slowlight {

// Some intervals in a row, by their indexes.
struct IntervalRange {
  size_t first, end;
};

// The intervals from a table's first row to its last, and the points that they are drawn as.
class Timeline {
 public:
  Timeline(const verify::Settings& settings, int64_t run_end_ns)
      : interval_ns_(std::max<int64_t>(settings.time_ps("measure.interval").value_or(0) / 1000, 1)),
        from_ns_(settings.time_ps("measure.from").value_or(0) / 1000),
        to_ns_(std::min(run_end_ns, settings.time_ps("measure.to").value_or(INT64_MAX) / 1000)) {}

  void cover(int64_t start_ns) {
    first_ns_ = std::min(first_ns_, start_ns);
    last_ns_ = std::max(last_ns_, start_ns);
  }

  // Some of the silence that follows shows where a failure stopped everything. All of it could hide the rest.
  void extend_towards(int64_t end_ns) {
    const int64_t until_ns = std::min(end_ns - 1, last_ns_ + (last_ns_ - first_ns_) / 4);
    cover(until_ns - until_ns % interval_ns_);
  }

  // Far more time than the rows span may follow them. They keep points as fine as they had.
  void hold_until(int64_t end_ns) {
    const size_t fine_stride = stride(), fine_points = points();
    cover(end_ns - 1);
    if (stride() != fine_stride) std::tie(fine_stride_, fine_points_) = std::pair(fine_stride, fine_points);
  }

  int64_t interval_ns() const { return interval_ns_; }
  int64_t start_ns(size_t interval) const {
    return first_ns_ + static_cast<int64_t>(interval) * interval_ns_;
  }
  bool covers(int64_t start_ns) const { return first_ns_ <= start_ns && start_ns <= last_ns_; }
  size_t intervals() const { return index_of(last_ns_) + 1; }
  size_t index_of(int64_t start_ns) const { return (start_ns - first_ns_) / interval_ns_; }
  size_t points() const { return point_of(intervals() - 1) + 1; }
  size_t point_of(size_t interval) const {
    const size_t fine = fine_points_ * fine_stride_;
    return interval < fine ? interval / fine_stride_ : fine_points_ + (interval - fine) / stride();
  }

  // How many they are. One that the start or the end of measuring cuts counts by what is left of it.
  double weight_of(IntervalRange range) const {
    const int64_t begin_ns = start_ns(range.first), end_ns = start_ns(range.end);
    int64_t ns = end_ns - begin_ns;
    if (begin_ns < from_ns_ && from_ns_ < end_ns) ns -= (from_ns_ - begin_ns) % interval_ns_;
    if (begin_ns < to_ns_ && to_ns_ < end_ns) ns -= (end_ns - to_ns_) % interval_ns_;
    return static_cast<double>(std::max<int64_t>(ns, 1)) / static_cast<double>(interval_ns_);
  }
  double weight_at(int64_t start_ns) const { return weight_of({index_of(start_ns), index_of(start_ns) + 1}); }

  // Calls `visit(point, weight)` for each point that has some of the intervals.
  void for_each_point(IntervalRange stretch, const auto& visit) const {
    for (size_t interval = stretch.first; interval < stretch.end;) {
      const size_t point = point_of(interval), end = std::min(first_interval_of(point + 1), stretch.end);
      visit(point, weight_of({interval, end}));
      interval = end;
    }
  }

  // Turns each point's weighted sum over its intervals into their mean.
  std::vector<double> means(const std::vector<double>& sums) const {
    std::vector<double> means;
    for (size_t point = 0; point < sums.size(); ++point) {
      const double weight =
          weight_of({first_interval_of(point), std::min(first_interval_of(point + 1), intervals())});
      means.push_back(std::round(sums[point] / weight * 1e6) / 1e6);
    }
    return means;
  }

  nlohmann::json axis() const {
    nlohmann::json axis = {{"first_ns", first_ns_}, {"step_ns", stride() * interval_ns_}};
    if (fine_points_ != 0)
      axis["fine"] = {{"points", fine_points_}, {"step_ns", fine_stride_ * interval_ns_}};
    return axis;
  }

 private:
  static constexpr size_t kIntervalsMax = 1000;

  size_t stride() const { return (intervals() - 1) / kIntervalsMax + 1; }
  size_t first_interval_of(size_t point) const {
    const size_t fine = std::min(point, fine_points_);
    return fine * fine_stride_ + (point - fine) * stride();
  }

  int64_t interval_ns_;
  int64_t from_ns_, to_ns_;                   // of measuring
  size_t fine_points_ = 0, fine_stride_ = 1;  // of the first points, where those are finer than the rest
  int64_t first_ns_ = INT64_MAX, last_ns_ = 0;
};

// Then a table's silence until the end may be the fault's effect, and is drawn.
inline bool has_lasting_fault(const nlohmann::json& faults, int64_t end_ns) {
  return std::any_of(faults.begin(), faults.end(), [&](const nlohmann::json& fault) {
    return fault["from_ns"] < end_ns && (fault["until_ns"].is_null() || fault["until_ns"] >= end_ns);
  });
}

inline TableReader ports_of(const Path& folder) {
  return {
      folder / "ports.csv",
      "start_ns,port,utilization,bytes,packets,queue_mean_bytes,queue_max_bytes,marks,trims,drops,paused_ns"};
}

inline TableReader goodput_of(const Path& folder, const char* name = "goodput.csv") {
  return {folder / name, "start_ns,src,dst,protocol,src_port,dst_port,bytes,gbps"};
}

// The first interval with an empty cell, where every total and share would be too low.
inline std::optional<int64_t> goodput_unknown_from(const Path& folder, const char* name = "goodput.csv") {
  if (!exists(folder / name)) return 0;
  for (TableReader row = goodput_of(folder, name); row.next();) {
    if (row.text(6).empty()) return row.integer(0);
  }
  return std::nullopt;
}

// The names of its two nodes.
inline std::pair<std::string, std::string> ends_of_port(std::string_view port) {
  const size_t arrow = port.find('>');
  return {std::string(port.substr(0, arrow)),
          std::string(port.substr(arrow + 1, port.find('#') - arrow - 1))};
}

}  // namespace slowlight
