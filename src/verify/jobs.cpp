#include "verify/jobs.hpp"

#include <sys/mman.h>

#include <algorithm>
#include <span>

#include "base/side_by_side.hpp"
#include "verify/claims.hpp"
#include "verify/rounds.hpp"

namespace slowlight::verify {
namespace {

using nlohmann::json;

constexpr size_t kFlowsWorthAThread = 1 << 16;

// As UDP datagrams of the full MTU, in Ethernet frames.
int64_t wire_bytes_of(int64_t bytes, int64_t mtu) {
  const auto frame = [](int64_t payload) { return std::max<int64_t>(payload + 28 + 38, 84); };
  const int64_t full = mtu - 28;
  return bytes / full * frame(full) + (bytes % full != 0 ? frame(bytes % full) : 0);
}

}  // namespace

std::unique_ptr<Jobs> Rules::jobs(const Record& record, const Settings& settings) const {
  auto jobs = std::make_unique<Jobs>(record, settings);
  jobs->open(settings);
  return jobs;
}

Jobs::Jobs(const Record& record, const Settings& settings)
    : record_(record),
      mtu_(quantity(settings.at("topology.mtu"))),
      stop_ps_(settings.time_ps("stop").value_or(INT64_MAX)),
      bus_ns_(2 * settings.time_ps("host.rdma.pcie_delay").value_or(0) / 1000),
      sender_reports_(settings.choice("traffic.completion") == "sender"),
      has_file_(settings.text("traffic.file").has_value()),
      has_trace_(settings.at("traffic.ranks").size() != 0) {}

void Jobs::open(const Settings& settings) {
  for (const char* key : {"permutation", "all_to_all", "ring_all_reduce", "all_gather", "reduce_scatter",
                          "tree_all_reduce", "halving_doubling_all_reduce", "training_step"})
    has_collectives_ |= settings.at(fmt::format("traffic.{}", key)).size() != 0;
  if (!has_collectives_ && !has_file_) return;
  row_.emplace(record_.folder / "job_flows.csv", "flow,after,delay_ns,due_ns,earliest_ns,latency_ns");
  if (!row_->next()) row_.reset();
  if (row_ && record_.rules.plan.flows) planned_ = record_.rules.plan.flows();
  // Room that is never written costs nothing, and growing would copy all.
  constexpr uintmax_t kUsualRowBytesMin = 24, kReservedMax = 1 << 25;
  past_.reserve(std::min(file_size(record_.folder / "job_flows.csv") / kUsualRowBytesMin, kReservedMax));
}

const Jobs::Past* Jobs::find(int64_t id) const {
  if (past_.empty() || id < past_.front().id) return nullptr;
  if (const int64_t place = id - past_.front().id; place < std::ssize(past_) && past_[place].id == id)
    return &past_[place];  // no other flows lie between
  const auto found = std::ranges::lower_bound(past_, id, {}, &Past::id);
  return found != past_.end() && found->id == id ? &*found : nullptr;
}

int64_t Jobs::lag_ns_at(uint64_t host, const Past& awaited) const {
  if ((sender_reports_ ? awaited.source : awaited.destination) == host) return 0;
  return sender_reports_ ? -awaited.trip_ns : awaited.trip_ns;
}

Wait Jobs::read_wait(const FlowRow& flow, const TableReader& row, Past& own) {
  own.link = link_in(row, 1);
  const auto& [due_ns, after, delay_ns] = own.link;
  row.expect(
      flow.has_waited || (after < 0 && delay_ns == 0 && own.earliest_ns == flow.start_ns && due_ns != kNoEnd),
      "it has a wait, but for no flow");
  if (due_ns == flow.start_ns && after >= 0) own.link = {due_ns};  // what it waited for was over by then
  row.expect(due_ns == kNoEnd || (delay_ns >= 0 && due_ns >= flow.start_ns &&
                                  (after >= 0 || due_ns == flow.start_ns + delay_ns)),
             "due_ns is not when its wait was over");
  row.expect(due_ns <= flow.done_ns, "its flow was done before it was due");
  row.expect(own.earliest_ns >= flow.start_ns, "earliest_ns does not fit its wait");
  own.begun_ns = due_ns;
  return {due_ns, own.earliest_ns, true, flow.has_waited};
}

// Of the report that ended its wait, flows.csv has the time only if that end was the one to count.
std::optional<const char*> Jobs::fault_in_link(const Past& own) const {
  const auto& [due_ns, after, delay_ns] = own.link;
  if (after < 0) return {};
  const Past* before = find(after);
  if (before == nullptr || before == &own) return "it waits for no other flow of a job";
  if (before->source != own.source && before->destination != own.source)
    return "its sender is neither end of the flow that it waits for";
  const bool is_counted = (sender_reports_ ? before->source : before->destination) == own.source;
  if (due_ns == kNoEnd ||
      (is_counted ? due_ns - delay_ns == before->done_ns : due_ns - delay_ns >= before->begun_ns))
    return {};
  return "due_ns is not when its wait was over";
}

void Jobs::check_plan(const FlowRow& flow, const TableReader& row, const Past& own) {
  const PlannedFlow* plan = planned_->find(flow.id);
  row.expect(plan != nullptr, "the experiment has no such flow in a job");
  row.expect(own.earliest_ns == std::min(plan->earliest_ns, kIdealsEndNs),
             "earliest_ns is not the experiment's");
  row.expect(row.integer(5) == plan->latency_ns, "latency_ns is not the experiment's");
  if (plan->after.empty()) return;
  const auto [due_ns, after, delay_ns] = link_in(row, 1);
  const bool is_awaited = std::ranges::binary_search(plan->after, after);
  if (due_ns == kNoEnd || due_ns == flow.start_ns) {  // no report has released it
    const Past* named = find(after);
    const auto is_later = [&](int64_t id) {
      const Past* other = find(id);
      return named != nullptr && other != nullptr && other->done_ns > named->done_ns;
    };
    row.expect(is_awaited && delay_ns == plan->delay_ns && std::ranges::none_of(plan->after, is_later),
               "after and delay_ns are not those of the last flow that it awaits");
    return;
  }
  const Past* entry = find(plan->entry);
  const bool is_held_by_entry =
      entry != nullptr && entry->link.due_ns == due_ns && entry->link.after == after;
  row.expect((is_awaited && delay_ns == (after == plan->slower ? plan->slower_delay_ns : plan->delay_ns)) ||
                 is_held_by_entry,
             "due_ns is not the experiment's delay after a flow that it awaits");
}

void Jobs::check_links() const {
  side_by_side(past_.size() / kFlowsWorthAThread + 1, [&](size_t part) {
    const std::span rest = std::span(past_).subspan(part * kFlowsWorthAThread);
    for (const Past& own : rest.first(std::min(rest.size(), kFlowsWorthAThread))) {
      if (const auto fault = fault_in_link(own))
        throw BadRecord("job_flows.csv: of flow {}, {}", own.id, *fault);
    }
  });
}

void Jobs::take_trace_ends() {
  const Path path = record_.folder / "trace_ends.csv";
  if (!has_trace_ || !record_.results.has("trace_ends.csv")) return;
  for (TableReader row(path, "class,host,after,delay_ns,end_ns,earliest_ns"); row.next();) {
    const auto job = jobs_.find(row.text(0));
    row.expect(job != jobs_.end(), "job_flows.csv has no such job");
    const Link link = link_in(row, 2);
    const Past end{.done_ns = link.due_ns,
                   .source = static_cast<uint32_t>(row.integer(1)),
                   .job = &job->second,
                   .link = link};
    const auto fault = fault_in_link(end);
    row.expect(!fault, "{}", fault.value_or(""));
    row.expect(
        link.after >= 0 || link.due_ns == kNoEnd || link.due_ns == job->second.start_ns + link.delay_ns,
        "end_ns is not when its computations were over");
    job->second.add_end(end, ideal_in(row, 5));
  }
}

void Jobs::Job::add_end(const Past& end, int64_t ideal_ns) {
  if (end.done_ns > done_ns) last = end;
  done_ns = std::max(done_ns, end.done_ns);
  ideal_done_ns = std::max(ideal_done_ns, ideal_ns);
}

Jobs::Link Jobs::link_in(const TableReader& row, size_t column) {
  return {row.text(column + 2).empty() ? kNoEnd : row.integer(column + 2),
          row.text(column).empty() ? -1 : row.integer(column), row.integer(column + 1)};
}

__int128_t Jobs::free_ps(uint64_t way, int64_t from_ns, int64_t wire_bytes) const {
  const int64_t rate_bps = record_.links[way / 2].rate_bps;
  return __int128_t{from_ns} * 1000 + __int128_t{wire_bytes} * 8'000'000'000'000 / rate_bps;
}

void Jobs::put_in_order(std::vector<Backlog>& flows) const {
  std::ranges::sort(flows, {}, &Backlog::from_ns);
}

// Each flow begins a new backlog, joins the last, or moves its beginning forward: whichever ends last.
__int128_t Jobs::all_carried_ps(uint64_t way, std::vector<Backlog> flows) const {
  put_in_order(flows);
  Backlog backlog;
  for (const Backlog& flow : flows) {
    const __int128_t was_free_ps = free_ps(way, backlog.from_ns, backlog.wire_bytes);
    Backlog joined{std::min(backlog.from_ns, flow.from_ns), backlog.wire_bytes + flow.wire_bytes};
    if (__int128_t{flow.from_ns} * 1000 >= was_free_ps) joined = flow;
    if (free_ps(way, joined.from_ns, joined.wire_bytes) > was_free_ps) backlog = joined;
  }
  return free_ps(way, backlog.from_ns, backlog.wire_bytes);
}

int64_t Jobs::all_carried_ns(const Job& job) const {
  std::vector<const decltype(job.ways)::value_type*> ways;
  for (const auto& way : job.ways) ways.push_back(&way);
  std::vector<int64_t> done_ns(ways.size() + 1);
  const auto carry = [&](size_t index) {
    const auto& [way, link] = *ways[index];
    done_ns[index] =
        static_cast<int64_t>(std::min<__int128_t>(all_carried_ps(way, link.flows) / 1000, kIdealsEndNs)) +
        link.latency_ns;
  };
  side_by_side(ways.size(), carry, std::min(busy_threads(), job.flows / kFlowsWorthAThread));
  return std::ranges::max(done_ns);
}

void Jobs::book_uses() {
  booking_.join();
  // The pages that the next flows will take are made meanwhile too. It only hastens, so it may fail.
  const std::span room = std::span(past_.data(), past_.capacity()).subspan(past_.size());
  const std::span next = room.first(std::min(room.size(), 2 * uses_.size()));
  booking_.start([uses = std::make_shared<std::vector<Use>>(uses_), mtu = mtu_, next] {
    madvise(reinterpret_cast<void*>(reinterpret_cast<uintptr_t>(next.data()) & -4096), next.size_bytes(),
            MADV_POPULATE_WRITE);
    for (const Use& use : *uses) {
      const int64_t wire_bytes = wire_bytes_of(use.bytes, mtu);
      for (const uint64_t way : {2 * use.source_link, 2 * use.destination_link + 1}) {
        Way& link = use.job->ways[way];
        link.flows.push_back({use.from_ns, wire_bytes});
        link.latency_ns = std::min(link.latency_ns, use.latency_ns);
      }
    }
  });
  uses_.clear();
}

Wait Jobs::take(const FlowRow& flow) {
  if (!row_ || row_->integer(0) != flow.id) return Wait::none(flow);
  const TableReader& row = *row_;
  row.expect(flow.bytes != 0, "a flow without an end is in no job");
  auto found = jobs_.find(flow.kind);
  if (found == jobs_.end()) found = jobs_.try_emplace(std::string(flow.kind)).first;
  Job& job = found->second;
  const int64_t earliest_ns = ideal_in(row, 4), latency_ns = row.integer(5);
  Past own{.id = flow.id,
           .done_ns = flow.done_ns,
           .earliest_ns = earliest_ns,
           .source = static_cast<uint32_t>(flow.source),
           .destination = static_cast<uint32_t>(flow.destination),
           .alone_ns = flow.start_ns + flow.ideal_ns - earliest_ns,
           .trip_ns = std::max<int64_t>(latency_ns - bus_ns_, 0) / (sender_reports_ ? 2 : 1),
           .job = &job};
  const Wait wait = read_wait(flow, row, own);
  row.expect(latency_ns <= own.alone_ns + 1 || flow.start_ns + flow.ideal_ns >= kIdealsEndNs,
             "earliest_ns and latency_ns do not fit its ideal_ns");
  if (planned_) check_plan(flow, row, own);
  past_.push_back(own);
  ++job.flows;
  job.finished += flow.done_ns != kNoEnd ? 1 : 0;
  job.start_ns = std::min(job.start_ns, flow.start_ns);
  job.add_end(own, flow.start_ns + flow.ideal_ns);
  if (!flow.is_inside())
    uses_.push_back({&job, flow.source_link, flow.destination_link, own.earliest_ns, flow.bytes, latency_ns});
  if (uses_.size() == kFlowsWorthAThread) book_uses();
  if (!row_->next()) row_.reset();
  return wait;
}

// Goes back from the job's last flow.
void Jobs::check_path(const std::string& key, const Job& job, bool is_done) const {
  int64_t compute_ns = 0, ideal_ns = 0, from_ns = 0;
  size_t left = past_.size();
  for (const Past* own = &job.last; is_done; --left) {
    const auto& [due_ns, after, delay_ns] = own->link;
    const Past* before = find(after);
    ideal_ns += own->alone_ns;
    from_ns = due_ns;
    if (before != nullptr && before->job != &job) break;
    compute_ns += delay_ns;
    from_ns -= delay_ns;
    if (before == nullptr) break;
    if (left == 0) throw BadRecord("job_flows.csv has flows that wait for each other");
    ideal_ns += lag_ns_at(own->source, *before);
    own = before;
  }
  from_ns = std::min(from_ns, job.done_ns - compute_ns);
  const int64_t rest_ns = job.done_ns - compute_ns - from_ns;
  const int64_t transfer_ns = std::min(ideal_ns, rest_ns), queueing_ns = rest_ns - transfer_ns;
  for (const auto& [name, ns] :
       {std::pair("waiting_ns", from_ns - job.start_ns), std::pair("compute_ns", compute_ns),
        std::pair("queueing_ns", queueing_ns), std::pair("transfer_ns", transfer_ns)})
    record_.rules.expect(record_, key + name, is_done ? json(ns) : json());
}

// Of a trace's collective, the tables name only the flows that begin first and end last.
void Jobs::check_traced(const TableReader& row, size_t column) const {
  const auto named = [&](size_t place) {
    const Past* flow = find(row.integer(place));
    row.expect(flow != nullptr, "job_flows.csv has no such flows");
    return *flow;
  };
  const Past first = named(column);
  const Past last = named(column + 1);
  const json& claimed = record_.summary.json.at("jobs");
  const bool may_be_cut =
      row.text(column + 4).empty() && std::any_of(claimed.begin(), claimed.end(), [&](const json& job) {
        return job.at("class") == row.text(0) && job.at("ideal_ns").is_null();
      });
  expect_round_times(row, column + 3, first.begun_ns, may_be_cut ? kNoEnd : last.done_ns);
}

// An iteration starts when the one before it is done, and a collective when its first flow can begin.
void Jobs::check_table(const char* name, const std::string& labels) const {
  const size_t at = std::ranges::count(labels, ',') + 1;
  const bool are_iterations = labels.ends_with("iteration");
  std::unordered_map<const Job*, int64_t> flows_listed;
  int64_t done_ns = 0;
  for (TableReader row(record_.folder / name, labels + "," + kRoundColumns); row.next();) {
    if (has_trace_ && (row.text(0) == "trace" || row.text(0) == "stage")) {
      check_traced(row, at);
      continue;
    }
    const auto job = jobs_.find(row.text(0));
    const int64_t first = row.integer(at), last = row.integer(at + 1), flows = row.integer(at + 2);
    const auto from = std::ranges::lower_bound(past_, first, {}, &Past::id);
    row.expect(job != jobs_.end() && first >= 0 && last >= first && last - first < past_.end() - from &&
                   from[last - first].id == last && flows > 0 && flows <= last - first + 1,
               "job_flows.csv has no such flows");
    const int64_t step = (last - first) / std::max<int64_t>(flows - 1, 1);
    const int64_t iteration_start_ns = flows_listed.contains(&job->second) ? done_ns : job->second.start_ns;
    int64_t due_ns = kNoEnd;
    done_ns = are_iterations ? iteration_start_ns : 0;
    for (int64_t i = 0; i < flows; ++i) {
      row.expect(from[i * step].job == &job->second, "it has a flow of another job");
      due_ns = std::min(due_ns, from[i * step].begun_ns);
      done_ns = std::max(done_ns, from[i * step].done_ns);
    }
    expect_round_times(row, at + 3, are_iterations ? iteration_start_ns : due_ns, done_ns);
    flows_listed[&job->second] += flows;
  }
  if ((!has_file_ && flows_listed.size() != jobs_.size()) ||
      std::ranges::any_of(flows_listed, [](const auto& entry) { return entry.first->flows != entry.second; }))
    throw BadRecord("{} does not have each flow of each collective once", name);
}

void Jobs::check_rounds() const {
  if (has_collectives_) check_table("iterations.csv", "class,iteration");
  if (has_collectives_ || (has_trace_ && record_.results.has("collectives.csv")))
    check_table("collectives.csv", "class,iteration,algorithm,ranks,bytes");
}

size_t Jobs::check() {
  if (row_) row_->expect(false, "flows.csv has no such flow, or it is out of order");
  book_uses();
  check_links();
  booking_.join();
  take_trace_ends();
  Aside rounds;
  rounds.start([this] { check_rounds(); });
  const json& summary = record_.summary.json;
  const json& claimed = summary.at("jobs");
  // A file's job that would start after `stop` is in no table.
  const size_t late = std::count_if(claimed.begin(), claimed.end(), [&](const json& row) {
    return has_file_ && row.at("start_ns").get<int64_t>() * 1000 >= stop_ps_ && row.at("finished") == 0 &&
           row.at("completion_ns").is_null();
  });
  if (claimed.size() - late != jobs_.size())
    throw BadRecord("the summary has {} jobs, but the tables show {}", claimed.size() - late, jobs_.size());
  std::map<std::string, json::const_iterator> rows;
  for (auto row = claimed.begin(); row != claimed.end(); ++row) rows.emplace(row->at("class"), row);
  const JobSizes& sizes = record_.rules.plan.job_sizes;
  for (const auto& [kind, row] : rows) {
    if (sizes.empty()) break;
    if (!sizes.contains(kind)) throw BadRecord("the summary has a job {}, but the experiment has none", kind);
    expect_claim(summary, fmt::format("/jobs/{}/flows", row - claimed.begin()), sizes.at(kind));
  }
  for (const auto& [kind, job] : jobs_) {
    if (!rows.contains(kind)) throw BadRecord("the summary has no job {}", kind);
    const auto found = rows.at(kind);
    const std::string key = fmt::format("/jobs/{}/", found - claimed.begin());
    // A file's flows that would start after `stop` are in no table, and leave their job unfinished.
    const bool is_cut = has_file_ && found->at("flows") > job.flows;
    if (!is_cut) expect_claim(summary, key + "flows", job.flows);
    expect_claim(summary, key + "finished", job.finished);
    expect_claim(summary, key + "start_ns", job.start_ns);
    expect_claim(summary, key + "completion_ns",
                 is_cut || job.done_ns == kNoEnd ? json() : json(job.done_ns - job.start_ns));
    const int64_t ideal_done_ns = std::max(job.ideal_done_ns, all_carried_ns(job));
    expect_claim(summary, key + "ideal_ns",
                 (is_cut && marks_cut_jobs()) || ideal_done_ns >= kIdealsEndNs
                     ? json()
                     : json(ideal_done_ns - job.start_ns));
    check_path(key, job, !is_cut && job.done_ns != kNoEnd);
  }
  rounds.join();
  return jobs_.size();
}

}  // namespace slowlight::verify
