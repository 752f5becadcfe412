#include "sweep/combinations.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <regex>
#include <set>

#include "base/error.hpp"
#include "base/trim.hpp"
#include "cluster/store/stored.hpp"
#include "experiment/document.hpp"
#include "experiment/overrides.hpp"

namespace slowlight {
namespace {

constexpr size_t kRunsMax = 100'000;
constexpr size_t kNameBytesMax = 120;

void check_count(size_t runs) {
  if (runs > kRunsMax) throw InputError("that makes more than {} runs. Vary less.", kRunsMax);
}

// 1..30 stands for thirty values.
std::vector<std::string> with_ranges(const std::vector<std::string>& values) {
  static const std::regex range(R"((-?\d{1,18})\.\.(-?\d{1,18}))");
  std::vector<std::string> all;
  for (const std::string& value : values) {
    std::smatch ends;
    if (value.size() > kNameBytesMax || !std::regex_match(value, ends, range)) {
      all.push_back(value);
      continue;
    }
    const int64_t first = std::stoll(ends[1]);
    const int64_t last = std::stoll(ends[2]);
    if (last < first) throw InputError("--vary: write the range {} with its lower end first.", value);
    check_count(all.size() + (last - first) + 1);
    for (int64_t number = first; number <= last; ++number) all.push_back(std::to_string(number));
  }
  return all;
}

std::string key_of(const std::string& assignment) {
  return std::string(trim(assignment.substr(0, assignment.find('='))));
}

std::vector<std::string> varied_values(const std::string& key, const std::vector<std::string>& given) {
  std::vector<std::string> values = with_ranges(given);
  const std::set<std::string> distinct(values.begin(), values.end());
  if (key.empty() || distinct.contains("") || distinct.size() < values.size()) {
    throw InputError(
        "--vary {}={}: write a key and its different values, such as --vary traffic.load=0.3,0.6", key,
        fmt::join(given, ","));
  }
  return values;
}

std::vector<std::string> split_values(const std::string& assignment) {
  const size_t equals = assignment.find('=');
  std::vector<std::string> values(1);
  int depth = 0;
  char quote = 0;
  for (const char c : equals == std::string::npos ? "" : assignment.substr(equals + 1)) {
    if (c == ',' && depth == 0 && quote == 0) {
      values.emplace_back();
      continue;
    }
    if (c == '"' || c == '\'') quote = quote == 0 ? c : quote == c ? 0 : quote;
    if (quote == 0) depth += (c == '[' || c == '{') - (c == ']' || c == '}');
    values.back() += c;
  }
  for (std::string& value : values) value = std::string(trim(value));
  return varied_values(key_of(assignment), values);
}

std::string scenario_in(const std::string& assignment) {
  Document root;
  apply_override(root, assignment);
  return root.entry("scenario").text;
}

// Readable, safe in a shell, and the same at every start.
std::string folder_name(const std::vector<std::string>& assignments) {
  const std::string whole = fmt::format("{}", fmt::join(assignments, ","));
  std::string name = whole.substr(0, kNameBytesMax);
  std::ranges::replace_if(
      name, [](unsigned char c) { return !std::isalnum(c) && !std::strchr("=,.-_", c); }, '_');
  if (whole.size() > kNameBytesMax) return fmt::format("{}-{:016x}", name, checksum(whole));  // many share it
  return name == whole ? name : fmt::format("{}-{:08x}", name, checksum(whole) >> 32);
}

void add_axis(Combinations& all, const std::string& key, const std::vector<std::string>& values) {
  check_count(all.count *= values.size());
  all.keys.push_back(key);
  auto& axis = all.axes.emplace_back();
  for (const std::string& value : values) axis.push_back({value});
}

// Gives each scenario a step for every combination of its own `vary`. What the command line gives wins.
void vary_within_scenarios(Combinations& all, const std::vector<ExperimentSource::Scenario>& scenarios,
                           const std::set<std::string>& given) {
  const size_t place = std::ranges::find(all.keys, "scenario") - all.keys.begin();
  if (place == all.keys.size()) return;
  std::vector<std::string> keys;
  std::vector<Combinations::Step> steps;
  for (const Combinations::Step& chosen : all.axes[place]) {
    const std::string name =
        all.named_keys.contains("scenario") ? chosen[0] : scenario_in("scenario=" + chosen[0]);
    const auto scenario = std::ranges::find(scenarios, name, &ExperimentSource::Scenario::name);
    Combinations own;
    for (const auto& [key, values] :
         (scenario == scenarios.end() ? ExperimentSource::Scenario() : *scenario).varied) {
      if (given.contains(key)) continue;
      add_axis(own, key, varied_values(key, values));
      if (std::ranges::count(keys, own.keys.back()) == 0) keys.push_back(own.keys.back());
    }
    check_count(steps.size() + own.count);
    for (size_t index = 0; index < own.count; ++index) {
      const Combination run = own.at(index);
      Combinations::Step& step = steps.emplace_back(chosen);
      for (const std::string& key : keys) {
        const size_t found = std::ranges::find(own.keys, key) - own.keys.begin();
        step.push_back(found < run.values.size() ? run.values[found] : "");
      }
    }
  }
  for (Combinations::Step& step : steps) step.resize(1 + keys.size());
  check_count(all.count = all.count / all.axes[place].size() * steps.size());
  all.keys.insert(all.keys.begin() + place + 1, keys.begin(), keys.end());
  all.axes[place] = std::move(steps);
}

}  // namespace

Combinations combine(const ExperimentSource& source, const std::vector<std::string>& overrides,
                     const std::vector<std::string>& varied) {
  const auto scenarios = source.scenarios(overrides);
  std::vector<std::string> scenario_names;
  std::ranges::transform(scenarios, std::back_inserter(scenario_names), &ExperimentSource::Scenario::name);
  Combinations all;
  std::set<std::string> given;
  for (const std::string& assignment : overrides) {
    given.insert(key_of(assignment));
    const bool is_scenario = key_of(assignment) == "scenario";
    if (is_scenario) scenario_names.clear();
    if (is_scenario && !scenario_in(assignment).empty()) {
      scenario_names.push_back(scenario_in(assignment));  // it stays a key, since it may vary others
    } else {
      all.overrides.push_back(assignment);
    }
  }
  const auto add_names = [&](const char* key, const std::vector<std::string>& names) {
    if (names.empty() || std::ranges::count(varied, key, key_of) > 0) return;
    all.named_keys.insert(key);
    add_axis(all, key, names);
  };
  add_names("scenario", scenario_names);
  if (!given.contains("variant")) add_names("variant", source.variants(overrides));
  if (varied.empty() && all.keys.empty())
    throw InputError("nothing varies. Add --vary KEY=V1,V2, or variants to {}.", source.file().string());

  for (const std::string& assignment : varied) {
    add_axis(all, key_of(assignment), split_values(assignment));
    if (!given.insert(all.keys.back()).second)
      throw InputError("{} is given twice. Either --set it or --vary it, once.", all.keys.back());
  }
  vary_within_scenarios(all, scenarios, given);
  for (size_t index = 0; index < all.count; ++index)
    refuse_overlaps(all.at(index).overrides, all.overrides.size());
  return all;
}

Combination Combinations::at(size_t index) const {
  if (!stored.empty()) return stored[index];
  Combination run{.overrides = overrides};
  size_t stride = count;
  for (const std::vector<Step>& axis : axes) {
    stride /= axis.size();
    std::ranges::copy(axis[index / stride % axis.size()], std::back_inserter(run.values));
  }
  std::vector<std::string> assignments;
  for (size_t key = 0; key < keys.size(); ++key) {
    if (run.values[key].empty() && !named_keys.contains(keys[key])) continue;
    assignments.push_back(keys[key] + '=' + run.values[key]);
    run.overrides.push_back(named_keys.contains(keys[key])
                                ? fmt::format("{}={:?}", keys[key], run.values[key])
                                : assignments.back() + kVariedMark);
  }
  run.name = folder_name(assignments);
  return run;
}

}  // namespace slowlight
