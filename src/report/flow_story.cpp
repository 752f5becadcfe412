#include "report/flow_story.hpp"

#include <fmt/format.h>

#include <map>
#include <set>

#include "base/frame_reader.hpp"
#include "experiment/text.hpp"
#include "experiment/units.hpp"
#include "report/flow_spans.hpp"
#include "report/greatest.hpp"
#include "report/series_figures.hpp"
#include "report/timeline.hpp"
#include "verify/result_list.hpp"

namespace slowlight {
namespace {

using nlohmann::json;

constexpr int64_t kStorySteps = 200;
constexpr size_t kDropPlacesMax = 7;

class Story {
 public:
  Story(const Path& folder, const FlowSpan& flow, int64_t run_end_ns)
      : folder_(folder),
        flow_(flow),
        settings_(folder),
        intervals_(settings_, run_end_ns),
        step_ns_((flow.to_ns - flow.from_ns) / kStorySteps + 1) {
    intervals_.cover(flow.from_ns - flow.from_ns % intervals_.interval_ns());
    intervals_.cover(flow.to_ns - 1);
  }

  // How many other flows were under way at the middle of each step.
  json rivals(const json& summary) const {
    std::vector<int64_t> from_sender(steps()), to_receiver(steps());
    for_each_flow(folder_, summary, [&](const FlowSpan& other, const TableReader&) {
      const bool shares_sender = other.source == flow_.source,
                 shares_receiver = other.destination == flow_.destination;
      if (other.id == flow_.id || other.is_inside() != flow_.is_inside() ||
          (!shares_sender && !shares_receiver))
        return;
      for (int64_t step = 0; step < steps(); ++step) {
        const int64_t at_ns = flow_.from_ns + step * step_ns_ + step_ns_ / 2;
        if (at_ns < other.from_ns || at_ns >= other.to_ns) continue;
        from_sender[step] += shares_sender;
        to_receiver[step] += shares_receiver;
      }
    });
    return in_steps({{"from its sender", from_sender}, {"to its receiver", to_receiver}});
  }

  json drops() const {
    std::map<std::string, std::vector<int64_t>> curves;
    std::map<std::string, int64_t> totals;
    for_each_drop([&](const TableReader& row) {
      const std::string name = fmt::format("{} at {}{}", row.text(2), row.text(1),
                                           row.integer(3) == flow_.source ? "" : ", on the way back");
      ++curves.try_emplace(name, steps()).first->second[(row.integer(0) - flow_.from_ns) / step_ns_];
      ++totals[name];
    });
    json lines = json::object();
    for (const std::string& name : greatest(totals, kDropPlacesMax))
      lines[name] = curves.extract(name).mapped();
    std::vector<int64_t> others(steps());
    for (const auto& [name, counts] : curves)
      std::ranges::transform(others, counts, others.begin(), std::plus());
    if (!curves.empty()) lines["all others"] = others;
    return in_steps(lines);
  }

  // Between its two hosts.
  json goodput() const {
    if (!verify::has_result(folder_, "goodput.csv")) return {};
    std::vector<double> sums(intervals_.points());
    bool is_measured = false;
    for (TableReader row = goodput_of(folder_); row.next();) {
      if (row.integer(2) != flow_.destination) continue;
      is_measured = true;
      if (row.integer(1) != flow_.source || !intervals_.covers(row.integer(0))) continue;
      if (row.text(6).empty()) return {};
      sums[point_of(row)] += row.real(7) * intervals_.weight_at(row.integer(0));
    }
    if (!is_measured) return {};
    json figure = intervals_.axis(), means = intervals_.means(sums);
    const int64_t from_ns = settings_.time_ps("measure.from").value_or(0) / 1000,
                  to_ns = settings_.time_ps("measure.to").value_or(INT64_MAX) / 1000,
                  step_ns = figure["step_ns"];
    for (int64_t start_ns = figure["first_ns"]; json & mean : means) {
      if (start_ns + step_ns <= from_ns || start_ns >= to_ns) mean = nullptr;
      start_ns += step_ns;
    }
    figure["lines"][fmt::format("h{} to h{}", flow_.source, flow_.destination)] = means;
    return figure;
  }

