#include "earlier/estimated_waits.hpp"

#include <algorithm>

#include "base/guest_paths.hpp"

namespace slowlight::earlier {

EstimatedWaits::EstimatedWaits(const OutputContext& context, uint32_t model)
    : traffic_(context.experiment.traffic.value()),
      checks_chains_(traffic_.may_wait()),
      topology_(context.topology),
      model_(model),
      timings_(traffic_, model),
      jobs_(context, model),
      endings_(traffic_),
      wait_ends_(traffic_.uptime) {
  if (model == 1 || !traffic_.has_jobs()) return;
  table_.emplace(context.files, kJobFlowsName,
                 fmt::format("flow,after,delay_ns,due_ns,earliest_ns,latency_ns{}",
                             bounds_estimates_ ? ",told_ns" : ""));
}

// From its report until the sender of `flow` knows, if no acknowledgement queues.
Duration EstimatedWaits::lag_of(const Ending& awaited, const Flow& flow) const {
  if (awaited.reporter == host_of(flow.src) || awaited.done == kNever) return {};
  return traffic_.completion == CompletionRule::kSender ? -awaited.trip : awaited.trip;
}

EstimatedWaits::Term EstimatedWaits::term_of(const Flow& flow, const TimedWaits& waits, size_t place) const {
  const Term own{waits.after[place], waits.delay_after(place)},
      meant = endings_.of(own.flow, flow).stands_for;
  return meant.flow == kNoFlow ? own : Term{meant.flow, meant.delay + own.delay};
}

// The one that ended its wait, or that it still waits for.
EstimatedWaits::Term EstimatedWaits::last_awaited(const Flow& flow, const TimedWaits& waits) const {
  std::vector<std::pair<VirtualTime, size_t>> ends(waits.after.size());
  for (size_t place = 0; place < ends.size(); ++place) {
    const auto [id, delay] = term_of(flow, waits, place);
    const Ending& awaited = endings_.of(id, flow);
    ends[place] = {awaited.done + delay + (bounds_estimates_ ? lag_of(awaited, flow) : 0ns), place};
  }
  const auto last = ends.begin() + static_cast<ptrdiff_t>(waits.needed() - 1);
  std::ranges::nth_element(ends, last);
  return term_of(flow, waits, last->second);
}

// A flow that its entry held up waited for what that did.
EstimatedWaits::Beginning EstimatedWaits::beginning_of(const Flow& flow, const TimedWaits& waits) const {
  if (waits.after.empty()) return {{flow.start, flow.start}, {flow.start}, waits.delay};
  const auto [last, own_delay] = last_awaited(flow, waits);
  const Duration delay = std::max(own_delay, Duration{});
  const Ending& before = endings_.of(last, flow);
  const Duration lag = lag_of(before, flow);
  const VirtualTime due = std::clamp(before.done + delay, flow.start, kNever);
  const VirtualTime heard = before.done + delay + lag;
  const VirtualTime known = due == kNever ? kNever : std::max(heard, flow.start);
  if (waits.entry != kNoFlow) {
    const Beginning& entry = endings_.of(waits.entry, flow).beginning;
    if (entry.release.known > known) return entry;
  }
  Chain chain{known};
  if (const Chain& earlier = before.beginning.chain;
      before.kind == flow.kind && due != kNever && heard >= flow.start)
    chain = {earlier.from, earlier.compute + delay, earlier.ideal + before.alone + lag};
  return {{due, known}, chain, delay, last, lag < 0ns};
}

// Only the sender's own reports show what it knew.
void EstimatedWaits::check_wait(const Flow& flow, const TimedWaits& waits, VirtualTime done) {
  size_t spare = waits.after.size() - waits.needed();
  for (size_t place = 0; place < waits.after.size(); ++place) {
    const auto [id, exact_delay] = term_of(flow, waits, place);
    const Duration delay = exact_delay - waits.unlisted_after(place);
    const Ending& before = endings_.of(id, flow);
    if (before.reporter != host_of(flow.src) || before.done == kNever || before.done + delay <= done)
      continue;
    if (spare-- != 0) continue;
    broken_wait_ = fmt::format(
        "h{} did not wait: flow {} is reported done at {} ns, but by its own {} it could not begin until "
        "flow {} "
        "was done and any delay had passed, at {} ns. Follow the flow list's columns after, delay_ns and "
        "after_count",
        host_of(flow.src), flow.id, to_ns(done), kCompletionsFile, id, to_ns(before.done + delay));
    return;
  }
}

// Another host's report may be late, so it shows nothing. But the links set a bound for each flow of a chain.
// Returns this one's.
VirtualTime EstimatedWaits::check_chain(const Flow& flow, const TimedWaits& waits, VirtualTime done) {
  const auto later = [](VirtualTime time, Duration span) { return time + std::min(span, kNever - time); };
  VirtualTime begins = flow.start;
  if (!waits.after.empty()) {
    std::vector<VirtualTime> ends;
    ends.reserve(waits.after.size());
    for (size_t place = 0; place < waits.after.size(); ++place) {
      const Duration delay = waits.delay_after(place) - waits.unlisted_after(place);
      ends.push_back(later(endings_.of(waits.after[place], flow).earliest, delay));
    }
    const auto last = ends.begin() + static_cast<ptrdiff_t>(waits.needed() - 1);
    std::ranges::nth_element(ends, last);
    begins = std::max(begins, *last);
  }
  const VirtualTime earliest = later(begins, topology_.transfer_time_min(flow.src, flow.dst, flow.bytes));
  if (to_ns(done) < to_ns(earliest) && !broken_wait_ && !broken_chain_) {
    broken_chain_ = fmt::format(
        "h{} did not wait: flow {} is reported done at {} ns, but the links cannot carry it after the flows "
        "that "
        "it waits for before {} ns. Follow the flow list's columns after, delay_ns and after_count",
        host_of(flow.src), flow.id, to_ns(done), to_ns(earliest));
  }
  return waits.span ? std::min(earliest, later(begins, *waits.span)) : earliest;
}

// By the links alone, since a server may note its request's time after it has answered.
void EstimatedWaits::check_reply(const Flow& reply, VirtualTime done) {
  const int64_t earliest_ns =
      to_ns(reply.start + topology_.transfer_time_min(reply.dst, reply.src, request_bytes_) +
            topology_.transfer_time_min(reply.src, reply.dst, reply.bytes));
  if (to_ns(done) >= earliest_ns || early_reply_) return;
  early_reply_ = fmt::format(
      "h{} did not wait: flow {} is reported done at {} ns, but it is the reply to flow {}, and the two "
      "cannot be done before {} ns. Follow the flow list's column after",
      host_of(reply.src), reply.id, to_ns(done), reply.after, earliest_ns);
}

WaitFigures::Begin EstimatedWaits::add(const Flow& flow, const Waits& untimed, VirtualTime done,
                                       const IdealFlow& ideal, Duration latency) {
  if (flow.origin == FlowOrigin::kArrival && flow.kind == FlowClass::kRequest) request_bytes_ = flow.bytes;
  if (flow.origin == FlowOrigin::kArrival && flow.kind == FlowClass::kReply) check_reply(flow, done);
  if (!flow.is_in_job()) return {flow.start, flow.start};
  const TimedWaits waits = timings_.of(flow, untimed);
  const Beginning beginning = beginning_of(flow, waits);
  auto [due, known] = beginning.release;
  Row& row = rows_.emplace_back(Row{.flow = flow.id,
                                    .delay_ns = to_ns(beginning.delay),
                                    .earliest_ns = to_ns(ideal.begins),
                                    .latency_ns = to_ns(latency)});
  if (due != kNever) row.due_ns = to_ns(due);
  const Duration alone = time_alone(flow, ideal, done);
  if (beginning.after != kNoFlow) {
    row.after = beginning.after;
    if (!broken_wait_) check_wait(flow, waits, done);
    // The awaited flow's report came late if its acknowledgement queued. This one's own end shows that.
    if (bounds_estimates_ && beginning.is_reported_later) known = std::clamp(done - alone, flow.start, known);
  }
  std::optional<VirtualTime> told = wait_ends_.take(flow, done);
  if (const auto entry = waits.entry != kNoFlow ? endings_.of(waits.entry, flow).told : std::nullopt)
    told = std::min(std::max(*entry, told.value_or(known)), done);
  if (due == kNever || !bounds_estimates_) told.reset();
  if (told) row.told_ns = to_ns(known = *told);
  const VirtualTime earliest = checks_chains_ ? check_chain(flow, waits, done) : flow.start;
  Term stands_for = waits.span ? last_awaited(flow, waits) : Term{};
  stands_for.delay += waits.span.value_or(0ns);
  endings_.add(flow, {beginning, done, earliest, alone, jobs_.acknowledgement_trip(latency),
                      reporter(flow, traffic_.completion), flow.kind, told, stands_for});
  Chain chain = beginning.chain;
  chain.ideal += alone;
  if (jobs_.add(flow, done, ideal, latency)) paths_[flow.kind] = chain;
  return {due, due == kNever ? kNever : std::min(known, done)};
}

void EstimatedWaits::flush() {
  if (!table_) return;
  table_->write_rows<Row>(rows_, [this](Rows& rows, const Row& row) {
    const auto add = [&](auto... last) {
      rows.add(row.flow, row.after, row.delay_ns, row.due_ns, row.earliest_ns, row.latency_ns, last...);
    };
    bounds_estimates_ ? add(row.told_ns) : add();
  });
  rows_.clear();
}

std::vector<JobSummary> EstimatedWaits::finish(std::span<const IdealEnd> /*trace_ends*/) {
  if (!table_) return {};
  return jobs_.summaries([&](FlowClass kind) { return paths_.at(kind); });
}

// What a model called complete stays so.
std::optional<std::string> EstimatedWaits::false_report() const {
  if (model_ > 2 && early_reply_) return early_reply_;
  return model_ > 2 && broken_chain_ ? broken_chain_ : broken_wait_;
}

}  // namespace slowlight::earlier
