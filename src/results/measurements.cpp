#include "results/measurements.hpp"

#include <algorithm>

#include "base/codec.hpp"

namespace slowlight {

void NodeCounts::close_epoch(NodeId own, Segment& segment, uint32_t own_nic) {
  if (*this == NodeCounts{}) return;
  nic = own_nic;
  node = own;
  add_measurement(segment, std::exchange(*this, {}));
}

void keep_busiest(std::vector<PortSample>& samples, uint32_t busiest) {
  std::ranges::sort(samples, {}, [](const PortSample& sample) {
    return std::tuple(sample.start, ~sample.queue_bytes_max, -sample.busy, sample.link);
  });
  VirtualTime interval = kNever;
  uint32_t places_left = 0;
  size_t kept = 0;
  for (const PortSample& sample : samples) {
    if (std::exchange(interval, sample.start) != sample.start) places_left = busiest;
    if (sample.named == 0 && places_left == 0) continue;
    places_left -= sample.named == 0;
    samples[kept++] = sample;
  }
  samples.resize(kept);
}

std::vector<std::pair<CaptureRecord, ByteView>> captures_of(const Segment& segment) {
  std::vector<std::pair<CaptureRecord, ByteView>> captures;
  const auto found = segment.measurements.find(CaptureRecord::kKind);
  for (ByteView rest = found == segment.measurements.end() ? ByteView{} : found->second; !rest.empty();) {
    Decoder decoder(rest);
    CaptureRecord record;
    decoder(record);
    decoder.require(record.captured);
    captures.emplace_back(record, rest.substr(sizeof record, record.captured));
    rest.remove_prefix(sizeof record + record.captured);
  }
  std::ranges::sort(captures, {}, [](const auto& capture) {
    return std::tuple(capture.first.time, capture.first.port, capture.first.inbound == 0);
  });
  return captures;
}

}  // namespace slowlight
