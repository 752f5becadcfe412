#include "earlier/timed_waits.hpp"

namespace slowlight::earlier {
namespace {

constexpr uint64_t kStoresTiming = uint64_t{1} << 63;  // in the stored size

void for_each_timed(const TrafficSettings& traffic, const auto& visit) {
  Decoder timings(traffic.retired_timing);
  traffic.listed_waits.for_each([&](FlowId flow, const Waits& waits) {
    Timing timing;
    if (!traffic.retired_timing.empty()) timings(timing);
    visit(flow, waits, timing);
  });
}

}  // namespace

Timings::Timings(const TrafficSettings& traffic, uint32_t model) : model_(model) {
  if (traffic.retired_timing.empty()) return;
  for_each_timed(traffic, [&](FlowId flow, const Waits& /*waits*/, const Timing& timing) {
    if (timing.span || !timing.leads.empty()) listed_.emplace(flow, timing);
  });
}

TimedWaits Timings::of(const Flow& flow, const Waits& waits) const {
  const auto listed = listed_.find(flow.id);
  TimedWaits timed{waits, listed != listed_.end() ? listed->second : Timing{}};
  if (model_ < 10 && waits.entry != kNoFlow) {  // it awaited that flow's end
    timed.after.insert(std::ranges::upper_bound(timed.after, waits.entry), waits.entry);
    timed.entry = kNoFlow;
  }
  if (model_ == 10 && waits.slower != kNoFlow) {
    for (const FlowId id : waits.after) timed.leads.push_back(id == waits.slower ? -waits.slower_by : 0ns);
  }
  return timed;
}

std::optional<Duration> Timings::span_of(FlowId flow) const {
  const auto listed = listed_.find(flow);
  return listed != listed_.end() ? listed->second.span : std::nullopt;
}

void pass_listed_waits(Decoder& decoder, TrafficSettings& traffic) {
  uint64_t size = 0;
  decoder(size);
  Encoder timings(traffic.retired_timing);
  for (uint64_t left = size & ~kStoresTiming; left > 0; --left) {
    FlowId flow = 0;
    Waits waits;
    decoder(flow, waits.after, waits.delay, waits.enough);
    traffic.listed_waits.add(flow, waits);
    if ((size & kStoresTiming) == 0) continue;
    Timing timing;
    decoder(timing);
    if (!timing.leads.empty() && timing.leads.size() != waits.after.size())
      throw DecodeError("a flow's waits do not fit their delays");
    timings(timing);
  }
}

void pass_listed_waits(Encoder& encoder, const TrafficSettings& traffic) {
  const bool has_timing = !traffic.retired_timing.empty();
  encoder(traffic.listed_waits.size() | (has_timing ? kStoresTiming : 0));
  for_each_timed(traffic, [&](FlowId flow, const Waits& waits, const Timing& timing) {
    encoder(flow, waits.after, waits.delay, waits.enough);
    if (has_timing) encoder(timing);
  });
}

}  // namespace slowlight::earlier
