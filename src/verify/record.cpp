#include "verify/record.hpp"

#include "base/table_reader.hpp"
#include "verify/claims.hpp"
#include "verify/settings.hpp"

namespace slowlight::verify {
namespace {

int64_t read_first_seq(const Path& folder) try {
  const YAML::Node first = Settings(folder).at("host.first_seq");
  return first.IsNull() ? 0 : quantity(first);
} catch (const std::exception&) {  // The checks that need more of that file say what is wrong with it.
  return 0;
}

}  // namespace

Summary read_summary(const Path& folder) try {
  if (!exists(folder / "summary.json")) {
    throw InputError("{} has no summary.json. Give the output folder of a run.", folder.string());
  }
  const auto json = nlohmann::json::parse(read_file(folder / "summary.json"));
  if (json.at("format") != 1)
    throw InputError("{} was written by a later release. Use that one.", folder.string());
  if (json.at("status") == "running") {
    throw InputError("the run in {0} has not ended. Wait for it, or continue it: slowlight resume {0}",
                     folder.string());
  }
  const auto& packets = json.at("packets");
  const auto& trace = json.at("trace");
  return {.json = json,
          .status = json.at("status"),
          .digest = json.at("digest"),
          .sync = json.at("sync"),
          .virtual_ns = json.at("virtual_ns"),
          .due_by_ns = json.contains("/flows/due_by_ns"_json_pointer) ? json["flows"]["due_by_ns"]
                                                                      : json["virtual_ns"],
          .skew_bound_ns = json.at("skew_bound_ns"),
          .files = json.at("files"),
          .sent = packets.at("sent"),
          .delivered = packets.at("delivered"),
          .dropped = packets.at("dropped"),
          .in_flight = packets.at("in_flight"),
          .traces_all = trace.at("packets") == "all",
          .trace_from_ps = trace.at("from_ps"),
          .trace_to_ps = trace.at("to_ps").is_null() ? INT64_MAX : trace.at("to_ps").get<int64_t>()};
} catch (const nlohmann::json::exception& error) {
  throw BadRecord("summary.json: {}", error.what());
}

Summary Rules::summary_of(const Path& folder) const { return read_summary(folder); }

void Rules::expect(const Record& record, const std::string& key, const nlohmann::json& found) const {
  expect_claim(record.summary.json, key, found);
}

Record::Record(const Path& folder, const Rules& rules)
    : folder(folder), rules(rules), summary(rules.summary_of(folder)), first_seq(read_first_seq(folder)) {
  const auto node_named = [&](std::string_view name) {
    const auto [entry, is_new] = nodes.emplace(name, nodes.size());
    if (is_new) node_names.emplace_back(name);
    return entry->second;
  };
  for (TableReader row(folder / "hosts.csv", "host,sent,delivered,bytes_delivered"); row.next();) {
    row.expect(row.integer(0) == std::ssize(hosts), "host {} should come next", hosts.size());
    node_named(fmt::format("h{}", hosts.size()));
    hosts.push_back({row.integer(1), row.integer(2), row.integer(3)});
  }
  TableReader row(folder / "links.csv.zst",
                  "link,from,to,rate_bps,latency_ps,delay_ps,faults,"
                  "sent,sent_checksum,received,received_checksum,on_wire,on_wire_checksum");
  // Links are listed by their senders, which so get the numbers that the trace gives them.
  for (TableReader link(folder / "links.csv.zst", "link,from"); link.next();) node_named(link.text(1));
  while (row.next()) {
    row.expect(row.integer(0) == std::ssize(links), "link {} should come next", links.size());
    row.expect(row.integer(3) > 0, "the link has no rate");
    links.push_back({.from = node_named(row.text(1)),
                     .to = node_named(row.text(2)),
                     .rate_bps = row.integer(3),
                     .latency_ps = row.integer(4),
                     .delay_ps = row.integer(5),
                     .has_faults = row.integer(6) != 0,
                     .sent = {row.integer(7), row.hex(8)},
                     .received = {row.integer(9), row.hex(10)},
                     .on_wire = {row.integer(11), row.hex(12)}});
  }
  messages.resize(nodes.size());
  if (results.has("switch-messages.csv")) {
    for (TableReader own(folder / "switch-messages.csv", "switch,node,sent,received"); own.next();) {
      const uint64_t node = own.integer(1);
      own.expect(node < nodes.size() && !is_host(node) && node_names[node] == own.text(0),
                 "there is no such switch");
      messages[node] = {own.integer(2), own.integer(3)};
    }
  }
  while (host_nics < links.size() && links[host_nics].from == 0) ++host_nics;
  for (size_t link = 0; link < hosts.size() * host_nics; ++link)
    row.expect(link < links.size() && links[link].from == link / host_nics, "link {} should be that of h{}",
               link, link / host_nics);
  if (host_nics > 1) internal_rate_bps = quantity(Settings(folder).at("host.internal_rate"));
}

int64_t Record::host_rate_bps(size_t host) const {
  int64_t sum = 0;
  for (const LinkRow& link : links_of(host)) sum += link.rate_bps;
  return sum;
}

int64_t Record::host_latency_ps(size_t host) const {
  return std::ranges::min_element(links_of(host), {}, &LinkRow::latency_ps)->latency_ps;
}

std::vector<size_t> Record::tiers() const {
  std::vector<size_t> tiers(nodes.size(), 3);
  std::fill_n(tiers.begin(), hosts.size(), 0);
  for (const size_t below : {0, 1}) {
    for (const LinkRow& link : links) {
      if (tiers[link.from] == below) tiers[link.to] = std::min(tiers[link.to], below + 1);
    }
  }
  return tiers;
}

int64_t claimed_ns(const Summary& summary, const char* key) {
  const nlohmann::json value = summary.json.at("flows").value(key, nlohmann::json());
  return value.is_null() ? kNoEnd : value.get<int64_t>();
}

}  // namespace slowlight::verify