  // The deepest measured one at each hop. No table says which of the shortest paths the flow took.
  json queues(const Topology& topology, NicId source, NicId destination) const {
    if (!verify::has_result(folder_, "ports.csv") || flow_.source == flow_.destination) return {};
    if (!topology.has(source) || !topology.has(destination)) return {};
    std::map<std::string, size_t, std::less<>> hops;  // by port
    std::set<NodeId> nodes{topology.uplink(source).to};
    for (size_t hop = 1; !nodes.empty(); ++hop) {
      for (const NodeId node : std::exchange(nodes, {})) {
        for (const LinkId port : topology.next_links(node, destination)) {
          hops.emplace(topology.link_name(port), hop);
          if (const NodeId next = topology.link(port).to; topology.node(next).tier != Tier::kHost)
            nodes.insert(next);
        }
      }
    }
    std::map<size_t, std::vector<json>> peaks;  // null where no port has a row
    std::map<size_t, std::set<std::string>> ports;
    for (TableReader row = ports_of(folder_); row.next();) {
      const auto hop = hops.find(row.text(1));
      if (hop == hops.end() || !intervals_.covers(row.integer(0))) continue;
      json& peak = peaks.try_emplace(hop->second, intervals_.points()).first->second[point_of(row)];
      if (peak.is_null() || peak < row.integer(6)) peak = row.integer(6);
      ports[hop->second].insert(hop->first);
    }
    json figure = intervals_.axis();
    for (const auto& [hop, names] : ports) {
      const std::string which =
          names.size() == 1 ? *names.begin() : fmt::format("deepest of {} ports", names.size());
      figure["lines"][fmt::format("switch {}: {}", hop, which)] = peaks[hop];
    }
    return figure;
  }

  json series() const { return series_around(folder_, settings_, flow_); }

 private:
  int64_t steps() const { return (flow_.to_ns - flow_.from_ns) / step_ns_ + 1; }
  size_t point_of(const TableReader& row) const {
    return intervals_.point_of(intervals_.index_of(row.integer(0)));
  }

  json in_steps(const json& lines) const {
    return {{"first_ns", flow_.from_ns}, {"step_ns", step_ns_}, {"lines", lines}};
  }

  // Of those between its two hosts while it was under way. The log is long, but in the order of time, so only
  // the last row of an earlier frame is read.
  void for_each_drop(const auto& visit) const {
    constexpr size_t kColumnsMin = 9;
    FrameReader file(folder_ / "drops.csv.zst");
    while (const std::optional<Bytes> frame = file.next()) {
      const Bytes text = file.rows_of(*frame);
      const ByteView rows = ByteView(text).substr(text.starts_with("time_ns") ? text.find('\n') + 1 : 0);
      const size_t columns =
          std::max<size_t>(std::ranges::count(rows.substr(0, rows.find('\n')), ',') + 1, kColumnsMin);
      TableReader last("drops.csv.zst", rows.substr(rows.rfind('\n', rows.size() - 2) + 1), columns, 0);
      if (!last.next() || last.integer(0) < flow_.from_ns) continue;
      for (TableReader row("drops.csv.zst", rows, columns, 0); row.next();) {
        if (row.integer(0) > flow_.to_ns) return;
        const std::pair ends(row.integer(3), row.integer(5));
        if (row.integer(0) >= flow_.from_ns && (ends == std::pair(flow_.source, flow_.destination) ||
                                                ends == std::pair(flow_.destination, flow_.source)))
          visit(row);
      }
    }
  }

  Path folder_;
  FlowSpan flow_;
  verify::Settings settings_;
  Timeline intervals_;  // of `measure`
  int64_t step_ns_;     // of what is recorded with exact times
};

// Where hosts have several, a flow's row ends in their indices.
std::pair<NicId, NicId> nics_of(const FlowSpan& flow, std::string_view row, const Topology& topology) {
  const auto cells = split(row, ",");
  const auto nic = [&](int64_t host, size_t from_end) {
    const double index =
        topology.host_nics() == 1 ? 0 : parse_number(cells[cells.size() - from_end]).value_or(0);
    return nic_of(HostId{static_cast<uint32_t>(host)}, static_cast<uint32_t>(index));
  };
  return {nic(flow.source, 2), nic(flow.destination, 1)};
}

}  // namespace

json flow_story(const Path& folder, const json& summary, const Topology* topology,
                std::optional<int64_t> chosen) {
  if (summary.at("flows").is_null()) return {};
  std::optional<FlowSpan> flow;
  std::string kind, line;
  for_each_flow(folder, summary, [&](const FlowSpan& each, const TableReader& row) {
    if (chosen ? each.id != *chosen : !each.is_measured || (flow && each.slowdown <= flow->slowdown)) return;
    flow = each;
    kind = class_in(row);
    line = row.line();
  });
  if (!flow) return {};
  json story = {{"flow", flow->id},
                {"src", flow->source},
                {"dst", flow->destination},
                {"bytes", flow->bytes},
                {"class", kind},
                {"slowdown", flow->slowdown},
                {"is_chosen", chosen.has_value()}};
  if (flow->from_ns >= flow->to_ns) return story;
  const Story around(folder, *flow, summary.at("virtual_ns"));
  story.update({{"from_ns", flow->from_ns},
                {"to_ns", flow->to_ns},
                {"after", flow->after},
                {"rivals", around.rivals(summary)},
                {"drops", around.drops()},
                {"goodput", around.goodput()},
                {"series", around.series()}});
  if (topology != nullptr) {
    const auto [source, destination] = nics_of(*flow, line, *topology);
    story["queues"] = around.queues(*topology, source, destination);
  }
  return story;
}

}  // namespace slowlight
