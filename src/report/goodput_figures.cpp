#include "report/goodput_figures.hpp"

#include <netinet/in.h>

#include <map>
#include <set>

#include "report/fairness.hpp"
#include "report/flow_spans.hpp"
#include "report/greatest.hpp"
#include "report/timeline.hpp"
#include "results/fabric_tables.hpp"

namespace slowlight {
namespace {

using nlohmann::json;

constexpr size_t kFlowsDrawnMax = 12;

// A TCP connection or SCTP association, or else all that one host sends another: a transport may spray over
// its ports.
struct Conversation {
  explicit Conversation(const TableReader& row) : source(row.integer(1)), destination(row.integer(2)) {
    if (row.integer(3) == IPPROTO_TCP || row.integer(3) == IPPROTO_SCTP)
      ports = {row.integer(4), row.integer(5)};
  }

  auto operator<=>(const Conversation&) const = default;
  std::pair<int64_t, int64_t> hosts() const { return {source, destination}; }

  int64_t source, destination;
  std::pair<int64_t, int64_t> ports;
};

// By pair of hosts, from when until when each of its flows was under way.
using PairSpans = std::map<std::pair<int64_t, int64_t>, std::vector<std::pair<int64_t, int64_t>>>;

std::optional<PairSpans> pairs_with_flows(const Path& folder, const json& summary) {
  if (summary.at("flows").is_null()) return std::nullopt;
  PairSpans pairs;
  for_each_flow(folder, summary, [&](const FlowSpan& flow, const TableReader&) {
    if (!flow.is_inside()) pairs[{flow.source, flow.destination}].emplace_back(flow.from_ns, flow.to_ns);
  });
  return pairs;
}

// Jain's index at each point, among the pairs that had a flow under way throughout it. So a pair that starves
// counts, and one that begins or ends within the point does not.
json fairness_over_time(const Path& folder, const Timeline& time, const PairSpans& pairs,
                        std::set<int64_t> receivers, int64_t known_ns) {
  std::map<std::pair<int64_t, int64_t>, std::vector<std::pair<size_t, double>>> rates;  // by ascending point
  for (TableReader row = goodput_of(folder); row.next() && row.integer(0) < known_ns;) {
    receivers.insert(row.integer(2));
    const std::pair hosts(row.integer(1), row.integer(2));
    if (!pairs.contains(hosts)) continue;
    const size_t point = time.point_of(time.index_of(row.integer(0)));
    auto& own = rates[hosts];
    if (own.empty() || own.back().first != point) own.emplace_back(point, 0);
    own.back().second += row.real(7) * time.weight_at(row.integer(0));
  }
  const int64_t first_ns = time.start_ns(0), step_ns = time.axis().at("step_ns");
  std::vector<Fairness> shares(time.points());
  std::vector<size_t> counts(time.points());
  for (const auto& [hosts, spans] : pairs) {
    if (!receivers.contains(hosts.second)) continue;
    std::set<size_t> points;
    for (const auto& [from_ns, to_ns] : spans) {
      if (from_ns >= to_ns) continue;
      const int64_t end = std::min<int64_t>((to_ns - first_ns) / step_ns, std::ssize(counts));
      for (int64_t point = (std::max(from_ns, first_ns) - first_ns + step_ns - 1) / step_ns; point < end;
           ++point)
        points.insert(point);
    }
    for (const size_t point : points) ++counts[point];
    for (const auto& [point, rate] : rates[hosts]) {
      if (points.contains(point)) shares[point].add(rate);
    }
  }
  json indices = json::array();
  for (size_t point = 0; point < counts.size(); ++point) {
    const std::optional<double> index = shares[point].index(counts[point]);
    indices.push_back(index && counts[point] > 1 ? json(std::round(*index * 1e6) / 1e6) : json());
  }
  return indices;
}

}  // namespace

void add_goodput(const Path& folder, const verify::Settings& settings, const json& summary,
                 const std::set<int64_t>& receivers, int64_t end_ns, json& figures) {
  const bool is_running = summary.at("status") == "running";
  const int64_t known_ns = goodput_unknown_from(folder).value_or(INT64_MAX);
  end_ns = std::min(end_ns, known_ns);
  const auto pairs =
      is_running ? std::nullopt : pairs_with_flows(folder, summary);  // flows.csv is behind then
  // Up to model 10, the table had the acknowledgements of players too.
  const bool has_answers = pairs && summary.value("model", 1) <= 10;
  std::vector names{"goodput.csv"};
  if (is_running && !goodput_unknown_from(folder, kGoodputDraftName)) names.push_back(kGoodputDraftName);
  const auto for_each_row = [&](const auto& visit) {
    for (const char* name : names) {
      for (TableReader row = goodput_of(folder, name); row.next() && row.integer(0) < known_ns;) {
        if (const Conversation which(row); !has_answers || pairs->contains(which.hosts())) visit(which, row);
      }
    }
  };
  Timeline time(settings, end_ns);
  std::map<Conversation, int64_t> bytes;
  for_each_row([&](const Conversation& which, const TableReader& row) {
    bytes[which] += row.integer(6);
    time.cover(row.integer(0));
  });
  if (bytes.empty()) return;
  time.extend_towards(end_ns);
  std::vector<double> total(time.points());
  std::map<Conversation, std::vector<double>> drawn;
  std::multiset<std::pair<int64_t, int64_t>> drawn_pairs;
  for (const Conversation& which : greatest(bytes, kFlowsDrawnMax)) {
    drawn.emplace(which, total);
    drawn_pairs.insert(which.hosts());
  }
  for_each_row([&](const Conversation& which, const TableReader& row) {
    const size_t point = time.point_of(time.index_of(row.integer(0)));
    const double gbps = row.real(7) * time.weight_at(row.integer(0));
    total[point] += gbps;
    if (const auto own = drawn.find(which); own != drawn.end()) own->second[point] += gbps;
  });
  json& goodput = figures["goodput"] = time.axis();
  goodput.update({{"total", time.means(total)}, {"count", bytes.size()}, {"is_draft", is_running}});
  if (pairs) goodput["fairness"] = fairness_over_time(folder, time, *pairs, receivers, known_ns);
  for (const auto& [which, sums] : drawn) {
    std::string name = fmt::format("h{} to h{}", which.source, which.destination);
    if (drawn_pairs.count(which.hosts()) > 1 && which.ports.first != 0)
      name += fmt::format(", port {} to {}", which.ports.first, which.ports.second);
    goodput["flows"].push_back({{"name", name}, {"gbps", time.means(sums)}});
  }
}

}  // namespace slowlight
