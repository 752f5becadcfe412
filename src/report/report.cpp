#include "report/report.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <future>

#include "report/audit.hpp"
#include "report/flow_figures.hpp"
#include "report/job_figures.hpp"
#include "report/sweep_figures.hpp"
#include "report/yardsticks.hpp"

extern "C" const char slowlight_report_head[], slowlight_report_script[], slowlight_report_plotly[];

namespace slowlight {
namespace {

using nlohmann::json;

// Without a '<', no text of a user's can end the script element that holds the data.
std::string as_script_text(const json& data) {
  std::string text;
  for (const char c : data.dump(-1, ' ', false, json::error_handler_t::replace)) {
    if (c == '<') {
      text += "\\u003c";
    } else {
      text += c;
    }
  }
  return text;
}

// By key, the groups' values.
json differences(const std::vector<RunGroup>& groups) {
  std::map<std::string, std::vector<std::string>> values;
  for (size_t group = 0; group < groups.size(); ++group) {
    for (const auto& [key, value] : groups[group].settings)
      values.try_emplace(key, groups.size()).first->second[group] = value;
  }
  std::erase_if(values, [](const auto& entry) {
    return entry.first == kRunKey ||
           std::ranges::count(entry.second, entry.second[0]) == std::ssize(entry.second);
  });
  return values;
}

// Where sweeps' runs that have nothing to draw would lie on the lines of the others.
class Gaps {
 public:
  explicit Gaps(const std::vector<MissingRun>& missing) {
    for (const MissingRun& run : missing) {
      for (const auto& [key, value] : run.row) {
        if (const auto amount = amount_of(value)) amounts_[line_of(run, key)].insert(*amount);
      }
    }
  }

  // By the key on the axis.
  json beside(const RunGroup& group) const {
    std::map<std::string, std::set<double>> gaps;
    for (const auto* runs : {&group.runs, &group.repeats}) {
      for (const ReportedRun& run : *runs) {
        for (const auto& [key, value] : run.row) {
          if (const auto found = amounts_.find(line_of(run, key)); found != amounts_.end())
            gaps[key].insert(found->second.begin(), found->second.end());
        }
      }
    }
    return gaps;
  }

 private:
  using Line = std::pair<std::optional<Path>, RunSettings>;  // a sweep, and a row with one value left open

  static Line line_of(const auto& run, const std::string& key) {
    Line line(run.sweep, run.row);
    line.second[key].clear();
    return line;
  }

  std::map<Line, std::set<double>> amounts_;
};

json comparison_of(const std::vector<RunGroup>& groups, const Gaps& gaps, const char* lone_label,
                   bool needs_rates) {
  auto classes = std::async(std::launch::async, flow_figures, std::cref(groups));
  json data;
  const std::vector<std::string> yardsticks = yardsticks_of(groups);
  for (const RunGroup& group : groups) {
    json runs = json::array();
    for (const ReportedRun& run : group.runs) runs.push_back(run.figures);
    for (const ReportedRun& run : group.repeats) runs.push_back(run.figures);
    json parts = json::array();
    std::string label;
    for (const auto& [key, text, value, amount, in_step] : group.label) {
      parts.push_back({{"key", key},
                       {"text", text},
                       {"in_step", in_step},
                       {"value", value},
                       {"amount", amount ? json(*amount) : json()}});
      label += (label.empty() || text.empty() ? "" : ", ") + text;
    }
    if (label.empty()) label = groups.size() == 1 ? lone_label : "complete runs";
    data["groups"].push_back({{"label", label},
                              {"parts", parts},
                              {"yardstick", yardsticks[&group - groups.data()]},
                              {"runs", runs},
                              {"means", sweep_figures(group, needs_rates)},
                              {"gaps", gaps.beside(group)}});
  }
  data["differences"] = differences(groups);
  data["jobs"] = job_figures(groups);
  data["classes"] = classes.get();
  return data;
}

json audit_of_damaged(const Path& folder) try {
  return audit_of(folder, plan_of(recorded_experiment(folder)));
} catch (const std::exception&) {
  return json::array();  // the reason why it could not be read is all that is known
}

// Where other scenarios have other variants, one that has reached only one must still say which.
void name_variant(RunGroup& group) {
  const std::string& name = group.settings.at("variant");
  if (!name.empty() && std::ranges::count(group.label, "variant", &LabelPart::key) == 0)
    group.label.insert(group.label.begin(), {"variant", name, name});
}

// Scenarios are drawn apart, unless they are all that differs. They keep their order.
std::vector<std::vector<ReportedRun>> by_scenario(std::vector<ReportedRun> all) {
  std::map<std::string, size_t> places;
  std::set<RunSettings> kinds;
  for (const ReportedRun& run : all) {
    places.emplace(run.settings.at("scenario"), places.size());
    kinds.insert(run.settings);
  }
  const bool are_apart = kinds.size() > places.size();
  std::vector<std::vector<ReportedRun>> parts(are_apart ? places.size() : 1);
  for (ReportedRun& run : all)
    parts[are_apart ? places[run.settings.at("scenario")] : 0].push_back(std::move(run));
  return parts;
}

}  // namespace

json report_data(std::vector<ReportedRun> all, const std::vector<MissingRun>& missing,
                 const std::set<std::string>& varied) {
  std::set<std::string> variants;
  for (ReportedRun& run : all) {
    run.take_keys(varied);
    variants.insert(run.settings.at("variant"));
  }
  const bool needs_rates = std::ranges::any_of(all, &PlayedLoad::has_cool_down, &ReportedRun::load);
  const Gaps gaps(missing);
  json::array_t scenarios;
  for (std::vector<ReportedRun>& runs : by_scenario(std::move(all))) {
    const std::string name = runs.front().settings.at("scenario");
    std::vector<RunGroup> groups = group_runs(std::move(runs), varied);
    if (variants.size() > 1 || !missing.empty()) std::ranges::for_each(groups, name_variant);
    scenarios.push_back(
        comparison_of(groups, gaps, missing.empty() ? "all runs" : "complete runs", needs_rates));
    scenarios.back()["name"] = name;
  }
  json data =
      scenarios.size() == 1 ? std::move(scenarios.front()) : json{{"scenarios", std::move(scenarios)}};
  data["missing"] = json::array();
  for (const auto& [folder, status, reason, sweep, row, warnings] : missing)
    data["missing"].push_back({{"folder", folder.string()},
                               {"status", status},
                               {"reason", reason},
                               {"warnings", warnings},
                               {"audit", status == "BROKEN" ? audit_of_damaged(folder) : json::array()}});
  return data;
}

std::string render_report(const json& data) {
  return fmt::format(
      "{}<script id=\"data\" type=\"application/json\">{}</script>\n"
      "<script id=\"plotly\" type=\"text/plain\">{}</script>\n<script type=\"module\">\n{}</script>\n",
      slowlight_report_head, as_script_text(data), slowlight_report_plotly, slowlight_report_script);
}

}  // namespace slowlight
