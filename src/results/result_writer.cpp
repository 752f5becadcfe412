#include "results/result_writer.hpp"

#include <nlohmann/json.hpp>

#include "base/error.hpp"
#include "base/side_by_side.hpp"
#include "experiment/formats/hpcc_export.hpp"
#include "results/fabric_tables.hpp"
#include "results/listed_log.hpp"
#include "results/switch_tables.hpp"

namespace slowlight {
namespace {

using Json = nlohmann::ordered_json;

constexpr int kFormat = 1;

constexpr const char* kSummaryName = "summary.json";

constexpr size_t kLongOutputs = 4;  // drops, flows, host folders and the trace
constexpr size_t kRecordsWorthThreads = 2000;

const char* name_of(RunState::Status status) {
  constexpr const char* kNames[] = {"running", "complete", "aborted", "detached"};
  return kNames[static_cast<size_t>(status)];
}

std::string text_of(const Json& summary) {
  return summary.dump(2, ' ', false, Json::error_handler_t::replace) + '\n';
}

// Those of a run that goes on would count its unfinished flows as ones that never finish.
void withdraw_closing_figures(Json& summary) {
  const auto flows = summary.find("flows");
  if (flows == summary.end() || !flows->is_object() || flows->value("partial", Json()) == true) return;
  for (const char* key : {"offered_load", "carried_load"}) (*flows)[key] = nullptr;
  flows->update({{"partial", true}, {"partial_to_ns", 0}, {"slowdown", Json::array()}});
  flows->erase("incasts");
  summary["jobs"] = Json::array();
}

// Withdraws what an earlier end left in the folder.
const Path& reopened(const Path& folder) {
  for (const char* name : {kSummaryName, kFileListName}) {
    if (exists(folder)) remove_drafts_of(folder / name);
  }
  if (exists(folder / kSummaryName)) restate_summary(folder, RunState::Status::kRunning, "");
  set_damaged_log_aside(folder);
  // These would describe other epochs than the files that now start afresh.
  for (const char* name :
       {kFileListName, "flows.csv", kJobFlowsName, kLoadTableName, kMarkTableName, kCounterTableName,
        kGoodputDraftName, kMessageTableName, "hosts.csv", "links.csv.zst"})
    remove(folder / name);
  remove(folder / kHpccExportFile);
  return folder;
}

OutputContext make_context(DerivedFiles& files, const Experiment& experiment) {
  OutputContext context{files, experiment, Topology(experiment.topology)};
  for (NodeId node = 0; node < context.topology.nodes().size(); ++node) {
    context.node_names.push_back(context.topology.name(node));
  }
  return context;
}

Json trace_json(const TraceSettings& trace) {
  constexpr const char* kNames[] = {"sample", "all", "hosts"};
  return {{"packets", kNames[static_cast<size_t>(trace.packets)]},
          {"from_ps", to_ps(trace.from)},
          {"to_ps", trace.to == kNever ? Json() : Json(to_ps(trace.to))}};
}

Json polling_json(const PollingWatch& polling) {
  Json hosts = Json::array();
  for (const auto& [host, record] : polling.hosts())
    hosts.push_back({{"host", host}, {"calls", record.calls}, {"added_ns", to_ns(record.added)}});
  return hosts;
}

}  // namespace

std::vector<std::string> ResultWriter::warnings() const {
  std::vector<std::string> lines;
  for (const auto& output : outputs_) {
    if (const auto line = output->warning()) lines.push_back(*line);
  }
  if (const auto line = flows_ ? flows_->warning() : std::nullopt) lines.push_back(*line);
  if (counters_) {
    if (const auto line = counters_->warning()) lines.push_back(*line);
    if (const auto line = counters_->blame_calls(flows_ ? flows_->by_host() : std::span<const HostFlows>()))
      lines.push_back(*line);
  }
  if (const auto line = polling_.warning()) lines.push_back(*line);
  if (const auto line = refusals_.warning()) lines.push_back(*line);
  return lines;
}

Json ResultWriter::summary_json(const RunState& state) const {
  const Experiment& experiment = context_.experiment;
  const PacketCounts& counts = audit_.counts();
  return {{"format", kFormat},
          {"status", name_of(state.status)},
          {"reason", state.reason},
          {"identity", state.identity},
          {"model", state.model},
          {"virtual_ns", to_ns(end_)},
          {"wall_s", state.wall_s},
          {"setup_s", state.setup_s},
          {"cpu_s", state.cpu_s},
          {"dilation",
           end_ == kTimeZero ? Json() : Json(epochs_wall_s_ * 1e12 / static_cast<double>(to_ps(end_)))},
          {"hosts", context_.topology.hosts()},
          {"partitions", state.partitions},
          {"sync", experiment.sync == SyncMode::kStrict ? "strict" : "causal"},
          {"lookahead_ns", state.lookahead ? Json(to_ns(*state.lookahead)) : Json()},
          {"skew_bound_ns", to_ns(state.skew_bound)},
          {"recoveries", state.recoveries},
          {"recovered_in_epochs", recovered_in_epochs_},
          {"digest", audit_.digest()},
          {"packets",
           {{"sent", counts.sent},
            {"delivered", counts.delivered},
            {"dropped", counts.dropped},
            {"in_flight", counts.in_flight}}},
          {"packet_hops", counts.hops},
          {"bytes_delivered", counts.bytes_delivered},
          {"files", files_.size()},
          {"unsupported_calls", refusals_.calls()},
          {"polling", polling_json(polling_)},
          {"warnings", warnings()},
          {"trace", trace_json(experiment.trace)},
          {"flows", Json()},
          {"jobs", Json::array()}};
}

// No status has a shorter name.
std::string still_running(std::string text) {
  const size_t from = text.find(R"("status": )"), length = text.find(',', from) - from;
  text.pop_back();
  return text.replace(from, length, fmt::format("{:<{}}", R"("status": "running")", length));
}

void restate_summary(const Path& folder, RunState::Status status, const std::string& reason) {
  const Path path = folder / kSummaryName;
  Json summary = Json::parse(exists(path) ? read_file(path) : "", nullptr, false);
  if (!summary.is_object()) summary = {{"format", kFormat}};
  const Json before = summary;
  summary["status"] = name_of(status);
  summary["reason"] = reason;
  if (status == RunState::Status::kRunning) withdraw_closing_figures(summary);
  // On a full disk, the results must go before there is room to write anything.
  if (summary != before) replace_file_durably(path, text_of(summary));
}

ResultWriter::ResultWriter(const Path& folder, const Experiment& experiment, ByteView description,
                           const Figures& figures)
    : files_(reopened(folder)),
      context_(make_context(files_, experiment)),
      outputs_(make_outputs(context_, figures)),
      flows_(experiment.traffic ? figures.flows(context_) : nullptr),
      lists_log_(figures.lists_log()) {
  if (flows_) all_.push_back(flows_.get());
  if (figures.has_counters()) all_.push_back(&counters_.emplace(context_));
  for (const auto& output : outputs_) all_.push_back(output.get());
  files_.create("experiment.yaml", description);
}

void ResultWriter::add_epoch(const Segment& epoch, const EpochTiming& timing) {
  if (epoch.start != end_ || epoch.end < epoch.start) {
    throw Error("epoch {} starts at {} ps, but the last ended at {} ps", epochs_, to_ps(epoch.start),
                to_ps(end_));
  }
  const CommittedEpoch committed{epochs_, epoch, timing};
  audit_.check(epoch);
  const size_t records =
      epoch.drops.size() + epoch.trace.size() + epoch.file_ops.size() + epoch.completions.size();
  side_by_side(
      all_.size(), [&](size_t output) { all_[output]->add_epoch(committed); },
      records < kRecordsWorthThreads ? 1 : kLongOutputs);
  epoch_table_.add_epoch(committed);  // last: whoever sees its row finds the rest of that epoch too
  polling_.add_epoch(epoch, timing.wall_s);

  while (recovered_in_epochs_.size() < timing.recoveries) recovered_in_epochs_.push_back(epochs_);
  refusals_.add_epoch(epoch);
  epochs_wall_s_ += timing.wall_s;
  end_ = epoch.end;
  ++epochs_;
}

JobProgress ResultWriter::job_progress() const {
  if (!flows_ || !context_.experiment.traffic.value().has_jobs()) return {};
  return {static_cast<float>(flows_->share_done(end_)), static_cast<float>(epochs_wall_s_)};
}

void ResultWriter::complete_host_folders() {
  host_folders_.catch_up();
  if (!std::exchange(is_flushing_, true)) flushing_.start([this] { files_.start_flushing(); });
}

void ResultWriter::finish(RunState::Status status, Laps* laps) {
  if (std::exchange(is_finished_, true)) return;
  if (status == RunState::Status::kComplete) std::ranges::for_each(all_, &Output::note_complete);
  complete_host_folders();  // first, since the flows' table looks at them
  side_by_side(
      all_.size(), [&](size_t index) { all_[index]->finish(end_); }, kLongOutputs);
  files_.write_list(lists_log_ ? row_of_log(files_.folder()) : "");
  if (laps) laps->note("for the closing tables");
  flushing_.join();
  files_.make_durable();  // a summary that says "complete" must not outlive its tables in a power cut
  if (laps) laps->note("more for the disk");
}

void ResultWriter::publish(const RunState& state) {
  if (state.status != RunState::Status::kRunning) finish(state.status);
  std::optional<std::string> false_report;
  if (state.status == RunState::Status::kComplete && flows_) false_report = flows_->find_false_report();
  Json summary = summary_json(state);
  for (const Output* output : all_) output->describe(summary);
  if (false_report)
    summary.update({{"status", name_of(RunState::Status::kAborted)}, {"reason", *false_report}});
  const std::string text = text_of(summary);
  const Path path = files_.path_in_place(kSummaryName);
  is_finished_ ? replace_file_once_durable(path, text, still_running(text))
               : replace_file_durably(path, text);
  if (false_report) throw Error("{}", *false_report);
}

std::optional<std::string> ResultWriter::find_damaged(bool if_in_doubt) const {
  return files_.find_damaged(if_in_doubt);
}

void ResultWriter::add_failed_epoch(const Segment& epoch, VirtualTime failure) {
  refusals_.add_failed_epoch(epoch, failure);
}

std::optional<std::string> ResultWriter::polling_warning() const { return polling_.notice(); }

std::string ResultWriter::remarks() const {
  std::string text;
  for (const std::string& line : warnings()) text += "Warning: " + line + '\n';
  return text + refusals_.describe_calls();
}

std::string ResultWriter::closing_table() const {
  const PacketCounts& counts = audit_.counts();
  std::string text =
      fmt::format("Packets: {} sent, {} delivered, {} dropped, {} in flight\nDigest: {}\n", counts.sent,
                  counts.delivered, counts.dropped, counts.in_flight, audit_.digest());
  text += remarks();
  return flows_ ? text + format_flow_summary(flows_->summary()) : text;
}

}  // namespace slowlight
