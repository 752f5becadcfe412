#include "experiment/flow_file.hpp"

#include "experiment/formats/flow_list.hpp"
#include "experiment/ideal_time.hpp"
#include "experiment/limits.hpp"
#include "experiment/text.hpp"
#include "experiment/traces/chakra.hpp"
#include "experiment/traces/trace_file.hpp"

namespace slowlight {
namespace {

std::optional<Duration> read_start_unit(const Setting& unit) {
  constexpr std::array<Duration, 5> kUnits = {Duration{1}, 1ns, 1us, 1ms, 1s};
  if (!unit) return {};
  return kUnits[unit.choice<size_t>({"ps", "ns", "us", "ms", "s"})];
}

SizeUnit read_size_unit(const Setting& packet_size) {
  if (!packet_size) return {};
  if (packet_size.text() == "none") return {.is_given = true};
  // A packet's size is by custom a bare number.
  return {true,
          parse_number(packet_size.text()) ? packet_size.integer(1, kMtuMax) : packet_size.bytes(1, kMtuMax)};
}

void refuse_keys_of_other_formats(const Setting& section, std::optional<FlowFormat> format) {
  const auto refuse = [&](std::string_view key, std::string_view file) {
    if (section[key]) section[key].fail("applies only when traffic.file is {}.\nRemove it.", file);
  };
  if (format != FlowFormat::kHtsim) refuse("start_unit", "an htsim connection matrix");
  if (format != FlowFormat::kHpcc) refuse("packet_size", "the flow file of an ns-3 model");
  if (!format) refuse("ignore_columns", section["file"] ? "a list of flows" : "given");
}

OrderedFlows read_listed_flows(const Setting& section, DataFile& file, const Experiment& experiment,
                               const Topology& topology, FlowClasses& classes) {
  const FlowFormat format = flow_format_of(file);
  refuse_keys_of_other_formats(section, format);
  std::set<std::string> ignored;
  for (const Setting& column : section["ignore_columns"].items()) ignored.insert(column_name(column.text()));
  FlowList flows(file, experiment.topology, topology, std::move(ignored), classes, experiment.stop);
  if (format == FlowFormat::kHtsim) {
    EmptyNetwork network(experiment, topology, {.keeps_to_fewest_hops = true});
    read_htsim_flows(flows, read_start_unit(section["start_unit"]),
                     [&](const Flow& flow) { return network.acknowledgement(flow.dst, flow.src); });
  } else if (format == FlowFormat::kHpcc) {
    read_hpcc_flows(flows, read_size_unit(section["packet_size"]));
  } else {
    read_csv_flows(flows);
  }
  if (const auto needless = flows.needlessly_ignored(); !needless.empty()) {
    section["ignore_columns"].fail(
        "names {}, which is no column of this file that can be left unread.\nRemove it.",
        quoted_text(needless.front()));
  }
  OrderedFlows ordered = std::move(flows).finish();
  require_before_stop(section["file"], ordered.flows.front().start, experiment);
  return ordered;
}

}  // namespace

FlowFileSetting::FlowFileSetting(const Setting& section, const Experiment& experiment,
                                 const Topology& topology)
    : section_(section), experiment_(experiment), topology_(topology) {
  const Setting file = section["file"];
  const bool is_chakra = file && is_chakra_trace(file.text());
  if (file && !is_chakra) text_ = file.data_file(experiment.folder);
  is_trace_ = is_chakra || (text_ && (is_goal_schedule(*text_) || is_simai_workload(*text_)));
  if (!is_trace_ && section["ranks"])
    section["ranks"].fail("applies only when traffic.file is a trace.\nRemove it.");
  if (!is_chakra && section["process_groups"])
    section["process_groups"].fail("applies only when traffic.file is a Chakra trace.\nRemove it.");
}

void FlowFileSetting::read(TrafficSettings& traffic) && {
  std::optional<DataFile> text = std::move(text_);
  if (text && !is_trace_) {
    OrderedFlows listed = read_listed_flows(section_, *text, experiment_, topology_, traffic.classes);
    traffic.listed = std::move(listed.flows);
    traffic.listed_waits = std::move(listed.waits);
    return;
  }
  refuse_keys_of_other_formats(section_, std::nullopt);
  if (is_trace_) read_trace_file(section_, text ? &*text : nullptr, experiment_, topology_, traffic);
}

}  // namespace slowlight
