#include "cluster/inputs/flow_shares.hpp"

#include <gtest/gtest.h>

#include "base/scratch_folder.hpp"
#include "cluster/simulated_disk.hpp"
#include "cluster/worker/partition_inputs.hpp"
#include "experiment/traffic_files.hpp"
#include "files/blob_folder.hpp"
#include "results/periods.hpp"
#include "traffic/list_text.hpp"

namespace slowlight {
namespace {

// Host 5 has more flows than one answer holds, hosts from 600 on have only those of the permutation, and only
// host 1 has one that waits.
class FlowSharesTest : public testing::Test {
 protected:
  FlowSharesTest() { make_list("0"); }

  void make_list(std::string_view awaited, std::string_view last_row = "") {
    std::string list =
        fmt::format("flow,src,dst,bytes,start_ns,after\n0,0,1,100,0,\n1,1,2,100,0,{}\n", awaited);
    for (int flow = 2; flow < 80'000; ++flow)
      list += fmt::format("{},{},5,{},{},\n", flow, 6 + flow % 594, flow, flow * 100);
    replace_file(folder_ / "list.csv", list.append(last_row));
    inputs_.experiment = parse_experiment(R"(
stop: 1s
topology: {fat_tree: {pods: 1, racks_per_pod: 32, hosts_per_rack: 32, rack_uplinks: 1}}
programs: [{hosts: all, run: [/bin/true]}]
traffic: {file: list.csv, start: 3us, permutation: {size: 1kB}}
)",
                                          folder_ / "experiment.yaml");
    shares_.emplace(inputs_, folder_.path());
  }

  // Returns how many questions it took.
  int expect_the_flows_of(const std::vector<HostId>& hosts) {
    RunInputs lean = decode_inputs_for_workers(shares_->inputs_for_workers());
    const TrafficSettings& settings = lean.experiment.traffic.value();
    Traffic fetched(settings, folder_.path());
    int questions = 0;
    fetch_flows(fetched, hosts, disk_, "flows", [&](ByteView question) {
      ++questions;
      return FlowShares::is_about_flows(question) ? shares_->answer(question) : "";
    });
    const Traffic drawn(inputs_.experiment.traffic.value(), hosts, folder_.path());
    for (const HostId host : hosts) {
      EXPECT_TRUE(list_text(fetched, host) == list_text(drawn, host)) << host.number;
      EXPECT_EQ(fetched.reports_due(host), drawn.reports_due(host));
    }
    return questions;
  }

  ScratchFolder folder_;
  RunInputs inputs_;
  std::optional<FlowShares> shares_;
  SimulatedDisk disk_;
};

TEST_F(FlowSharesTest, a_worker_keeps_them_for_as_long_as_it_has_the_same_hosts) {
  Briefing briefing{.run = {.id = 1, .inputs = shares_->inputs_for_workers()},
                    .placement = {.partitions = 2}};
  for (uint32_t host = 0; host < 1024; ++host) briefing.placement.owners.emplace_back(host % 2);
  PartitionInputs kept(folder_.path());
  const auto asks_for = [&](PartitionId partition) {
    fs::remove_all(folder_ / RunFolder(1).root());
    fs::create_directory(folder_ / RunFolder(1).root());
    bool has_asked = false;
    kept.load(briefing, partition, [&](ByteView question) {
      has_asked = true;
      return shares_->answer(question);
    });
    return has_asked;
  };
  kept.prepare(briefing, 1, false);
  EXPECT_TRUE(asks_for(1));
  EXPECT_FALSE(asks_for(1));
  EXPECT_GT(kept.traffic()->flow_count(5), 79'000);
  EXPECT_THROW(kept.load(briefing, 0, [](ByteView) -> Bytes { throw Error("interrupted"); }), Error);
  EXPECT_TRUE(asks_for(0));
  EXPECT_EQ(kept.traffic()->flow_count(5), 0);
}

TEST_F(FlowSharesTest, a_worker_gets_what_it_would_find_in_the_whole_list) {
  std::vector<HostId> all;
  for (HostId host = 0; host < 1024; ++host) all.push_back(host);
  expect_the_flows_of(all);
  expect_the_flows_of({1, 5, 900});
  EXPECT_EQ(expect_the_flows_of({7, 1023}), 1);
  EXPECT_EQ(expect_the_flows_of({}), 0);
}

TEST_F(FlowSharesTest, the_inputs_are_short_and_give_the_same_period_of_load) {
  using List = std::pair<std::string_view, std::string_view>;
  for (const auto& [awaited, last_row] :
       {List("0", ""), List("", ""), List("0", "80000,700,701,endless,8000000,\n")}) {
    shares_.reset();
    make_list(awaited, last_row);
    EXPECT_LT(shares_->inputs_for_workers().size(), 50'000);
    const Topology topology(inputs_.experiment.topology);
    const Period whole = load_period(inputs_.experiment, topology).measured;
    const Period lean =
        load_period(decode_inputs_for_workers(shares_->inputs_for_workers()).experiment, topology).measured;
    EXPECT_EQ(whole.to == kNever, !awaited.empty() && last_row.empty());  // flows that wait are a burst
    EXPECT_EQ(std::pair(lean.from, lean.to), std::pair(whole.from, whole.to));
  }
}

TEST_F(FlowSharesTest, a_spare_writes_the_files_that_hosts_with_several_nics_will_read) {
  const RunInputs inputs{parse_experiment(R"(
stop: 1s
topology: {fat_tree: {pods: 1, racks_per_pod: 1, hosts_per_rack: 32}}
host: {nics: 8}
programs: [{hosts: all, run: [/bin/true]}]
traffic: {all_to_all: {size: 1kB, nics: all}}
)",
                                          folder_ / "experiment.yaml")};
  Briefing briefing{.run = {.id = 1, .inputs = FlowShares(inputs, folder_.path()).inputs_for_workers()},
                    .placement = {.partitions = 2}};
  for (uint32_t host = 0; host < 32; ++host) briefing.placement.owners.emplace_back(host == 3 ? 1 : 0);
  fs::create_directories(folder_ / RunFolder(1).blobs());
  PartitionInputs spare(folder_.path());
  spare.prepare(briefing, 1, false);
  const Topology topology(inputs.experiment.topology);
  Bytes text;
  TrafficFiles(inputs.experiment, topology, *spare.traffic()).pieces(3, kFlowsPath, 0, [&](ByteView piece) {
    return !(text += piece).empty();
  });
  EXPECT_TRUE(BlobFolder(folder_ / RunFolder(1).blobs()).holds(blob_id(text)));
  EXPECT_EQ(load_period(spare.experiment(), topology).measured.from,
            load_period(inputs.experiment, topology).measured.from);
}

TEST_F(FlowSharesTest, only_what_was_damaged_is_asked_for_again) {
  EXPECT_EQ(expect_the_flows_of({4, 5}), 3);
  EXPECT_EQ(expect_the_flows_of({4, 5}), 0);
  Random random(1);
  disk_.corrupt("flows/", random);
  EXPECT_EQ(expect_the_flows_of({4, 5}), 1);
  EXPECT_EQ(expect_the_flows_of({4, 5}), 0);
}

}  // namespace
}  // namespace slowlight
