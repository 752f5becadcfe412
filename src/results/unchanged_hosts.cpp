#include "results/unchanged_hosts.hpp"

#include <cstring>
#include <utility>

#include "base/random.hpp"

namespace slowlight {
namespace {

template <class Record>
void keep_changed(std::vector<Record> records, std::vector<Record>& last, const auto& keep) {
  for (size_t i = 0; i < records.size(); ++i) {
    if (i >= last.size() || std::memcmp(&records[i], &last[i], sizeof(Record)) != 0) keep(records[i]);
  }
  last = std::move(records);
}

template <class Record>
std::vector<Record> take_measurements(Segment& segment) {
  std::vector<Record> records = measurements_of<Record>(segment);
  segment.measurements.erase(Record::kKind);
  return records;
}

}  // namespace

uint64_t checksum_of(std::span<const HostTotals> hosts) {
  uint64_t sum = 0;
  for (const auto& [host, digest, sent, delivered, bytes] : hosts)
    sum += mix(host, digest, sent, delivered, bytes);
  return sum;
}

void UnchangedHosts::remove_from(Segment& segment) {
  for (const LoadSample& sample : take_measurements<LoadSample>(segment)) {
    if (sample.bytes != 0 || totals_.empty()) add_measurement(segment, sample);
  }
  keep_changed(std::exchange(segment.hosts, {}), totals_,
               [&](const HostTotals& totals) { segment.hosts.push_back(totals); });
  if (segment.hosts.size() < totals_.size())
    add_measurement(segment, OmittedHosts{checksum_of(totals_) - checksum_of(segment.hosts)});
  keep_changed(take_measurements<HostCounts>(segment), counts_,
               [&](const HostCounts& counts) { add_measurement(segment, counts); });
}

}  // namespace slowlight
