// Chakra's execution traces.
#include <zlib.h>

#include <protozero/pbf_writer.hpp>

#include "experiment/trace_fixture.hpp"

namespace slowlight {
namespace {

using testing::ElementsAre;

class Chakra : public TraceFolder {
 protected:
  enum Type : uint8_t { kMetadata = 1, kLoad = 2, kCompute = 4, kSend, kReceive, kCollective };

  struct Record {
    uint64_t id = 0;
    Type type = kCompute;
    std::map<std::string, int64_t> numbers;
    std::vector<uint64_t> awaited;
    uint64_t duration_us = 0;
    std::string group, name, inputs;
    uint64_t caller = 77;  // one that is left out, as a converted trace's root has
  };

  static Bytes encoded(const std::vector<Record>& nodes) {
    Bytes file = "\7\n\0050.0.4";
    for (const Record& node : nodes) {
      Bytes message;
      protozero::pbf_writer writer(message);
      writer.add_uint64(1, node.id);
      writer.add_string(2, node.name);
      writer.add_enum(3, node.type);
      writer.add_uint64(4, node.caller);
      writer.add_packed_uint64(5, node.awaited.begin(), node.awaited.end());
      writer.add_uint64(7, node.duration_us);
      protozero::pbf_writer(writer, 8).add_string(1, node.inputs);
      for (const auto& [name, number] : node.numbers) {
        protozero::pbf_writer attribute(writer, 10);
        attribute.add_string(1, name);
        attribute.add_int64(9, number);
      }
      if (!node.group.empty()) {
        protozero::pbf_writer attribute(writer, 10);
        attribute.add_string(1, "pg_name");
        attribute.add_string(29, node.group);
      }
      protozero::add_varint_to_buffer(&file, message.size());
      file += message;
    }
    return file;
  }

  Overrides on_four_ranks(const std::vector<Record>& nodes) const {
    for (int rank = 0; rank < 4; ++rank) write(fmt::format("t.{}.et", rank), encoded(nodes));
    return playing("t.0.et");
  }

