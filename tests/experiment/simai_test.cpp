// SimAI's workloads.
#include "experiment/trace_fixture.hpp"

namespace slowlight {
namespace {

using testing::ElementsAre;

class Simai : public TraceFolder {
 protected:
  static std::string workload(std::string_view rows,
                              std::string_view keys = "ep: 2 pp: 1 vpp: 8 ga: 1 all_gpus: 8") {
    return fmt::format(
        "HYBRID_TRANSFORMER_FWD_IN_BCKWD model_parallel_NPU_group: 2 {} checkpoints: 0\n{}\n{}", keys,
        std::ranges::count(rows, '\n'), rows);
  }

  std::vector<std::string> first_ranks_flows(std::string_view rows) const {
    std::vector<std::string> all = flows(text(workload(rows)));
    std::erase_if(all, [](const std::string& flow) { return !flow.starts_with("0>"); });
    return all;
  }
};

TEST_F(Simai, each_column_and_suffix_has_its_group) {
  EXPECT_THAT(first_ranks_flows("a -1 7 ALLGATHER 10 0 NONE 0 0 NONE 0 0\n"), ElementsAre("0>1 2048 @7"));
  EXPECT_THAT(first_ranks_flows("a -1 0 NONE 0 0 ALLGATHER_EP 80 0 NONE 0 0\n"), ElementsAre("0>2 40 @0"));
  EXPECT_THAT(first_ranks_flows("a -1 0 NONE 0 0 ALLREDUCE 0 0 REDUCESCATTER_DP_EP 80 0\n"),
              ElementsAre("0>4 40 @0"));
  EXPECT_THAT(first_ranks_flows("a\t-1\t0 NONE 0 0 NONE 0 0 ALLTOALL 80 0 \r\n"),
              ElementsAre("0>2 20 @0", "0>4 20 @0", "0>6 20 @0"));
}

TEST_F(Simai, goes_forward_and_then_back_and_only_weight_gradients_overlap) {
  EXPECT_THAT(first_ranks_flows("a -1 1 ALLGATHER 8000 20 ALLGATHER 60 0 NONE 0 0\n"
                                "b -1 300 NONE 0 4000 NONE 0 50000 ALLGATHER_EP 80 600000\n"),
              ElementsAre("0>1 4000 @1", "0>2 40 @54301", "0>1 30 @54321"));
}

TEST_F(Simai, a_pipelines_rows_are_played_by_one_stage_only_on_request) {
  const std::string rows = "a -1 5 ALLGATHER 8000 20 ALLTOALL_EP 60 9 ALLGATHER 800 1\n";
  const std::vector<std::string> of_eight = flows(text(workload(rows)));
  Overrides pipeline = text(workload(rows, "ep: 2 pp: 12 vpp: 8 ga: 24 all_gpus: 96 pp_comm 500"));
  EXPECT_THAT(refusal_with(pipeline), Says("pp is 12", "traffic.ranks.one_stage"));
  pipeline.emplace_back("traffic.ranks.one_stage=true");
  EXPECT_EQ(flows(pipeline), of_eight);
  const TrafficSettings traffic = traffic_of(pipeline);
  EXPECT_EQ(traffic.classes.name_of(traffic.listed.at(0).kind), "stage");
}

TEST_F(Simai, computations_between_two_collectives_are_one_step) {
  std::string rows;
  for (int layer = 0; layer < 60'000; ++layer) rows += "a -1 2 NONE 0 1 NONE 0 1 NONE 0 9\n";
  EXPECT_THAT(flows(text(workload(rows + "b -1 0 ALLGATHER 8000 0 NONE 0 0 NONE 0 0\n", ""),
                         {"topology.fat_tree.hosts_per_rack=32"})),
              testing::AllOf(testing::SizeIs(128), testing::Each(testing::EndsWith(" 4000 @120000"))));
}

TEST_F(Simai, wide_all_to_alls_have_few_waits_for_each_flow) {
  const TrafficSettings traffic =
      traffic_of(text(workload("a -1 9 ALLTOALL_EP 8000 9 ALLTOALL_EP 8000 0 NONE 0 0\n", "ep: 64"),
                      {"topology.fat_tree.hosts_per_rack=32"}));
  EXPECT_LT(waits_in(traffic), 3 * traffic.listed.size());
}

TEST_F(Simai, refuses_by_name) {
  const std::string row = "a -1 1 NONE 0 1 NONE 0 1 ALLREDUCE 80 1\n";
  EXPECT_THAT(refusal_with(text(workload(row, "pp: 3 all_gpus: 8"))), Says("3 equal stages"));
  EXPECT_THAT(refusal_with(text(workload(row, "checkpoints: 1 0"))), Says("checkpoints are not supported"));
  EXPECT_THAT(refusal_with(text(workload(row, "all_gpus: 16"))), Says("has 16 ranks", "places for 8"));
  EXPECT_THAT(refusal_with(text(workload(row, "all_gpus: 65536"))), Says("trace.txt:3", "limit of 20000000"));
  EXPECT_THAT(refusal_with(text(workload(row) + row)), Says("declares 1 layers, but has 2"));
  EXPECT_THAT(refusal_with(text("HYBRID_DLRM\n1\n" + row)), Says("HYBRID_DLRM", "not supported"));
  EXPECT_THAT(refusal_with(text(workload("a -1 1 SCATTER 8 1 NONE 0 1 NONE 0 1\n"))),
              Says("SCATTER", "not supported"));
}

TEST_F(Simai, plays_a_broadcast_and_an_inference_workload) {
  EXPECT_THAT(flows(text(workload("a -1 0 BROADCAST 8192 0 NONE 0 0 NONE 0 0\n", "all_gpus: 4 mode: 1"))),
              testing::UnorderedElementsAre("0>1 8192 @0", "2>3 8192 @0"));
}

TEST_F(Simai, passes_over_the_microbenchmarks_key) {
  const std::string row = "a -1 0 ALLREDUCE 8192 0 NONE 0 0 NONE 0 0\n";
  const auto plain = flows(text(workload(row, "all_gpus: 4")));
  EXPECT_EQ(flows(text(workload(row, "expert_parallel_npu_group: 1 all_gpus: 4"))), plain);
}

TEST_F(Simai, survives_damage) {
  fuzz("a.txt", workload("a -1 9000 ALLREDUCE 8000 20 ALLTOALL_EP 60 7 REDUCESCATTER 900 100\n"
                         "b -1 300 NONE 0 4000 ALLGATHER 70 50000 ALLGATHER_DP_EP 80 1\n"));
}

}  // namespace
}  // namespace slowlight
