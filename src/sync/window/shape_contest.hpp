// Finds the shape of exchange in which the run's own windows pass soonest, and follows the network and the
// load as they change. It reads no clock.
//
// Windows' times waver by far more than shapes differ. So a challenger and the champion take short turns,
// until one leads clearly. The loser rests for many times what the match has cost, so that trying costs
// little, and a close rival is soon back.
#pragma once

#include <optional>
#include <vector>

#include "base/time.hpp"

namespace slowlight::window {

class ShapeContest {
 public:
  // Shapes are known by their indexes.
  ShapeContest(size_t shapes, size_t champion) : champion_(champion), rests_until_(shapes) {}

  size_t champion() const { return champion_; }

  // The shape for the next rounds.
  size_t wanted() const { return match_ && match_->is_challengers_turn() ? match_->challenger : champion_; }

  // A window took so long, with its round in this shape. That may be one that was wanted earlier.
  void on_window(size_t shape, WallDuration took);

 private:
  struct Match {
    // The challenger goes first in every other pair, so that a rising load favours neither.
    bool is_challengers_turn() const { return (turns + 1) % 4 < 2; }

    size_t challenger;
    unsigned turns = 0, windows = 0;  // that have ended; and of this turn
    double pair_s = 0, lead_s = 0;    // both turns of this pair, and by how much the challenger's was shorter
    double leads = 0, squares = 0;    // sums over the pairs, each as a share of a turn
    double lost_s = 0;                // in all of its turns, if the challenger is the slower
  };

  void judge(Match& match);

  size_t champion_;
  WallDuration now_{};                     // of all windows together
  std::vector<WallDuration> rests_until_;  // by shape
  std::optional<Match> match_;
};

}  // namespace slowlight::window