  static Record collective(int64_t type, std::string group = "") {
    return {.id = 9,
            .type = kCollective,
            .numbers = {{"comm_type", type}, {"comm_size", 400}},
            .group = std::move(group)};
  }
};

TEST_F(Chakra, a_collectives_size_is_what_a_rank_puts_in) {
  for (const auto& [type, count, bytes] :
       {std::tuple(0, 24, " 100 "), {2, 12, " 400 "}, {6, 12, " 100 "}, {7, 12, " 100 "}, {8, 12, " 100 "}})
    EXPECT_THAT(flows(on_four_ranks({collective(type)})),
                testing::AllOf(testing::SizeIs(count), testing::Each(Says(bytes))));
}

TEST_F(Chakra, a_late_rank_passes_nothing_on_before_it_has_begun) {
  const Overrides trace = on_four_ranks({collective(2)});
  Record late = collective(2);
  late.awaited = {1};
  write("t.1.et", encoded({{.id = 1, .duration_us = 900}, late}));
  EXPECT_EQ(std::ranges::count(flows(trace), "1>2 400 @900000"), 3);
}

TEST_F(Chakra, groups_of_the_same_ranks_do_not_wait_for_each_other) {
  write("groups.json", R"({"1": [0, 1, 2, 3], "2": [0, 1, 2, 3], "3": []})");
  std::vector<Record> nodes;
  for (const char* group : {"", "1", "2", "3"}) {
    nodes.push_back(collective(6, group));
    nodes.back().id = nodes.size();
  }
  Overrides trace = on_four_ranks(nodes);
  trace.emplace_back("traffic.process_groups=groups.json");
  EXPECT_TRUE(traffic_of(trace).listed_waits.empty());
}

TEST_F(Chakra, a_receive_takes_the_send_of_its_own_group_and_size) {
  for (const auto& [group, bytes] : {std::pair("2", 500), {"1", 100}}) {
    write("t.0.et", encoded({{1, kSend, {{"comm_dst", 1}, {"comm_size", 500}}, {}, 0, "1"},
                             {2, kSend, {{"comm_dst", 1}, {"comm_size", bytes}}, {}, 0, group},
                             {3, kReceive, {{"comm_src", 1}}}}));
    write("t.1.et", encoded({{1, kReceive, {{"comm_src", 0}, {"comm_size", bytes}}, {}, 0, group},
                             {2, kReceive, {{"comm_src", 0}, {"comm_size", 500}}, {}, 0, "1"},
                             {3, kSend, {{"comm_dst", 0}, {"comm_size", 7}}, {1}}}));
    const TrafficSettings traffic = traffic_of(playing("t.0.et"));
    EXPECT_THAT(traffic.waits_of(all_flows(traffic).at(2)).after, ElementsAre(1));
  }
}

TEST_F(Chakra, a_trace_lasts_until_the_last_rank_of_its_broadcast_has_computed) {
  Record broadcast = collective(5);
  broadcast.awaited = {1};
  const Overrides trace = on_four_ranks({{.id = 1, .duration_us = 1}, broadcast});
  write("t.3.et", encoded({{.id = 1, .duration_us = 900}, broadcast}));
  EXPECT_EQ(played(traffic_of(trace)).ends.back().time, kTimeZero + 900us);
}

TEST_F(Chakra, a_load_takes_its_recorded_time) {
  Record gather = collective(2);
  gather.awaited = {2};
  const auto all = flows(on_four_ranks({{2, kLoad, {}, {}, 34}, gather}));
  EXPECT_THAT(all, testing::AllOf(testing::SizeIs(12), testing::Each(testing::EndsWith(" 400 @34000"))));
}

TEST_F(Chakra, a_broadcast_brings_its_bytes_to_each_rank_but_the_first) {
  Record broadcast = collective(5);
  broadcast.duration_us = 30;
  for (const uint64_t bytes : {1, 400, 7'000'000}) {
    broadcast.numbers["comm_size"] = static_cast<int64_t>(bytes);
    std::vector<uint64_t> received(4);
    for (const Flow& flow : all_flows(traffic_of(on_four_ranks({broadcast}))))
      received.at(host_of(flow.dst)) += flow.bytes;
    EXPECT_THAT(received, testing::ElementsAre(0, bytes, bytes, bytes));
  }
  broadcast.numbers["comm_src"] = 2;
  EXPECT_THAT(refusal_with(on_four_ranks({broadcast})), Says("t.0.et: node 9", "BROADCAST", "comm_src"));
}

TEST_F(Chakra, no_rank_passes_a_barrier_before_the_last_has_come) {
  Record barrier{2, kCollective, {{"comm_type", 9}}, {1}}, gather = collective(2);
  gather.awaited = {2};
  const Overrides trace = on_four_ranks({{.id = 1}, barrier, gather});
  write("t.2.et", encoded({{.id = 1, .duration_us = 900}, barrier, gather}));
  EXPECT_THAT(flows(trace),
              testing::AllOf(testing::SizeIs(12), testing::Each(testing::EndsWith(" 400 @900000"))));
}

TEST_F(Chakra, the_cpus_half_of_a_send_or_receive_is_a_computation) {
  write("t.0.et", encoded({{1, kSend, {{"is_cpu_op", 1}}, {}, 400},
                           {2, kSend, {{"comm_dst", 1}, {"comm_size", 5}}, {1}}}));
  write("t.1.et",
        encoded({{1, kReceive, {{"is_cpu_op", 1}}, {}, 50}, {2, kReceive, {{"comm_src", 0}}, {1}}}));
  EXPECT_THAT(flows(playing("t.0.et")), ElementsAre("0>1 5 @400000"));
}

TEST_F(Chakra, the_cpu_and_the_gpu_compute_side_by_side_and_a_file_may_be_compressed) {
  write("t.0.et",
        encoded({{1, kSend, {{"comm_dst", 1}, {"comm_size", 5}}}, {2, kReceive, {{"comm_src", 1}}}}));
  const Bytes second = encoded({{5, kSend, {{"comm_dst", 0}, {"comm_size", 6}}, {2, 3, 4}},
                                {1, kReceive, {{"comm_src", 0}}},
                                {2, kCompute, {}, {1}, 10},
                                {3, kCompute, {}, {1}, 20},
                                {4, kCompute, {{"is_cpu_op", 1}}, {1}, 25}});
  gzFile zipped = gzopen((folder_ / "t.1.et").c_str(), "wb");
  gzwrite(zipped, second.data(), second.size());
  gzclose(zipped);
  EXPECT_THAT(flows(playing("t.1.et")), ElementsAre("0>1 5 @0", "1>0 6 @30000"));
  fs::resize_file(folder_ / "t.1.et", fs::file_size(folder_ / "t.1.et") - 6);
  EXPECT_THAT(refusal_with(playing("t.0.et")), Says("t.1.et", "incomplete gzip"));
}

TEST_F(Chakra, groups_come_from_the_trace_or_from_a_file) {
  const auto write_all = [&](const Record& first) {
    for (int rank = 0; rank < 4; ++rank)
      write(fmt::format("t.{}.et", rank), encoded({first, collective(2, rank % 2 == 0 ? "1" : "2")}));
  };
  const auto pairs = testing::UnorderedElementsAre("0>2 400 @0", "2>0 400 @0", "1>3 400 @0", "3>1 400 @0");
  write_all({.type = kMetadata,
             .name = "## process_group:init ##",
             .inputs = R"(['[{"pg_name": "1", "ranks": [0, 2]}, {"pg_name": "2", "ranks": [1, 3]}]'])"});
  EXPECT_THAT(flows(playing("t.0.et")), pairs);
  write_all({});
  EXPECT_THAT(refusal_with(playing("t.0.et")), Says("node 9", "traffic.process_groups"));
  write("groups.json", R"({"1": [0, 2], "2": [1, 3]})");
  EXPECT_THAT(flows(playing("t.0.et", {"traffic.process_groups=groups.json"})), pairs);
}

TEST_F(Chakra, callers_are_no_order_once_they_make_a_circle) {
  Record gather = collective(2);
  gather.awaited = {1};
  const auto first_flow = [&](std::vector<uint64_t> awaited) {
    const Record callee{.id = 1, .duration_us = 10, .caller = 2};
    return flows(on_four_ranks({callee, {2, kCompute, {}, std::move(awaited), 30}, gather})).front();
  };
  EXPECT_EQ(first_flow({1}), "0>1 400 @10000");
  EXPECT_EQ(first_flow({}), "0>1 400 @40000");
}

TEST_F(Chakra, the_cpus_half_of_a_collective_only_takes_its_time) {
  Record gather = collective(2);
  gather.awaited = {2};
  EXPECT_THAT(flows(on_four_ranks({{2, kCollective, {{"is_cpu_op", 1}}, {}, 34}, gather})),
              testing::AllOf(testing::SizeIs(12), testing::Each(testing::EndsWith(" 400 @34000"))));
}

TEST_F(Chakra, ranks_agree_on_their_collectives_whenever_each_is_ready) {
  for (const int64_t second_type : {6, 7}) {
    for (int rank = 0; rank < 4; ++rank) {
      write(fmt::format("t.{}.et", rank),
            encoded({{1, kCompute, {{"is_cpu_op", 1}}, {}, rank % 2 == 0 ? 100U : 120U},
                     {2, kCollective, {{"comm_type", 6}, {"comm_size", 400}}, {1}},
                     {3, kCompute, {}, {}, 110},
                     {4, kCollective, {{"comm_type", second_type}, {"comm_size", 8000}}, {3}}}));
    }
    const TrafficSettings traffic = traffic_of(playing("t.0.et"));
    expect_playable(traffic);
    for (const Flow& flow : traffic.listed)
      EXPECT_EQ(flow.bytes, (std::array{1U, 100U, 2000U}.at(flow.position)));
  }
}

TEST_F(Chakra, ranks_that_list_the_same_collectives_play_them_whatever_their_times_and_dependencies) {
  for (uint32_t seed = 0; seed < 100; ++seed) {
    for (uint32_t rank = 0; rank < 4; ++rank) {
      std::mt19937 common(seed), own(4 * seed + rank);
      std::vector<Record> nodes;
      for (uint64_t id = 0; id < 20; ++id) {
        Record node{id, kCompute, {{"is_cpu_op", own() % 2}}, {}, own() % 50};
        if (id % 2 == 1) {
          const int64_t type = std::array{0, 5, 6, 7}[common() % 4];
          node = {id, kCollective, {{"comm_type", type}, {"comm_size", 400 * id}}};
        }
        for (int left = 2; left > 0 && id > 0 && own() % 3 != 0; --left) node.awaited.push_back(own() % id);
        nodes.push_back(node);
      }
      write(fmt::format("t.{}.et", rank), encoded(nodes));
    }
    const TrafficSettings traffic = traffic_of(playing("t.0.et"));
    expect_playable(traffic);
    ASSERT_EQ(traffic.listed_collectives.size(), 10);
    std::vector<std::set<uint64_t>> sizes(11);
    for (const Flow& flow : traffic.listed) sizes.at(flow.position).insert(flow.bytes);
    for (size_t number = 1; number <= 10; ++number) EXPECT_EQ(sizes[number].size(), 1) << seed;
  }
}

TEST_F(Chakra, an_uneven_all_to_all_has_its_mean_size) {
  Record large = collective(6);
  large.numbers["comm_size"] = 4400;
  const Overrides trace = on_four_ranks({collective(6)});
  write("t.3.et", encoded({large}));
  EXPECT_EQ(traffic_of(trace).listed_collectives.at(0).bytes, 350);
}

TEST_F(Chakra, refuses_by_name) {
  EXPECT_THAT(refusal_with(on_four_ranks({collective(4)})), Says("t.0.et: node 9", "collective SCATTER"));
  EXPECT_THAT(refusal_with(on_four_ranks({{1, kLoad}})), Says("MEM_LOAD_NODE"));
  EXPECT_THAT(refusal_with(on_four_ranks({{1, kCompute, {{"num_ops", 5}}}})), Says("roofline"));
  EXPECT_THAT(refusal_with(on_four_ranks({{1, kSend, {{"comm_size", 5}}}})), Says("comm_dst"));
  EXPECT_THAT(refusal_with(on_four_ranks({{1, kCompute, {}, {7}}})), Says("depends on node 7"));
  const Overrides trace = on_four_ranks({collective(0)});
  write("t.2.et", encoded({collective(7)}));
  EXPECT_THAT(refusal_with(trace), Says("t.2.et", "another kind or size"));
  write("t.2.et", encoded({}));
  EXPECT_THAT(refusal_with(trace), Says("rank 2 has 0"));
  write("t.2.et", encoded({collective(0)}).substr(0, 20));
  EXPECT_THAT(refusal_with(trace), Says("t.2.et is cut short"));
  fs::remove(folder_ / "t.2.et");
  EXPECT_THAT(refusal_with(trace), Says("cannot read", "t.2.et"));
}

TEST_F(Chakra, survives_damage) {
  const auto nodes = [](int64_t peer) {
    return encoded({{.type = kMetadata,
                     .name = "process_group:init",
                     .inputs = R"(['[{"pg_name": "1", "ranks": [0, 1]}]'])"},
                    collective(0, "1"),
                    {1, kCompute, {{"is_cpu_op", 1}}, {9}, 50},
                    {2, kSend, {{"comm_dst", peer}, {"comm_size", 5000}}, {1}},
                    {3, kReceive, {{"comm_src", peer}}, {0, 1}}});
  };
  write("t.1.et", nodes(0));
  fuzz("t.0.et", nodes(1));
}

}  // namespace
}  // namespace slowlight
