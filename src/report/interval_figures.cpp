#include "report/interval_figures.hpp"

#include <cmath>
#include <map>
#include <set>
#include <unordered_map>

#include "report/goodput_figures.hpp"
#include "report/greatest.hpp"
#include "report/labels.hpp"
#include "report/tier_figures.hpp"
#include "results/slowdown.hpp"
#include "verify/result_list.hpp"

namespace slowlight {
namespace {

using nlohmann::json;

constexpr size_t kDeepestPorts = 6, kFaultyPortsMax = 4;

// Whole intervals, from the start of the first to the end of the last.
struct MeasuredTime {
  int64_t from_ns, to_ns;
};

// The intervals that touch the period of the carried load, which leaves out the warm-up and the drain. Where
// a run has no such period within `measure`, they are those of the table.
MeasuredTime measured_time(const Timeline& time, const json& flows, MeasuredTime measure) {
  const auto has = [&](const char* key) { return flows.contains(key) && flows[key].is_number(); };
  if (has("load_from_ns") && has("carried_to_ns")) {
    const int64_t from_ns = std::max(measure.from_ns, flows["load_from_ns"].get<int64_t>()),
                  last_ns = std::min(measure.to_ns, flows["carried_to_ns"].get<int64_t>()) - 1;
    if (from_ns <= last_ns)
      return {from_ns - from_ns % time.interval_ns(),
              last_ns - last_ns % time.interval_ns() + time.interval_ns()};
  }
  return {time.start_ns(0), time.start_ns(time.intervals())};
}

// One port, or the deepest queue among several.
class PortCurves {
 public:
  PortCurves(const Timeline& time, MeasuredTime measured)
      : time_(time), measured_(measured), peaks_(time.points()), busy_(time.points()) {}

  void add(IntervalRange stretch, int64_t mean_bytes, int64_t peak_bytes, double utilization) {
    time_.for_each_point(stretch, [&](size_t point, double weight) {
      if (json& peak = peaks_[point]; peak.is_null() || peak < peak_bytes) peak = peak_bytes;
      busy_[point] += weight * utilization;
    });
    const int64_t from_ns = std::max(time_.start_ns(stretch.first), measured_.from_ns),
                  to_ns = std::min(time_.start_ns(stretch.end), measured_.to_ns);
    if (mean_bytes == 0 || from_ns >= to_ns) return;
    int64_t& deepest = means_[{from_ns, to_ns}];
    deepest = std::max(deepest, mean_bytes);
  }

  // A port that is only among the busiest lacks rows while it is busy too. Then much cannot be known.
  json figure(const std::string& name, bool has_every_queue, bool has_every_row) const {
    json figure = time_.axis();
    figure.update({{"name", name},
                   {"bytes", peaks_},
                   {"gaps_are_empty", has_every_queue},
                   {"measured_ns", {measured_.from_ns, measured_.to_ns}}});
    if (has_every_queue) figure["distribution"] = distribution();
    if (has_every_row) figure["utilization"] = time_.means(busy_);
    return figure;
  }

 private:
  // For how long the deepest mean was each number of bytes.
  std::map<int64_t, int64_t> ns_by_bytes() const {
    std::vector<std::pair<int64_t, int64_t>> edges{{measured_.to_ns, 0}};  // an end has its bytes negated
    for (const auto& [span, bytes] : means_)
      edges.insert(edges.end(), {{span.first, bytes}, {span.second, -bytes}});
    std::ranges::sort(edges);
    std::map<int64_t, int64_t> lengths;
    std::multiset<int64_t> queues{0};
    for (int64_t since_ns = measured_.from_ns; const auto& [ns, bytes] : edges) {
      lengths[*queues.rbegin()] += ns - std::exchange(since_ns, ns);
      if (bytes > 0) queues.insert(bytes);
      if (bytes < 0) queues.erase(queues.find(-bytes));
    }
    return lengths;
  }

  // At every thousandth of the time.
  std::vector<int64_t> distribution() const {
    const size_t intervals = (measured_.to_ns - measured_.from_ns) / time_.interval_ns();
    std::vector<int64_t> points;
    for (size_t passed = 0; const auto& [bytes, ns] : ns_by_bytes()) {
      passed += ns / time_.interval_ns();
      while (points.size() <= 1000 &&
             index_of_percentile(intervals, static_cast<double>(points.size()) / 10) < passed)
        points.push_back(bytes);
    }
    return points;
  }

