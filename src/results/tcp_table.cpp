#include "results/tcp_table.hpp"

#include <algorithm>

#include "contract/tcp_sample.hpp"
#include "results/measurements.hpp"

namespace slowlight {

using contract::TcpSample;

TcpTable::TcpTable(const OutputContext& context)
    : table_(context.files, "tcp.csv",
             "time_ns,src,dst,src_port,dst_port,cwnd_bytes,ssthresh_bytes,in_flight_bytes,rtt_ns") {}

void TcpTable::add_epoch(const CommittedEpoch& epoch) {
  std::vector<TcpSample> samples = measurements_of<TcpSample>(epoch.records);
  std::ranges::stable_sort(samples, {},
                           [](const TcpSample& sample) { return std::pair(sample.time, sample.source); });
  table_.write_rows<TcpSample>(samples, [](Rows& rows, const TcpSample& sample) {
    const auto threshold =
        sample.threshold_bytes == 0 ? std::nullopt : std::optional<int64_t>(sample.threshold_bytes);
    rows.add(to_ns(sample.time), host_of(sample.source), host_of(sample.destination), sample.source_port,
             sample.destination_port, sample.window_bytes, threshold, sample.in_flight_bytes,
             to_ns(sample.rtt));
  });
}

}  // namespace slowlight
