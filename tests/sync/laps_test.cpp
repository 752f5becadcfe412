#include "sync/pacing/laps.hpp"

#include <gmock/gmock.h>

namespace slowlight::pacing::laps_test {
namespace {

// Twenty members whose clocks are apart, and one that sits out. A window takes 2 ms in a round of 20. But
// member 3 computes for 9 ms in every other, and member 5 opens the tenth 12 ms late.
std::vector<EpochCosts> costs() {
  std::vector<EpochCosts> all(21);
  for (size_t id = 0; id < 20; ++id) {
    for (size_t window = 0; window < 40; ++window) {
      const float opened_s = 0.003F * id + 0.02F * window + (id == 5 && window == 9 ? 0.012F : 0);
      const float sent_s = opened_s + (id == 3 && window % 2 == 0 ? 0.009F : 0.002F);
      all[id].laps.push_back({opened_s, sent_s, sent_s});
    }
    all[id].windows = 80;
  }
  return all;
}

TEST(Laps, the_tail_goes_to_whoever_was_last_though_clocks_differ) {
  std::vector<EpochCosts> all = costs();
  note_finishes(all);
  EXPECT_NEAR(all[0].half_s, 80 * 0.002, 1e-3);
  EXPECT_NEAR(all[0].most_s, 80 * 0.002, 1e-3);
  EXPECT_NEAR(all[0].last_s, 80 * 0.002 + 40 * 0.007 + 2 * 0.012, 1e-3);
  EXPECT_NEAR(all[3].tail_s, 40 * 0.007, 1e-3);
  EXPECT_NEAR(all[3].late_start_s, 0, 1e-3);
  EXPECT_NEAR(all[5].late_start_s, 2 * 0.012, 1e-3);
  EXPECT_EQ(all[20].last_s, 0);
}

TEST(Laps, half_of_two_members_is_the_sooner) {
  std::vector<EpochCosts> all = costs();
  note_finishes(std::span(all).subspan(2, 2));
  EXPECT_NEAR(all[2].half_s, 80 * 0.002, 1e-3);
  EXPECT_EQ(all[2].most_s, all[2].half_s);
}

}  // namespace
}  // namespace slowlight::pacing::laps_test
