// Tells the user of hosts that poll: how much real time that costs, or how much virtual time
// host.poll_backoff added to spare it.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "experiment/host_settings.hpp"
#include "results/records.hpp"

namespace slowlight {

// A host's totals since time zero, in Segment::measurements. Left out while they are of no consequence.
struct PollingRecord {
  static constexpr const char* kKind = "polling";

  uint64_t host = 0;
  uint64_t calls = 0;  // fruitless, and in long spells of such
  Duration added;      // by host.poll_backoff

  // For a host that has sent and received so many packets, each of which costs as much as some tens of calls.
  bool matters(uint64_t packets) const { return added != Duration{} || calls > 1000 + 50 * packets; }
};

class PollingWatch {
 public:
  explicit PollingWatch(const HostSettings& settings) : settings_(settings) {}

  void add_epoch(const Segment& epoch, double wall_s);
  std::optional<std::string> warning() const;

  // For the terminal alone, since it goes by wall time too: a loop that computes between its calls is slow
  // long before it has made enough of them for the warning.
  std::optional<std::string> notice() const;

  // By host.
  const std::map<uint64_t, PollingRecord>& hosts() const { return hosts_; }

 private:
  bool is_any(bool (contract::CpuSettings::*property)() const) const;
  const char* last_advice() const;

  const HostSettings& settings_;
  std::map<uint64_t, PollingRecord> hosts_;
  uint64_t calls_ = 0;         // of them all
  double polling_wall_s_ = 0;  // of the last epochs, while some host did little else
};

}  // namespace slowlight
