#include "sync/window/contest.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/seconds.hpp"

namespace slowlight::window {
namespace {

// Even, since full and empty windows may alternate.
constexpr unsigned kTimedWindows = 6;

constexpr unsigned kPairsMin = 4, kPairsMax = 16;
constexpr double kErrorsClear = 3;     // standard errors of the mean lead
constexpr double kHopeless = -2. / 3;  // twice as slow, which ends a match at once
constexpr double kLeadMin = 0.03;

// So each loser costs the run half a percent. The least rest keeps connections warm, and the table steady.
constexpr double kRestPerLoss = 200;
constexpr WallDuration kRestMin = 5s;

}  // namespace

void Contest::on_window(size_t way, WallDuration took, double gained) {
  now_ += took;
  if (idle_windows_ > 0) return void(--idle_windows_);
  if (!match_) {
    rests_until_[champion_] = WallDuration::max();
    // Candidates with fewer hops are listed later, and the start-up timing is hard on them.
    const auto next = std::min_element(rests_until_.rbegin(), rests_until_.rend());
    if (*next <= now_) match_ = {static_cast<size_t>(rests_until_.rend() - next - 1)};
    return;
  }
  Match& match = *match_;
  if (way != wanted() || match.windows++ < settling_) return;
  Turn& turn = way == champion_ ? match.champions : match.challengers;
  turn.took_s += to_seconds(took);
  turn.gained += gained;
  if (match.windows < settling_ + kTimedWindows) return;
  match.windows = 0;
  if (++match.turns % 2 == 0) judge(match);
}

void Contest::judge(Match& match) {
  const Turn champions = std::exchange(match.champions, {}),
             challengers = std::exchange(match.challengers, {});
  // What each would take for their mean gain.
  const double gained = std::max((champions.gained + challengers.gained) / 2, 1e-9);
  const auto seconds = [&](const Turn& turn) {
    return turn.took_s * gained / std::max(turn.gained, gained / 2);
  };
  const double champions_s = seconds(champions), challengers_s = seconds(challengers);
  const double lead = 2 * (champions_s - challengers_s) / std::max(champions_s + challengers_s, 1e-9);
  match.lost_s += challengers_s - champions_s;
  match.leads += lead;
  match.squares += lead * lead;
  const unsigned pairs = match.turns / 2;
  const double mean = match.leads / pairs;
  const bool is_clear =
      pairs >= kPairsMin &&
      mean * mean * (pairs - 1) > kErrorsClear * kErrorsClear * (match.squares / pairs - mean * mean);
  if (!is_clear && mean > kHopeless && pairs < kPairsMax) return;
  const size_t loser = mean > kLeadMin ? std::exchange(champion_, match.challenger) : match.challenger;
  const std::chrono::duration<double> rest(kRestPerLoss * std::abs(match.lost_s));
  rests_until_[loser] = now_ + std::max(kRestMin, std::chrono::ceil<WallDuration>(rest));
  match_.reset();
}

}  // namespace slowlight::window
