#include "results/jobs.hpp"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/guest_paths.hpp"
#include "results/slowdown.hpp"

namespace slowlight {
namespace {

std::string microseconds(Duration time) {
  return fmt::format("{:.1f}", static_cast<double>(to_ns(time)) / 1000);
}

std::string format_path_table(std::span<const JobSummary> jobs, size_t width) {
  constexpr auto kRow = "{:<{}} {:>12}{:>14}{:>14}{:>14}\n";
  width = std::max<size_t>(width, 13);
  std::string rows;
  for (const JobSummary& job : jobs) {
    if (!job.completion) continue;
    rows += fmt::format(kRow, job.kind, width, microseconds(job.path.waiting), microseconds(job.path.compute),
                        microseconds(job.path.queueing), microseconds(job.path.transfer));
  }
  if (rows.empty()) return rows;
  return '\n' +
         fmt::format(kRow, "Critical path", width, "waiting, us", "compute, us", "queueing, us",
                     "transfer, us") +
         rows;
}

}  // namespace

Jobs::Jobs(const OutputContext& context)
    : traffic_(context.experiment.traffic.value()),
      checks_chains_(traffic_.wait_columns() != WaitColumns::kNone),
      topology_(context.topology),
      bus_delays_(context.experiment.host.rdma ? 2 * context.experiment.host.rdma->pcie_delay : 0ns),
      endings_(traffic_),
      wait_ends_(traffic_.uptime),
      table_(context.files, kJobFlowsName,
             fmt::format("flow,after,delay_ns,due_ns,earliest_ns,latency_ns{}",
                         traffic_.rules.bounds_estimates ? ",told_ns" : "")) {
  for (const Flow& flow : traffic_.listed) {
    if (flow.is_endless()) continue;
    Job& job = jobs_[flow.kind];
    ++job.flows;
    job.listed_start = std::min(job.listed_start, flow.start);
  }
  for (const CollectiveSettings& collective : traffic_.collectives) {
    jobs_[collective.kind].flows += collective.flows();
    jobs_[collective.kind].reach = collective.wait_reach();
  }
}

// From its report until the sender of `flow` knows, if no acknowledgement queues.
Duration Jobs::lag_of(const Ending& awaited, const Flow& flow) const {
  if (awaited.reporter == host_of(flow.src) || awaited.done == kNever) return {};
  return traffic_.completion == CompletionRule::kSender ? -awaited.trip : awaited.trip;
}

Jobs::Term Jobs::term_of(const Flow& flow, const Waits& waits, size_t place) const {
  const Term own{waits.after[place], waits.delay_after(place)},
      meant = endings_.of(own.flow, flow).stands_for;
  return meant.flow == kNoFlow ? own : Term{meant.flow, meant.delay + own.delay};
}

// The one that ended its wait, or that it still waits for.
Jobs::Term Jobs::last_awaited(const Flow& flow, const Waits& waits) const {
  std::vector<std::pair<VirtualTime, size_t>> ends(waits.after.size());
  for (size_t place = 0; place < ends.size(); ++place) {
    const auto [id, delay] = term_of(flow, waits, place);
    const Ending& awaited = endings_.of(id, flow);
    ends[place] = {awaited.done + delay + (traffic_.rules.bounds_estimates ? lag_of(awaited, flow) : 0ns),
                   place};
  }
  const auto last = ends.begin() + static_cast<ptrdiff_t>(waits.needed() - 1);
  std::ranges::nth_element(ends, last);
  return term_of(flow, waits, last->second);
}

// A flow that its entry held up waited for what that did.
Jobs::Beginning Jobs::beginning_of(const Flow& flow, const Waits& waits) const {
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
void Jobs::check_wait(const Flow& flow, const Waits& waits, VirtualTime done) {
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
VirtualTime Jobs::check_chain(const Flow& flow, const Waits& waits, VirtualTime done) {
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

// On an empty network, from job_flows.csv's latency_ns.
Duration Jobs::acknowledgement_trip(Duration latency) const {
  const int ways = traffic_.completion == CompletionRule::kSender ? 2 : 1;
  return std::max<int64_t>(to_ns(latency) - to_ns(bus_delays_), 0) / ways * 1ns;
}

// A report may come after the next flow is done, so only the whole chain has a real time.
CriticalPath Jobs::Chain::parts(VirtualTime start, VirtualTime done) const {
  const Duration flowing = std::max(done - from - compute, Duration{}), transfer = std::min(ideal, flowing);
  return {done - start - compute - flowing, compute, flowing - transfer, transfer};
}

Jobs::Release Jobs::add(const Flow& flow, const Waits& waits, VirtualTime done, const IdealFlow& ideal,
                        Duration latency) {
  const Beginning beginning = beginning_of(flow, waits);
  auto [due, known] = beginning.release;
  Row& row = rows_.emplace_back(Row{.flow = flow.id,
                                    .delay_ns = to_ns(beginning.delay),
                                    .earliest_ns = to_ns(ideal.begins),
                                    .latency_ns = to_ns(latency)});
  if (due != kNever) row.due_ns = to_ns(due);
  const Duration alone =
      done == kNever ? 0ns
                     : (to_ns(flow.start) + std::max<int64_t>(to_ns(ideal.time), 1) - row.earliest_ns) * 1ns;
  if (beginning.after != kNoFlow) {
    row.after = beginning.after;
    if (!broken_wait_) check_wait(flow, waits, done);
    // The awaited flow's report came late if its acknowledgement queued. This one's own end shows that.
    if (traffic_.rules.bounds_estimates && beginning.is_reported_later)
      known = std::clamp(done - alone, flow.start, known);
  }
  std::optional<VirtualTime> told = wait_ends_.take(flow, done);
  if (const auto entry = waits.entry != kNoFlow ? endings_.of(waits.entry, flow).told : std::nullopt)
    told = std::min(std::max(*entry, told.value_or(known)), done);
  if (due == kNever || !traffic_.rules.bounds_estimates) told.reset();
  if (told) row.told_ns = to_ns(known = *told);
  const VirtualTime earliest = checks_chains_ ? check_chain(flow, waits, done) : flow.start;
  Term stands_for = waits.span ? last_awaited(flow, waits) : Term{};
  stands_for.delay += waits.span.value_or(0ns);
  endings_.add(flow, {beginning, done, earliest, alone, acknowledgement_trip(latency),
                      reporter(flow, traffic_.completion), flow.kind, told, stands_for});
  Chain chain = beginning.chain;
  chain.ideal += alone;

  Job& job = jobs_.at(flow.kind);
  job.start = std::min(job.start, flow.start);
  if (done > job.done) job.chain = chain;
  job.done = std::max(job.done, done);
  ++job.started;
  job.finished += done != kNever ? 1 : 0;
  job.ideal_done = std::max(job.ideal_done, flow.start + std::max<Duration>(ideal.time, 1ns));
  const Release release{due, due == kNever ? kNever : std::min(known, done)};
  job.stretch_begins = std::min(job.stretch_begins, time_from_ns(row.earliest_ns));
  if (job.reach != 0 && (flow.position + 1) % job.reach == 0)
    job.settled = std::exchange(job.stretch_begins, kNever);
  if (flow.is_inside()) return release;
  for (const uint32_t way : {2U * flow.src.number, 2U * flow.dst.number + 1}) {
    job.links.try_emplace(way, topology_.uplink(NicId(way / 2)).rate, traffic_.rules)
        .first->second.add(time_from_ns(row.earliest_ns), ideal.wire_bytes, row.latency_ns * 1ns,
                           job.settled);
  }
  return release;
}

void Jobs::flush() {
  table_.write_rows<Row>(rows_, [this](Rows& rows, const Row& row) {
    const auto add = [&](auto... last) {
      rows.add(row.flow, row.after, row.delay_ns, row.due_ns, row.earliest_ns, row.latency_ns, last...);
    };
    traffic_.rules.bounds_estimates ? add(row.told_ns) : add();
  });
  rows_.clear();
}

std::vector<JobSummary> Jobs::summaries() const {
  std::vector<JobSummary> summaries;
  for (const auto& [kind, job] : jobs_) {
    if (job.start == kNever) {
      if (job.listed_start != kNever && job.listed_start >= traffic_.stop)
        summaries.push_back({.kind = std::string(traffic_.classes.name_of(kind)),
                             .start = job.listed_start,
                             .flows = job.flows});
      continue;
    }
    VirtualTime ideal_done = job.ideal_done;
    for (const auto& [way, link] : job.links) ideal_done = std::max(ideal_done, link.all_done());
    summaries.push_back({std::string(traffic_.classes.name_of(kind)), job.start,
                         job.finished == job.flows ? std::optional(job.done - job.start) : std::nullopt,
                         ideal_done - job.start, job.flows, job.finished});
    if (job.started != job.flows && traffic_.rules.marks_cut_jobs) summaries.back().ideal.reset();
    if (job.finished == job.flows) summaries.back().path = job.chain.parts(job.start, job.done);
  }
  std::ranges::stable_sort(summaries, {}, &JobSummary::start);
  return summaries;
}

nlohmann::ordered_json jobs_json(std::span<const JobSummary> jobs, bool with_paths) {
  using Json = nlohmann::ordered_json;
  Json rows = Json::array();
  for (const JobSummary& job : jobs) {
    rows.push_back({{"class", job.kind},
                    {"start_ns", to_ns(job.start)},
                    {"completion_ns", job.completion ? Json(to_ns(*job.completion)) : Json()},
                    {"ideal_ns", job.ideal ? Json(to_ns(*job.ideal)) : Json()},
                    {"flows", job.flows},
                    {"finished", job.finished}});
    if (!with_paths) continue;
    const auto part = [&](Duration time) { return job.completion ? Json(to_ns(time)) : Json(); };
    rows.back().update({{"waiting_ns", part(job.path.waiting)},
                        {"compute_ns", part(job.path.compute)},
                        {"queueing_ns", part(job.path.queueing)},
                        {"transfer_ns", part(job.path.transfer)}});
  }
  return rows;
}

std::string format_job_table(std::span<const JobSummary> jobs, bool with_paths) {
  const std::string rest = cut_for_terminal(jobs);
  size_t width = 11;
  for (const JobSummary& job : jobs) width = std::max(width, job.kind.size());
  constexpr auto kRow = "{:<{}} {:>12}{:>9}{:>12}{:>16}{:>12}{:>12}\n";
  std::string table = fmt::format(kRow, "Job", width, "start, us", "flows", "finished", "completion, us",
                                  "ideal, us", "over ideal");
  for (const JobSummary& job : jobs) {
    const double ratio =
        job.completion && job.ideal ? std::chrono::duration<double>(*job.completion) / *job.ideal : INFINITY;
    table += fmt::format(kRow, job.kind, width, microseconds(job.start - kTimeZero), job.flows, job.finished,
                         job.completion ? microseconds(*job.completion) : "unfinished",
                         job.ideal ? microseconds(*job.ideal) : "", fmt::format("{:.2f}", ratio));
  }
  return table + rest + (with_paths ? format_path_table(jobs, width) : "");
}

}  // namespace slowlight
