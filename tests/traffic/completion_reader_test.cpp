#include "traffic/completion_reader.hpp"

#include <gmock/gmock.h>

#include "base/codec.hpp"
#include "base/random.hpp"
#include "base/scratch_folder.hpp"
#include "traffic/list_text.hpp"

namespace slowlight {
namespace {

using testing::HasSubstr;

// Three hosts on one switch, at 1 byte a nanosecond and 100 ns a link.
class Reports : public testing::Test {
 protected:
  Reports() {
    settings_.listed = {
        {.src = 0, .dst = 1, .bytes = 500, .start = time_from_ns(1000)},
        {.src = 2, .dst = 0, .bytes = 1, .start = time_from_ns(1000)},
        {.src = 1, .dst = 2, .kind = FlowClass::kIncast, .bytes = 7, .start = time_from_ns(2000)},
        {.src = 0, .dst = 1, .bytes = 9, .start = time_from_ns(3000)}};
  }

  Traffic traffic() const { return {settings_, std::array<HostId, 1>{1}, scratch_ / "state"}; }

  std::string feed(CompletionReader& reader, ByteView bytes) {
    return reader.feed(traffic(), topology_, bytes, time_from_ns(9000), delivered_, reports_)
        .value_or("accepted");
  }
  std::string verdict(ByteView bytes) {
    CompletionReader reader(1);
    return feed(reader, bytes);
  }

