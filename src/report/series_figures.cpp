#include "report/series_figures.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <map>
#include <set>

#include "base/table_reader.hpp"
#include "experiment/formats/table.hpp"
#include "experiment/limits.hpp"
#include "experiment/text.hpp"
#include "report/greatest.hpp"
#include "results/host_folders.hpp"
#include "verify/result_list.hpp"

namespace slowlight {
namespace {

using nlohmann::json;

constexpr size_t kFiguresMax = 24, kLinesMax = 8, kPointsMax = 2000, kWarningsMax = 5;

struct Point {
  double ns, value;
};

// Keeps the lowest and the highest point of each stretch of time, so that no peak is lost.
std::vector<Point> thinned(std::vector<Point> points) {
  std::ranges::stable_sort(points, {}, &Point::ns);
  if (points.size() <= kPointsMax) return points;
  const double stretch_ns = (points.back().ns - points.front().ns) / (kPointsMax / 2.0);
  std::vector<Point> kept = {points.front()};
  for (auto first = points.begin() + 1, last = points.end() - 1; first != last;) {
    const auto end = std::ranges::upper_bound(first, last, first->ns + stretch_ns, {}, &Point::ns);
    const auto [lowest, highest] = std::ranges::minmax_element(first, end, {}, &Point::value);
    kept.push_back(*std::min(lowest, highest));
    if (lowest != highest) kept.push_back(*std::max(lowest, highest));
    first = end;
  }
  kept.push_back(points.back());
  return kept;
}

// Holds the first lines of the first figures, and counts the others.
class SeriesSet {
 public:
  using Filter = std::function<bool(const std::string& line, Point point)>;

  // From now on it ignores other points.
  void keep_only(Filter filter) { filter_ = std::move(filter); }

  void add(std::string_view figure, const std::string& line, Point point) {
    if (filter_ && !filter_(line, point)) return;
    auto found = figures_.find(figure);
    if (found == figures_.end()) {
      has_more_ |= figures_.size() == kFiguresMax;
      if (figures_.size() == kFiguresMax) return;
      found = figures_.try_emplace(std::string(figure)).first;
    }
    auto& [places, lines, more_lines, column] = found->second;
    const auto [place, is_new] = places.try_emplace(line, places.size());
    if (place->second >= kLinesMax) return;
    if (is_new) lines.push_back({line});
    lines[place->second].points.push_back(point);
  }

  // `column` names its values where they are saved.
  void describe(const std::string& figure, const char* column, size_t more_lines) {
    figures_.at(figure).column = column;
    figures_.at(figure).more_lines = more_lines;
  }

  bool has_more() const { return has_more_; }

  json figures() const {
    json all = json::array();
    for (const auto& [name, figure] : figures_) {
      all.push_back(
          {{"name", name}, {"column", figure.column}, {"count", figure.places.size() + figure.more_lines}});
      for (const auto& [label, points] : figure.lines) {
        json line = {{"name", label}, {"is_thinned", points.size() > kPointsMax}};
        for (const Point& point : thinned(points)) {
          line["ns"].push_back(point.ns);
          line["values"].push_back(point.value);
        }
        all.back()["lines"].push_back(std::move(line));
      }
    }
    return all;
  }

 private:
  struct Line {
    std::string name;
    std::vector<Point> points;
  };

  struct Figure {
    std::map<std::string, size_t> places;  // of all its lines
    std::vector<Line> lines;
    size_t more_lines = 0;    // that were never added
    const char* column = "";  // if empty, the figure's name
  };

  std::map<std::string, Figure, std::less<>> figures_;
  Filter filter_;
  bool has_more_ = false;
};

// From a run's beginning to its `stop`, on a host's CLOCK_MONOTONIC.
struct Clock {
  double from_ns, to_ns, speed = 1;
};

class SeriesClocks {
 public:
  SeriesClocks(const Path& folder, const verify::Settings& settings) {
    const auto ns_of = [&](const char* key) {
      return static_cast<double>(settings.time_ps(key).value_or(0)) / 1000;
    };
    const double uptime_ns = ns_of("host.uptime"), stop_ns = ns_of("stop");
    true_ = {uptime_ns, uptime_ns + stop_ns};
    if (!verify::has_result(folder, "host_clocks.csv")) return;
    for (TableReader row(folder / "host_clocks.csv", "host,offset_ns,drift_ppb"); row.next();) {
      const double from_ns = uptime_ns + row.real(1), speed = 1 + row.real(2) / 1e9;
      own_[row.integer(0)] = {from_ns, from_ns + stop_ns * speed, speed};
    }
  }

  // A NIC keeps virtual time.
  Clock of(int64_t host, std::string_view file) const {
    return file == kSeriesFiles[0] && own_.contains(host) ? own_.at(host) : true_;
  }

