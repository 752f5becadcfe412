#include "results/result_writer.hpp"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "base/error.hpp"
#include "base/scratch_folder.hpp"
#include "experiment/experiment.hpp"
#include "results/measurements.hpp"
#include "results/segment.hpp"

namespace slowlight {
namespace {

class ResultWriterTest : public testing::Test {
 protected:
  // h0 has put one packet on its link.
  static Segment first_epoch() {
    Segment epoch{.end = time_from_ns(1000), .hosts = {{.host = 0, .sent = 1}}, .links = {{.link = 0}}};
    epoch.links[0].sent.add(0, time_from_ns(1500));
    epoch.links[0].on_wire.add(0, time_from_ns(1500));
    return epoch;
  }

  nlohmann::json summary() {
    writer_.publish({});
    return nlohmann::json::parse(read_file(folder_ / "summary.json"));
  }

  ScratchFolder folder_;
  Experiment experiment_ = parse_experiment(R"(
stop: 1ms
topology:
  fat_tree: {pods: 1, racks_per_pod: 2, hosts_per_rack: 1, rack_uplinks: 1}
  rate: 100Gbps
  latency: 1us
programs: [{hosts: all, run: [/bin/true]}]
)",
                                            folder_ / "experiment.yaml");
  ResultWriter writer_{folder_.path(), experiment_, ""};
};

TEST_F(ResultWriterTest, add_epoch_counts_a_packet_on_a_wire_as_in_flight) {
  writer_.add_epoch(first_epoch(), {.wall_s = 0.5, .limited_by = "compute"});
  EXPECT_EQ(summary()["packets"]["in_flight"], 1);
  EXPECT_THAT(read_file(folder_ / "epochs.csv"), testing::EndsWith("\n0,0,1000,0.5,,500000,compute,0,\n"));
}

TEST_F(ResultWriterTest, the_stand_in_for_the_last_summary_has_another_size_and_any_mix_of_the_two_is_whole) {
  writer_.publish({.status = RunState::Status::kComplete});
  const std::string last = read_file(folder_ / "summary.json"), stand_in = still_running(last);
  EXPECT_LT(stand_in.size(), last.size());
  EXPECT_EQ(nlohmann::json::parse(stand_in)["status"], "running");
  for (size_t cut = last.find("reason"); cut <= stand_in.size(); ++cut)
    EXPECT_EQ(stand_in.substr(0, cut) + last.substr(cut), stand_in + '\n');
}

TEST_F(ResultWriterTest, add_epoch_refuses_a_gap) {
  EXPECT_THROW(writer_.add_epoch({.start = time_from_ns(1), .end = time_from_ns(2)}, {}), Error);
}

TEST_F(ResultWriterTest, add_epoch_refuses_a_mistimed_packet_and_keeps_nothing_of_it) {
  const nlohmann::json before = summary();
  Segment epoch = first_epoch();
  epoch.links[0].on_wire = {};
  epoch.links[0].on_wire.add(0, time_from_ps(1'500'001));
  EXPECT_THROW(writer_.add_epoch(epoch, {}), Error);
  EXPECT_EQ(summary(), before);
}

TEST_F(ResultWriterTest, add_epoch_names_the_link_of_a_stored_receipt_that_is_wrong_in_any_bit) {
  writer_.add_epoch(first_epoch(), {});
  Segment epoch{
      .start = time_from_ns(1000), .end = time_from_ns(2000), .packets_queued = 1, .links = {{.link = 0}}};
  epoch.links[0].received.add(0, time_from_ns(1500));
  for (int bit = 0; bit < 64; ++bit) {
    Segment wrong = epoch;
    wrong.links[0].received.checksum ^= uint64_t{1} << bit;
    EXPECT_THAT([&] { writer_.add_epoch(unpack_segment(pack_segment(wrong)), {}); },
                testing::ThrowsMessage<Error>(testing::HasSubstr("the two ends of h0>")));
  }
  writer_.add_epoch(unpack_segment(pack_segment(epoch)), {});
}

TEST_F(ResultWriterTest, add_epoch_refuses_a_packet_that_vanished_in_a_switch) {
  writer_.add_epoch(first_epoch(), {});
  Segment epoch{.start = time_from_ns(1000), .end = time_from_ns(2000), .links = {{.link = 0}}};
  epoch.links[0].received.add(0, time_from_ns(1500));
  EXPECT_THROW(writer_.add_epoch(epoch, {}), Error);
  epoch.packets_queued = 1;
  writer_.add_epoch(epoch, {});
  EXPECT_EQ(summary()["packet_hops"], 1);
}

TEST_F(ResultWriterTest, add_epoch_refuses_a_packet_that_vanished_from_a_link_of_which_it_has_no_record) {
  writer_.add_epoch(first_epoch(), {});
  EXPECT_THROW(
      writer_.add_epoch({.start = time_from_ns(1000), .end = time_from_ns(2000), .packets_queued = 1}, {}),
      Error);
}

TEST_F(ResultWriterTest, a_new_writer_keeps_the_counts_of_the_summary_until_it_publishes) {
  writer_.add_epoch(first_epoch(), {});
  writer_.publish({.status = RunState::Status::kAborted});
  const ResultWriter resumed(folder_.path(), experiment_, "");
  const auto shown = nlohmann::json::parse(read_file(folder_ / "summary.json"));
  EXPECT_EQ(shown["status"], "running");
  EXPECT_EQ(shown["virtual_ns"], 1000);
}

TEST_F(ResultWriterTest, a_summary_that_says_running_again_has_no_closing_table) {
  replace_file_durably(folder_ / "summary.json", R"({"status": "aborted", "jobs": [{}], "flows":
      {"total": 7, "partial": false, "partial_to_ns": null, "carried_load": 0.5, "slowdown": [{}]}})");
  restate_summary(folder_.path(), RunState::Status::kRunning, "");
  EXPECT_EQ(nlohmann::json::parse(read_file(folder_ / "summary.json")),
            nlohmann::json::parse(R"({"status": "running", "reason": "", "jobs": [], "flows":
      {"total": 7, "partial": true, "partial_to_ns": 0, "offered_load": null, "carried_load": null,
       "slowdown": []}})"));
}

TEST(JobProgress, leaves_out_a_cool_down) {
  const ScratchFolder folder;
  const Experiment experiment = parse_experiment(R"(
topology: {fat_tree: {racks_per_pod: 1, hosts_per_rack: 2}, rate: 100Gbps}
programs: [{run: [/bin/true, "{flows}"]}]
traffic: {ring_all_reduce: {size: 500MB}, sizes: 10kB, load: 0.1, start: 0s, duration: 1us, cool_down: 500ms}
)",
                                                 folder / "experiment.yaml");
  ResultWriter writer(folder.path(), experiment, "");
  // A quarter of the ring's gigabyte, and a tenth of two links for 100 ms.
  Segment epoch{.end = kTimeZero + 100ms};
  add_measurement(epoch, ReceiptSample{.host = 0, .bytes = 250'000'000 + 250'000'000});
  writer.add_epoch(epoch, {});
  EXPECT_NEAR(writer.job_progress().share, 0.25, 0.01);
}

}  // namespace
}  // namespace slowlight
