#include "placement/round_model.hpp"

#include <gmock/gmock.h>

namespace slowlight::placement::round_model_test {
namespace {

using testing::DoubleEq;
using testing::Each;
using testing::ElementsAre;
using testing::Le;

RoundModel calm(size_t members, size_t idle, double load) {
  RoundModel model{.members = members, .exchange_s = 4e-3};
  model.runners.assign(members, {load, 5e-3, 0.02});
  model.runners.resize(members + idle, {0, 5e-3, 0.02});
  return model;
}

TEST(RoundModel, equal_machines_keep_their_shares) {
  EXPECT_THAT(calm(8, 0, 4).best_loads(32), Each(DoubleEq(4)));
}

TEST(RoundModel, a_slow_machine_gets_less_and_one_with_long_stalls_nothing) {
  RoundModel model = calm(8, 2, 4);
  model.runners[1].s_per_load *= 2;
  model.runners[2].robbed = 2;
  EXPECT_THAT(model.best_loads(32), ElementsAre(4, Le(2), 0, 4, 4, 4, 4, 4, Le(4), Le(4)));
}

TEST(RoundModel, dear_exchanges_shrink_the_team_as_far_as_memory_allows) {
  RoundModel model = calm(8, 0, 1);
  model.exchange_s = 1;
  EXPECT_EQ(std::ranges::count(model.best_loads(8), 0), 5);
  for (RoundModel::Runner& runner : model.runners) runner.load_max = 2;
  EXPECT_EQ(std::ranges::count(model.best_loads(8), 0), 4);
}

}  // namespace
}  // namespace slowlight::placement::round_model_test
