// The tables that `measure` records in intervals, and the axis of time that they are drawn on.
#pragma once

#include <cmath>
#include <nlohmann/json.hpp>

#include "base/table_reader.hpp"
#include "verify/settings.hpp"

namespace slowlight {

// The intervals from a table's first row to its last, and the points that they are drawn as.
class Timeline {
 public:
  explicit Timeline(const verify::Settings& settings)
      : interval_ns_(std::max<int64_t>(settings.time_ps("measure.interval").value_or(0) / 1000, 1)) {}

  void cover(int64_t start_ns) {
    first_ns_ = std::min(first_ns_, start_ns);
    last_ns_ = std::max(last_ns_, start_ns);
  }

  // Some of the silence that follows shows where a failure stopped everything. All of it could hide the rest.
  void extend_towards(int64_t end_ns) {
    const int64_t until_ns = std::min(end_ns - 1, last_ns_ + (last_ns_ - first_ns_) / 4);
    cover(until_ns - until_ns % interval_ns_);
  }

  int64_t interval_ns() const { return interval_ns_; }
  int64_t start_ns(size_t interval) const {
    return first_ns_ + static_cast<int64_t>(interval) * interval_ns_;
  }
  bool covers(int64_t start_ns) const { return first_ns_ <= start_ns && start_ns <= last_ns_; }
  size_t intervals() const { return index_of(last_ns_) + 1; }
  size_t index_of(int64_t start_ns) const { return (start_ns - first_ns_) / interval_ns_; }
  size_t points() const { return point_of(intervals() - 1) + 1; }
  size_t point_of(size_t interval) const { return interval / stride(); }

  // Turns each point's sum over its intervals into their mean.
  std::vector<double> means(const std::vector<double>& sums) const {
    std::vector<double> means;
    for (size_t point = 0; point < sums.size(); ++point) {
      const auto count = static_cast<double>(std::min(stride(), intervals() - point * stride()));
      means.push_back(std::round(sums[point] / count * 1e6) / 1e6);
    }
    return means;
  }

  nlohmann::json axis() const { return {{"first_ns", first_ns_}, {"step_ns", stride() * interval_ns_}}; }

 private:
  static constexpr size_t kIntervalsMax = 1000;

  size_t stride() const { return (intervals() - 1) / kIntervalsMax + 1; }

  int64_t interval_ns_;
  int64_t first_ns_ = INT64_MAX, last_ns_ = 0;
};

inline TableReader ports_of(const Path& folder) {
  return {
      folder / "ports.csv",
      "start_ns,port,utilization,bytes,packets,queue_mean_bytes,queue_max_bytes,marks,trims,drops,paused_ns"};
}

inline TableReader goodput_of(const Path& folder) {
  return {folder / "goodput.csv", "start_ns,src,dst,protocol,src_port,dst_port,bytes,gbps"};
}

// The names of its two nodes.
inline std::pair<std::string, std::string> ends_of_port(std::string_view port) {
  const size_t arrow = port.find('>');
  return {std::string(port.substr(0, arrow)),
          std::string(port.substr(arrow + 1, port.find('#') - arrow - 1))};
}

}  // namespace slowlight