  const Timeline& time_;
  MeasuredTime measured_;
  std::vector<json> peaks_;  // null where the table has no row
  std::vector<double> busy_;
  std::map<std::pair<int64_t, int64_t>, int64_t> means_;  // by span of time, unless the queue was empty
};

// A port that stays paused has no more rows, and its last one holds.
struct Pause {
  size_t next_interval;
  int64_t queue_bytes;
};

bool is_struck(const std::string& port, const json& faults) {
  const auto [from, to] = ends_of_port(port);
  const std::string number = port.find('#') == port.npos ? "#1" : port.substr(port.find('#'));
  std::set<std::string> names = {from, to};
  const auto links = {from + '>' + to, from + "<>" + to, to + "<>" + from};
  for (const std::string& link : links) names.insert({link, link + number});
  return std::any_of(faults.begin(), faults.end(),
                     [&](const json& fault) { return names.contains(fault["place"]); });
}

// The share of the time for which PFC held each of the ports that it held longest.
class PauseCurves {
 public:
  PauseCurves(const Timeline& time, const std::unordered_map<std::string, int64_t>& paused_ns)
      : time_(time), count_(paused_ns.size()) {
    for (const std::string& port : greatest(paused_ns, kDeepestPorts)) shares_[port].resize(time.points());
  }

  void add(std::string_view port, IntervalRange stretch, double share) {
    if (const auto own = shares_.find(port); own != shares_.end())
      time_.for_each_point(stretch,
                           [&](size_t point, double weight) { own->second[point] += weight * share; });
  }

  json figure() const {
    json figure = time_.axis();
    figure["count"] = count_;
    for (const auto& [port, sums] : shares_)
      figure["ports"].push_back({{"name", port}, {"share", time_.means(sums)}});
    return figure;
  }