 private:
  Clock true_{};
  std::map<int64_t, Clock> own_;
};

// Returns why it is no point.
std::optional<std::string> read_row(const Row& row, const std::string& host, Clock clock, SeriesSet& series) {
  if (row.empty() || lower_case(row[0]) == "time_ns") return std::nullopt;
  const auto ns = parse_number(row[0]), value = row.size() == 3 ? parse_number(row[2]) : std::nullopt;
  if (!ns || !value || row[1].empty()) return "is not time_ns,name,value with two finite numbers";
  if (*ns < clock.from_ns || *ns > clock.to_ns)
    return fmt::format("has a time outside the run, which CLOCK_MONOTONIC saw from {:.0f} ns on",
                       clock.from_ns);
  const size_t colon = row[1].find(':');
  series.add(row[1].substr(0, colon),
             colon == row[1].npos ? host : fmt::format("{} {}", host, row[1].substr(colon + 1)),
             {(*ns - clock.from_ns) / clock.speed, *value});
  return std::nullopt;
}

// Returns a warning if rows were left out.
std::optional<std::string> read_log(const Path& folder, const verify::ResultList& results,
                                    const std::string& host, const char* file, Clock clock,
                                    SeriesSet& series) try {
  const Path path = Path("hosts") / host / file;
  if (!is_regular_file(symlink_status(folder / path)) || !results.has(path))
    return std::nullopt;  // a guest's link may lead anywhere
  const std::string text = read_text(folder / path, kDataFileBytesMax);
  // The end of a run can cut a number short, where a program did not flush its last buffer.
  const bool ends_with_a_buffer = file_size(folder / path) % 1024 == 0;
  size_t left_out = 0, number = 0;
  std::string first;
  for (size_t from = 0; from < text.size(); ++number) {
    const size_t end = std::min(text.find('\n', from), text.size());
    const std::string_view line = std::string_view(text).substr(from, end - from);
    const auto problem = end == text.size() && ends_with_a_buffer
                             ? "has no line end, so it may be cut short"
                             : read_row(split_row(line, ','), host, clock, series);
    if (problem && left_out++ == 0)
      first = fmt::format("Line {}, {}, {}.", number + 1, quoted_text(line), *problem);
    from = end + 1;
  }
  if (left_out == 0) return std::nullopt;
  return fmt::format("{}: {} of {} lines are not drawn. {}", path.string(), left_out, number, first);
} catch (const InputError& error) {
  return error.what();
}

// Draws the connections that have most rows: of all, or of those between the hosts of `flow` in its time.
void read_tcp(const Path& folder, SeriesSet& series, const FlowSpan* flow = nullptr) {
  if (!verify::has_result(folder, "tcp.csv")) return;
  using Connection = std::array<int64_t, 4>;
  const auto for_each_row = [&](const auto& visit) {
    TableReader row(folder / "tcp.csv",
                    "time_ns,src,dst,src_port,dst_port,cwnd_bytes,ssthresh_bytes,in_flight_bytes,rtt_ns");
    while (row.next()) {
      if (flow == nullptr || (row.integer(1) == flow->source && row.integer(2) == flow->destination &&
                              flow->from_ns <= row.integer(0) && row.integer(0) <= flow->to_ns))
        visit(Connection{row.integer(1), row.integer(2), row.integer(3), row.integer(4)}, row);
    }
  };
  std::map<Connection, int64_t> rows;
  for_each_row([&](const Connection& connection, const TableReader&) { ++rows[connection]; });
  if (rows.empty()) return;
  const std::vector<Connection> drawn = greatest(rows, kLinesMax);
  std::map<Connection, std::string> names;
  for (const Connection& own : drawn) {
    const auto is_twin = [&](const Connection& other) { return other[0] == own[0] && other[1] == own[1]; };
    const std::string ports = fmt::format(", port {} to {}", own[2], own[3]);
    names[own] =
        fmt::format("h{} to h{}{}", own[0], own[1], std::ranges::count_if(drawn, is_twin) > 1 ? ports : "");
  }
  constexpr std::array<const char*, 2> kFigures = {"TCP’s window, bytes", "TCP’s round trip, µs"};
  for_each_row([&](const Connection& connection, const TableReader& row) {
    const auto name = names.find(connection);
    if (name == names.end()) return;
    series.add(kFigures[0], name->second, {row.real(0), row.real(5)});
    series.add(kFigures[1], name->second, {row.real(0), row.real(8) / 1000});
  });
  series.describe(kFigures[0], "cwnd_bytes", rows.size() - drawn.size());
  series.describe(kFigures[1], "rtt_us", rows.size() - drawn.size());
}

}  // namespace

void add_series_figures(const Path& folder, const verify::Settings& settings, const json& summary,
                        json& figures) {
  const SeriesClocks clocks(folder, settings);
  SeriesSet series;
  read_tcp(folder, series);
  std::vector<std::string> warnings;
  const verify::ResultList results(folder);
  for (int host = 0; host < summary.at("hosts"); ++host) {
    for (const char* file : kSeriesFiles) {
      if (auto warning =
              read_log(folder, results, fmt::format("h{}", host), file, clocks.of(host, file), series))
        warnings.push_back(std::move(*warning));
    }
  }
  if (const size_t hosts = warnings.size(); hosts > kWarningsMax) {
    warnings.resize(kWarningsMax);
    warnings.push_back(fmt::format("So it is with the series.csv of {} more hosts.", hosts - kWarningsMax));
  }
  if (series.has_more()) {
    warnings.push_back(fmt::format(
        "Only the first {} names in series.csv are drawn. Names like rate:1 and rate:2 share a figure.",
        kFiguresMax));
  }
  figures["series"] = series.figures();
  figures["series_warnings"] = warnings;
}

json series_around(const Path& folder, const verify::Settings& settings, const FlowSpan& flow) {
  const SeriesClocks clocks(folder, settings);
  SeriesSet series;
  read_tcp(folder, series, &flow);
  const verify::ResultList results(folder);
  for (const bool is_own : {true, false}) {
    series.keep_only([&, ending = fmt::format(" {}", flow.id)](const std::string& line, Point point) {
      return line.ends_with(ending) == is_own && flow.from_ns <= point.ns && point.ns <= flow.to_ns;
    });
    for (const int64_t host : std::set{flow.source, flow.destination}) {
      for (const char* file : kSeriesFiles)
        read_log(folder, results, fmt::format("h{}", host), file, clocks.of(host, file), series);
    }
  }
  return series.figures();
}

}  // namespace slowlight
