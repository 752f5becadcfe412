#include "plan/cost_model.hpp"

#include <algorithm>

#include <gtest/gtest.h>

#include "placement/placement.hpp"
#include "plan/planner.hpp"

namespace slowlight {
namespace {

constexpr NetworkCosts kNetwork{.hop_s = 1e-3, .message_s = 1e-4, .byte_s = 5e-9};

// Pods of a 4,096-host tree on `count` two-core machines that talk all to all over kNetwork.
Partitioning partitioning_for(uint32_t count) { return {count, 4096, count - 1.0, 1, 2e-6}; }

Sample sample_for(uint32_t count) {
  const double compute_s = 0.08 / count / 2, bytes = 8e6 * (count - 1) / count / count;
  const double latency_s = kNetwork.hop_s + (count - 1) * kNetwork.message_s;
  return {.machines = count,
          .threads = 2,
          .stride_s = 2e-6,
          .compute_s = compute_s,
          .critical_s = compute_s,
          .exchange_s = latency_s + bytes * kNetwork.byte_s,
          .latency_s = latency_s,
          .frames = count - 1.0,
          .bytes = bytes,
          .memory_bytes = 4e9 + count * 1e8,
          .setup_s = 1 + 8.0 / count};
}

TEST(CostModel, recovers_the_network_and_predicts_a_size_that_it_has_not_seen) {
  const CostModel model(std::array{sample_for(7), sample_for(2)},
                        std::array{partitioning_for(7), partitioning_for(2)});
  EXPECT_NEAR(model.measured_network().hop_s / kNetwork.hop_s, 1, 0.02);
  EXPECT_NEAR(model.measured_network().message_s / kNetwork.message_s, 1, 0.02);
  EXPECT_NEAR(model.measured_network().byte_s / kNetwork.byte_s, 1, 0.02);

  const WindowCost window = model.window(partitioning_for(4), 2);
  EXPECT_NEAR(window.compute_s / sample_for(4).compute_s, 1, 0.01);
  EXPECT_NEAR((window.idle_exchange_s + window.load_exchange_s) / sample_for(4).exchange_s, 1, 0.02);
  EXPECT_NEAR(model.memory_bytes(4), 1.1e9, 1e3);
  EXPECT_NEAR(model.setup_s(4), 3, 1e-9);
}

TEST(CostModel, gives_back_each_sample_however_little_it_explains_it) {
  std::array samples = {sample_for(8), sample_for(2)};
  samples[1].critical_s *= 2;
  const CostModel model(samples, std::array{partitioning_for(8), partitioning_for(2)});
  for (const Sample& sample : samples)
    EXPECT_NEAR(model.window(partitioning_for(sample.machines), 2).compute_s / sample.critical_s, 1, 1e-9);
}

TEST(CostModel, a_finer_cut_s_costs_say_nothing_about_whole_pods) {
  std::array samples = {sample_for(32), sample_for(4)};
  std::array partitionings = {partitioning_for(32), partitioning_for(4)};
  samples[0].stride_s = partitionings[0].stride_s = 1e-6;  // and so twice the compute for a virtual second
  const CostModel by_pods(std::array{samples[1]}, std::array{partitionings[1]});
  EXPECT_DOUBLE_EQ(CostModel(samples, partitionings).window(partitioning_for(16), 2).compute_s,
                   by_pods.window(partitioning_for(16), 2).compute_s);
  // From one sample, the work of all is taken to grow by the fifth root of their number.
  EXPECT_NEAR(by_pods.window(partitioning_for(16), 2).compute_s / sample_for(16).compute_s, 1.32, 0.01);
}

TEST(CostModel, an_idle_exchange_grows_far_slower_than_the_cluster) {
  const CostModel model(std::array{sample_for(4)}, std::array{partitioning_for(4)});
  EXPECT_LT(model.window(partitioning_for(1000), 2, kNetwork).idle_exchange_s,
            4 * model.window(partitioning_for(16), 2, kNetwork).idle_exchange_s);
}

TEST(CostModel, switches_that_pause_in_a_sample_shorten_no_window_below_its_lookahead) {
  constexpr Partitioning kPods{.stride_s = 4e-6, .paused_stride_s = 1e-6};
  Partitioning racks{.stride_s = 1e-6, .paused_stride_s = 1e-6}, pods = kPods;
  pods.follow({.stride_s = 1.2e-6}, kPods);
  EXPECT_DOUBLE_EQ(pods.window_s(), 1.2e-6);
  racks.follow({.stride_s = 1.2e-6}, kPods);
  EXPECT_DOUBLE_EQ(racks.window_s(), 1e-6);
  racks.follow({.stride_s = 12e-6}, kPods);
  EXPECT_DOUBLE_EQ(racks.window_s(), 3e-6);
}

Experiment web_search() {
  return parse_experiment(R"(
stop: 1s
topology: {fat_tree: {pods: 4, racks_per_pod: 4, hosts_per_rack: 16}, rate: 100Gbps, latency: 2us}
programs: [{hosts: all, run: [/bin/true]}]
traffic: {sizes: websearch, load: 0.5, start: 100us, duration: 50ms})",
                          "/test.yaml");
}

TEST(Workload, counts_the_offered_bytes_and_the_drain) {
  const Workload workload = estimate_workload(web_search());
  EXPECT_NEAR(workload.flow_bytes / (256 * 0.5 * 12.5e9 * 0.05), 1, 0.05);
  EXPECT_GT(workload.length, 52ms);
  EXPECT_LT(workload.length, 100ms);
  EXPECT_FALSE(workload.least_length);
}

TEST(Workload, leaves_out_what_is_still_unsent_at_the_stop) {
  Experiment experiment = web_search();
  experiment.stop = kTimeZero + 2100us;
  EXPECT_LT(estimate_workload(experiment).flow_bytes / (256 * 0.5 * 12.5e9 * 0.002), 0.7);
}

TEST(Workload, a_sample_opens_with_about_one_flow_a_host_at_half_load) {
  const LoadProfile profile = profile_load(web_search(), estimate_workload(web_search()), 300us);
  const Experiment sample = sample_of(web_search(), profile.typical, 300us);
  EXPECT_EQ(sample.stop, kTimeZero + 400us);
  EXPECT_NEAR(std::ranges::count(sample.traffic->listed, kTimeZero + 100us, &Flow::start), 256, 60);
}

// Sixteen ranks compute for 30 ms, and then each sends 30 MB, which takes 2.4 ms.
Experiment training_step() {
  return parse_experiment(R"(
topology: {fat_tree: {pods: 2, racks_per_pod: 2, hosts_per_rack: 4}}
programs: [{run: [/bin/true]}]
traffic: {training_step: {forward: 10ms, data: {size: 16MB}}})",
                          "/test.yaml");
}

