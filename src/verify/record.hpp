// The small parts of an output folder, read whole: the summary, the links, the hosts and their loads.
#pragma once

#include <algorithm>
#include <cstdint>
#include <nlohmann/json.hpp>
#include <optional>
#include <span>
#include <string>
#include <unordered_map>
#include <vector>

#include "base/file.hpp"
#include "verify/result_list.hpp"
#include "verify/rules.hpp"

namespace slowlight::verify {

struct Count {
  int64_t packets = 0;
  uint64_t checksum = 0;
  bool operator==(const Count&) const = default;
};

struct LinkRow {
  uint32_t from = 0;  // as Record::nodes numbers them
  uint32_t to = 0;
  int64_t rate_bps = 0;
  int64_t latency_ps = 0;
  int64_t delay_ps = 0;     // of the switch that sends on it
  bool has_faults = false;  // so that it may be slower than its rate, or lose packets
  Count sent;
  Count received;
  Count on_wire;
};

struct HostRow {
  int64_t sent = 0;
  int64_t delivered = 0;
  int64_t bytes_delivered = 0;

  int64_t payload_delivered() const { return bytes_delivered - 20 * delivered; }  // without IP's headers
};

struct Summary {
  nlohmann::json json;  // all of it
  std::string status;
  std::string digest;
  std::string sync;
  int64_t virtual_ns = 0;
  int64_t due_by_ns = 0;  // a flow that was to begin later says nothing
  int64_t skew_bound_ns = 0;
  int64_t files = 0;
  int64_t sent = 0;
  int64_t delivered = 0;
  int64_t dropped = 0;
  int64_t in_flight = 0;
  bool traces_all = false;  // packets, between the two times below
  int64_t trace_from_ps = 0;
  int64_t trace_to_ps = 0;
};

// The most that a link carries in that time, with framing.
constexpr int64_t bytes_in(int64_t rate_bps, int64_t time_ps) {
  return static_cast<int64_t>(__int128_t{rate_bps} * time_ps / 8'000'000'000'000);
}

constexpr int64_t serialization_ps(int64_t ip_bytes, int64_t rate_bps) {
  const __int128_t bit_picoseconds = __int128_t{std::max<int64_t>(ip_bytes, 46) + 38} * 8 * 1'000'000'000'000;
  return static_cast<int64_t>(bit_picoseconds / rate_bps) + (bit_picoseconds % rate_bps != 0 ? 1 : 0);
}

// Throws InputError if `folder` holds no ended run, and BadRecord if the file is malformed.
Summary read_summary(const Path& folder);

struct Record {
  // Throws likewise.
  Record(const Path& folder, const Rules& rules);

  bool is_host(uint32_t node) const { return node < hosts.size(); }

  // A host's links come in the order of its NICs.
  std::span<const LinkRow> links_of(size_t host) const { return {&links[host * host_nics], host_nics}; }
  int64_t host_rate_bps(size_t host) const;    // of them all
  int64_t host_latency_ps(size_t host) const;  // the least

  // By node: 0 for a host, 1 for a switch with hosts, 2 for any other next to one, and 3 for the rest.
  std::vector<size_t> tiers() const;

  // The manual's id of a packet, from a table's `src` and `seq`. Nothing if it was never sent.
  std::optional<uint64_t> packet_id(uint64_t source, int64_t seq) const {
    if (source >= messages.size() || seq < first_seq ||
        seq - first_seq >= (is_host(source) ? hosts[source].sent : messages[source].sent))
      return std::nullopt;
    return source << 32 | (seq & UINT32_MAX);
  }

  // The run's end is known to the nanosecond: it lies in [end_ps(), end_ps() + 1000).
  int64_t end_ps() const { return summary.virtual_ns * 1000; }

  Path folder;
  ResultList results{folder};
  const Rules& rules;
  Summary summary;
  int64_t first_seq = 0;  // the number of each host's first packet
  size_t host_nics = 1;
  int64_t internal_rate_bps = 0;  // if there are several
  std::vector<HostRow> hosts;
  std::vector<HostRow> messages;  // by node: those that a switch's own code has sent, and been delivered
  std::vector<LinkRow> links;
  std::vector<std::string> node_names;              // the hosts first
  std::unordered_map<std::string, uint32_t> nodes;  // by name
};

inline constexpr int64_t kNoEnd = INT64_MAX;

// A time among the summary's `flows`. kNoEnd for null.
int64_t claimed_ns(const Summary& summary, const char* key);

}  // namespace slowlight::verify
