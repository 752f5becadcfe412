// A turn ends after so many instructions without a call, and added logging is such instructions. So a rebuilt
// program's turns end in that way only where the original's did, and as often.
#pragma once

#include <functional>
#include <optional>
#include <set>

#include "base/time.hpp"

namespace slowlight::replay {

// Whether a thread's long turn ends at that time. See contract::DebugEvent::Kind::kLongTurn.
using TurnJudge = std::function<bool(VirtualTime, int32_t tid)>;

// `play_original` is called at the first question, since most programs ask none.
inline TurnJudge judge_as_in(std::function<void(TurnJudge)> play_original) {
  using Ends = std::multiset<std::pair<VirtualTime, int32_t>>;
  return [play_original = std::move(play_original), ends = std::optional<Ends>()](VirtualTime time,
                                                                                  int32_t tid) mutable {
    if (!ends) {
      play_original([&all = ends.emplace()](VirtualTime at, int32_t of) {
        all.emplace(at, of);
        return true;
      });
    }
    return !ends->extract({time, tid}).empty();
  };
}

}  // namespace slowlight::replay
