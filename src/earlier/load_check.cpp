#include "earlier/load_check.hpp"

#include <algorithm>
#include <sstream>

#include "verify/claims.hpp"

namespace slowlight::earlier {

using verify::expect_claim;
using verify::kNoEnd;

namespace {

std::vector<verify::LoadRow> read_load_rows(const verify::Record& record, bool tells_of_run) {
  std::vector<verify::LoadRow> rows;
  TableReader row(record.folder / "loads.csv",
                  tells_of_run
                      ? "host,offered_bytes,goodput_bytes,carried_bytes,run_goodput_bytes,run_opaque_bytes"
                      : "host,offered_bytes,goodput_bytes,carried_bytes");
  while (row.next()) {
    row.expect(row.integer(0) == std::ssize(rows), "host {} should come next", rows.size());
    rows.push_back({row.integer(1), row.integer(2), row.integer(3), tells_of_run ? row.integer(4) : 0,
                    tells_of_run ? row.integer(5) : 0});
  }
  row.expect(rows.size() == record.hosts.size(), "the run has {} hosts", record.hosts.size());
  return rows;
}

}  // namespace

std::vector<verify::LoadRow> read_model_14_loads(const verify::Record& record) {
  return read_load_rows(record, true);
}
std::vector<verify::LoadRow> read_model_2_loads(const verify::Record& record) {
  return read_load_rows(record, false);
}

LoadCheck::LoadCheck(const verify::Record& own, uint32_t model)
    : Model7LoadCheck(own),
      model_(model),
      is_open_(model <= 2 ? to_ns() == kNoEnd : is_burst()),
      sums_(record.hosts.size()) {}

void LoadCheck::take(const verify::FlowRow& flow, const verify::Wait& wait, bool was_due) {
  const verify::Wait counted = wait.is_in_job ? wait : verify::Wait::none(flow);
  Model7LoadCheck::take(flow, wait, was_due);
  Sums &sender = sums_[flow.source], &receiver = sums_[flow.destination];
  const int64_t size = flow.bytes != 0 ? flow.bytes : int64_t{1} << 40;
  if (was_due) receiver.due_to += size;
  if (was_due) sender.due_from += size;
  if (flow.done_ns != kNoEnd) receiver.finished_to += size;
  if (flow.start_ns < to_ns() || (is_open_ && model_ > 2))
    last_done_ns_ = std::max(last_done_ns_, flow.done_ns);
  if (flow.start_ns >= to_ns()) return;
  has_warm_up_ |= flow.start_ns < from_ns();
  const int64_t offered_ns = counted.earliest_ns, offered = offered_by(flow, offered_ns);
  if (was_due && flow.done_ns > from_ns()) receiver.under_way_to += size;
  if (offered_ns >= from_ns() && flow.done_ns < to_ns()) receiver.inside_to += size;
  const bool is_cut =
      offered != 0 && to_ns() != kNoEnd && offered_ns + ns_to_send(flow.source, offered) > to_ns();
  sender.sendable += is_cut ? verify::bytes_in(record.links[flow.source].rate_bps,
                                               std::max<int64_t>(to_ns() - offered_ns, 0) * 1000)
                            : offered;
}

void LoadCheck::add(const verify::Loads& part) {
  Loads::add(part);
  const auto& other = dynamic_cast<const LoadCheck&>(part);
  for (size_t host = 0; host < sums_.size(); ++host) {
    for (const auto field : {&Sums::sendable, &Sums::under_way_to, &Sums::inside_to, &Sums::finished_to,
                             &Sums::due_to, &Sums::due_from})
      sums_[host].*field += other.sums_[host].*field;
  }
  last_done_ns_ = std::max(last_done_ns_, other.last_done_ns_);
  has_warm_up_ |= other.has_warm_up_;
}

std::vector<int64_t> LoadCheck::delivered_by_host() const {
  if (model_ > 2) return Loads::delivered_by_host();
  std::vector<int64_t> delivered(sums_.size());
  std::ranges::transform(record.hosts, delivered.begin(), &verify::HostRow::payload_delivered);
  return delivered;
}

int64_t LoadCheck::doubt_that_counts(const Doubts& doubts, const verify::Settings& settings) const {
  const int64_t of_losses = std::min(doubts.opaque, record.summary.dropped * 1'000'000);
  if (model_ <= 2) return of_losses;
  bool keeps_order = true, all_play = true, may_time_out = false;
  for (const std::string tier : {"", "tor.", "aggregation.", "core."})
    keeps_order &= settings.choice("switch." + tier + "routing").value_or("ecmp") == "ecmp";
  for (const YAML::Node& program : verify::items_of(settings.at("programs"))) {
    all_play &= YAML::Dump(program).find("{flows}") != std::string::npos;
    const YAML::Node run = program["run"];
    auto name = (run.IsSequence() ? run[0] : run).as<std::string>();
    if (!run.IsSequence()) std::istringstream(name) >> name;
    if (name.starts_with('{') && name.ends_with('}'))
      name = settings.text("vars." + name.substr(1, name.size() - 2)).value_or(name);
    may_time_out |= name != "transport" && name != "ndp" && name != "hpcc" && name != "tcp";
  }
  const int64_t repeats = keeps_order && !may_time_out ? of_losses : doubts.opaque;
  return std::max(all_play ? repeats : doubts.unexplained, std::abs(doubts.moved_by_answers));
}

void LoadCheck::check_carried(const verify::Settings& settings) const {
  const verify::Summary& summary = record.summary;
  int64_t until_ns = to_ns();
  if (is_open_ || last_done_ns_ == kNoEnd) {
    const bool is_to_the_end = last_done_ns_ == kNoEnd || (has_warm_up_ && model_ <= 2);
    until_ns = std::min(until_ns, is_to_the_end ? summary.due_by_ns : last_done_ns_);
  }
  expect_claim(summary.json, "/flows/carried_to_ns", std::max(until_ns, from_ns()));
  if ((model_ == 1 || summary.virtual_ns == 0) && !exists(record.folder / "loads.csv"))
    return expect_claim(summary.json, "/flows/carried_load", {});

  int64_t carried = 0;
  Doubts doubts;
  const std::vector<verify::LoadRow> rows = record.rules.read_loads(record);
  const std::vector<int64_t> offered = offered_by_host();
  for (size_t id = 0; id < rows.size(); ++id) {
    const verify::LoadRow& row = rows[id];
    const Sums& host = sums_[id];
    const int64_t most = std::min(row.goodput, host.under_way_to), least = std::min(host.inside_to, most);
    const auto of_flows = host.due_to >= row.run_goodput
                              ? most
                              : static_cast<int64_t>(__int128_t{row.goodput} * host.due_to / row.run_goodput);
    if (row.offered != offered[id] || row.carried != std::clamp(of_flows, least, most))
      throw BadRecord("loads.csv and flows.csv disagree on the bytes for h{}", id);
    carried += row.carried;
    if (const __int128_t extra = row.run_goodput - host.due_to; extra > 0 && host.due_from > 0) {
      const auto answers =
          static_cast<int64_t>(extra * std::min(host.sendable, host.due_from) / host.due_from);
      doubts.moved_by_answers += std::clamp(row.goodput - answers, least, most) - row.carried;
    }
    const int64_t unexplained = std::clamp<int64_t>(row.run_goodput - host.finished_to, 0, most - least);
    doubts.unexplained += unexplained;
    doubts.opaque += std::min(unexplained, row.run_opaque);
  }
  const bool is_known = doubt_that_counts(doubts, settings) <= carried / 10;
  expect_claim(summary.json, "/flows/carried_load", is_known ? load_of(carried, until_ns) : nlohmann::json());
}

}  // namespace slowlight::earlier