 private:
  const Timeline& time_;
  size_t count_;
  std::map<std::string, std::vector<double>, std::less<>> shares_;
};

// Reads the table twice, so as to hold the rows of only the ports that are drawn.
void add_ports(const Path& folder, const verify::Settings& settings, const json& summary,
               const RunNetwork& network, int64_t end_ns, json& figures) {
  Timeline time(settings, end_ns);
  std::unordered_map<std::string, std::array<int64_t, 3>>
      depths;  // the highest peak, the sum of all, and bytes
  std::unordered_map<std::string, int64_t> paused_ns;
  const bool has_every_row = settings.text("measure.busiest").value_or("0") == "0";
  const auto holds = [&](const TableReader& row) {
    return has_every_row && row.integer(10) == time.interval_ns();
  };
  std::unordered_map<std::string, int64_t> held_from_ns;
  for (TableReader row = ports_of(folder); row.next();) {
    const std::string port(row.text(1));
    if (const auto held = held_from_ns.extract(port)) paused_ns[port] += row.integer(0) - held.mapped();
    if (holds(row)) held_from_ns[port] = row.integer(0) + time.interval_ns();
    if (row.integer(10) != 0) paused_ns[port] += row.integer(10);
    auto& [deepest, sum, bytes] = depths[port];
    deepest = std::max(deepest, row.integer(6));
    sum += row.integer(6);
    bytes += row.integer(3);
    time.cover(row.integer(0));
  }
  for (const auto& [port, since_ns] : held_from_ns)
    paused_ns[port] += std::max<int64_t>(end_ns - since_ns, 0);
  if (!held_from_ns.empty()) time.hold_until(end_ns);
  const int64_t from_ns = settings.time_ps("measure.from").value_or(0) / 1000;
  if (depths.empty()) {
    if (network.measured_ports.empty() || from_ns >= end_ns) return;
    time.cover(from_ns);
    time.cover(end_ns - 1);
  }
  for (const std::string& port : network.measured_ports) depths.try_emplace(port);
  const MeasuredTime measured = measured_time(time, summary.at("flows"), {from_ns, end_ns});
  if (has_lasting_fault(figures["faults"], end_ns) && from_ns < end_ns) time.hold_until(end_ns);
  PortCurves all(time, measured);
  TierCurves tiers(time, network.topology.get());
  PauseCurves paused_shares(time, paused_ns);
  std::map<std::string, PortCurves, std::less<>> drawn;
  for (const std::string& port : greatest(depths, depths.size())) {
    if (drawn.size() < kDeepestPorts ||
        (drawn.size() < kDeepestPorts + kFaultyPortsMax &&
         (is_struck(port, figures["faults"]) || network.drawn_ports.contains(port))))
      drawn.try_emplace(port, time, measured);
  }
  const auto add = [&](std::string_view port, auto... values) {
    all.add(values...);
    if (const auto own = drawn.find(port); own != drawn.end()) own->second.add(values...);
  };
  std::map<std::string, Pause, std::less<>> pauses;
  const auto hold = [&](std::string_view port, Pause pause, size_t until) {
    const IntervalRange held{pause.next_interval, until};
    add(port, held, pause.queue_bytes, pause.queue_bytes, 0.0);
    paused_shares.add(port, held, 1);
    tiers.add(port, held, {.queue_bytes = static_cast<double>(pause.queue_bytes), .paused_share = 1});
  };
  for (TableReader row = ports_of(folder); row.next();) {
    const size_t interval = time.index_of(row.integer(0));
    if (const auto paused = pauses.find(row.text(1)); paused != pauses.end())
      hold(row.text(1), pauses.extract(paused).mapped(), interval);
    const IntervalRange own{interval, interval + 1};
    add(row.text(1), own, row.integer(5), row.integer(6), row.real(2));
    const int64_t length_ns =
        std::min(row.integer(0) + time.interval_ns(), end_ns) - std::max(row.integer(0), from_ns);
    const double paused_share =
        row.real(10) / static_cast<double>(std::max({length_ns, row.integer(10), int64_t{1}}));
    paused_shares.add(row.text(1), own, paused_share);
    tiers.add(row.text(1), own, {row.real(7), row.real(8), row.real(9), row.real(6), paused_share});
    if (holds(row)) pauses.emplace(row.text(1), Pause{interval + 1, row.integer(5)});
  }
  for (const auto& [port, pause] : pauses) hold(port, pause, time.intervals());
  for (const auto& [port, curves] : drawn)
    figures["queues"].push_back(curves.figure(port, has_every_row, has_every_row));
  figures["all_ports"] = all.figure("", true, false);
  figures["all_ports"]["count"] = depths.size();
  if (depths.size() > 1) figures["tier_curves"] = tiers.figure(from_ns, end_ns);
  if (!paused_ns.empty()) figures["pauses"] = paused_shares.figure();
}

// Those that overlap are joined. Nothing if there are more than a figure could tell apart.
json episodes_to_draw(const std::set<std::pair<int64_t, int64_t>>& episodes_ns, int64_t end_ns) {
  constexpr size_t kDrawnEpisodesMax = 100;
  std::vector<std::pair<int64_t, int64_t>> joined;
  for (const auto& [from_ns, until_ns] : episodes_ns) {
    if (from_ns >= end_ns) break;
    if (joined.empty() || from_ns > joined.back().second) joined.emplace_back(from_ns, until_ns);
    joined.back().second = std::max(joined.back().second, until_ns);
  }
  return joined.size() > kDrawnEpisodesMax ? json() : json(joined);
}

json faults_of(const verify::Settings& settings, const RunNetwork& network, int64_t end_ns) {
  const YAML::Node section = settings.at("faults");
  json faults = json::array();
  for (const YAML::Node& fault :
       section.IsSequence() ? section.as<std::vector<YAML::Node>>() : std::vector{section}) {
    if (!fault.IsMap()) continue;
    const auto ns_of = [&](const char* key, const json& otherwise) {
      return fault[key] && fault[key].IsScalar() ? json(verify::quantity(fault[key]) / 1000) : otherwise;
    };
    faults.push_back({{"text", describe_fault(fault)},
                      {"place", fault["link"].as<std::string>("") + fault["switch"].as<std::string>("")},
                      {"from_ns", ns_of("at", 0)},
                      {"until_ns", ns_of("until", {})}});
    if (const auto drawn = network.episodes_ns.find(faults.size() - 1); drawn != network.episodes_ns.end())
      faults.back()["episodes_ns"] = episodes_to_draw(drawn->second, end_ns);
    else if (network.topology && fault["links"])
      faults.back()["episodes_ns"] = json::array();  // the rule struck nothing
  }
  return faults;
}

}  // namespace

void add_interval_figures(const Path& folder, const verify::Settings& settings, const json& summary,
                          const RunNetwork& network, json& figures) {
  const int64_t end_ns = std::min(summary.at("virtual_ns").get<int64_t>(),
                                  settings.time_ps("measure.to").value_or(INT64_MAX) / 1000);
  figures["faults"] = faults_of(settings, network, summary.at("virtual_ns"));
  figures["queues"] = figures["tier_curves"] = json::array();
  if (verify::has_result(folder, "ports.csv")) add_ports(folder, settings, summary, network, end_ns, figures);
  if (verify::has_result(folder, "goodput.csv"))
    add_goodput(folder, settings, summary, network.measured_receivers, end_ns, figures);
}

}  // namespace slowlight
