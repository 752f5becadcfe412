#include "experiment/formats/flow_list.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <regex>

#include "experiment/limits.hpp"
#include "experiment/text.hpp"
#include "topology/topology.hpp"

namespace slowlight {

FlowList::FlowList(DataFile& file, const TopologySettings& settings, const Topology& topology,
                   std::set<std::string> ignored, FlowClasses& classes, VirtualTime stop)
    : file_(file), topology_(topology), classes_(classes), stop_(stop), ignored_(std::move(ignored)) {
  for (uint32_t label : settings.graph.host_labels) host_by_label_.emplace(label, host_by_label_.size());
}

FlowList::FlowList(const FlowList& whole, DataFile& part, FlowClasses& classes)
    : file_(part),
      topology_(whole.topology_),
      choice_(whole.choice_),
      classes_(classes),
      stop_(whole.stop_),
      ignored_(whole.ignored_) {
  flows_.reserve(std::min(part.lines(), kFlowsMax));
}

void FlowList::append(FlowList& part, size_t all) {
  part.require_room(flows_.size() + part.size());
  std::vector<FlowClass> kinds;
  for (const std::string& name : part.classes_.names) {
    kinds.push_back(class_named(classes_, name, [&](const std::string& problem) {
      part.file_.fail("by this line, class {}", problem);
    }));
  }
  if (flows_.empty()) flows_.reserve(std::min(all, kFlowsMax));
  for (const Flow& flow : std::exchange(part.flows_, {}))
    flows_.emplace_back(flow).kind = kinds[static_cast<size_t>(flow.kind)];
}

void FlowList::require_room(size_t flows) const {
  if (flows > kFlowsMax)
    file_.fail("there are more flows than the limit of {}.\nSplit the experiment.", kFlowsMax);
}

HostId FlowList::host(std::string_view word, std::string_view what) const {
  const auto host = parse_host(word);
  if (!host || *host >= hosts()) {
    file_.fail("{} is {}, but the topology has {} hosts.\nUse a host's number, from 0 to {}.", what,
               quoted_text(word), hosts(), hosts() - 1);
  }
  return HostId(*host);
}

HostId FlowList::labelled_host(std::string_view word, std::string_view what) const {
  if (host_by_label_.empty()) return host(word, what);
  const auto found = host_by_label_.find(file_.integer(word, what, 0, UINT32_MAX));
  if (found == host_by_label_.end())
    file_.fail(
        "{} is node {}, which is not a host in the topology file.\nCheck that the two files belong together.",
        what, word);
  return found->second;
}

Duration FlowList::duration(std::string_view word, Duration unit, std::string_view what) const {
  const auto ps = parse_scaled(word, to_ps(unit), Rounding::kNearest);
  if (!ps || *ps > static_cast<uint64_t>(to_ps(kDurationMax))) {
    file_.fail("{} is {}.\nWrite a number of {}, from 0 up to 30 days.", what, quoted_text(word),
               format_duration(unit));
  }
  return std::chrono::nanoseconds(static_cast<int64_t>(*ps + 500) / 1000);
}

FlowClass FlowList::kind(std::string_view word) {
  if (word.empty()) return FlowClass::kBackground;
  return class_named(classes_, word, [&](const std::string& problem) { file_.fail("class {}", problem); });
}

uint64_t FlowList::bytes(std::string_view word) const {
  return file_.integer(word, "the size in bytes", 1, kFlowBytesMax);
}

NicId FlowList::nic(HostId host, std::string_view word, std::string_view what) const {
  const auto index = parse_scaled(word.substr(word.starts_with("eth") ? 3 : 0), 1);
  if (!index || *index >= topology_.host_nics()) {
    file_.fail("{} is {}, but a host's NICs are numbered from 0 to {}.\nCorrect it, or raise host.nics.",
               what, quoted_text(word), topology_.host_nics() - 1);
  }
  return nic_of(host, *index);
}

void FlowList::add(HostId source, HostId destination, uint64_t bytes, VirtualTime start, FlowClass kind) {
  const auto [from, to] = choice_.best_between(source, destination, 0);
  add(from, to, bytes, start, kind);
  flows_.back().position = kNamesNoNics;
}

void FlowList::add(NicId source, NicId destination, uint64_t bytes, VirtualTime start, FlowClass kind) {
  const Flow flow{.src = source, .dst = destination, .kind = kind, .bytes = bytes, .start = start};
  if (source == destination)
    file_.fail("this flow goes from {} to itself.\nRemove it, or correct one end.",
               topology_.nic_name(source));
  if (!flow.is_inside() && !topology_.connects(source, destination)) {
    file_.fail(
        "there is no route from {} to {}, whose switches are in separate planes.\nGive the flow NICs of one "
        "plane.",
        topology_.nic_name(source), topology_.nic_name(destination));
  }
  if (flow.is_inside() && flow.is_endless())
    file_.fail("this flow stays inside its host, and has no end.\nGive it a size.");
  require_room(flows_.size() + 1);
  if (bytes == kEndlessBytes) {
    const Duration longest = transfer_time(std::min(nic_rate(source), nic_rate(destination)), bytes);
    if (stop_ - start > longest) {
      file_.fail(
          "a flow without an end has {} bytes, which these hosts could carry before stop.\nLower stop to {}.",
          bytes, format_duration(std::chrono::floor<std::chrono::milliseconds>(longest)));
    }
  }
  flows_.push_back(flow);
}

bool FlowList::may_ignore(const std::string& column) {
  offered_.insert(column);
  return ignored_.contains(column);
}

void FlowList::note_priority(std::string_view word) {
  if (!priority_) priority_ = word;
  if (may_ignore("priority") || word == *priority_) return;
  file_.fail(
      "this flow's priority is {} and the first one's is {}, but a transport chooses its own priorities.\n"
      "To play the flows without theirs, set traffic.ignore_columns: priority.",
      quoted_text(word), quoted_text(*priority_));
}

std::vector<std::string> FlowList::needlessly_ignored() const {
  std::vector<std::string> columns;
  std::ranges::set_difference(ignored_, offered_, std::back_inserter(columns));
  return columns;
}

void FlowList::add_wait(const Wait& wait) {
  waits_.emplace_back();
  set_wait(waits_.size() - 1, wait);
}

void FlowList::require_room_for_waits(uint64_t count, uint64_t line) const {
  if (count > kWaitsMax)
    file_.fail_at(line, "flows wait for others more often than the limit of {}.\nSplit the experiment.",
                  kWaitsMax);
}

void FlowList::make_room_for_waits(size_t count) {
  waits_.reserve(std::min(count, kWaitsMax));
  waits_.resize(std::min(count, kWaitsMax));
}

void FlowList::set_wait(size_t index, const Wait& wait) {
  const Flow &flow = flows_[wait.flow], &other = flows_[wait.awaited];
  if (other.is_endless())
    file_.fail_at(wait.line,
                  "this flow waits for one without an end, so it could never begin.\nGive that one a size.");
  if (host_of(other.src) != host_of(flow.src) && host_of(other.dst) != host_of(flow.src)) {
    file_.fail_at(
        wait.line,
        "this flow waits for one from h{0} to h{1}, but its sender, h{2}, is neither end of that and "
        "cannot know when it is done.\nAdd a small flow from h{1} to h{2} that waits for it, and wait "
        "for that one.",
        host_of(other.src), host_of(other.dst), host_of(flow.src));
  }
  require_room_for_waits(index + 1, wait.line);
  waits_[index] = wait;
}

OrderedFlows FlowList::finish() && {
  if (flows_.empty()) file_.fail("there is no flow in this file.\nAdd at least one.");
  // Parts of the file are read side by side, so only now can equally good NICs take turns.
  NicTurns turns(topology_);
  for (Flow& flow : flows_) {
    if (std::exchange(flow.position, 0) == kNamesNoNics)
      std::tie(flow.src, flow.dst) = turns.next_between(host_of(flow.src), host_of(flow.dst));
  }
  return put_in_order(file_, std::move(flows_), waits_);
}

std::string column_name(std::string_view field) {
  return fmt::to_string(fmt::join(split(lower_case(field), "#_-()[] \t"), "_"));
}

FlowClass class_named(FlowClasses& classes, std::string_view name,
                      const std::function<void(const std::string&)>& complain) {
  if (const auto known = classes.find(name)) return *known;
  if (const auto plain = classes.find(column_name(name)); plain && *plain <= FlowClass::kAllReduce)
    return *plain;
  static const std::regex kName("[A-Za-z][A-Za-z0-9_.-]*");
  if (name.size() > 40 || !std::regex_match(name.begin(), name.end(), kName)) {
    complain(
        fmt::format("is {}.\nWrite a name that begins with a letter, of up to 40 letters, digits, _, - and .",
                    quoted_text(name)));
  }
  if (classes.names.size() == FlowClasses{}.names.size() + kFlowClassesMax)
    complain(
        fmt::format("makes more classes than the limit of {}.\nLet more flows share one.", kFlowClassesMax));
  return classes.named(name);
}

FlowFormat flow_format_of(DataFile& file) {
  const auto first = file.next_words();
  const auto second = file.next_words();
  if (first.empty()) file.fail("there is no flow in this file.\nAdd at least one.");
  file.rewind();
  const auto is_number = [](std::string_view word) { return parse_scaled(word, 1).has_value(); };
  if (first.size() == 1 && is_number(first[0]) && (second.empty() || is_number(second[0])))
    return FlowFormat::kHpcc;
  if (first.size() == 2 && is_number(first[1]) && lower_case(first[0]) == "nodes") return FlowFormat::kHtsim;
  return FlowFormat::kCsv;
}

}  // namespace slowlight
