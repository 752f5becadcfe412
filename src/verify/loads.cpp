#include "verify/loads.hpp"

#include <algorithm>
#include <fstream>
#include <numeric>
#include <regex>
#include <utility>

#include "verify/claims.hpp"

namespace slowlight::verify {

using nlohmann::json;

std::vector<LoadRow> Rules::read_loads(const Record& record) const {
  std::vector<LoadRow> rows;
  TableReader row(
      record.folder / "loads.csv",
      "host,offered_bytes,goodput_bytes,carried_bytes,run_received_bytes,run_opaque_bytes,received_bytes,"
      "straddled,late_bytes");
  while (row.next()) {
    row.expect(row.integer(0) == std::ssize(rows), "host {} should come next", rows.size());
    rows.push_back({row.integer(1), row.integer(6), row.integer(3), row.integer(4), row.integer(5),
                    row.integer(7) != 0, row.integer(8)});
    const int64_t least = std::max(row.integer(3), row.integer(6) - row.integer(5));
    row.expect(row.text(2).empty() ? row.integer(5) != 0
                                   : row.integer(2) >= least && row.integer(2) <= row.integer(6),
               "goodput_bytes does not fit the bytes that were received and carried");
  }
  row.expect(rows.size() == record.hosts.size(), "the run has {} hosts", record.hosts.size());
  return rows;
}

int64_t Rules::load_to_ns(const Summary& summary) const {
  const bool is_burst = claimed_ns(summary, "load_end_ns") == kNoEnd;
  return claimed_ns(summary, is_burst ? "measure_to_ns" : "offered_to_ns");
}

std::unique_ptr<Loads> Rules::loads(const Record& record) const { return std::make_unique<Loads>(record); }

namespace {

struct Report {
  int64_t in_period = 0, in_run = 0;
  std::optional<int64_t> framing;

  bool is_exact(const LoadRow& row) const { return in_run == 0 || row.goodput == row.run_goodput; }

