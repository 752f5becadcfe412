#include "results/counters.hpp"

#include <nlohmann/json.hpp>

#include "base/error.hpp"
#include "results/table_file.hpp"

namespace slowlight {
namespace {

constexpr size_t kPeakColumns = QueuePeaks::ByPriority().size();

// The times of thousands of ports or hosts over weeks are too much for a whole number of JSON's.
nlohmann::ordered_json json_of(__uint128_t total) {
  if (total > UINT64_MAX) return static_cast<double>(total);
  return static_cast<uint64_t>(total);
}

}  // namespace

const std::vector<std::string>& counter_names() {
  static const auto names = [] {
    std::vector<std::string> all = {"marks",        "trims",   "pauses",     "paused_ns",   "retransmissions",
                                    "out_of_order", "call_ns", "polling_ns", "saturated_ns"};
    for (size_t reason = 0; reason < kDropReasons; ++reason)
      all.push_back(fmt::format("drops_{}", name_of(static_cast<DropReason>(reason))));
    for (size_t priority = 0; priority < kPeakColumns; ++priority)
      all.push_back(fmt::format("peak_queue_bytes_{}", priority));
    return all;
  }();
  return names;
}

Counters::Counters(const OutputContext& context)
    : context_(context),
      rows_(context.node_names.size() +
            (context.topology.host_nics() > 1 ? size_t{context.topology.first_switch_port()} : 0)),
      hosts_(context.topology.hosts()) {}

size_t Counters::place_of(uint64_t node) const {
  if (node >= context_.node_names.size()) throw Error("a segment counts for an unknown switch or host");
  return node;
}

size_t Counters::place_of(uint64_t node, uint32_t nic) const {
  const uint32_t nics = context_.topology.host_nics();
  if (node >= hosts_.size() || nics == 1) return place_of(node);
  if (nic >= nics) throw Error("a segment counts for an unknown NIC");
  return context_.node_names.size() + node * nics + nic;
}

void Counters::add_epoch(const CommittedEpoch& epoch) {
  for (const NodeCounts& counts : measurements_of<NodeCounts>(epoch.records))
    rows_[place_of(counts.node, counts.nic)].counts.add(counts);
  for (const HostCounts& counts : measurements_of<HostCounts>(epoch.records)) {
    if (counts.host >= hosts_.size()) throw Error("a segment counts for an unknown host");
    hosts_[counts.host] = counts;
  }
  for (const auto& [host, time] : measurements_of<PressedHost>(epoch.records)) {
    if (host >= hosts_.size()) throw Error("a segment counts for an unknown host");
    pressed_[host] = time;
  }
  for (const auto& [host, when] : measurements_of<StrainedHost>(epoch.records)) strains_[host] = when;
  for (const auto& [host, nic, counts] : measurements_of<RdmaCounts>(epoch.records))
    rows_[place_of(host, nic)].rdma = counts;
  for (const auto& [node, bytes] : measurements_of<QueuePeaks>(epoch.records)) {
    QueuePeaks::ByPriority& peaks = rows_[place_of(node)].peaks;
    for (size_t priority = 0; priority < peaks.size(); ++priority)
      peaks[priority] = std::max(peaks[priority], bytes[priority]);
  }
  for (const Drop& drop : epoch.records.drops)
    ++rows_[place_of(drop.node, index_of(drop.destination))].drops.at(static_cast<size_t>(drop.reason));
  end_ = epoch.records.end;
}

// A sum that left out one program's share would be a wrong number.
std::optional<uint64_t> Counters::with_programs(HostId host, std::string_view name, uint64_t of_stack) const {
  const auto [sum, rows] = programs_ ? programs_->of(host, name) : ProgramCounters::Count{};
  if (hosts_[host].has_sent_datagram != 0 && (!programs_ || rows < programs_->owing(host)))
    return std::nullopt;
  return of_stack + sum;
}

void Counters::fill(size_t place, Cells& cells) const {
  const auto& [counts, rdma, drops, peaks] = rows_[place];
  cells = {counts.marks, counts.trims, counts.pauses, counts.paused_ps_by(end_) / 1000};
  if (place < hosts_.size()) {
    const HostCounts& host = hosts_[place];
    const HostId id(place);
    cells.push_back(with_programs(id, "retransmissions", host.tcp.retransmissions + rdma.retransmissions));
    cells.push_back(with_programs(id, "out_of_order", host.tcp.out_of_order + rdma.out_of_order));
    const auto& [working, polling, saturated] = host.calls;
    for (const Duration time : {working + polling, polling, saturated})
      cells.push_back(host.has_call_times != 0 ? std::optional<uint64_t>(to_ns(time)) : std::nullopt);
  } else {
    cells.insert(cells.end(), {rdma.retransmissions, rdma.out_of_order, 0, 0, 0});
  }
  cells.insert(cells.end(), drops.begin(), drops.end());
  cells.insert(cells.end(), peaks.begin(), peaks.end());
}

void Counters::finish(VirtualTime /*end*/) {
  programs_.emplace(context_);
  TableFile table(context_.files, kCounterTableName,
                  fmt::format("node,nic,{}", fmt::join(counter_names(), ",")));
  Cells cells;
  const auto add_row = [&](size_t node, const std::string& nic, size_t place) {
    fill(place, cells);
    std::string text;
    for (const auto& cell : cells) (text += ',') += cell ? fmt::to_string(*cell) : "";
    table.add_row("{},{}{}\n", context_.node_names[node], nic, text);
  };
  const uint32_t nics = context_.topology.host_nics();
  for (size_t node = 0; node < context_.node_names.size(); ++node) {
    add_row(node, "", node);
    for (uint32_t nic = 0; node < hosts_.size() && nics > 1 && nic < nics; ++nic)
      add_row(node, std::to_string(nic), place_of(node, nic));
  }
  table.flush();
}

void Counters::describe(nlohmann::ordered_json& summary) const {
  Cells totals(counter_names().size(), 0), cells;
  for (size_t place = 0; place < rows_.size(); ++place) {
    fill(place, cells);
    for (size_t i = 0; i < totals.size(); ++i) {
      auto& total = totals[i];
      if (const auto cell = cells[i]; total && cell) {
        total = i < totals.size() - kPeakColumns ? *total + *cell : std::max(*total, *cell);
      } else {
        total.reset();
      }
    }
  }
  auto& all = summary["counters"];
  for (size_t i = 0; const auto& total : totals)
    all[counter_names()[i++]] = total ? json_of(*total) : nullptr;
  int64_t call_ns_max = 0;
  for (const HostCounts& host : hosts_)
    call_ns_max = std::max<int64_t>(call_ns_max, to_ns(host.calls.working + host.calls.polling));
  all["call_share_max"] = nullptr;
  if (!all["call_ns"].is_null() && to_ns(end_) != 0)
    all["call_share_max"] = static_cast<double>(call_ns_max) / static_cast<double>(to_ns(end_));
  all["programs"] = nlohmann::ordered_json::object();
  if (!programs_) return;
  for (const auto& [name, count] : programs_->totals()) all["programs"][name] = count.sum;
}

std::optional<std::string> Counters::warning() const {
  return programs_ ? programs_->warning() : std::nullopt;
}

// Zero unless that matters. After an overflow even a little does, since timeouts may fill the rest. Calls
// that are about as slow as the link seldom saturate a host, but lengthen the round trip of each window.
double Counters::share_held_back(HostId host, const HostFlows& flows) const {
  if (flows.time == 0ns) return 0;
  const std::chrono::duration<double> time = flows.time;
  const contract::CallTimes& calls = hosts_[host].calls;
  bool has_overflowed = false;
  for (uint32_t nic = 0; nic < context_.topology.host_nics(); ++nic)
    has_overflowed |= rows_[place_of(host, nic)].drops[static_cast<size_t>(DropReason::kSocketFull)] != 0;
  const auto strain = strains_.find(host);
  const Duration most = strain == strains_.end() || flows.from == kNever
                            ? flows.time
                            : strain->second.length_within({flows.from, flows.until});
  const double saturated = std::min(std::min(calls.saturated, most) / time, 1.0);
  if (saturated >= 0.1 || (has_overflowed && saturated > 0)) return saturated;

  constexpr Duration kQuietEnd = 100us;  // a run goes on so long after its last flow
  const Duration without_flows = std::max(end_ - kQuietEnd, flows.until) - kTimeZero - flows.time;
  const double working_min =
      std::min(std::max(calls.working - without_flows, std::min(pressed_[host], most)) / time, 1.0);
  const double link_use = 8 * static_cast<double>(std::max(flows.bytes_sent, flows.bytes_received)) /
                          time.count() /
                          static_cast<double>(context_.topology.uplink(nic_of(host)).rate.bits_per_second);
  return working_min >= 2.0 / 3 && link_use > 0 && link_use < 0.85 ? working_min : 0;
}

std::optional<std::string> Counters::blame_calls(std::span<const HostFlows> flows) const {
  size_t count = 0, worst = 0;
  double worst_share = 0;
  for (size_t host = 0; host < hosts_.size(); ++host) {
    const double share =
        share_held_back(HostId(host), flows.empty() ? HostFlows{end_ - kTimeZero} : flows[host]);
    if (share == 0) continue;
    ++count;
    if (share > worst_share) std::tie(worst, worst_share) = std::pair(host, share);
  }
  if (count == 0 || !programs_) return std::nullopt;
  const bool is_counted = context_.experiment.host.of(HostId(worst)).cpu.is_counted();
  return fmt::format(
      "The {} limited {} {}: h{}'s programs could not keep up with their packets for {:.0f}% of {}. {}",
      is_counted ? "CPU" : "cost of calls", count, count == 1 ? "host" : "hosts", worst,
      std::ceil(worst_share * 100), flows.empty() ? "the run" : "the time that it had flows",
      is_counted
          ? "So these results measure the hosts, and not the network alone. If you want the network's, "
            "lower the hosts' costs or set host.cpu to free."
          : "Move more packets in each call, or lower host.call_cost or host.packet_cost.");
}

}  // namespace slowlight
