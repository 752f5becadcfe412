#include "sync/pacing/laps.hpp"

#include <algorithm>

#include "base/median.hpp"

namespace slowlight::pacing {
namespace {

constexpr double kEarly = 0.25, kMost = 0.9;

void subtract(Lap& lap, double seconds) {
  for (float* time : {&lap.opened_s, &lap.computed_s, &lap.sent_s}) *time -= static_cast<float>(seconds);
}

void start_windows_at_zero(std::vector<std::vector<Lap>>& laps) {
  std::vector<double> opened_s(laps.size());
  for (size_t window = 0; window < laps.front().size(); ++window) {
    std::ranges::transform(laps, opened_s.begin(), [&](const auto& own) { return own[window].opened_s; });
    for (const double start_s = quantile(opened_s, kEarly); auto& own : laps) subtract(own[window], start_s);
  }
}

void set_clock(std::vector<Lap>& laps) {
  std::vector<double> opened_s(laps.size());
  std::ranges::transform(laps, opened_s.begin(), &Lap::opened_s);
  for (const double offset_s = quantile(opened_s, kEarly); Lap & lap : laps) subtract(lap, offset_s);
}

// In seconds from when the first quarter of the team had opened each window.
std::vector<std::vector<Lap>> aligned(std::vector<std::vector<Lap>> laps) {
  const size_t windows =
      laps.empty() ? 0 : std::ranges::min_element(laps, {}, &std::vector<Lap>::size)->size();
  for (auto& own : laps) own.resize(windows);
  if (windows == 0) return laps;
  // The first pass finds each window's start by clocks that are still apart.
  for (int pass = 0; pass < 2; ++pass) {
    start_windows_at_zero(laps);
    std::ranges::for_each(laps, set_clock);
  }
  return laps;
}

}  // namespace

void note_finishes(std::span<EpochCosts> all) {
  std::vector<EpochCosts*> team;
  std::vector<std::vector<Lap>> laps;
  for (EpochCosts& part : all) {
    if (part.laps.empty()) continue;
    team.push_back(&part);
    laps.push_back(part.laps);
  }
  if (team.empty()) return;
  laps = aligned(std::move(laps));
  const double weight = static_cast<double>(team.front()->windows) / laps.front().size();
  std::vector<double> sent_s(team.size());
  for (size_t window = 0; window < laps.front().size(); ++window) {
    std::ranges::transform(laps, sent_s.begin(), [&](const auto& own) { return own[window].sent_s; });
    const size_t last = std::ranges::max_element(sent_s) - sent_s.begin();
    const double most_s = quantile(sent_s, kMost * (1 - 1.0 / team.size()));
    const double half_s = std::min(median(sent_s), most_s);
    for (EpochCosts* member : team) {
      member->half_s += weight * half_s;
      member->most_s += weight * most_s;
      member->last_s += weight * sent_s[last];
    }
    const double tail_s = sent_s[last] - most_s;
    team[last]->tail_s += weight * tail_s;
    team[last]->late_start_s += weight * std::clamp<double>(laps[last][window].opened_s, 0, tail_s);
  }
}

}  // namespace slowlight::pacing