  std::optional<int64_t> carried(const LoadRow& row) const {
    if (is_exact(row)) return in_period + in_run;
    if (in_run > row.run_opaque || row.run_opaque > row.run_goodput - in_period) return {};
    const __int128_t rest = std::max(row.goodput, in_period) - in_period;
    return in_period + static_cast<int64_t>(rest * in_run / row.run_opaque);
  }
};

std::optional<Report> reported_in(const Record& record, const std::string& name, uint64_t received) {
  const Path file = record.folder / name;
  if (!record.results.has(name) || !is_regular_file(symlink_status(file)) || is_empty(file)) return {};
  std::ifstream rows(file);
  __uint128_t in_period = 0, in_run = 0, framing = 0;
  bool has_framing = false;
  while (!(rows >> std::ws).eof()) {
    const bool is_of_run = rows.peek() == 'r';
    const bool is_framing = rows.peek() == 'f';
    if (std::string label;
        (is_of_run || is_framing) && std::getline(rows, label, ',') && label != "run" && label != "framing")
      return {};
    has_framing |= is_framing;
    uint64_t bytes = 0;
    if (!(rows >> bytes)) return {};
    (is_framing ? framing : is_of_run ? in_run : in_period) += bytes;
  }
  if (in_period + in_run + framing > received) return {};
  return Report{static_cast<int64_t>(in_period), static_cast<int64_t>(in_run),
                has_framing ? std::optional(static_cast<int64_t>(framing)) : std::nullopt};
}

bool plays_flows(const YAML::Node& program) {
  return YAML::Dump(program).find("{flows}") != std::string::npos;
}

// For each of its programs, whether that plays flows.
std::vector<std::vector<bool>> players_by_host(const Settings& settings, size_t hosts) {
  static const std::regex kRange(R"(all|(\d{1,9})(?:\s*-\D*(\d{1,9}))?)");
  std::vector<std::vector<bool>> players(hosts);
  for (const YAML::Node& program : items_of(settings.at("programs"))) {
    const bool plays = plays_flows(program);
    std::vector<bool> is_named(hosts);
    for (const YAML::Node& item : items_of(program["hosts"])) {
      const std::string& ranges = item.Scalar();
      for (std::sregex_iterator range(ranges.begin(), ranges.end(), kRange), end; range != end; ++range) {
        const std::smatch& ends = *range;
        const size_t first = ends[1].matched ? std::stoul(ends[1]) : 0;
        const size_t last = ends[2].matched ? std::stoul(ends[2]) : ends[1].matched ? first : hosts;
        for (size_t host = first; host <= last && host < hosts; ++host) {
          if (!is_named[host]) players[host].push_back(plays);
          is_named[host] = true;
        }
      }
    }
  }
  return players;
}

// Then only streams are left to estimate.
bool are_datagrams_reported(const Record& record, size_t host, size_t programs, uint64_t received) {
  bool has_any = false;
  for (size_t place = 0; place < programs; ++place) {
    if (!record.results.has(fmt::format("hosts/h{}/datagrams.by.{}", host, place))) continue;
    const auto report = reported_in(record, fmt::format("hosts/h{}/carried.by.{}", host, place), received);
    if (!report || report->in_run != 0) return false;
    has_any = true;
  }
  return has_any;
}

}  // namespace

bool Loads::have_all_reported(size_t host, const std::vector<bool>& plays) const {
  if (std::ranges::count(plays, true) < 2) return true;
  for (size_t place = 0; place < plays.size(); ++place) {
    if (plays[place] && !record_.results.has(fmt::format("hosts/h{}/carried.by.{}", host, place)))
      return false;
  }
  return true;
}

Loads::Loads(const Record& record)
    : record_(record),
      summary_(record.summary.json),
      hosts_(record.hosts.size()),
      nics_(hosts_.size() * record.host_nics) {}

int64_t Loads::ns_to_send(size_t link, int64_t bytes) const {
  const __int128_t ps = __int128_t{bytes} * 8'000'000'000'000 / record_.links[link].rate_bps;
  return ns_rounded_up(static_cast<int64_t>(std::min<__int128_t>(ps, kIdealsEndNs * 1000)));
}

int64_t Loads::offered_by(const FlowRow& flow, int64_t offered_ns) const {
  if (flow.bytes != 0) return offered_ns >= from_ns_ && offered_ns < to_ns_ ? flow.bytes : 0;
  if (to_ns_ == kNoEnd) throw BadRecord("a flow has no end, so the load should last until stop");
  const int64_t span_ns = std::max<int64_t>(to_ns_ - std::max(flow.start_ns, from_ns_), 0);
  return bytes_in(record_.links[flow.source_link].rate_bps, span_ns * 1000);
}

void Loads::take(const FlowRow& flow, const Wait& wait, bool was_due) {
  Nic& sender = nics_[flow.source_link];
  Host& receiver = hosts_[flow.destination];
  const int64_t size = flow.is_inside() ? 0 : flow.bytes != 0 ? flow.bytes : int64_t{1} << 40;
  const int64_t offered_ns = wait.earliest_ns;
  first_start_ns_ = std::min(first_start_ns_, flow.start_ns);
  instants_ += std::exchange(last_start_ns_, flow.start_ns) != flow.start_ns ? 1 : 0;
  bits_ += 8 * static_cast<double>(size);
  has_endless_ |= flow.bytes == 0;
  has_waits_ |= wait.is_for_flows;
  ++sender.sent;
  has_backlog_ |= sender.last_start_ns != flow.start_ns && flow.start_ns < sender.free_ns;
  sender.last_start_ns = flow.start_ns;
  if (!has_backlog_)
    sender.free_ns =
        std::min(std::max(sender.free_ns, flow.start_ns) + ns_to_send(flow.source_link, size), kIdealsEndNs);
  if (was_due) receiver.due_to += size;
  if (flow.done_ns != kNoEnd) receiver.finished_to += size;
  if (is_burst_) {
    last_done_ns_ = std::max(last_done_ns_, flow.done_ns);
    if (offered_ns >= from_ns_)
      last_offer_ns_ = std::max(
          last_offer_ns_, offered_ns < to_ns_ ? offered_ns + ns_to_send(flow.source_link, size) : to_ns_);
  }
  if (flow.start_ns >= to_ns_) return;
  last_done_ns_ = std::max(last_done_ns_, flow.done_ns);
  const int64_t offered = flow.is_inside() ? 0 : offered_by(flow, offered_ns);
  if (flow.bytes == 0 && flow.has_waited) receiver.spent_waiting_max += offered;
  if (was_due && flow.done_ns > from_ns_) receiver.under_way_to += size;
  if (offered_ns >= from_ns_ && flow.done_ns < to_ns_) receiver.inside_to += size;
  sender.offered_from += offered;
  nics_[flow.destination_link].offered_to += offered;
  receiver.offered_to += offered;
}

void Loads::add(const Loads& part) {
  for (size_t host = 0; host < hosts_.size(); ++host) {
    for (const auto field : {&Host::offered_to, &Host::under_way_to, &Host::inside_to, &Host::finished_to,
                             &Host::due_to, &Host::spent_waiting_max})
      hosts_[host].*field += part.hosts_[host].*field;
  }
  for (size_t link = 0; link < nics_.size(); ++link) {
    for (const auto field : {&Nic::offered_from, &Nic::offered_to})
      nics_[link].*field += part.nics_[link].*field;
  }
  last_offer_ns_ = std::max(last_offer_ns_, part.last_offer_ns_);
  last_done_ns_ = std::max(last_done_ns_, part.last_done_ns_);
  first_start_ns_ = std::min(first_start_ns_, part.first_start_ns_);
}

std::vector<int64_t> Loads::delivered_by_host() const {
  std::vector<int64_t> delivered(hosts_.size());
  if (record_.results.has("loads.csv")) {
    std::ranges::transform(record_.rules.read_loads(record_), delivered.begin(), &LoadRow::run_goodput);
  } else {
    std::ranges::transform(record_.hosts, delivered.begin(), &HostRow::payload_delivered);
  }
  return delivered;
}

void Loads::check_deliveries() const {
  const std::vector<int64_t> delivered = delivered_by_host();
  for (size_t host = 0; host < hosts_.size(); ++host) {
    if (hosts_[host].finished_to <= delivered[host]) continue;
    throw BadRecord("the finished flows into h{} hold {} bytes, but it was delivered only {}", host,
                    hosts_[host].finished_to, delivered[host]);
  }
}

int64_t Loads::end_of_list_ns(const Settings& settings) const {
  if (has_endless_) return ns_rounded_up(settings.time_ps("stop").value_or(0));
  if (instants_ < 2 || has_waits()) return kNoEnd;
  const int64_t end_ns =
      last_start_ns_ + ns_rounded_up((last_start_ns_ - first_start_ns_) * 1000 / (instants_ - 1));
  double senders_bps = 0;
  for (size_t link = 0; link < nics_.size(); ++link)
    senders_bps += nics_[link].sent != 0 ? static_cast<double>(record_.links[link].rate_bps) : 0;
  return bits_ > list_load_max() * senders_bps * (static_cast<double>(end_ns - first_start_ns_) / 1e9)
             ? kNoEnd
             : end_ns;
}

bool Loads::may_lack_later_flows() const {
  const Summary& summary = record_.summary;
  return summary.status != "complete" && !is_burst_ && to_ns_ <= std::max(from_ns_, summary.virtual_ns);
}

void Loads::check_span(const Settings& settings) const {
  int64_t first_ns = first_start_ns_, to_ns = kNoEnd, end_ns = kNoEnd;
  if (const std::optional<int64_t> duration_ps = settings.time_ps("traffic.duration")) {
    const int64_t start_ns = settings.time_ps("traffic.start").value_or(0) / 1000;
    first_ns = start_of_load_ns(start_ns);
    to_ns = std::min(start_ns + ns_rounded_up(*duration_ps),
                     ns_rounded_up(settings.time_ps("stop").value_or(kNoEnd)));
    end_ns = start_ns + ns_rounded_up(*duration_ps + settings.time_ps("traffic.cool_down").value_or(0));
  } else if (instants_ == 0) {
    return;
  } else {
    to_ns = end_ns = end_of_list_ns(settings);
  }
  const int64_t from_ns = std::max(first_ns, claimed_ns(record_.summary, "measure_from_ns"));
  expect_claim(summary_, "/flows/load_from_ns", from_ns);
  expect_claim(summary_, "/flows/load_end_ns", end_ns == kNoEnd ? json() : json(end_ns));
  if (may_lack_later_flows()) to_ns = std::min(to_ns, record_.summary.virtual_ns);
  if (to_ns != kNoEnd)
    expect_claim(summary_, "/flows/offered_to_ns",
                 std::max(from_ns, std::min(to_ns, claimed_ns(record_.summary, "measure_to_ns"))));
}

json Loads::load_of(int64_t bytes, int64_t to_ns) const {
  if (to_ns <= from_ns_) return {};
  double capacity_bps = 0;
  for (size_t host = 0; host < hosts_.size(); ++host)
    capacity_bps += static_cast<double>(record_.host_rate_bps(host));
  return 8e9 * static_cast<double>(bytes) / capacity_bps / static_cast<double>(to_ns - from_ns_);
}

std::vector<int64_t> Loads::offered_by_host() const {
  const bool is_in_doubt =
      std::ranges::any_of(hosts_, &Host::spent_waiting_max) && exists(record_.folder / "loads.csv");
  const std::vector<LoadRow> rows = is_in_doubt ? record_.rules.read_loads(record_) : std::vector<LoadRow>{};
  std::vector<int64_t> offered;
  for (const Host& host : hosts_) {
    const int64_t claimed = is_in_doubt ? rows[offered.size()].offered : host.offered_to;
    offered.push_back(std::clamp(claimed, host.offered_to - host.spent_waiting_max, host.offered_to));
  }
  return offered;
}

void Loads::check_offered() const {
  const std::vector<int64_t> by_host = offered_by_host();
  const int64_t offered = std::reduce(by_host.begin(), by_host.end());
  int64_t busiest_ns = 0;
  for (size_t link = 0; link < nics_.size(); ++link)
    busiest_ns =
        std::max(busiest_ns, ns_to_send(link, std::max(nics_[link].offered_from, nics_[link].offered_to)));
  const int64_t to_ns = offered_until_ns(from_ns_ + busiest_ns);
  const bool is_known = to_ns < kIdealsEndNs;
  const int64_t shown_ns = std::min(is_known ? to_ns : kNoEnd, std::max(to_ns_, from_ns_));
  expect_claim(summary_, "/flows/offered_to_ns", shown_ns == kNoEnd ? json() : json(shown_ns));
  expect_claim(summary_, "/flows/offered_load", is_known ? load_of(offered, to_ns) : json());
}

void Loads::check_carried(const Settings& settings) const {
  const int64_t end_ns = record_.summary.due_by_ns;
  int64_t to_ns = to_ns_;
  if (is_burst_ || last_done_ns_ == kNoEnd)
    to_ns = std::min(to_ns, last_done_ns_ == kNoEnd ? end_ns : last_done_ns_);
  expect_claim(summary_, "/flows/carried_to_ns", std::max(to_ns, from_ns_));
  if (record_.summary.virtual_ns == 0 && !exists(record_.folder / "loads.csv"))
    return expect_claim(summary_, "/flows/carried_load", {});

  int64_t carried = 0, headers = 0, doubt = 0, opaque_doubt = 0, late = 0;
  const std::vector<LoadRow> rows = record_.rules.read_loads(record_);
  const std::vector<int64_t> offered = offered_by_host();
  const auto players = players_by_host(settings, rows.size());
  const bool has_pauses = std::ranges::any_of(
      items_of(settings.at("faults")), [](const YAML::Node& fault) { return fault["pause"].IsDefined(); });
  for (size_t id = 0; id < rows.size(); ++id) {
    const LoadRow& row = rows[id];
    const Host& host = hosts_[id];
    const int64_t most = std::min(row.goodput, host.under_way_to);
    if (row.is_straddled && !has_pauses)
      throw BadRecord("loads.csv says that h{} paused, but no host does", id);
    std::optional<Report> report =
        reported_in(record_, fmt::format("hosts/h{}/carried.csv", id), row.run_goodput);
    if (row.is_straddled) report.reset();
    const int64_t sure =
        std::min(std::max(host.inside_to, row.goodput + host.finished_to - row.run_goodput), most);
    // No table tells whether all the goodput was the player's, so its framing may or may not be taken off.
    if (report && report->framing && std::ranges::count(players[id], true) < 2 &&
        row.carried == std::clamp(row.goodput - *report->framing, sure, most))
      report->in_period = row.carried;
    const int64_t least = std::clamp(report.value_or(Report{}).in_period, sure, most);
    const auto by_share = host.due_to >= row.run_goodput
                              ? most
                              : static_cast<int64_t>(__int128_t{row.goodput} * host.due_to / row.run_goodput);
    const std::optional<int64_t> reported =
        report && have_all_reported(id, players[id]) ? report->carried(row) : std::nullopt;
    // No table tells the streams' part of the period's goodput, so such a figure is only held to its bounds.
    const bool is_joined =
        report && !reported && are_datagrams_reported(record_, id, players[id].size(), row.run_goodput);
    if (row.offered != offered[id] ||
        row.carried != std::clamp(reported.value_or(is_joined ? row.carried : by_share), least, most))
      throw BadRecord("loads.csv and flows.csv disagree on the bytes for h{}", id);
    carried += row.carried;
    late += row.late;
    if (report && reported && !report->is_exact(row))
      headers += std::min(most - least, row.goodput - row.carried);
    if (reported) continue;
    doubt += most - least;
    opaque_doubt += is_joined ? 0 : std::min(most - least, row.run_opaque);
    headers += std::clamp<int64_t>(row.run_goodput - host.due_to, 0, most - least);
  }
  bool all_play = true;
  for (const YAML::Node& program : items_of(settings.at("programs"))) all_play &= plays_flows(program);
  const bool is_known = (all_play ? opaque_doubt : doubt) + late <= carried / 100 && headers <= carried / 10;
  expect_claim(summary_, "/flows/carried_load", is_known ? load_of(carried, to_ns) : json());
}

std::string Loads::check(const Settings& settings, bool was_left) const {
  const Summary& summary = record_.summary;
  const int64_t by_ns =
      std::max(summary.virtual_ns, was_left ? settings.time_ps("stop").value_or(0) / 1000 : 0);
  if (summary.due_by_ns != by_ns)
    throw BadRecord("the summary counts the flows that were due by {} ns, and not by {}", summary.due_by_ns,
                    by_ns);
  check_span(settings);
  check_offered();
  check_carried(settings);
  return "loads, ";
}

}  // namespace slowlight::verify
