// htsim's connection matrix (.cm).
#include <fmt/format.h>

#include <array>
#include <map>

#include "experiment/formats/htsim_triggers.hpp"
#include "experiment/limits.hpp"
#include "experiment/text.hpp"

namespace slowlight {
namespace {

using Words = std::vector<std::string_view>;

[[noreturn]] void refuse_failures(const DataFile& file) {
  file.fail(
      "this file lists failures, which are not read from it.\nRemove them, and name the links under faults.");
}

std::map<std::string_view, std::string_view> values_of(const DataFile& file, const Words& words) {
  constexpr std::array<std::string_view, 7> kKeys = {
      "id", "start", "size", "prio", "trigger", "send_done_trigger", "recv_done_trigger"};
  std::map<std::string_view, std::string_view> values;
  for (size_t i = 1; i < words.size(); i += 2) {
    const std::string_view key = words[i];
    if (std::ranges::count(kKeys, key) == 0)
      file.fail("{} is not supported in a connection.\nUse only {}.", quoted_text(key),
                fmt::join(kKeys, ", "));
    if (i + 1 == words.size() || !values.emplace(key, words[i + 1]).second)
      file.fail("{} needs exactly one value.\nWrite it like \"0->1 start 0 size 2000000\".", key);
  }
  if (values.contains("trigger") && !values.emplace("start", "0").second)
    file.fail("this connection has both a start and a trigger.\nRemove one.");
  for (std::string_view key : {"start", "size"}) {
    if (!values.contains(key))
      file.fail("this connection has no {}.\nWrite it like \"0->1 start 0 size 2000000\".", key);
  }
  return values;
}

void read_connection(FlowList& flows, HtsimTriggers& triggers, const Words& words,
                     std::optional<Duration> start_unit) {
  auto values = values_of(flows.file(), words);
  if (!start_unit && parse_number(values["start"]) != 0) {
    flows.file().fail(
        "start is {}, but the file does not say of what.\nSet traffic.start_unit: us if it was written for "
        "htsim's UEC program, or ps if for NDP or EQDS.",
        values["start"]);
  }
  flows.note_priority(values.contains("prio") ? values["prio"] : "none");
  const size_t arrow = words[0].find("->");
  const HostId source = flows.host(words[0].substr(0, arrow), "the source");
  const HostId destination = flows.host(words[0].substr(arrow + 2), "the destination");
  flows.add(source, destination,
            parse_number(values["size"]) == 0 ? kEndlessBytes : flows.bytes(values["size"]),
            flows.start(values["start"], start_unit.value_or(1ns)), FlowClass::kBackground);
  if (values.contains("trigger")) triggers.add_target(values["trigger"]);
  if (values.contains("send_done_trigger"))
    triggers.add_activator(values["send_done_trigger"], CompletionRule::kSender);
  if (values.contains("recv_done_trigger"))
    triggers.add_activator(values["recv_done_trigger"], CompletionRule::kReceiver);
}

}  // namespace

void read_htsim_flows(FlowList& flows, std::optional<Duration> start_unit, const AnswerTime& answer_time) {
  DataFile& file = flows.file();
  HtsimTriggers triggers(flows, answer_time);
  std::optional<uint64_t> declared;
  for (Words words; !(words = file.next_words()).empty();) {
    const std::string key = lower_case(words[0]);
    const bool is_count = words.size() == 2;
    if (key.find("->") != key.npos) {
      read_connection(flows, triggers, words, start_unit);
    } else if (key == "nodes" && is_count) {
      if (file.integer(words[1], "Nodes", 1, kHostsMax) > flows.hosts()) {
        file.fail("this file is for {} hosts, but the topology has {}.\nUse a topology of that size.",
                  words[1], flows.hosts());
      }
    } else if (key == "connections" && is_count) {
      declared = file.integer(words[1], "Connections", 1, kFlowsMax);
    } else if (key == "triggers" && is_count) {
      // htsim's own generators miscount them, and a missing one shows where it is used.
      file.integer(words[1], "Triggers", 0, kFlowsMax);
    } else if (key == "trigger") {
      triggers.declare(words);
    } else if (key.starts_with("failure")) {
      if (!is_count || words[1] != "0") refuse_failures(file);
    } else {
      file.fail(
          "{} begins neither a count nor a connection.\nWrite a connection like \"0->1 start 0 size "
          "2000000\".",
          quoted_text(words[0]));
    }
  }
  if (declared && declared != flows.size()) {
    file.fail(
        "the file declares {} connections and lists {}.\nCorrect the count, or check that the file is whole.",
        *declared, flows.size());
  }
  triggers.add_waits();
}

}  // namespace slowlight
