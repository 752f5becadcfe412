#include "results/polling.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "experiment/units.hpp"
#include "results/measurements.hpp"

namespace slowlight {
namespace {

// A few tenths of a second of CPU time. The count decides, and not a clock, so every run says the same.
constexpr uint64_t kSlowCalls = 10'000'000;

constexpr double kSlowWallSeconds = 5;
constexpr Duration kCountedCallSpacingMax = 2us;

constexpr size_t kNamedHostsMax = 8;

// "h3 (2ms), h0 (1ms) and 7 more": the hosts with the most of `field` first, and without those that have
// none.
template <class Amount>
std::string name_hosts(const std::map<uint64_t, PollingRecord>& hosts, Amount PollingRecord::*field,
                       auto format) {
  std::vector<PollingRecord> records;
  for (const auto& [host, record] : hosts) {
    if (record.*field != Amount{}) records.push_back(record);
  }
  std::ranges::stable_sort(records, std::greater{}, field);
  std::vector<std::string> names;
  for (size_t i = 0; i < std::min(records.size(), kNamedHostsMax); ++i)
    names.push_back(fmt::format("h{} ({})", records[i].host, format(records[i].*field)));
  const size_t more = records.size() - names.size();
  return fmt::format("{}{}", fmt::join(names, ", "), more == 0 ? "" : fmt::format(" and {} more", more));
}

std::string in_whole_nanoseconds(Duration time) {
  return format_duration(std::chrono::ceil<std::chrono::nanoseconds>(time));
}

}  // namespace

void PollingWatch::add_epoch(const Segment& epoch, double wall_s) {
  auto before = std::exchange(hosts_, {});
  for (const PollingRecord& record : measurements_of<PollingRecord>(epoch)) hosts_[record.host] = record;
  calls_ = 0;
  bool is_polling = false;
  for (const auto& [host, record] : hosts_) {
    calls_ += record.calls;
    const HostSettings& own = settings_.of(HostId(host));
    // Nine calls in ten, since Python's imports make many that only look.
    const Duration spacing =
        own.cpu.is_counted() ? kCountedCallSpacingMax : std::max<Duration>(own.call_cost, 1ns) * 10 / 9;
    is_polling |= record.calls > before[host].calls + (epoch.end - epoch.start) / spacing;
  }
  // A program's start has some such epochs too, which are long, with many calls that fail.
  polling_wall_s_ = is_polling ? polling_wall_s_ + std::min(wall_s, 1.0) : 0;
}

bool PollingWatch::is_any(bool (contract::CpuSettings::*property)() const) const {
  return std::ranges::any_of(
      hosts_, [&](const auto& host) { return (settings_.of(HostId(host.first)).cpu.*property)(); });
}

const char* PollingWatch::last_advice() const {
  return is_any(&contract::CpuSettings::runs_side_by_side)
             ? "or raise host.call_cost"
             : "raise host.call_cost, or accept approximate times with host.poll_backoff: 128";
}

std::optional<std::string> PollingWatch::notice() const {
  if (std::optional<std::string> line = warning(); line || polling_wall_s_ < kSlowWallSeconds) return line;
  return fmt::format(
      "Polling may be making this run slow, on {}. {}The results are exact. For speed, let the programs "
      "block, {}",
      name_hosts(hosts_, &PollingRecord::calls,
                 [](uint64_t calls) { return fmt::format("{} calls", calls); }),
      is_any(&contract::CpuSettings::is_counted) ? ""
                                                 : "Computing takes no virtual time, so each round of a loop "
                                                   "that watches the clock is worth one call. ",
      last_advice());
}

std::optional<std::string> PollingWatch::warning() const {
  const bool any_added =
      std::ranges::any_of(hosts_, [](const auto& host) { return host.second.added != Duration{}; });
  if (any_added) {
    return fmt::format(
        "host.poll_backoff added virtual time to calls that it took for waiting, on {}. A program that was "
        "working instead has lost that time. For exact times, remove the key",
        name_hosts(hosts_, &PollingRecord::added, in_whole_nanoseconds));
  }
  if (calls_ < kSlowCalls) return std::nullopt;
  return fmt::format(
      "Polling makes this run slow: {} calls found nothing to do, on {}. The results are exact. For speed, "
      "let the programs block, {}",
      calls_, name_hosts(hosts_, &PollingRecord::calls, std::identity{}), last_advice());
}

}  // namespace slowlight
