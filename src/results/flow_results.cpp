#include "results/flow_results.hpp"

#include <algorithm>
#include <charconv>
#include <cmath>
#include <nlohmann/json.hpp>
#include <utility>

#include "base/error.hpp"
#include "base/guest_paths.hpp"
#include "base/prefetch.hpp"
#include "experiment/formats/hpcc_export.hpp"
#include "results/loads.hpp"
#include "results/recorded_waits.hpp"
#include "traffic/completion_reader.hpp"

namespace slowlight {
namespace {

constexpr size_t kRowsHeldMax = 1 << 17;

}  // namespace

FlowResults::FlowResults(const OutputContext& context)
    : FlowResults(context,
                  std::make_unique<Loads>(context, load_period(context.experiment, context.topology)), {}) {
  link_bounds_.emplace(context);
  lists_all_ = endless_ != 0 || loads_->period().is_burst() || after_jobs_ == summary_.total;
}

FlowResults::FlowResults(const OutputContext& context, std::unique_ptr<LoadFigures> loads, IdealRules rules)
    : FlowResults(context, std::move(loads), std::make_unique<RecordedWaits>(context),
                  {context.experiment.traffic.value().may_wait()}) {
  ideal_times_ = std::make_unique<IdealTimes>(context.experiment, context.topology, std::move(rules));
  feed_.emplace(traffic_, ideal_times_.get());
}

FlowResults::FlowResults(const OutputContext& context, std::unique_ptr<LoadFigures> loads,
                         std::unique_ptr<WaitFigures> waits, Extras extras)
    : context_(context),
      traffic_(context.experiment.traffic.value()),
      ideal_times_(std::make_unique<IdealTimes>(context.experiment, context.topology)),
      waits_(std::move(waits)),
      marks_waits_(extras.waited),
      table_(context.files, "flows.csv",
             fmt::format("flow,src,dst,bytes,class,start_ns,fct_ns,ideal_ns,slowdown{}{}",
                         marks_waits_ ? ",waited" : "",
                         context.topology.host_nics() > 1 ? ",src_nic,dst_nic" : "")),
      slowdowns_(traffic_.classes.names, context.files.folder()),
      loads_(std::move(loads)),
      measured_{measured_starts(traffic_), loads_->period().end, kNever, kNever},
      receipts_(traffic_.hosts),
      has_unfinished_(traffic_.hosts) {
  for_each_flow(traffic_, [&](const Flow& flow) {
    ++summary_.total;
    endless_ += flow.is_endless();
    has_measured_ |= !flow.is_endless() && measured_.starts.covers(flow.start);
    if (flow.is_in_job()) after_jobs_ = summary_.total;
    if (traffic_.cool_down == 0ns || flow.start < measured_.starts.to) needed_ = summary_.total;
    if (flow.is_inside()) return;
    const bool cools_down = flow.start >= traffic_.start + traffic_.duration && !traffic_.awaits(flow);
    (cools_down ? cool_down_bytes_ : bytes_) += static_cast<double>(flow.bytes);
    if (cools_down) cool_down_to_ = flow.start;
  });
  if (extras.rounds) rounds_.emplace(context);
  summary_.completion = traffic_.completion;
  summary_.measured = measured_;
  if (traffic_.export_hpcc) context.files.create(std::string(kHpccExportFile), "");
}

void FlowResults::time_by(std::unique_ptr<IdealTimes> ideals) {
  ideal_times_ = std::move(ideals);
  feed_.emplace(traffic_, nullptr);
}

void FlowResults::add_epoch(const CommittedEpoch& epoch) {
  for (const FlowDone& report : epoch.records.completions) {
    const bool is_open = report.flow >= retired_ && report.flow < summary_.total;
    if (is_open && report.flow - retired_ >= done_.size()) done_.resize(report.flow - retired_ + 1, kNever);
    if (!is_open || std::exchange(done_[report.flow - retired_], report.done) != kNever)
      throw Error("the records hold an unknown or repeated flow, {}", report.flow);
    ++summary_.finished;
  }
  waits_->add_epoch(epoch.records);
  while (!done_.empty() && (done_.front() != kNever || oldest().is_endless())) retire_oldest();
  loads_->add_epoch(epoch.records);
  flush();
  update_partial_table();
}

double FlowResults::share_done(VirtualTime now) const {
  if (endless_ != 0 || bytes_ == 0)
    return static_cast<double>(summary_.finished) /
           std::max(static_cast<double>(summary_.total - endless_), 1.0);
  uint64_t delivered = 0;
  for (HostId host = 0; host < traffic_.hosts; ++host) delivered += loads_->goodput_of(host);
  // A cool-down's bytes are taken to come evenly.
  const VirtualTime from = traffic_.start + traffic_.duration;
  const auto since = [&](VirtualTime time) {
    return static_cast<double>(to_ns(std::max(time, from) - from));
  };
  const double cooled = std::min(since(now) / std::max(since(cool_down_to_), 1.0), 1.0);
  return std::clamp((static_cast<double>(delivered) - cooled * cool_down_bytes_) / bytes_, 0.0, 1.0);
}

// Each update reads all flows so far. So a large table waits until there are a good share more, and one that
// takes seconds is made beside the next epochs, which the workers would soon wait for.
void FlowResults::update_partial_table() {
  constexpr uint64_t kFewFlows = 100'000, kManyFlows = 10'000'000;
  if (!tabling_.valid() && retired_ > tabled_ + (tabled_ < kFewFlows ? 0 : tabled_ / 4)) {
    tabled_ = retired_;
    tabled_to_ = retired_to_;
    const auto rows = slowdowns_.rows_later();
    tabling_ = tabled_ < kManyFlows ? std::async(std::launch::deferred, rows) : on_thread_or_later(rows);
  }
  if (!tabling_.valid() || tabling_.wait_for(0s) == std::future_status::timeout) return;
  summary_.slowdown = tabling_.get();
  summary_.partial_to = tabled_to_;
}

void FlowResults::finish(VirtualTime end) {
  measured_.run_end = measured_.due_by = time_from_ns(to_ns(end));
  if (const auto left = is_complete_ ? find_left_flow() : std::nullopt)
    due_until_stop_from_ = first_due_until_stop(*left);
  const bool lists_all = lists_all_ || is_complete_;
  if (!lists_all) loads_->end_period_by(measured_.run_end);
  while (retired_ < summary_.total) {
    if (!lists_all && retired_ >= after_jobs_ && oldest().start >= measured_.run_end) {
      summary_.total = std::max(needed_, retired_);
      summary_.never_due += summary_.total - retired_;
      break;
    }
    retire_oldest();
    if (rows_left_) rows_left_->store(summary_.total - retired_, std::memory_order_relaxed);
  }
  feed_.reset();
  summary_.measured = measured_;
  summary_.total -= summary_.not_awaited + summary_.endless;
  if (rounds_) finish_rounds();
  flush();
  // An aborted run may end between a flow's arrival and its report.
  for (size_t i = 0; is_complete_ && !warning_ && i < first_unfinished_.size(); ++i)
    warning_ = blame_silence(first_unfinished_[i]);
  if (end >= context_.experiment.stop && !first_unfinished_.empty())
    warning_ = "Flows were unfinished at `stop`: raise it if they need longer." +
               (warning_ ? " Otherwise, " + *warning_ : "");
  if (!warning_ && summary_.finished != 0 && measured_.due_by != measured_.run_end)
    warning_ = fmt::format("Every program had exited by {} ns, and left flows unfinished.", to_ns(end));
  if (!warning_ && summary_.finished == 0 && summary_.total != 0)
    warning_ = fmt::format("No flow was reported before the run ended, at {} ns.", to_ns(end));
  tabling_ = {};
  side_by_side(2, [&](size_t task) {
    if (task == 0) summary_.slowdown = slowdowns_.rows();
    if (task == 1)
      summary_.jobs = waits_->finish(has_listed_ ? ideal_times_->trace_ends() : std::span<const IdealEnd>());
  });
  summary_.partial_to.reset();
  if (!warning_) warning_ = waits_->warning();
  if (rounds_) summary_.incasts = rounds_->incasts();
  summary_.has_paths = rounds_.has_value();
  if (!has_measured_ && summary_.total != 0)
    warning_ = "No flow starts within traffic.measure, so there is no table. Lower traffic.measure.from.";
  if (!warning_ && summary_.slowdown.empty() && summary_.total != 0)
    warning_ = "The run ended before any flow within traffic.measure was due, so there is no table.";
  const bool lists_late = !traffic_.listed.empty() && traffic_.listed.back().start >= traffic_.stop;
  if (traffic_.last_start() > traffic_.stop || lists_late || (has_cut_waits_ && end >= traffic_.stop)) {
    warning_ = warning_.value_or("") + (warning_ ? " " : "") +
               "The traffic goes on beyond `stop`, and its later flows are left out of the statistics. Raise "
               "stop, or shorten the traffic.";
  }
  if (const auto bad_report = loads_->read_reports())
    warning_ = warning_.value_or("") + (warning_ ? " " : "") + *bad_report;
  summary_.offered = loads_->offered();
  summary_.carried = loads_->carried(measured_.due_by);
  loads_->write_table();
}

// The first that is awaited and unfinished. Flows beyond the oldest are drawn anew, since they may be too
// many to hold.
std::optional<FlowId> FlowResults::find_left_flow() {
  if (retired_ == summary_.total) return std::nullopt;
  const bool awaits_later_flows = traffic_.cool_down == 0ns || traffic_.has_jobs();
  std::optional<FlowId> left;
  bool is_settled = false;
  const std::function<void(const Flow&)> look_at = [&](const Flow& flow) {
    if (is_settled || flow.id < retired_) return;
    const bool is_done = flow.id - retired_ < done_.size() && done_[flow.id - retired_] != kNever;
    if (!is_done && !flow.is_endless() && awaits(flow)) left = flow.id;
    is_settled = left || (flow.start >= traffic_.measure_to && !awaits_later_flows);
  };
  look_at(oldest());
  if (is_settled) return left;
  for (FlowStream stream(traffic_); !is_settled && stream.advance_far(look_at);) {
  }
  return left;
}

void FlowResults::retire_oldest() {
  if (done_.empty()) done_.push_back(kNever);
  const Flow& flow = oldest();
  const VirtualTime done = done_.front();
  if (flow.id >= due_until_stop_from_)
    measured_.due_by = std::max(measured_.run_end, time_from_ns(to_ns(context_.experiment.stop)));
  if (traffic_.cool_down > 0ns && flow.start >= measured_.starts.to && flow.start >= measured_.due_by) {
    summary_.total = retired_;  // the rest of the cool-down was not needed
    return;
  }
  done_.pop_front();
  ++retired_;
  retired_to_ = flow.start;
  has_listed_ |= flow.origin == FlowOrigin::kFile;
  if (const Flow* const ahead = feed_->ahead()) prefetch_for(*ahead);
  count(feed_->front(), done);
  feed_->pop();
}

// Among tens of thousands of hosts, each of these would miss the cache in turn.
void FlowResults::prefetch_for(const Flow& flow) const {
  for (const NicId nic : {flow.src, flow.dst}) {
    prefetch_bytes(&by_host_[host_of(nic)], sizeof(HostFlows));
    prefetch_line(&context_.topology.uplink(nic).rate);
  }
  prefetch_line(&receipts_[host_of(flow.dst)]);
  prefetch_line(&receipts_[host_of(flow.dst)].last.start);
  loads_->prefetch_for(flow);
}

void FlowResults::count(ExpectedFlow& expected, VirtualTime done) {
  const bool finished = done != kNever;
  const auto& [flow, waits, ideal, latency] = expected;
  const auto [due, known] = waits_->add(flow, waits, done, ideal, latency);
  const bool was_due = measured_.was_due(due, finished);
  if (rounds_) rounds_->add(flow, known, done, was_due && measured_.starts.covers(flow.start));
  loads_->add(flow, time_from_ns(to_ns(ideal.begins)), done, was_due);
  add_row(flow, waits, done, ideal.time);
  if (link_bounds_ && finished) link_bounds_->add(flow, due, done);
  if (flow.is_endless()) {
    ++summary_.endless;
    return;
  }
  if (finished && !flow.is_inside())
    receipts_[host_of(flow.dst)] = {receipts_[host_of(flow.dst)].bytes + flow.bytes, flow};
  if (!was_due) {
    ++summary_.never_due;
    has_cut_waits_ |= due != flow.start;
    return;
  }
  add_flow_time(flow, due, std::min(done, measured_.run_end));
  add_outcome(flow, done);
}

void FlowResults::add_flow_time(const Flow& flow, VirtualTime due, VirtualTime done) {
  for (const HostId host : {host_of(flow.src), host_of(flow.dst)}) {
    HostFlows& own = by_host_[host];
    own.time += std::max(done - std::max(due, own.until), Duration{});
    own.from = std::min(own.from, due);
    own.until = std::max(own.until, done);
  }
  by_host_[host_of(flow.src)].bytes_sent += flow.bytes;
  by_host_[host_of(flow.dst)].bytes_received += flow.bytes;
}

void FlowResults::add_outcome(const Flow& flow, VirtualTime done) {
  const bool finished = done != kNever;
  if (!finished && !awaits(flow)) {
    ++summary_.not_awaited;
  } else if (const HostId host = reporter(flow, traffic_.completion); !finished && !has_unfinished_[host]) {
    has_unfinished_[host] = true;
    first_unfinished_.push_back(flow);
  }
  if (measured_.starts.covers(flow.start))
    slowdowns_.add(static_cast<size_t>(flow.kind), flow.bytes, rows_.back().slowdown,
                   measured_.outlived_load(done));
}

void FlowResults::add_row(const Flow& flow, const Waits& waits, VirtualTime done, Duration ideal) {
  if (rows_.size() == kRowsHeldMax) flush();
  Row& row = rows_.emplace_back(Row{.flow = flow, .slowdown = INFINITY, .waits = !waits.empty()});
  if (flow.is_endless()) {
    row.flow.bytes = 0;
    return;
  }
  const int64_t fct_ns = to_ns(done - flow.start), ideal_ns = std::max<int64_t>(to_ns(ideal), 1);
  if (done != kNever || !is_beyond_reckoning(flow.start + ideal)) row.ideal_ns = ideal_ns;
  if (done == kNever) return;
  row.fct_ns = fct_ns;
  row.slowdown = static_cast<double>(fct_ns) / static_cast<double>(ideal_ns);
  if (traffic_.export_hpcc) append_hpcc_row(hpcc_rows_, context_.experiment.topology, flow, fct_ns, ideal_ns);
}

void FlowResults::describe(nlohmann::ordered_json& summary) const {
  summary["flows"] = flows_json(summary_);
  summary["jobs"] = jobs_json(summary_.jobs, summary_.has_paths);
}

std::optional<std::string> FlowResults::find_false_report() const {
  if (auto report = waits_->false_report()) return report;
  if (auto report = find_undelivered()) return report;
  return link_bounds_ ? link_bounds_->false_report() : std::nullopt;
}

std::optional<std::string> FlowResults::find_undelivered() const {
  for (HostId host = 0; host < receipts_.size(); ++host) {
    const auto& [bytes, last] = receipts_[host];
    const uint64_t delivered = loads_->goodput_of(host);
    if (bytes <= delivered) continue;
    return fmt::format("h{}: the row of flow {} in {} {}", reporter(last, traffic_.completion), last.id,
                       kCompletionsFile, undelivered_complaint(host, bytes, delivered));
  }
  return std::nullopt;
}

void FlowResults::flush() {
  table_.write_rows<Row>(rows_, [this](Rows& rows, const Row& row) {
    const Flow& flow = row.flow;
    std::array<char, 32> digits{};  // std::to_chars is several times as fast as fmt at this
    char* end = digits.begin();
    if (row.fct_ns) end = std::to_chars(end, digits.end(), row.slowdown, std::chars_format::fixed, 4).ptr;
    const auto add = [&](auto... last) {
      rows.add(flow.id, host_of(flow.src), host_of(flow.dst), flow.bytes, traffic_.classes.name_of(flow.kind),
               to_ns(flow.start), row.fct_ns, row.ideal_ns, ByteView(digits.begin(), end), last...);
    };
    const auto add_with_nics = [&](auto... waited) {
      context_.topology.host_nics() > 1 ? add(waited..., index_of(flow.src), index_of(flow.dst))
                                        : add(waited...);
    };
    marks_waits_ ? add_with_nics(int{row.waits}) : add_with_nics();
  });
  rows_.clear();
  waits_->flush();
  if (rounds_) rounds_->flush();
  if (!hpcc_rows_.empty()) context_.files.append(std::string(kHpccExportFile), std::exchange(hpcc_rows_, {}));
}

// A program that forgets to flush would otherwise look like a transport that never finishes.
std::optional<std::string> FlowResults::blame_silence(const Flow& unfinished) const {
  const HostId host = reporter(unfinished, traffic_.completion);
  // Goodput is known only by host, so parts of several flows must not pass for a whole one.
  const HostId receiver = host_of(unfinished.dst);
  const bool has_arrived = loads_->goodput_of(receiver) >= by_host_[receiver].bytes_received;
  // A run that ended with its programs was not cut short, so their reports are all there is to look at.
  const bool is_left = measured_.due_by != measured_.run_end && unfinished.start < measured_.run_end;
  if (!has_arrived && !is_left) return std::nullopt;
  const Path file = context_.files.folder() / "hosts" / fmt::format("h{}", host) / kCompletionsFile;
  const Bytes rows = is_regular_file(symlink_status(file)) ? read_file(file) : "";
  if (rows.ends_with('\n')) return std::nullopt;
  return fmt::format(
      "h{} never reported flow {}, and its {} {}. Append flow,done_ns and a newline, and flush.", host,
      unfinished.id, kCompletionsFile, rows.empty() ? "is empty" : "ends within a row");
}

}  // namespace slowlight
