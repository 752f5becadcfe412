#include "report/job_figures.hpp"

#include <algorithm>
#include <cmath>

#include "report/mean.hpp"

namespace slowlight {
namespace {

using nlohmann::json;

// By seed.
struct Times {
  std::vector<double> completion_us, ideal_us, over_ideal;
};

json over_seeds(std::span<const double> values) {
  const Mean mean = mean_of(values);
  return {{"value", mean.value},
          {"margin", mean.margin ? json(*mean.margin) : json()},
          {"least", std::ranges::min(values)},
          {"most", std::ranges::max(values)}};
}

}  // namespace

json job_figures(const std::vector<RunGroup>& groups) {
  std::vector<std::string> names;  // in the order of their starts
  std::map<std::string, std::map<size_t, Times>> jobs;
  for (size_t group = 0; group < groups.size(); ++group) {
    for (const ReportedRun& run : groups[group].runs) {
      if (run.summary.at("status") != "complete") continue;
      for (const json& job : run.summary.value("jobs", json::array())) {
        if (!jobs.contains(job.at("class"))) names.push_back(job["class"]);
        Times& times = jobs[job["class"]][group];
        const json& completion = job.at("completion_ns");
        times.completion_us.push_back(completion.is_null() ? INFINITY : completion.get<double>() / 1000);
        times.ideal_us.push_back(job.at("ideal_ns").is_null() ? INFINITY
                                                              : job["ideal_ns"].get<double>() / 1000);
        times.over_ideal.push_back(completion.is_null() ? INFINITY
                                                        : times.completion_us.back() / times.ideal_us.back());
      }
    }
  }
  json figures = json::array();
  for (const std::string& name : names) {
    json series = json::array();
    for (const auto& [group, times] : jobs[name]) {
      series.push_back({{"group", group},
                        {"seeds", times.ideal_us.size()},
                        {"unfinished", std::ranges::count(times.completion_us, INFINITY)},
                        {"completion_us", over_seeds(times.completion_us)},
                        {"ideal_us", mean_of(times.ideal_us).value},
                        {"over_ideal", over_seeds(times.over_ideal)}});
    }
    figures.push_back({{"name", name}, {"series", series}});
  }
  return figures;
}

}  // namespace slowlight