  Topology topology_{{.fat_tree = FatTree{.hosts_per_rack = 3, .host = {Rate{8'000'000'000}, 100ns}}}};
  TrafficSettings settings_{.hosts = 3};
  uint64_t delivered_ = 509;  // all that flows into h1
  std::vector<FlowReport> reports_;
  ScratchFolder scratch_;
};

TEST_F(Reports, a_host_is_told_the_flows_that_it_sends_or_receives) {
  EXPECT_EQ(list_text(traffic(), 1),
            "flow,src,dst,dst_address,bytes,start_ns,class\n"
            "0,0,1,198.18.0.2,500,1000,background\n"
            "2,1,2,198.18.0.3,7,2000,incast\n"
            "3,0,1,198.18.0.2,9,3000,background\n");
}

TEST_F(Reports, a_list_that_is_long_enough_for_the_disk_is_whole_and_leaves_no_file) {
  constexpr uint32_t kFlows = 500'003;
  settings_.listed.clear();
  for (int src = 0; settings_.listed.size() < kFlows; src = 2 - src)
    settings_.listed.push_back({.src = src, .dst = 1, .bytes = settings_.listed.size() + 1});
  const Traffic all(settings_, std::array<HostId, 3>{0, 1, 2}, scratch_ / "state");
  for (uint32_t id = 0; id < kFlows; ++id) {
    ASSERT_EQ(all.find(1, id), id);
    ASSERT_EQ(all.find(HostId{id % 2 * 2}, id), id / 2);
    ASSERT_EQ(all.find(HostId{2 - id % 2 * 2}, id), std::nullopt);
    ASSERT_EQ(all.flow(HostId{id % 2 * 2}, id / 2).bytes, id + 1);
  }
  EXPECT_TRUE(is_empty(scratch_ / "state"));
}

TEST_F(Reports, lists_that_are_made_side_by_side_are_whole_and_can_be_searched_from_anywhere) {
  settings_.hosts = 200;
  settings_.listed.clear();
  std::vector<HostId> hosts;
  std::vector<std::vector<FlowId>> ids(settings_.hosts);
  for (HostId host = 0; host < settings_.hosts; ++host) hosts.push_back(host);
  Random random(5);
  for (FlowId id = 0; id < 150'000; ++id) {
    const uint32_t src = random.below(200), dst = (src + 1 + random.below(199)) % 200;
    settings_.listed.push_back({.src = NicId{src}, .dst = NicId{dst}, .bytes = 1});
    ids[src].push_back(id);
    ids[dst].push_back(id);
  }
  const Traffic all(settings_, hosts, scratch_ / "state");
  for (const HostId host : hosts) {
    const std::vector<FlowId>& own = ids[host];
    ASSERT_EQ(all.flow_count(host), own.size());
    for (size_t position = 0; position < own.size(); ++position) {
      const size_t near = random.below(own.size() + 2);
      ASSERT_EQ(all.find(host, own[position], near), position);
      ASSERT_EQ(all.find(host, own[position] + 1, near).has_value(),
                std::ranges::binary_search(own, own[position] + 1));
    }
  }
}

TEST(LeastTime, in_a_tree_is_the_latency_of_a_shortest_path) {
  for (const Wiring wiring : {Wiring::kRack, Wiring::kRails, Wiring::kPlanes}) {
    const Rate rate{8'000'000'000};
    const Topology tree(
        {.fat_tree = FatTree{2, 2, 2, 2, 2, {rate, 1ns}, {rate, 10ns}, {rate, 100ns}, 2, wiring}});
    for (uint32_t other = 2; other < 16; ++other) {
      const NicId source = nic_of(HostId{0}, other % 2), destination = nic_of(HostId{other / 2}, other % 2);
      Duration latency{};
      tree.walk(node_of(HostId{0}), destination, [&](const Link& link) { latency += link.latency; });
      EXPECT_EQ(tree.transfer_time_min(source, destination, 0), latency);
    }
  }
}

TEST_F(Reports, cannot_hold_more_bytes_than_the_host_was_delivered) {
  delivered_ = 508;
  EXPECT_EQ(verdict("0,1700\n"), "accepted");
  EXPECT_THAT(verdict("0,1700\n3,9000\n"),
              HasSubstr("h1: row 2 of completions.csv, \"3,9000\", reports bytes that never arrived"));
}

TEST_F(Reports, rows_may_be_cut_anywhere_with_a_checkpoint_between) {
  const Bytes rows = "flow,done_ns\r\n3, 9000\n\n0,1700\r\n";
  for (size_t cut = 0; cut <= rows.size(); ++cut) {
    reports_.clear();
    CompletionReader reader(1);
    EXPECT_EQ(reader.outstanding(traffic()), 2);
    ASSERT_EQ(feed(reader, rows.substr(0, cut)), "accepted");
    reader = decode<CompletionReader>(encode(reader));
    ASSERT_EQ(feed(reader, rows.substr(cut)), "accepted");
    ASSERT_EQ(reports_.size(), 2);
    EXPECT_EQ(std::pair(reports_[1].flow, reports_[1].done), std::pair(0U, time_from_ns(1700)));
    EXPECT_EQ(reader.outstanding(traffic()), 0);
    EXPECT_THAT(feed(reader, "3,8000\n"),
                HasSubstr("h1: row 5 of completions.csv, \"3,8000\", is a duplicate"));
  }
}

TEST_F(Reports, rows_may_be_written_as_csv_libraries_write_them) {
  for (ByteView rows : {"flow, done_ns\n0, 1700\n",
                        "\xef\xbb\xbf"
                        "flow,done_ns\n0,1700\n",
                        "\xef\xbb\xbf"
                        "0,1700\n",
                        "\"flow\",\"done_ns\"\r\n\"0\",\"1700\"\r\n", "0,1700.75\n"}) {
    reports_.clear();
    ASSERT_EQ(verdict(rows), "accepted") << rows;
    ASSERT_EQ(reports_.size(), 1);
    EXPECT_EQ(reports_[0].done, time_from_ns(1700));
  }
}

TEST_F(Reports, bad_rows_are_named) {
  EXPECT_THAT(verdict("1,5000\n"), HasSubstr("unknown flow 1"));
  EXPECT_THAT(verdict("4294967296,5000\n"), HasSubstr("unknown flow"));
  EXPECT_THAT(verdict("2,5000\n"), HasSubstr("receiver, h2"));
  EXPECT_THAT(verdict("0,1699\n"), HasSubstr("cannot be done before 1700 ns"));
  EXPECT_THAT(verdict("0,9001\n"), HasSubstr("later than the present"));
  EXPECT_THAT(verdict(std::string(201, '1')), HasSubstr("too long"));
  for (ByteView row :
       {"0\n", "0,\n", "10\n", ",5000\n", "0,5000,1\n", "0,-1\n", "0,5e3\n", "0,1700.5e3\n", "0.5,1700\n"}) {
    EXPECT_THAT(verdict(row), HasSubstr("not two whole numbers")) << row;
  }
}

TEST_F(Reports, a_sender_must_allow_for_the_acknowledgement) {
  settings_.completion = CompletionRule::kSender;
  EXPECT_THAT(verdict("2,2406\n"), HasSubstr("cannot be done before 2407 ns"));
  EXPECT_EQ(verdict("2,2407\n"), "accepted");
  EXPECT_THAT(verdict("0,5000\n"), HasSubstr("sender, h0"));
}

}  // namespace
}  // namespace slowlight
