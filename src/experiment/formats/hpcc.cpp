// The files of HPCC's ns-3 model, and of the models that it came from and led to. As there, input rows are
// read only up to the count that the file declares: its own samples carry surplus rows and prose.
#include <algorithm>
#include <cmath>

#include "base/seconds.hpp"
#include "experiment/formats/flow_list.hpp"
#include "experiment/formats/hpcc_export.hpp"
#include "experiment/formats/topology_file.hpp"
#include "experiment/limits.hpp"
#include "experiment/text.hpp"
#include "topology/topology.hpp"

namespace slowlight {
namespace {

std::vector<std::string_view> declared_row(DataFile& file, std::string_view layout, uint64_t index,
                                           uint64_t count) {
  auto words = file.next_words();
  if (words.empty())
    file.fail("the file ends after {} of the {} rows that it declares.\nCorrect the count on its first line.",
              index, count);
  if (words.size() != split(layout, " ").size())
    file.fail("row {} of the {} declared is not \"{}\".\nCorrect it, or the count on the first line.",
              index + 1, count, layout);
  return words;
}

// Returns our NodeId for each of the file's, which mix hosts and switches.
std::vector<NodeId> read_nodes(DataFile& file, uint32_t nodes, uint32_t switches, Graph& graph,
                               std::vector<uint32_t>& switch_labels) {
  std::vector<bool> is_switch(nodes);
  for (uint32_t listed = 0; listed < switches;) {
    const auto words = file.next_words();
    if (words.empty() || (listed += words.size()) > switches)
      file.fail(
          "this is not the list of the {} switches declared.\nCorrect it, or the count on the first line.",
          switches);
    for (std::string_view word : words) {
      const uint64_t label = file.integer(word, "a switch's id", 0, nodes - 1);
      if (is_switch[label]) file.fail("switch {} is listed twice.\nList each once.", label);
      is_switch[label] = true;
      switch_labels.push_back(label);
    }
  }
  graph.hosts = nodes - switches;
  std::vector<NodeId> ids;
  for (uint32_t label = 0; label < nodes; ++label) {
    if (is_switch[label]) {
      ids.emplace_back(graph.hosts + graph.switches.size());
      graph.switches.push_back(fmt::format("sw{}", label));
    } else {
      ids.push_back(node_of(HostId(graph.host_labels.size())));
      graph.host_labels.push_back(label);
    }
  }
  return ids;
}

// As ns-3 reads it: bits a second if there is no unit, and perhaps bytes.
std::optional<Rate> parse_ns3_rate(std::string_view text) {
  if (const auto bits = parse_scaled(text, 1, Rounding::kNearest)) return Rate{*bits};
  if (const auto rate = parse_rate(text)) return rate;
  if (!text.ends_with("ps") && !text.ends_with("/s")) return {};
  std::string amount(text.substr(0, text.size() - 2));
  const bool counts_bits = amount.ends_with('b');
  if (counts_bits) amount.back() = 'B';
  const auto count = parse_bytes(amount);
  if (!count || *count > kRateMax.bits_per_second) return {};
  return Rate{*count * (counts_bits ? 1 : 8)};
}

// Likewise: seconds if there is no unit.
std::optional<Duration> parse_ns3_time(std::string_view text) {
  return parse_duration(parse_number(text) ? fmt::format("{}s", text) : text);
}

Medium read_medium(const DataFile& file, std::string_view rate_text, std::string_view delay_text) {
  const auto rate = parse_ns3_rate(rate_text);
  if (!rate || *rate < kRateMin || *rate > kRateMax)
    file.fail("the rate is {}.\nWrite it like 100Gbps, from {} to {}.", quoted_text(rate_text),
              format_rate(kRateMin), format_rate(kRateMax));
  const auto delay = parse_ns3_time(delay_text);
  if (!delay || *delay > kLatencyMax)
    file.fail("the delay is {}.\nWrite it like 1000ns, up to {}.", quoted_text(delay_text),
              format_duration(kLatencyMax));
  return {*rate, *delay};
}

struct Counts {
  uint64_t nodes, switches, links;
  uint64_t nvswitches;  // of the switches, the first to be listed
};

// The first line is one of:
//   nodes switches links                                      HPCC
//   nodes switches tors links [host_rate uplink_rate]         ns3-datacenter
//   nodes gpus_per_server nvswitches switches links gpu_type  SimAI
// What they add only sums up the rows below.
Counts read_counts(DataFile& file) {
  const auto words = file.next_words();
  if (words.size() != 3 && words.size() != 4 && words.size() != 6)
    file.fail(
        "this is neither HPCC's \"nodes switches links\", nor \"nodes switches tors links\", nor htsim's "
        "\"Nodes N\".\nCheck that it is a topology file.");
  const bool is_simai = words.size() == 6 && !parse_ns3_rate(words[5]);
  const uint64_t nvswitches =
      is_simai ? file.integer(words[2], "the number of NVSwitches", 0, kSwitchesMax) : 0;
  const uint64_t switches =
      file.integer(words[is_simai ? 3 : 1], "the number of switches", 1, kSwitchesMax) + nvswitches;
  if (words.size() > 3 && !is_simai) file.integer(words[2], "the number of ToRs", 0, switches);
  const size_t links_word = is_simai ? 4 : std::min<size_t>(words.size() - 1, 3);
  return {file.integer(words[0], "the number of nodes", switches + 1, switches + kHostsMax), switches,
          file.integer(words[links_word], "the number of links", 1, kCablesMax), nvswitches};
}

constexpr std::string_view kHpccRow = "src dst priority port bytes start_seconds";
constexpr std::string_view kDcqcnRow = "src dst priority packets start_seconds stop_seconds";
constexpr std::string_view kConweaveRow = "src dst priority bytes start_seconds";

// Whether the last two columns of most rows are more like a start and a stop than like a size and a start.
bool looks_like_dcqcn(DataFile& file, uint64_t count) {
  uint64_t rows = 0, alike = 0;
  for (std::vector<std::string_view> words; rows < count && (words = file.next_words()).size() == 6; ++rows) {
    const double fifth = parse_number(words[4]).value_or(INFINITY),
                 sixth = parse_number(words[5]).value_or(0);
    alike += fifth <= sixth || (words[4].find('.') != words[4].npos && fifth < 1000);
  }
  return 2 * alike > rows;
}

// Leaves the file at its first row.
std::string_view layout_of(DataFile& file, uint64_t count, SizeUnit unit) {
  const auto back_to_first_row = [&] {
    file.rewind();
    file.next_words();
  };
  const size_t columns = file.next_words().size();
  back_to_first_row();
  if (columns == 5) return kConweaveRow;
  if (unit.is_given) return unit.packet_bytes ? kDcqcnRow : kHpccRow;
  const bool is_ambiguous = looks_like_dcqcn(file, count);
  back_to_first_row();
  if (!is_ambiguous) return kHpccRow;
  file.next_words();
  file.fail(
      "these rows look like DCQCN's \"{}\", which do not say how large a packet is.\nSet traffic.packet_size "
      "to that model's PACKET_PAYLOAD_SIZE, such as 1000B; or to none if the rows are HPCC's \"{}\".",
      kDcqcnRow, kHpccRow);
}

// A flow is played to its end, so one that ns-3 would certainly cut short is another flow here.
void check_stop(FlowList& flows, std::string_view word) {
  const Flow& flow = flows.added().back();
  const double stop_s = parse_number(word).value_or(-1);
  if (stop_s < 0) flows.file().fail("the stop is {}.\nWrite a number of seconds.", quoted_text(word));
  const Duration least =
      transfer_time(std::min(flows.nic_rate(flow.src), flows.nic_rate(flow.dst)), flow.bytes);
  const bool is_cut =
      stop_s != 0 && stop_s < to_seconds(std::min(flow.start + least, flows.stop()) - kTimeZero);
  if (flows.may_ignore("stop") || !is_cut) return;
  flows.file().fail(
      "this flow is to stop at {} s, before it can have sent its {}, but flows are played to their "
      "end.\nGive "
      "it fewer packets, or set traffic.ignore_columns: stop.",
      word, format_bytes(flow.bytes));
}

}  // namespace

TopologyFile read_hpcc_topology(DataFile& file) {
  const Counts counts = read_counts(file);
  TopologyFile result;
  Graph& graph = result.settings.graph;
  std::vector<uint32_t> switch_labels;
  const std::vector<NodeId> ids = read_nodes(file, counts.nodes, counts.switches, graph, switch_labels);
  for (uint64_t i = 0; i < counts.links; ++i) {
    const auto words = declared_row(file, "node node rate delay error_rate", i, counts.links);
    const auto node = [&](std::string_view word) {
      return ids[file.integer(word, "a node's id", 0, counts.nodes - 1)];
    };
    const double loss = parse_number(words[4]).value_or(-1);
    if (loss < 0 || loss > 1)
      file.fail("the error rate is {}.\nWrite the share of packets lost, from 0 to 1.",
                quoted_text(words[4]));
    graph.cables.push_back({node(words[0]), node(words[1]), read_medium(file, words[2], words[3]), loss});
  }
  // A host's name stands for its first NIC, so that is the one on the network.
  std::vector<bool> is_nvswitch(counts.nodes);
  for (const uint32_t label : std::span(switch_labels).first(counts.nvswitches))
    is_nvswitch[ids[label]] = true;
  std::stable_partition(graph.cables.begin(), graph.cables.end(),
                        [&](const Cable& cable) { return !is_nvswitch[cable.a] && !is_nvswitch[cable.b]; });
  return result;
}

void read_hpcc_flows(FlowList& flows, SizeUnit unit) {
  DataFile& file = flows.file();
  const uint64_t count = file.integer(file.next_words().at(0), "the number of flows", 1, kFlowsMax);
  const std::string_view layout = layout_of(file, count, unit);
  const bool has_port = layout == kHpccRow, has_stop = layout == kDcqcnRow;
  for (uint64_t i = 0; i < count; ++i) {
    const auto words = declared_row(file, layout, i, count);
    const HostId source = flows.labelled_host(words[0], "src");
    const HostId destination = flows.labelled_host(words[1], "dst");
    flows.note_priority(words[2]);
    const bool is_incast = has_port && file.integer(words[3], "the port", 0, UINT16_MAX) == kHpccIncastPort;
    const std::string_view size = words[3 + has_port];
    const uint64_t bytes = unit.packet_bytes
                               ? *unit.packet_bytes * file.integer(size, "the number of packets", 1,
                                                                   kFlowBytesMax / *unit.packet_bytes)
                               : flows.bytes(size);
    flows.add(source, destination, bytes, flows.start(words[4 + has_port], 1s),
              is_incast ? FlowClass::kIncast : FlowClass::kBackground);
    if (has_stop) check_stop(flows, words[5]);
  }
}

void append_hpcc_row(std::string& out, const TopologySettings& topology, const Flow& flow, int64_t fct_ns,
                     int64_t ideal_ns) {
  const auto address = [&labels = topology.graph.host_labels](HostId host) {
    return 0x0b000001 + 256 * (labels.empty() ? uint32_t{host} : labels[host]);
  };
  // Its source ports count up from 10000, and only tell flows apart.
  const uint32_t source_port = 10'000 + flow.id % 50'000;
  const uint32_t destination_port = flow.kind == FlowClass::kIncast ? kHpccIncastPort : 100;
  fmt::format_to(std::back_inserter(out), "{:08x} {:08x} {} {} {} {} {} {}\n", address(host_of(flow.src)),
                 address(host_of(flow.dst)), source_port, destination_port, flow.bytes, to_ns(flow.start),
                 fct_ns, ideal_ns);
}

}  // namespace slowlight
