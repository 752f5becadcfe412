#include "results/recorded_waits.hpp"

#include <algorithm>

#include "base/error.hpp"
#include "base/guest_paths.hpp"
#include "contract/report_row.hpp"
#include "experiment/host_outages.hpp"
#include "experiment/text.hpp"
#include "results/measurements.hpp"

namespace slowlight {
namespace {

constexpr const char* kFollowStarts =
    "A flow without a start_ns in {flows} begins at the time that the file of SLOWLIGHT_STARTS gives";

std::optional<int64_t> cell_of(VirtualTime time) {
  return time == kNever ? std::nullopt : std::optional(to_ns(time));
}

std::optional<int64_t> cell_of(FlowId flow) {
  return flow == kNoFlow ? std::nullopt : std::optional<int64_t>(flow);
}

}  // namespace

RecordedWaits::RecordedWaits(const OutputContext& context)
    : context_(context),
      traffic_(context.experiment.traffic.value()),
      has_waits_(traffic_.has_waits()),
      endings_(traffic_),
      jobs_(context.experiment, context.topology),
      reports_(has_waits_ ? traffic_.hosts : 0) {
  if (traffic_.has_jobs())
    table_.emplace(context.files, kJobFlowsName, "flow,after,delay_ns,due_ns,earliest_ns,latency_ns");
  for (const Fault& fault : context.experiment.faults) {
    if (fault.kind == Fault::Kind::kSlow) slowed_from_ = std::min(slowed_from_, fault.from);
    if (fault.kind == Fault::Kind::kPause || fault.reroutes())
      crowded_from_ = std::min(crowded_from_, fault.from);
  }
}

// A host tells of a time as soon as that is certain, but for a crash, of which it knows nothing.
bool RecordedWaits::has_crashed_by(HostId host, VirtualTime time) {
  const auto [crash, is_new] = first_crashes_.try_emplace(host, kNever);
  if (is_new) {
    const std::vector<Period> crashes = HostOutages(context_.experiment, host).crashes;
    const auto first = std::ranges::upper_bound(crashes, traffic_.start, {}, &Period::to);
    if (first != crashes.end()) crash->second = first->from;
  }
  return crash->second <= time && crash->second != kNever;
}

std::optional<HostId> RecordedWaits::find_crashed(const IdealEnd& end) {
  if (end.others.empty() && has_crashed_by(end.host, std::min(ends_[end.computation].time, traffic_.stop)))
    return end.host;
  for (const auto& [host, time] : end.others) {
    if (has_crashed_by(host, time)) return host;
  }
  return std::nullopt;
}

// A flow is taken only once it is done, or the run is over. So one whose release comes later has failed the
// run.
void RecordedWaits::add_epoch(const Segment& records) {
  static_assert(contract::Release::kNone == kNoFlow);
  end_ = records.end;
  if (has_waits_ && !context_.experiment.faults.empty()) note_faults(records);
  for (const contract::Release& release : measurements_of<contract::Release>(records)) {
    const Start start{time_from_ns(release.time_ns), release.delay_ns * 1ns, release.after};
    if (release.role == contract::WaitRole::kMark) {
      if (start.time <= traffic_.stop) ends_[release.id] = start;  // it may be certain long before
    } else if (release.id >= first_open_ && !has_crashed_by(HostId(release.host), start.time)) {
      starts_.resize(std::max<size_t>(starts_.size(), release.id - first_open_ + size_t{1}));
      starts_[release.id - first_open_] = start;
    }
  }
}

void RecordedWaits::note_faults(const Segment& records) {
  has_fault_struck_ |= std::ranges::any_of(records.drops, [&](const Drop& drop) {
    return drop.time >= crowded_from_ ||
           (drop.reason != DropReason::kQueueFull && drop.reason < DropReason::kSocketFull);
  });
  for (const ExhaustedPairs& pairs : measurements_of<ExhaustedPairs>(records))
    reports_.at(pairs.host).has_given_up = true;
  may_fault_hold_ =
      end_ >= std::min(crowded_from_, slowed_from_) &&
      (records.packets_queued != 0 ||
       std::ranges::any_of(records.links, [](const LinkAudit& link) { return link.on_wire.packets != 0; }));
}

// A host that has crashed is silent for ever.
Duration RecordedWaits::time_lost_by(HostId host) const {
  const HostOutages outages(context_.experiment, host);
  if (!outages.crashes.empty() && outages.crashes.front().from < end_) return end_ - kTimeZero;
  Duration lost{};
  for (const Period& pause : outages.pauses) lost += pause.within({.to = end_}).length();
  return lost;
}

RecordedWaits::Start RecordedWaits::take_start(const Flow& flow, const Waits& waits) {
  first_open_ = flow.id + 1;
  Start start;
  if (!starts_.empty()) {
    start = starts_.front();
    starts_.pop_front();
  }
  return waits.empty() || start.time == flow.start ? Start{flow.start} : start;
}

void RecordedWaits::check_done(const Flow& flow, VirtualTime start, VirtualTime done) {
  if (false_report_ || done == kNever) return;
  const auto blame = [&](const std::string& reason) {
    false_report_ = fmt::format("h{} did not wait: flow {} is reported done at {} ns, but {}. {}",
                                host_of(flow.src), flow.id, to_ns(done), reason, kFollowStarts);
  };
  if (start == kNever) return blame("its wait was not over");
  Duration least = context_.topology.transfer_time_min(flow.src, flow.dst, flow.bytes);
  if (traffic_.completion == CompletionRule::kSender)
    least += context_.topology.transfer_time_min(flow.dst, flow.src, 0);
  if (to_ns(done - start) >= to_ns(least)) return;
  blame(fmt::format("it was to begin at {} ns, and its bytes cannot be done before {} ns", to_ns(start),
                    to_ns(start + least)));
}

// Nothing else holds the report of the end that traffic.completion does not name to the flow's real start.
void RecordedWaits::check_report(const Cause& cause, const Ending& ending) {
  if (false_report_) return;
  Duration least = context_.topology.transfer_time_min(ending.src, ending.dst, ending.bytes);
  if (host_of(ending.dst) != cause.host)
    least += context_.topology.transfer_time_min(ending.dst, ending.src, 0);
  if (ending.start != kNever && to_ns(cause.reported - ending.start) >= to_ns(least)) return;
  false_report_ = fmt::format(
      "h{} did not wait: its {} has flow {} done at {} ns, {}. Report a flow when its last byte is read or, "
      "at "
      "its sender, acknowledged. {}",
      cause.host, kCompletionsFile, cause.flow, to_ns(cause.reported),
      ending.start == kNever
          ? "though that flow's wait was not over"
          : fmt::format("but its bytes cannot be before {} ns", to_ns(ending.start + least)),
      kFollowStarts);
}

void RecordedWaits::count_reports(const Flow& flow, VirtualTime done) {
  const HostId named = reporter(flow, traffic_.completion);
  ++reports_[named].own;
  HostReports& other = reports_[named == host_of(flow.src) ? host_of(flow.dst) : host_of(flow.src)];
  if (!flow.is_inside() && done < other.first_other_done)
    other = {other.own, flow.id, done, named, other.has_given_up};
}

// A player that reports only the end that traffic.completion names would look like a transport that stalls.
std::optional<std::string> RecordedWaits::find_one_ended(Duration silence) const {
  for (HostId host = 0; is_stuck_ && host < reports_.size(); ++host) {
    const auto& [own, flow, done, peer, has_given_up] = reports_[host];
    if (flow == kNoFlow || (has_given_up && silence != 0ns)) continue;
    const Duration undisturbed = end_ - done - time_lost_by(host) - time_lost_by(peer);
    if ((silence == 0ns ? end_ - done : undisturbed) <
        std::max(silence, 100 * context_.experiment.base_round_trip))
      continue;
    const Path file = context_.files.folder() / "hosts" / fmt::format("h{}", host) / kCompletionsFile;
    const Bytes text = is_regular_file(symlink_status(file)) ? read_file(file) : "";
    const uint64_t rows = std::ranges::count_if(
        split(text, "\n"), [](std::string_view row) { return contract::parse_report(row).flow.has_value(); });
    if (rows > own) continue;
    return fmt::format(
        "h{} reported no flow as its {}, though flow {} was done at {} ns, and flows were left waiting. If "
        "SLOWLIGHT_STARTS is set, append each flow to {} at both ends.",
        host, traffic_.completion == CompletionRule::kSender ? "receiver" : "sender", flow, to_ns(done),
        kCompletionsFile);
  }
  return std::nullopt;
}

// A fault can keep every acknowledgement from a host, and a timeout can for a while. Then it is only a
// warning.
std::optional<std::string> RecordedWaits::false_report() const {
  return false_report_ || has_fault_struck_ || may_fault_hold_ ? false_report_ : find_one_ended(1s);
}

// Of a flow that no report has released: it is still waiting, or its own start came last.
void RecordedWaits::name_last_awaited(const Flow& flow, const Waits& waits, Row& row) const {
  if (waits.after.empty()) return;
  row.after = std::ranges::max(waits.after, {}, [&](FlowId id) { return endings_.of(id, flow).done; });
  row.delay_ns = to_ns(waits.delay);
}

// `later` follows the report of `before` that is its `cause`. The tables have one end's time of that flow, so
// the other's is an acknowledgement's trip away, at best.
RecordedWaits::OpenChain RecordedWaits::through(Chain later, const Cause& cause, const Ending& before) const {
  const bool by_sender = traffic_.completion == CompletionRule::kSender;
  if (cause.host != host_of(by_sender ? before.src : before.dst))
    later.ideal += by_sender ? -before.trip : before.trip;
  const Chain& earlier = before.way.chain;
  return {{earlier.from, earlier.compute + later.compute, earlier.ideal + later.ideal}, before.way.rest};
}

// `before` is of `start.after`, if that has been added.
RecordedWaits::OpenChain RecordedWaits::way_to(const Start& start, HostId host, FlowClass kind,
                                               const Ending* before) {
  if (start.time == kNever) return {{kNever}};
  const Cause cause{start.after, host, start.time - start.delay};
  const Chain own{cause.reported, start.delay};
  if (start.after == kNoFlow) return {own};
  if (before == nullptr) {
    unchecked_.push_back(cause);
    return {own, cause};
  }
  check_report(cause, *before);
  return before->kind == kind ? through(own, cause, *before) : OpenChain{{start.time}};
}

RecordedWaits::OpenChain RecordedWaits::way_to(const Flow& flow, const Waits& waits, const Start& start) {
  const HostId host = host_of(flow.src);
  if (start.after == kNoFlow || flow.origin == FlowOrigin::kFile)
    return way_to(start, host, flow.kind, endings_.find_listed(start.after));
  if (waits.entry == kNoFlow || std::ranges::binary_search(waits.after, start.after))
    return way_to(start, host, flow.kind, &endings_.of(start.after, flow));
  // Its entry held it up, and what that waited for may be out of reach by now.
  const Ending& entry = endings_.of(waits.entry, flow);
  OpenChain way = entry.way;
  way.chain.ideal -= entry.alone;
  return way;
}

// Only false reports make a circle.
Chain RecordedWaits::closed(OpenChain way) const {
  for (size_t left = unchecked_.size(); way.rest.flow != kNoFlow && left > 0; --left) {
    const Ending* before = endings_.find_listed(way.rest.flow);
    if (before == nullptr) break;
    way = through(way.chain, way.rest, *before);
  }
  return way.chain;
}

WaitFigures::Begin RecordedWaits::add(const Flow& flow, const Waits& waits, VirtualTime done,
                                      const IdealFlow& ideal, Duration latency) {
  const Start start = take_start(flow, waits);
  if (!has_waits_ && !flow.is_in_job()) return {flow.start, flow.start};
  if (has_waits_ && done != kNever) count_reports(flow, done);
  is_stuck_ |= start.time == kNever;
  if (!waits.empty()) check_done(flow, start.time, done);
  OpenChain way = way_to(flow, waits, start);
  const Duration alone = time_alone(flow, ideal, done);
  way.chain.ideal += alone;
  Row row{flow.id,       cell_of(start.after), cell_of(start.time), to_ns(start.delay), cell_of(ideal.begins),
          to_ns(latency)};
  if (start.time == kNever || start.time == flow.start) name_last_awaited(flow, waits, row);
  endings_.add(flow, {way, start.time, done, alone, jobs_.acknowledgement_trip(latency), flow.src, flow.dst,
                      flow.bytes, flow.kind});
  if (!flow.is_in_job()) return {flow.start, flow.start};
  rows_.push_back(row);
  if (jobs_.add(flow, done, ideal, latency)) paths_[flow.kind] = way;
  return {start.time, start.time};
}

void RecordedWaits::flush() {
  if (!table_) return;
  table_->write_rows<Row>(rows_, [](Rows& rows, const Row& row) {
    rows.add(row.flow, row.after, row.delay_ns, row.due_ns, row.earliest_ns, row.latency_ns);
  });
  rows_.clear();
}

void RecordedWaits::add_trace_ends(std::span<const IdealEnd> ends) {
  const FlowClass kind = traffic_.listed.front().kind;
  TableFile table(context_.files, kTraceEndsName, "class,host,after,delay_ns,end_ns,earliest_ns");
  const auto text = [](auto value) { return cell_of(value) ? std::to_string(*cell_of(value)) : ""; };
  for (const IdealEnd& ideal : ends) {
    const HostId host = ideal.host;
    const VirtualTime earliest = ideal.time;
    const std::optional<HostId> crashed = find_crashed(ideal);
    const Start end = crashed ? Start{} : ends_[ideal.computation];
    table.add_row("{},{},{},{},{},{}\n", traffic_.classes.name_of(kind), host, text(end.after),
                  to_ns(end.delay), text(end.time), text(earliest));
    const OpenChain way = way_to(end, host, kind, endings_.find_listed(end.after));
    if (jobs_.add_end(kind, end.time, earliest)) paths_[kind] = way;
    if (end.time != kNever || warning_ || !jobs_.has_finished_flows(kind)) continue;
    if (crashed) {
      warning_ =
          fmt::format("h{} crashed before it was through with the trace's last computations.", *crashed);
    } else {
      warning_ = fmt::format(
          "The run ended before h{} was through with the trace's last computations. Raise stop, and check "
          "that its player reports each flow at both ends.",
          host);
    }
  }
  table.flush();
}

std::vector<JobSummary> RecordedWaits::finish(std::span<const IdealEnd> trace_ends) {
  if (!trace_ends.empty()) add_trace_ends(trace_ends);
  for (const Cause& cause : unchecked_) {
    if (const Ending* ending = endings_.find_listed(cause.flow)) check_report(cause, *ending);
  }
  return jobs_.summaries([&](FlowClass kind) { return closed(paths_.at(kind)); });
}

}  // namespace slowlight
