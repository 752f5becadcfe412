#include "experiment/fixture.hpp"
#include "experiment/formats/hpcc_export.hpp"
#include "traffic/all_flows.hpp"

namespace slowlight {
namespace {

using testing::ElementsAre;

class TrafficSection : public ExperimentFolder {
 protected:
  TrafficSettings traffic(const Overrides& overrides) const {
    return load_with(overrides).traffic.value_or(TrafficSettings{});
  }

  Overrides cdf(std::string_view text, std::string_view sizes = "cdf.txt") const {
    write("cdf.txt", text);
    return {fmt::format("traffic={{load: 50%, duration: 1ms, sizes: {}}}", sizes)};
  }
  double mean(const Overrides& overrides) const {
    return traffic(overrides).background.value_or(BackgroundSettings{}).sizes.mean();
  }

  Overrides file(std::string_view text, Overrides more = {}) const {
    write("flows.txt", text);
    more.emplace_back("traffic.file=flows.txt");
    return more;
  }

  // "src>dst bytes @start_ns" of each.
  std::vector<std::string> flows(const Overrides& overrides) const {
    std::vector<std::string> rows;
    for (const Flow& flow : all_flows(traffic(overrides)))
      rows.push_back(
          fmt::format("{}>{} {} @{}", host_of(flow.src), host_of(flow.dst), flow.bytes, to_ns(flow.start)));
    return rows;
  }
};

TEST_F(TrafficSection, settings_that_would_mislead_are_refused) {
  EXPECT_THAT(refusal_with({"traffic={sizes: websearch, load: 50, duration: 1ms}"}), Says("write 50%"));
  EXPECT_THAT(refusal_with({"traffic={sizes: websearch, duration: 1ms}"}), Says("load: 0.5"));
  EXPECT_THAT(refusal_with({"traffic={sizes: websearch, load: half, duration: 1ms}"}), Says("from 0 to 4,"));
  EXPECT_THAT(refusal_with({"traffic={sizes: websearch, load: 0.5}"}), Says("traffic.duration is missing"));
  EXPECT_THAT(refusal_with({"traffic={sizes: webserch, load: 0.5, duration: 1ms}"}), Says("websearch"));
  EXPECT_THAT(refusal_with({"traffic={sizes: hadoop, load: 0.5, start: 10ms, duration: 1ms}"}),
              Says("traffic.start begins at 10ms"));
  EXPECT_THAT(refusal_with({"traffic={incast: {senders: 8, size: 1kB}}"}), Says("only 7 hosts"));
  EXPECT_THAT(refusal_with({"traffic={permutation: {size: 1kB}, duration: 1ms}"}), Says("does nothing"));
  EXPECT_THAT(refusal_with({"traffic={payload: fresh}"}), Says("makes no flow"));
  EXPECT_THAT(refusal_with({"traffic={permutation: {size: 1kB}, export: hpcc, completion: receiver}"}),
              Says("taken at the sender"));
}

TEST_F(TrafficSection, cdf_dialects_give_one_mean) {
  for (std::string_view text :
       {"100 0\n200 0.5\n1000 1\n", "100   0\r\n200\t50\r\n1e3 100", "size,cdf\n100,0\n200,0.5\n1000,1\n",
        "100;0\n200;0,5\n1000;1\n", "100 0\n200 0,5\n1000 1",
        ",CDF,Flow size\n0,0,100\n1,0.5,200\n2,1,\"1,000\"\n",
        "bytes, percent\n100, 0%\n200, 50%\n\n1000, 100%\n"}) {
    EXPECT_DOUBLE_EQ(mean(cdf(text)), 375) << text;
  }
  EXPECT_DOUBLE_EQ(mean(cdf("100 0\n200 0.5\n1000 1\n", "{cdf: cdf.txt, sampling: step}")), 600);
  EXPECT_DOUBLE_EQ(mean(cdf("", "64kB")), 64'000);
}

TEST_F(TrafficSection, sizes_that_may_count_packets_need_their_unit) {
  const std::string_view pias = "1 1 0\n1 1 0.5\n3 1 1\n", homa = "2.0\n1 0.5\n3 1\n";
  EXPECT_THAT(refusal_with(cdf(pias)), Says("PIAS", "traffic.sizes.unit"));
  EXPECT_THAT(refusal_with(cdf(homa)), Says("Homa", "traffic.sizes.unit"));
  EXPECT_DOUBLE_EQ(mean(cdf(pias, "{cdf: cdf.txt, unit: 1000B}")), 1750);
  EXPECT_DOUBLE_EQ(mean(cdf(homa, "{cdf: cdf.txt, unit: 1000B}")), 2000);
}

TEST_F(TrafficSection, sizes_under_plain_column_names_are_bytes) {
  for (const std::string heading :
       {"size,cdf", "size cdf", "number of bytes,Cumulative probability", "Flow size (bytes)\tCDF (%)",
        "flowSize;cumProb", "rpc_size,fraction", "\"Size [B]\",\"Cum. percent\"", "Flow size in bytes   CDF"})
    EXPECT_DOUBLE_EQ(mean(cdf(heading + "\n0,0\n4,1\n")), 2) << heading;
}

TEST_F(TrafficSection, any_other_heading_of_sizes_requires_their_unit) {
  for (const std::string heading :
       {"size_kb,cdf", "Flow size (KiB),cdf", "MBytes,cdf", "Flow size (1000 bytes),cdf",
        "Size (x1000 B),cdf", "Flow size (K),cdf", "flowSizeInKB,cdf", "Size (1 KB) CDF", "size (quanta),cdf",
        "size (Ko) cdf", "log10(size),cdf", "W4_KB,F", "size (bits),cdf", "size (\u041a\u0411),cdf",
        "packet size (kB),cdf", "Sizes in KiB\nsize,cdf", "size,cdf,unit"}) {
    const std::string text = heading + "\n0,0\n4,1\n";
    EXPECT_THAT(refusal_with(cdf(text)), Says("line 1", "traffic.sizes.unit")) << heading;
    EXPECT_DOUBLE_EQ(mean(cdf(text, "{cdf: cdf.txt, unit: 1kB}")), 2000) << heading;
  }
}

TEST_F(TrafficSection, text_anywhere_among_sizes_requires_their_unit) {
  for (const auto& [text, line] : std::initializer_list<std::pair<std::string_view, std::string>>{
           {"# taille en Ko\n0 0\n4 1\n", "line 1"},
           {"size,cdf # in kB\n0,0\n4,1\n", "line 1"},
           {"0 0\n# in kB\n4 1\n", "line 2"},
           {"0 0\n4 1 # kB\n", "line 2"},
           {"0 0\n4 1\n\n# sizes in KB", "line 4"},
           {"size,cdf\n0,0\n4,1,kB\n", "line 3"},
           {"size,,cdf\n0,kB,0\n4,kB,1\n", "line 2"}}) {
    EXPECT_THAT(refusal_with(cdf(text)), Says(line, "traffic.sizes.unit")) << text;
    EXPECT_DOUBLE_EQ(mean(cdf(text, "{cdf: cdf.txt, unit: 1kB}")), 2000) << text;
  }
}

TEST_F(TrafficSection, a_comment_that_may_swap_the_columns_of_sizes_is_not_ignored) {
  EXPECT_THAT(refusal_with(cdf("# cdf size\n0 10\n90 20\n100 100\n")), Says("cdf.txt:1:", "comes first"));
  EXPECT_DOUBLE_EQ(mean(cdf("# cdf size\ncdf,size\n0,10\n100,100\n", "{cdf: cdf.txt, unit: 1B}")), 55);
  EXPECT_DOUBLE_EQ(mean(cdf("# CDF, sizes\n0 0\n4 1\n", "{cdf: cdf.txt, unit: 1B}")), 2);
}

TEST_F(TrafficSection, a_header_in_a_comment_shifts_no_column) {
  for (std::string_view text :
       {"# src dst bytes start_ns\n0 1 4 5\n2 3 6 7\n",
        "# src dst bytes start_ns delay_ns\n0 1 4 5 0\n2 3 6 7\n",
        "#\tsrc\tdst\tbytes\tstart_ns\n0\t1\t4\t5\n2\t3\t6\t7\n",
        "# src dst bytes start_ns note\n1 0 1 4 5\n2 2 3 6 7 last\n",
        "# flow, src, dst, bytes, start_ns\nsrc,dst,bytes,start_ns\n0,1,4,5\n2,3,6,7\n",
        "# columns are src dst bytes start_ns\n# src dst bytes start_ns\n0 1 4 5\n2 3 6 7\n",
        "#src,dst,bytes,start_ns\n# src sends bytes to dst at start_ns if src is up\n0,1,4,5\n2,3,6,7\n"})
    EXPECT_THAT(flows(file(text)), ElementsAre("0>1 4 @5", "2>3 6 @7")) << text;
  EXPECT_THAT(refusal_with(file("# src dst bytes start_ns delay_ns\n1 2 3 4 5\n2 3 4 5 6\n")),
              Says("flows.txt:1:", "row numbers"));
}

TEST_F(TrafficSection, rows_that_may_begin_with_their_numbers_are_refused) {
  for (std::string_view text : {"# src dst bytes start_ns note\n1 3 4 1000 0\n#2 1 2 500 0\n3 5 6 2000 100\n",
                                "# src dst bytes start_ns note\n1 3 4 1000 0 \n0 5 6 2000 100 \n",
                                "# src dst bytes start_ns delay_ns\n0 1 4 5 0\n2 3 6 7 0\n",
                                " src dst bytes start_ns delay_ns\n0 3 4 1000 0 \n1 5 6 2000 100 \n",
                                "src,dst,bytes,start_ns,note\n\"1\",3,4,1000,0,\n\"2\",5,6,2000,100,\n"})
    EXPECT_THAT(refusal_with(file(text)), Says("flows.txt:1:", "row numbers")) << text;
  for (std::string_view text :
       {"src,dst,bytes,start_ns\n0,1,4,5,\n", "src dst bytes start_ns\n 0 1 4 5\n",
        "src,dst,bytes,start_ns,delay_ns,\n0,1,4,5,0,\n", "row src dst bytes start_ns note\n7 0 1 4 5 \n"})
    EXPECT_THAT(flows(file(text)), ElementsAre("0>1 4 @5")) << text;
}

TEST_F(TrafficSection, commented_headers_that_disagree_are_refused) {
  for (std::string_view text : {"# src dst bytes start_ns\n# dst src bytes start_ns\n0 1 4 5\n",
                                "#src dst bytes start_ns note\n# dst src bytes start_ns\n0 1 4 5\n",
                                "# src dst bytes start_ns\n0 1 4 5\n# dst src bytes start_ns\n0 1 4 5\n"})
    EXPECT_THAT(refusal_with(file(text)), Says("order the columns differently")) << text;
}

TEST_F(TrafficSection, sizes_in_a_column_of_packets_are_rounded) {
  const auto under = [&](const std::string& heading) {
    return mean(cdf(heading + "\n0 0\n4 1\n", "{cdf: cdf.txt, unit: 1460B}"));
  };
  for (const std::string heading : {"packets,cdf", "packets fraction", "pkts F", "Flow size (packets),cdf"})
    EXPECT_DOUBLE_EQ(under(heading), 2.5 * 1460) << heading;
  for (const std::string heading : {"# sizes in packets", "size (1000 packets),cdf"})
    EXPECT_DOUBLE_EQ(under(heading), 2 * 1460) << heading;
}

TEST_F(TrafficSection, a_spare_column_does_not_hide_a_cut_number) {
  for (const std::string last : {"note", "delay_ns", "id"}) {
    EXPECT_THAT(refusal_with(file("src,dst,bytes,start_ns," + last + "\n0,1,64,000,700\n")),
                Says("flows.txt:2:", "64,000"));
  }
  EXPECT_THAT(flows(file("src,dst,bytes,start_ns,id\n0,1,64,700,001\n")), ElementsAre("0>1 64 @700"));
  EXPECT_THAT(flows(file("src,dst,bytes,start_ns,class\n0,1,64,050,web\n")), ElementsAre("0>1 64 @50"));
}

TEST_F(TrafficSection, a_point_may_end_in_a_remark_without_a_heading) {
  EXPECT_DOUBLE_EQ(mean(cdf("size,cdf\n0,0\n4,1,the tail\n", "{cdf: cdf.txt, unit: 1B}")), 2);
  EXPECT_THAT(refusal_with(cdf("size,cdf\n0,0\n2,0,9%,the tail\n4,100%\n")), Says("cdf.txt:3:"));
}

TEST_F(TrafficSection, broken_cdfs_are_refused) {
  EXPECT_THAT(refusal_with(cdf("1 0\n5 0.7\n9 0.6\n10 1\n")), Says("cdf.txt:3:", "below the one before"));
  EXPECT_THAT(refusal_with(cdf("1 0\n5 0.7\n")), Says("cdf.txt:2:", "ends at 1"));
  EXPECT_THAT(refusal_with(cdf("1kB 0\n5kB 1\n")), Says("cdf.txt:1:", "without a unit"));
  EXPECT_THAT(refusal_with(cdf("0 0\n0 1\n")), Says("average below a byte"));
  EXPECT_THAT(refusal_with(cdf("0,about 0\n5,1\n")), Says("cdf.txt:1:", "probability"));
  EXPECT_THAT(refusal_with(cdf("#N/A,0\n5,1\n")), Says("cdf.txt:1:", "size"));
  EXPECT_THAT(refusal_with(cdf("\n")), Says("no point"));
}

TEST_F(TrafficSection, flow_tables_as_people_save_them_give_the_clean_result) {
  for (std::string_view text :
       {"src,dst,bytes,start_ns\n0,1,2000000,5\n7,2,64,1500\n",
        "\ufeffsrc,dst,bytes,start_ns\r\n7,2,64,1500\r\n0,1,2000000,5",
        "My flows;;;\n;;;\nSrc;Dst;Bytes;Start (ns)\n0;1;2.000.000;5,0\n;;;\n7;2;64;1 500\n",
        "start_ns\tnote\tdst\tsrc\tbytes\n5\t\th1\th0\t2E+06\n1499.6\tx\t2\t7\t64.0\n",
        ("\"src\",\"dst\",\"bytes\",\"start_ns\",\"note\"\n0, 1, \"2,000,000\", 5,\"a, "
         "\"\"b\"\"\nc\"\n7,2,64,\"1,500\",19\" rack,,\n"),
        ",src,dst,bytes,start_ns\n0,0,1,2000000,5\n# more\n,src,dst,bytes,start_ns\n1,7,2,64,1500\n",
        "src  dst  bytes  start_ns\r0  1  2000000  5\r7  2  64  1500\r"}) {
    EXPECT_THAT(flows(file(text)), ElementsAre("0>1 2000000 @5", "7>2 64 @1500")) << text;
  }
}

TEST_F(TrafficSection, bad_flow_rows_are_named) {
  const auto row = [&](std::string_view text) {
    return refusal_with(file(fmt::format("src,dst,bytes,start_ns\n0,1,1,0\n{}\n", text)));
  };
  EXPECT_THAT(row("0,8,1,0"), Says("flows.txt:3:", "dst is \"8\"", "0 to 7"));
  EXPECT_THAT(row("#DIV/0!,1,1,0"), Says("flows.txt:3:", "src is"));
  EXPECT_THAT(row("1,1,1,0"), Says("flows.txt:3:", "to itself"));
  EXPECT_THAT(row("0,1,0,0"), Says("flows.txt:3:", "size"));
  EXPECT_THAT(row("0,1,1,-5"), Says("flows.txt:3:", "start"));
  EXPECT_THAT(row("0,1,1"), Says("flows.txt:3:", "start_ns is empty"));
  EXPECT_THAT(row("0,1,64,000,0"), Says("flows.txt:3:", "5 fields"));
  EXPECT_THAT(row("0,1,64.000,0"), Says("flows.txt:3:", "thousands or decimals"));
  EXPECT_THAT(row("0,1,\"64,0"), Says("flows.txt:3:", "never closes"));
  EXPECT_THAT(refusal_with(file("src,dst,bytes,start_us\n0,1,1,0\n")), Says("no column start_ns"));
  EXPECT_THAT(refusal_with(file("src,dst,bytes,start_ns\n")), Says("no flow"));
}

TEST_F(TrafficSection, hpcc_flows_use_the_node_ids_of_its_topology_both_ways) {
  write("net.txt", "3 1 2\n0\n0 1 100Gbps 1us 0\n0 2 100Gbps 1us 0\n");
  const Overrides hpcc =
      file("1\n2 1 3 200 5000 2.000001\n1 2 3 100 9 2\nprose\n", {"topology={file: net.txt}", "stop=3s"});
  EXPECT_THAT(flows(hpcc), ElementsAre("1>0 5000 @2000001000"));
  std::string row;
  append_hpcc_row(row, load_with(hpcc).topology, all_flows(traffic(hpcc)).at(0), 7000, 4500);
  EXPECT_EQ(row, "0b000201 0b000101 10000 200 5000 2000001000 7000 4500\n");
  EXPECT_THAT(refusal_with(file("1\n0 1 3 100 5 0\n", {"topology={file: net.txt}"})),
              Says("flows.txt:2:", "node 0", "not a host"));
  EXPECT_THAT(refusal_with(file("1\n0 1 3 100 5 2\n")), Says("begins at 2s", "raise stop"));
}

TEST_F(TrafficSection, htsim_starts_need_their_unit) {
  const std::string_view matrix =
      "Nodes 8\nConnections 2\n1->0 id 1 start 3000 size 10\n2->0 size 20 start 0\n";
  EXPECT_THAT(refusal_with(file(matrix)), Says("flows.txt:3:", "traffic.start_unit"));
  EXPECT_THAT(flows(file(matrix, {"traffic.start_unit=us"})), ElementsAre("2>0 20 @0", "1>0 10 @3000000"));
  EXPECT_THAT(flows(file(matrix, {"traffic.start_unit=ps"})), ElementsAre("2>0 20 @0", "1>0 10 @3"));
  EXPECT_THAT(flows(file("Nodes 8\nConnections 1\n2->0 start 0 size 20")), ElementsAre("2>0 20 @0"));
  EXPECT_THAT(refusal_with(file("Nodes 8\nTriggers 1\n2->0 trigger 1 size 20")),
              Says("flows.txt:3:", "trigger 1"));
  EXPECT_THAT(refusal_with(file("Nodes 8\nConnections 2\n2->0 start 0 size 20")),
              Says("declares 2", "lists 1"));
  EXPECT_THAT(refusal_with(file("Nodes 128\n")), Says("for 128 hosts"));
}

}  // namespace
}  // namespace slowlight
