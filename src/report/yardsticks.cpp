#include "report/yardsticks.hpp"

#include <fmt/ranges.h>

#include <set>

namespace slowlight {

std::vector<std::string> yardsticks_of(const std::vector<RunGroup>& groups) {
  std::map<RunSettings, const ReportedRun*> firsts;  // by their amounts
  std::set<size_t> differing;
  for (const RunGroup& group : groups) {
    const ReportedRun& run = group.runs.front();
    if (run.ideal_terms.empty() || run.is_aborted()) continue;
    RunSettings amounts;
    for (const LabelPart& part : group.label) {
      if (part.amount) amounts[part.key] = part.value;
    }
    const ReportedRun& first = *firsts.try_emplace(amounts, &run).first->second;
    for (size_t term = 0; term < run.ideal_terms.size(); ++term) {
      if (run.ideal_terms[term] != first.ideal_terms[term]) differing.insert(term);
    }
  }
  std::vector<std::string> yardsticks;
  for (const RunGroup& group : groups) {
    const std::vector<std::string>& all = group.runs.front().ideal_terms;
    std::vector<std::string> terms;
    for (const size_t term : all.empty() ? std::set<size_t>() : differing) terms.push_back(all[term]);
    yardsticks.push_back(terms.empty() ? "" : fmt::format("ideals with {}", fmt::join(terms, " and ")));
  }
  return yardsticks;
}

}  // namespace slowlight
