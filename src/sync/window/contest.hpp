// Finds the way in which the run's own windows pass soonest, such as the shape of the exchange, and follows
// the network and the load as they change. It reads no clock.
//
// Windows' times waver by far more than ways differ. So a challenger and the champion take short turns,
// until one leads clearly. The loser rests for many times what the match has cost, so that trying costs
// little, and a close rival is soon back.
#pragma once

#include <optional>
#include <vector>

#include "base/time.hpp"

namespace slowlight::window {

class Contest {
 public:
  // Ways are known by their indexes. A change takes `settling` windows, which are not timed.
  Contest(size_t ways, size_t champion, unsigned settling = 1)
      : champion_(champion), settling_(settling), rests_until_(ways) {}

  // The champion has come from an earlier contest, whose losers are not worth trying again at once.
  void inherit() { idle_windows_ = kInheritedWindows; }

  size_t champion() const { return champion_; }

  bool has_match() const { return match_.has_value(); }

  // The way for the next windows.
  size_t wanted() const { return match_ && match_->is_challengers_turn() ? match_->challenger : champion_; }

  // A window took so long in this way, which may be one that was wanted earlier. Where ways differ in what a
  // window gains, that is given too, in any unit.
  void on_window(size_t way, WallDuration took, double gained = 1);

 private:
  // Several times what matches against all rivals take.
  static constexpr unsigned kInheritedWindows = 1500;

  struct Turn {
    double took_s = 0, gained = 0;
  };
  struct Match {
    // The challenger goes first in every other pair, so that a rising load favours neither.
    bool is_challengers_turn() const { return (turns + 1) % 4 < 2; }

    size_t challenger;
    unsigned turns = 0, windows = 0;  // that have ended; and of this turn
    Turn champions, challengers;      // of this pair
    double leads = 0, squares = 0;    // sums over the pairs, each as a share of a turn
    double lost_s = 0;                // in all of its turns, if the challenger is the slower
  };

  void judge(Match& match);

  size_t champion_;
  unsigned settling_, idle_windows_ = 0;
  WallDuration now_{};                     // of all windows together
  std::vector<WallDuration> rests_until_;  // by way
  std::optional<Match> match_;
};

}  // namespace slowlight::window
