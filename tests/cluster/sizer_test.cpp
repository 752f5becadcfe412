// The real sizer, on runs whose costs follow other laws than its model does.
#include "cluster/protocol/sizer.hpp"

#include <gtest/gtest.h>

#include <cmath>
#include <functional>
#include <random>

#include "base/seconds.hpp"

namespace slowlight {
namespace {

constexpr double kGB = 1e9;

// Dilations.
struct Laws {
  double alone = 3000;
  double splitting = 2.5;  // what it multiplies the work by
  double exponent = 0.8;
  double exchange = 500;  // between two
  double exchange_exponent = 0.3;
  uint32_t pods = UINT32_MAX;  // on more machines, an exchange gains a quarter as much
  double memory_bytes = kGB;
  double move_s = 1.5;
  double noise = 0;
  double least_dilation = 0;
  uint32_t fewest = 0;                                            // that can hold it
  std::function<double(double)> load = [](double) { return 1; };  // by the share of the run that is done
  std::function<double(double)> growth = [](double) { return 1; };

  double compute(uint32_t size) const {
    return size == 1 ? alone : alone * splitting / std::pow(size, exponent);
  }
  double stride(uint32_t size) const { return size <= pods ? 1 : 0.25; }
  double waiting(uint32_t size) const {
    return size == 1 ? 0 : exchange * std::pow(size / 2.0, exchange_exponent) / stride(size);
  }
};

struct Played {
  double wall_s = 0;
  std::vector<uint32_t> sizes;
};

// Without `chooses` it stays on all of them.
Played play(const Laws& laws, uint32_t count, double virtual_s, bool chooses = true, uint64_t seed = 0) {
  std::mt19937_64 random(seed);
  const std::vector<MachineInfo> machines(count, {.threads = 8, .memory_bytes = 32'000'000'000});
  Sizer sizer(laws.least_dilation);
  Played played{.sizes = {count}};
  double budget_s = 0.25;
  for (double done_s = 0; done_s < virtual_s; budget_s = std::min(2 * budget_s, 1.0)) {
    const uint32_t size = played.sizes.back();
    const double load = laws.load(done_s / virtual_s);
    const double noise = 1 + laws.noise * (static_cast<double>(random() % 2001) / 1000 - 1);
    const double compute = laws.compute(size) * load * noise;
    const double busy = compute + laws.waiting(size) * noise, dilation = std::max(busy, laws.least_dilation);
    const double length_s = std::min(budget_s / dilation, virtual_s * 1.000001 - done_s);
    const double memory_bytes = laws.memory_bytes * laws.growth(done_s / virtual_s) / size;
    EXPECT_TRUE(!chooses || memory_bytes < 32 * kGB);
    std::vector<EpochCosts> costs(size, {.wall_s = dilation * length_s,
                                         .compute_s = compute * length_s,
                                         .critical_s = compute * length_s,
                                         .exchange_s = (busy - compute) * length_s,
                                         .pacing_s = (dilation - busy) * length_s,
                                         .packets = static_cast<uint64_t>(load * 1e9 * length_s / size),
                                         .memory_bytes = static_cast<uint64_t>(memory_bytes)});
    played.wall_s += dilation * length_s;
    done_s += length_s;
    const auto choice = sizer.observe(
        from_seconds(length_s), costs,
        {machines, from_seconds(virtual_s - done_s), laws.move_s, std::bind_front(&Laws::stride, &laws),
         [&](uint32_t some) { return some >= laws.fewest; }});
    if (!choice || !chooses) continue;
    played.sizes.push_back(choice->size);
    played.wall_s += laws.move_s;
    sizer.restart();
    budget_s = 0.125;
  }
  return played;
}

double best_fixed_s(const Laws& laws, uint32_t count, double virtual_s) {
  double best_s = INFINITY;
  for (uint32_t size = 1; size <= count; size *= 2)
    best_s = std::min(best_s, play(laws, size, virtual_s, false).wall_s);
  return best_s;
}

TEST(Sizer, a_paced_run_that_had_to_raise_its_factor_changes_its_size) {
  const std::vector<MachineInfo> machines(4, {.threads = 8, .memory_bytes = 32'000'000'000});
  for (const bool is_raised : {false, true}) {
    const std::vector<EpochCosts> costs(4, {.wall_s = 1,
                                            .compute_s = 0.01,
                                            .critical_s = 0.01,
                                            .exchange_s = 0.9,
                                            .pacing_s = 0.09,
                                            .is_raised = is_raised});
    Sizer sizer(100);
    std::optional<Sizer::Choice> choice;
    for (int epoch = 0; epoch < 10 && !choice; ++epoch)
      choice = sizer.observe(100us, costs, {machines, 1s, 1.5, [](uint32_t) { return 1.0; }});
    EXPECT_EQ(choice.has_value(), is_raised);
  }
}

TEST(Sizer, a_run_of_a_minute_comes_within_a_fifth_of_the_best_size) {
  std::vector<double> ratios;
  for (uint64_t seed = 0; seed < 600; ++seed) {
    std::mt19937_64 random(seed);
    const auto between = [&](double low, double high) {
      return low * std::pow(high / low, random() % 1001 / 1000.0);
    };
    const Laws laws{.alone = between(20, 30'000),
                    .splitting = between(1.2, 3),
                    .exponent = between(0.7, 1),
                    .exchange = between(10, 1500),
                    .exchange_exponent = between(0.1, 0.5),
                    .memory_bytes = 0.1 * kGB,
                    .noise = 0.1};
    const uint32_t count = 4 << 2 * (seed % 3);
    const double virtual_s = 60 / best_fixed_s(laws, count, 1e-3) * 1e-3;
    const Played played = play(laws, count, virtual_s, true, seed);
    ratios.push_back(played.wall_s / 60);
  }
  std::ranges::sort(ratios);
  fmt::print("median {:.2f}, 95% {:.2f}, 99% {:.2f}, worst {:.2f}\n", ratios[300], ratios[570], ratios[594],
             ratios.back());
  EXPECT_LT(ratios[300], 1.06);
  EXPECT_LT(ratios[588], 1.2);
  EXPECT_LT(ratios.back(), 1.4);
}

TEST(Sizer, a_small_run_goes_to_one_machine_at_once) {
  const Played played = play({.alone = 20, .memory_bytes = 0.1 * kGB}, 64, 3);
  EXPECT_EQ(played.sizes, (std::vector<uint32_t>{64, 1}));
  EXPECT_LT(played.wall_s, 64);
}

TEST(Sizer, a_run_stays_if_it_has_nothing_to_gain) {
  EXPECT_EQ(play({.alone = 30'000, .exchange = 10}, 16, 0.1).sizes.size(), 1);
  EXPECT_EQ(play({.alone = 20, .least_dilation = 2000}, 16, 0.1).sizes.size(), 1);
  EXPECT_EQ(play({.alone = 20, .move_s = 10}, 16, 0.005).sizes.size(), 1);
}

TEST(Sizer, it_goes_to_whole_pods_where_their_longer_stride_pays) {
  const Laws laws{.alone = 30'000, .exchange = 300, .pods = 16};
  EXPECT_EQ(play(laws, 32, 0.1).sizes.back(), 32);
  const Laws slow{.alone = 30'000, .exchange = 800, .pods = 16};
  EXPECT_EQ(play(slow, 64, 0.1).sizes, (std::vector<uint32_t>{64, 16}));
}

TEST(Sizer, it_asks_for_no_stride_on_machines_that_are_gone) {
  Sizer sizer(0);
  for (const auto& [size, count] : {std::pair(16U, 16U), std::pair(2U, 12U)}) {
    const std::vector<MachineInfo> machines(count, {.threads = 8, .memory_bytes = 32'000'000'000});
    const std::vector<EpochCosts> costs(
        size, {.wall_s = 1, .compute_s = 0.9, .critical_s = 0.9, .exchange_s = 0.1});
    uint32_t most = 0;
    const auto stride_on = [&](uint32_t asked) {
      most = std::max(most, asked);
      return 1.0;
    };
    for (int epoch = 0; epoch < 10; ++epoch) sizer.observe(1ms, costs, {machines, 1s, 1, stride_on});
    EXPECT_EQ(most, count);
    sizer.restart();
  }
}

TEST(Sizer, it_follows_a_load_that_changes) {
  const Laws laws{.alone = 30'000, .load = [](double done) { return done > 0.5 && done < 0.7 ? 1 : 0.002; }};
  const Played played = play(laws, 64, 1);
  EXPECT_EQ(played.sizes.back(), 1);
  EXPECT_LT(played.wall_s, 0.5 * best_fixed_s(laws, 64, 1));
}

TEST(Sizer, moves_stay_few_under_a_load_that_wavers) {
  const Laws laws{.alone = 8000,
                  .load = [](double done) { return std::fmod(done * 100, 1) < 0.5 ? 1 : 0.05; }};
  const Played played = play(laws, 16, 0.5);
  EXPECT_LT(played.sizes.size() * laws.move_s, 0.12 * played.wall_s);
}

TEST(Sizer, it_keeps_the_machines_that_the_memory_needs) {
  EXPECT_EQ(play({.alone = 20, .exchange_exponent = 1, .memory_bytes = 40 * kGB}, 64, 1).sizes.back(), 3);
  const Played grown = play({.alone = 20, .growth = [](double done) { return 1 + 60 * done; }}, 16, 10);
  EXPECT_EQ(grown.sizes[1], 1);
  EXPECT_GT(grown.sizes.back(), 1);
}

TEST(Sizer, it_goes_no_lower_than_the_fewest_that_can_hold_the_run) {
  const Played played = play({.alone = 20, .exchange_exponent = 1, .fewest = 3}, 16, 1);
  EXPECT_EQ(played.sizes.back(), 3);
  EXPECT_EQ(std::ranges::min(played.sizes), 3);
}

}  // namespace
}  // namespace slowlight
