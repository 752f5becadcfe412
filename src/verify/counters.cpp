// The summary's `counters` are the totals of counters.csv, whose rows must fit the links, the drops, the
// measured ports and what the programs wrote.
#include <array>
#include <map>
#include <sstream>

#include "base/side_by_side.hpp"
#include "verify/checks.hpp"
#include "verify/claims.hpp"

namespace slowlight::verify {
namespace {

enum Counter : size_t {
  kMarks,
  kTrims,
  kPauses,
  kPausedNs,
  kRetransmissions,
  kOutOfOrder,
  kCallNs,
  kPollingNs,
  kSaturatedNs,
  kFirstDrops,
  kFirstPeak = kFirstDrops + DropLog::kReasons.size(),
  kCounters = kFirstPeak + 8
};

using CounterRow = std::array<int64_t, kCounters>;

std::vector<std::string> names_of_counters() {
  std::vector<std::string> names = {"marks",        "trims",   "pauses",     "paused_ns",   "retransmissions",
                                    "out_of_order", "call_ns", "polling_ns", "saturated_ns"};
  for (const std::string_view reason : DropLog::kReasons) names.push_back(fmt::format("drops_{}", reason));
  while (names.size() < kCounters)
    names.push_back(fmt::format("peak_queue_bytes_{}", names.size() - kFirstPeak));
  return names;
}

// What other tables show of a node.
struct NodeEvidence {
  std::array<int64_t, kCallNs> least{};
  int64_t queue_bytes = 0, ports = 0, received = 0;
};

uint32_t node_named(const Record& record, std::string_view name) {
  const auto found = record.nodes.find(std::string(name));
  if (found == record.nodes.end()) throw BadRecord("{} has counters, but no link", name);
  return found->second;
}

std::vector<NodeEvidence> evidence_of_network(const Record& record) {
  std::vector<NodeEvidence> nodes(record.node_names.size());
  for (const LinkRow& link : record.links) {
    ++nodes[link.from].ports;
    nodes[link.to].received += link.received.packets;
  }
  const auto owner_of = [&](std::string_view port) -> auto& {
    return nodes[node_named(record, port.substr(0, port.find('>')))];
  };
  if (const Path file = record.folder / "marks.csv"; record.results.has("marks.csv")) {
    for (TableReader row(file, "port,marks,trims"); row.next();) {
      owner_of(row.text(0)).least[kMarks] += row.integer(1);
      owner_of(row.text(0)).least[kTrims] += row.integer(2);
    }
  }
  return nodes;
}

std::map<std::string, uint64_t> counted_by_programs(const Record& record, uint64_t host) {
  std::map<std::string, uint64_t> sums;
  const std::string table = fmt::format("hosts/h{}/program_counters.csv", host);
  if (!record.results.has(table)) return sums;
  std::ifstream file(record.folder / table);
  for (std::string line, name; std::getline(file, line);) {
    std::ranges::replace_if(
        line, [](unsigned char c) { return c == ',' || c == '"' || c > 127; }, ' ');
    if (uint64_t value = 0; std::istringstream(line) >> name >> value) sums[name] += value;
  }
  return sums;
}

void check_program_counters(const Record& record, std::vector<NodeEvidence>& nodes) {
  const auto table = [&] { return TableReader(record.folder / "program_counters.csv", "host,name,value"); };
  std::vector<uint64_t> listed;
  for (TableReader row = table(); row.next();) {
    const uint64_t host = row.integer(0);
    row.expect(host < record.hosts.size(), "there is no such host");
    if (listed.empty() || listed.back() != host) listed.push_back(host);
  }
  std::vector<std::map<std::string, uint64_t>> counted(listed.size());
  side_by_side(listed.size(),
               [&](size_t place) { counted[place] = counted_by_programs(record, listed[place]); });
  std::map<std::string, uint64_t> totals;
  size_t place = 0;
  for (TableReader row = table(); row.next();) {
    const uint64_t host = row.integer(0), value = row.integer(2);
    if (host != listed.at(place)) ++place;
    auto& own = counted.at(place);
    const std::string name(row.text(1));
    row.expect(own[name] == value, "the host's own file gives {}", own[name]);
    totals[name] += value;
    if (name == "retransmissions") nodes.at(host).least[kRetransmissions] = row.integer(2);
    if (name == "out_of_order") nodes.at(host).least[kOutOfOrder] = row.integer(2);
  }
  expect_claim(record.summary.json, "/counters/programs", totals);
}

void check_counter_bounds(const TableReader& row, const CounterRow& own, const NodeEvidence& node,
                          int64_t run_ns) {
  row.expect(std::max({own[kMarks], own[kTrims]}) <= node.received,
             "it marks or trims more packets than it got");
  row.expect(own[kPausedNs] <= __int128_t{std::min(own[kPauses], node.ports)} * (run_ns + 1),
             "it is paused for longer than its pauses could last");
  row.expect(own[kCallNs] <= run_ns && own[kPollingNs] <= own[kCallNs] - own[kSaturatedNs],
             "its times in calls do not fit each other, or the run");
}

}  // namespace

void Rules::check_counters(const Record& record, DropLog& drops) const {
  const std::vector<std::string> names = names_of_counters();
  const Summary& summary = record.summary;
  std::vector<NodeEvidence> nodes = evidence_of_network(record);
  check_program_counters(record, nodes);
  std::array<__uint128_t, kCounters> totals{};
  std::array<bool, kCounters> is_unknown{};
  int64_t call_ns_max = 0;
  for (TableReader row(record.folder / "counters.csv", fmt::format("node,nic,{}", fmt::join(names, ",")));
       row.next();) {
    const uint32_t node = node_named(record, row.text(0));
    const bool is_nic = !row.text(1).empty();
    const uint64_t nic = is_nic ? row.integer(1) : 0;
    row.expect(nic < record.host_nics, "there is no such NIC");
    const bool can_drop = is_nic || !record.is_host(node) || record.host_nics == 1;
    CounterRow own{};
    for (size_t i = 0; i < own.size(); ++i) {
      if (i >= kRetransmissions && i < kFirstDrops && row.text(2 + i).empty()) {
        is_unknown[i] = true;
        continue;
      }
      own[i] = row.integer(2 + i);
      totals[i] = i < kFirstPeak ? totals[i] + own[i] : std::max<__uint128_t>(totals[i], own[i]);
      row.expect(own[i] >= (i < kCallNs && !is_nic ? nodes[node].least[i] : 0),
                 "it has fewer {} than its ports or programs had", names[i]);
    }
    check_counter_bounds(row, own, nodes[node], summary.virtual_ns);
    for (size_t i = kFirstDrops;
         const int64_t logged : drops.totals().by_reason[node * record.host_nics + nic]) {
      row.expect(own[i] == (can_drop ? logged : 0), "its {} are not those of the drop log", names[i]);
      ++i;
    }
    call_ns_max = std::max(call_ns_max, own[kCallNs]);
  }
  for (size_t i = 0; i < totals.size(); ++i) {
    const nlohmann::json total = totals[i] > UINT64_MAX ? nlohmann::json(static_cast<double>(totals[i]))
                                                        : nlohmann::json(static_cast<uint64_t>(totals[i]));
    expect_claim(summary.json, "/counters/" + names[i], is_unknown[i] ? nullptr : total);
  }
  expect_claim(
      summary.json, "/counters/call_share_max",
      is_unknown[kCallNs] || summary.virtual_ns == 0
          ? nullptr
          : nlohmann::json(static_cast<double>(call_ns_max) / static_cast<double>(summary.virtual_ns)));
}

}  // namespace slowlight::verify