TEST(Workload, counts_the_time_for_which_a_job_computes_but_no_windows_in_it) {
  const Workload workload = estimate_workload(training_step());
  EXPECT_GT(workload.length, 32ms);
  EXPECT_LT(workload.length, 34ms);
  const Duration busy = profile_load(training_step(), workload, 300us).busy;
  EXPECT_GT(busy, 2400us);
  EXPECT_LT(busy, 4ms);
}

TEST(Workload, leaves_out_the_flows_that_still_wait_at_the_stop) {
  Experiment experiment = training_step();
  experiment.stop = kTimeZero + 20ms;
  EXPECT_LT(estimate_workload(experiment).flow_bytes, 1000);
}

TEST(Workload, a_sample_of_a_job_is_taken_where_it_sends) {
  const LoadProfile profile = profile_load(training_step(), estimate_workload(training_step()), 600us);
  const Experiment sample = sample_of(training_step(), profile.typical, 600us);
  EXPECT_EQ(sample.stop, kTimeZero + 700us);
  EXPECT_NEAR(estimate_workload(sample).flow_bytes / (16 * 12.5e9 * 600e-6), 0.8, 0.2);
}

TEST(Workload, stages_that_send_in_turn_keep_one_machine_busy_at_a_time) {
  const Experiment whole = parse_experiment(R"(
topology: {fat_tree: {pods: 4, racks_per_pod: 2, hosts_per_rack: 4}}
programs: [{run: [/bin/true]}]
traffic: {training_step: {forward: 10ms, pipeline: {ranks: 4, size: 1kB}, data: {size: 16MB}}})",
                                            "/test.yaml");
  const Experiment sample =
      sample_of(whole, profile_load(whole, estimate_workload(whole), 600us).typical, 600us);
  const Topology topology(whole.topology);
  const Layout layout(whole, topology);
  EXPECT_GT(partitioning_of(whole, layout, 4, placement::expected_loads(whole, layout),
                            placement::expected_loads(sample, layout))
                .imbalance,
            3);
}

TEST(Partitioning, beyond_the_pods_a_causal_window_gains_two_links_though_the_samples_cores_paused) {
  const Experiment experiment = parse_experiment(R"(
stop: 1ms
sync: causal
topology: {fat_tree: {pods: 4, racks_per_pod: 8, hosts_per_rack: 4}, latency: 1us}
switch: {shared_buffer: {size: 32MB}, pfc: {priorities: [0]}}
programs: [{run: [/bin/true]}])",
                                                 "/test.yaml");
  const Topology topology(experiment.topology);
  const Layout layout(experiment, topology);
  const std::vector<double> loads = placement::expected_loads(experiment, layout);
  const Partitioning by_pods = partitioning_of(experiment, layout, 4, loads, loads);
  Partitioning by_planes = partitioning_of(experiment, layout, 16, loads, loads);
  EXPECT_DOUBLE_EQ(by_pods.stride_s, 4e-6);
  by_planes.follow({.machines = 4, .stride_s = 2.5e-6}, by_pods);
  EXPECT_DOUBLE_EQ(by_planes.window_s(), 2e-6);
  EXPECT_GT(by_planes.neighbours, 6);  // four planes, and the rest of its pod
}

}  // namespace
}  // namespace slowlight
