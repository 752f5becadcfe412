#include "sweep/combinations.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <regex>
#include <set>

#include "base/error.hpp"
#include "cluster/store/stored.hpp"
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
  values = with_ranges(values);
  const std::set<std::string> distinct(values.begin(), values.end());
  if (equals == 0 || distinct.contains("") || distinct.size() < values.size()) {
    throw InputError("--vary {}: write a key and its different values, such as --vary traffic.load=0.3,0.6",
                     assignment);
  }
  return values;
}

std::string key_of(const std::string& assignment) { return assignment.substr(0, assignment.find('=')); }

// Readable, safe in a shell, and the same at every start.
std::string folder_name(const std::vector<std::string>& assignments) {
  const std::string whole = fmt::format("{}", fmt::join(assignments, ","));
  std::string name = whole.substr(0, kNameBytesMax);
  std::ranges::replace_if(
      name, [](unsigned char c) { return !std::isalnum(c) && !std::strchr("=,.-_", c); }, '_');
  if (whole.size() > kNameBytesMax) return fmt::format("{}-{:016x}", name, checksum(whole));  // many share it
  return name == whole ? name : fmt::format("{}-{:08x}", name, checksum(whole) >> 32);
}

}  // namespace

Combinations combine(const ExperimentSource& source, const std::vector<std::string>& overrides,
                     const std::vector<std::string>& varied) {
  std::set<std::string> fixed;
  for (const std::string& assignment : overrides) fixed.insert(key_of(assignment));
  const bool names_variant = fixed.contains("variant") || std::ranges::count(varied, "variant", key_of) > 0;
  Combinations all{.overrides = overrides};
  if (const auto variants = source.variants(); !variants.empty() && !names_variant) {
    all.varies_all_variants = true;
    all.keys.emplace_back("variant");
    all.count = all.values.emplace_back(variants.begin(), variants.end()).size();
  }
  if (varied.empty() && !all.varies_all_variants)
    throw InputError("nothing varies. Add --vary KEY=V1,V2, or variants to {}.", source.file().string());

  for (const std::string& assignment : varied) {
    all.count *= all.values.emplace_back(split_values(assignment)).size();
    if (!fixed.insert(all.keys.emplace_back(key_of(assignment))).second) {
      throw InputError("{} is given twice. Either --set it or --vary it, once.", all.keys.back());
    }
    check_count(all.count);
  }
  for (size_t index = 0; index < all.count; ++index)
    refuse_overlaps(all.at(index).overrides, overrides.size());
  return all;
}

Combination Combinations::at(size_t index) const {
  Combination run{.overrides = overrides};
  std::vector<std::string> assignments;
  for (size_t key = 0, stride = count; key < keys.size(); ++key) {
    stride /= values[key].size();
    run.values.push_back(values[key][index / stride % values[key].size()]);
    assignments.push_back(keys[key] + '=' + run.values.back());
  }
  run.name = folder_name(assignments);
  if (varies_all_variants)
    assignments[0] = fmt::format("variant={:?}", run.values[0]);  // a name may be no YAML
  run.overrides.insert(run.overrides.end(), assignments.begin(), assignments.end());
  return run;
}

}  // namespace slowlight
