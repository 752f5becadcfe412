// Flow files that say more than a list of flows, or say it in another model's way.
#include "experiment/fixture.hpp"
#include "experiment/ideal_time.hpp"
#include "traffic/all_flows.hpp"
#include "traffic/list_text.hpp"
#include "traffic/traffic.hpp"

namespace slowlight {
namespace {

using testing::ElementsAre;

class FlowFile : public ExperimentFolder {
 protected:
  Overrides file(std::string_view text, Overrides more = {}) const {
    write("flows.txt", text);
    more.insert(more.begin(), {"traffic.file=flows.txt", "stop=10s"});
    return more;
  }

  Overrides table(std::string_view rows, Overrides more = {}) const {
    return file(fmt::format("flow,src,dst,bytes,start_ns,after\n{}", rows), std::move(more));
  }

  // "src>dst bytes @start_ns [after]" of each.
  std::vector<std::string> flows(const Overrides& overrides) const {
    const TrafficSettings traffic = load_with(overrides).traffic.value_or(TrafficSettings{});
    std::vector<std::string> rows;
    for (const Flow& flow : all_flows(traffic)) {
      rows.push_back(fmt::format("{}>{} {} @{} [{}]", host_of(flow.src), host_of(flow.dst), flow.bytes,
                                 to_ns(flow.start), fmt::join(traffic.waits_of(flow).after, " ")));
    }
    return rows;
  }
};

TEST_F(FlowFile, a_flow_is_numbered_after_those_that_it_waits_for_and_starts_no_earlier) {
  EXPECT_THAT(flows(table("sum,1,3,30,0,b a a\nb,2,1,20,700,\na,0,1,10,5,\nnext,1,2,40,900,sum\n")),
              ElementsAre("0>1 10 @5 []", "2>1 20 @700 []", "1>3 30 @700 [0 1]", "1>2 40 @900 [2]"));
  EXPECT_THAT(flows(table("7,0,1,10,0,\n3,1,0,20,0,7.0\n")), ElementsAre("0>1 10 @0 []", "1>0 20 @0 [0]"));
  EXPECT_THAT(flows(file("src,dst,bytes,start_ns,after\n0,1,10,0\n1,0,20,0,0\n")),
              ElementsAre("0>1 10 @0 []", "1>0 20 @0 [0]"));
}

TEST_F(FlowFile, ids_in_after_follow_the_numbering_among_other_patterns) {
  EXPECT_THAT(flows(table("0,0,1,10,100000,\n1,1,0,20,200000,0\n2,0,1,30,200000,1\n3,1,0,40,10000000000,2\n",
                          {"traffic.all_to_all={hosts: 4-5, size: 1B}"})),
              ElementsAre("0>1 10 @100000 []", "4>5 1 @100000 []", "5>4 1 @100000 []", "1>0 20 @200000 [0]",
                          "0>1 30 @200000 [3]"));
}

TEST_F(FlowFile, a_waiting_flow_has_no_start_in_the_list) {
  const auto list_of_h1 = [&](std::string_view rows) {
    const TrafficSettings settings =
        load_with(table(rows, {"host.uptime=0s"})).traffic.value_or(TrafficSettings{});
    return list_text(Traffic(settings, std::array<HostId, 1>{1}, folder_), 1);
  };
  EXPECT_EQ(list_of_h1("0,0,1,10,5,\n"),
            "flow,src,dst,dst_address,bytes,start_ns,class\n0,0,1,198.18.0.2,10,5,background\n");
  EXPECT_THAT(list_of_h1("0,0,1,10,5,\n1,1,2,10,5,\n2,1,0,10,5,0 1\n"),
              Says("class\n", "10,5,background\n", "2,1,0,198.18.0.1,10,,background\n"));
  EXPECT_THAT(list_of_h1("0,1,0,10,5,\n1,0,1,10,5,0\n"), Says("1,0,1,198.18.0.2,10,,background\n"));
}

TEST_F(FlowFile, an_ideal_includes_the_wait_until_the_sender_knows) {
  const Experiment experiment = load_with(
      table("0,0,1,100,0,\n1,1,0,100,0,0\n2,0,1,100,1000,0\n3,1,0,100,1000,1 2\n4,1,0,100,900000,0\n",
            {"topology.rate=8Gbps"}));
  const Duration trip = 2 * (2us + 166ns), answer = 2 * (2us + 84ns);
  const Topology topology(experiment.topology);
  IdealTimes ideal(experiment, topology);
  std::vector<Duration> times;
  const TrafficSettings traffic = experiment.traffic.value_or(TrafficSettings{});
  for (const Flow& flow : all_flows(traffic)) times.push_back(ideal.next(flow, traffic.waits_of(flow)).time);
  EXPECT_THAT(times, ElementsAre(trip, 2 * trip, 2 * trip + answer - 1us, 3 * trip + answer - 1us, trip));
}

TEST_F(FlowFile, a_wait_that_cannot_be_kept_is_refused_with_its_cause) {
  EXPECT_THAT(refusal_with(table("0,0,1,1,0,\n1,2,3,1,0,0\n")), Says("flows.txt:3:", "h2", "cannot know"));
  EXPECT_THAT(refusal_with(table("0,0,1,1,0,\n1,1,0,1,0,5\n")), Says("flows.txt:3:", "\"5\"", "no flow"));
  EXPECT_THAT(refusal_with(table("0,0,1,1,0,0\n")), Says("flows.txt:2:", "waits for itself"));
  EXPECT_THAT(refusal_with(table("9,0,1,1,0,1\n0,0,1,1,0,1\n1,1,0,1,0,0\n")), Says("itself, by way of"));
  EXPECT_THAT(refusal_with(table("0,0,1,1,0,\n0,0,1,1,0,\n1,1,0,1,0,0\n")), Says("several rows"));
  EXPECT_THAT(refusal_with(file("src,dst,bytes,start_ns,after\n0,1,1,9\n1,0,1,0,0\n")),
              Says("Add a column flow"));
}

TEST_F(FlowFile, a_column_that_would_do_nothing_is_refused_unless_the_experiment_says_so) {
  const std::string_view text = "src,dst,bytes,start_ns,Deadline (ns),unused\n0,1,10,5,,\n0,1,20,6,300,\n";
  EXPECT_THAT(refusal_with(file(text)), Says("flows.txt:3:", "deadline_ns", "traffic.ignore_columns"));
  EXPECT_THAT(flows(file(text, {"traffic.ignore_columns=deadline_ns"})), testing::SizeIs(2));
  EXPECT_THAT(refusal_with(file(text, {"traffic.ignore_columns=[deadline_ns, bytes]"})), Says("\"bytes\""));
  EXPECT_THAT(
      flows(file("flow,src,dst,bytes,class,start_ns,fct_ns,ideal_ns,slowdown\n0,0,1,10,incast,5,9,8,1.1\n")),
      ElementsAre("0>1 10 @5 []"));
}

TEST_F(FlowFile, a_result_or_an_address_that_would_mislead_is_refused) {
  EXPECT_THAT(refusal_with(file("src,dst,bytes,start_ns,ideal_ns\n0,1,10,5,99\n")),
              Says("\"ideal_ns\"", "no effect"));
  const std::string head = "flow,src,dst,bytes,class,start_ns,fct_ns,ideal_ns,slowdown\n";
  for (const char* rows : {"0,0,1,10,request,5,9,8,1.1\n1,1,0,20,reply,5,19,16,1.2\n",
                           "0,0,1,10,ring,5,9,8,1.1\n1,0,1,10,ring,5,19,16,1.2\n"}) {
    EXPECT_THAT(refusal_with(file(head + rows)), Says("flows.txt:3:", "includes a wait"));
    EXPECT_THAT(flows(file(head + rows, {"traffic.ignore_columns=ideal_ns"})), testing::SizeIs(2));
  }
  const std::string addressed = "src,dst,dst_address,bytes,start_ns,note\n0,1,198.18.0.2,10,5,first\n";
  EXPECT_THAT(flows(file(addressed)), testing::SizeIs(1));
  EXPECT_THAT(refusal_with(file(addressed + "0,1,198.18.0.3,10,5\n")),
              Says("flows.txt:3:", "dst_address", "h1"));
}

TEST_F(FlowFile, two_blanks_are_padding_or_an_empty_cell_as_the_other_rows_show) {
  EXPECT_THAT(refusal_with(file("flow src dst bytes start_ns after delay_ns\n9 0 1 10 0\n10 1 2 20 0  9\n")),
              Says("flows.txt:3:", "padding"));
  EXPECT_THAT(flows(file("src dst bytes start_ns class\n0 2  10 0\n 0 1 20 0\n")),
              ElementsAre("0>2 10 @0 []", "0>1 20 @0 []"));
  EXPECT_THAT(refusal_with(file("src dst bytes start_ns delay_ns\n0 1 10 0 5\n0 2  7 5\n")),
              Says("bytes is empty"));
  EXPECT_THAT(flows(file("flow note src dst bytes start_ns delay_ns after\n7 first 0 1 10 0  \n"
                         "8 \"second step\" 1 2 20 0  7\n")),
              ElementsAre("0>1 10 @0 []", "1>2 20 @0 [0]"));
}

TEST_F(FlowFile, a_row_can_be_commented_out) {
  for (const char* text : {"flow,src,dst,bytes,start_ns\n0,0,1,10,0\n# 1,0,2,10,0\n#2,0,2,10,0\n",
                           "class,src,dst,bytes,start_ns\na,0,1,10,0\n#b,0,2,10,0\n",
                           "name src dst bytes start_ns\n# 0 1 are senders, 2 receives\na 0 1 10 0\n"})
    EXPECT_THAT(flows(file(text)), ElementsAre("0>1 10 @0 []")) << text;
}

TEST_F(FlowFile, a_note_may_have_two_lines_but_may_hide_no_flow) {
  const std::string head = "note,src,dst,bytes,start_ns\n";
  EXPECT_THAT(flows(file(head + "\"big,\nsee fig. 3\",0,1,10,0\n")), ElementsAre("0>1 10 @0 []"));
  for (const char* rows : {"\",0,1,10,0\n\",0,2,10,0\n", "\"big\nb,0,1,10,0\nc\",0,2,10,0\n"})
    EXPECT_THAT(refusal_with(file(head + rows)), Says("flows.txt:2:", "a quote opens")) << rows;
}

TEST_F(FlowFile, an_unfinished_twin_has_waited_only_if_its_ideal_is_doubled) {
  const std::string head = "src,dst,bytes,start_ns,fct_ns,ideal_ns\n0,5,100000,0,24000,17138\n";
  EXPECT_THAT(flows(file(head + "0,5,100000,0,,18232\n")), testing::SizeIs(2));
  EXPECT_THAT(refusal_with(file(head + "0,5,100000,0,,34276\n")), Says("includes a wait"));
}

TEST_F(FlowFile, a_delay_follows_the_wait_or_else_the_start) {
  const TrafficSettings settings =
      load_with(file("src,dst,bytes,start_ns,after,Delay "
                     "(ns),class\n0,1,10,5,,20,Stage-1\n1,0,10,5,0,300,All to all\n",
                     {"host.uptime=0s"}))
          .traffic.value_or(TrafficSettings{});
  EXPECT_EQ(list_text(Traffic(settings, std::array<HostId, 1>{1}, folder_), 1),
            "flow,src,dst,dst_address,bytes,start_ns,class\n0,0,1,198.18.0.2,10,25,Stage-1\n1,1,0,198.18.0.1,"
            "10,,all_to_all\n");
  EXPECT_EQ(settings.waits_of(all_flows(settings)[1]), (Waits{{0}, 300ns}));
  EXPECT_THAT(refusal_with(file("src,dst,bytes,start_ns,delay_ns\n0,1,10,5,-1\n")),
              Says("delay_ns is \"-1\""));
  EXPECT_THAT(refusal_with(file("src,dst,bytes,start_ns,class\n0,1,10,5,3\n")), Says("class is \"3\""));
}

TEST_F(FlowFile, a_flow_without_an_end_must_outlast_the_run_and_is_awaited_by_none) {
  const std::string endless = fmt::format("0>1 {} @0 []", kEndlessBytes);
  EXPECT_THAT(flows(table("0,0,1,endless,0,\n")), ElementsAre(endless));
  EXPECT_THAT(flows(file("Nodes 8\n0->1 start 0 size 0\n")), ElementsAre(endless));
  EXPECT_THAT(refusal_with(table("0,0,1,endless,0,\n1,1,0,5,0,0\n")), Says("flows.txt:3:", "without an end"));
  EXPECT_THAT(refusal_with(table("0,0,1,endless,0,\n", {"stop=100s"})), Says("Lower stop to 87.96s"));
}

TEST_F(FlowFile, htsim_triggers_become_waits) {
  EXPECT_THAT(flows(file("Nodes 8\nTriggers 2\n2->3 trigger 7 size 3 send_done_trigger 8\n"
                         "0->2 start 0 size 1 recv_done_trigger 7\n1->2 start 0 size 2 recv_done_trigger 7\n"
                         "2->4 trigger 8 size 4\n3->5 trigger 8 size 5\n"
                         "trigger id 7 barrier count 2\ntrigger id 8 oneshot\n")),
              ElementsAre("0>2 1 @0 []", "1>2 2 @0 []", "2>3 3 @0 [0 1]", "2>4 4 @0 [2]", "3>5 5 @0 [2]"));
}

TEST_F(FlowFile, a_multishot_trigger_starts_one_flow_at_each_activation) {
  const TrafficSettings settings =
      load_with(
          file("Nodes 8\n0->1 start 0 size 1 send_done_trigger 1\n0->2 start 0 size 2 send_done_trigger 1\n"
               "0->3 trigger 1 size 3 send_done_trigger 1\n0->4 trigger 1 size 4 send_done_trigger 1\n"
               "trigger id 1 multishot\n"))
          .traffic.value_or(TrafficSettings{});
  EXPECT_EQ(settings.waits_of(all_flows(settings)[2]), (Waits{{0, 1}, 0ns, 1}));
  EXPECT_EQ(settings.waits_of(all_flows(settings)[3]), (Waits{{0, 1, 2}, 0ns, 2}));
}

TEST_F(FlowFile, a_trigger_that_cannot_be_followed_is_refused_with_its_cause) {
  const auto matrix = [&](std::string_view rest) {
    return refusal_with(file(fmt::format("Nodes 8\n0->1 start 0 size 1 send_done_trigger 1\n{}\n", rest)));
  };
  EXPECT_THAT(matrix("2->3 trigger 1 size 1\ntrigger id 1 oneshot"),
              Says("flows.txt:3:", "h2", "cannot know"));
  EXPECT_THAT(matrix("0->3 trigger 1 size 1"), Says("flows.txt:2:", "trigger 1 is not declared"));
  EXPECT_THAT(matrix("0->3 trigger 1 size 1\ntrigger id 1 barrier count 2"),
              Says("flows.txt:4:", "exactly 2"));
  EXPECT_THAT(matrix("0->3 trigger 1 size 1\n0->4 trigger 1 size 1\ntrigger id 1 multishot"),
              Says("flows.txt:4:", "activation 2"));
  EXPECT_THAT(matrix("0->3 trigger 1 start 0 size 1"), Says("both a start and a trigger"));
  for (const char* line :
       {"trigger id 1", "trigger id 1 barrier", "trigger id 1 oneshot count 2", "trigger oneshot id"})
    EXPECT_THAT(matrix(line), Says("flows.txt:3:", "no trigger")) << line;
  EXPECT_THAT(matrix("trigger id 1 oneshot\ntrigger id 1 oneshot"), Says("already declared on line 3"));
}

TEST_F(FlowFile, priorities_that_differ_are_not_dropped_silently) {
  for (std::string_view text : {"2\n0 1 3 100 500 2\n1 0 1 100 500 2\n", "2\n0 1 3 500 2\n1 0 1 500 2\n",
                                "Nodes 8\n0->1 start 0 size 5\n1->0 start 0 size 5 prio 2\n"}) {
    EXPECT_THAT(refusal_with(file(text)), Says("flows.txt:3:", "ignore_columns: priority")) << text;
    EXPECT_THAT(flows(file(text, {"traffic.ignore_columns=priority"})), testing::SizeIs(2)) << text;
  }
}

TEST_F(FlowFile, dcqcn_rows_need_the_size_of_a_packet) {
  for (std::string_view text : {"2\n1 0 3 4000 1.0 6.5\n2 3 3 750 3.0 6.5\n", "1\n1 0 3 100 1 2\n",
                                "1\n1 0 3 100000 2.5 9\n", "1\n1 0 3 100 2.0 0\n"})
    EXPECT_THAT(refusal_with(file(text)), Says("DCQCN", "traffic.packet_size")) << text;
  EXPECT_THAT(flows(file("2\n1 0 3 4000 1.0 6.5\n2 3 3 750 3.0 6.5\n", {"traffic.packet_size=1000B"})),
              ElementsAre("1>0 4000000 @1000000000 []", "2>3 750000 @3000000000 []"));
  EXPECT_THAT(flows(file("1\n1 0 3 100 1 2\n", {"traffic.packet_size=none"})),
              ElementsAre("1>0 1 @2000000000 []"));
  EXPECT_THAT(flows(file("2\n1 0 3 100 1 2\n1 0 3 100 900 2\n")), testing::SizeIs(2));
  EXPECT_THAT(refusal_with(file("1\n1 0 3 100000000 1 2\n", {"traffic.packet_size=1000"})),
              Says("stop at 2 s", "ignore_columns: stop"));
  EXPECT_THAT(refusal_with(table("0,0,1,1,0,\n", {"traffic.packet_size=1000B"})), Says("applies only"));
}

TEST_F(FlowFile, conweave_rows_have_no_port) {
  EXPECT_THAT(flows(file("2 \n2 0 3 48000 2.000001200\n1 3 3 200 2.000004750\n")),
              ElementsAre("2>0 48000 @2000001200 []", "1>3 200 @2000004750 []"));
  EXPECT_THAT(refusal_with(file("2\n2 0 3 48000 2\n1 3 3 100 910 2\n")), Says("flows.txt:3:", "row 2"));
}

}  // namespace
}  // namespace slowlight
