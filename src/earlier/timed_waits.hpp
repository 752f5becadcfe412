// Up to model 10 a trace had no computations. Its flows had a delay for each flow that they awaited, and
// *markers* of one byte stood for the rest.
#pragma once

#include <unordered_map>

#include "base/codec.hpp"
#include "traffic/settings.hpp"

namespace slowlight::earlier {

struct Timing {
  std::vector<Duration> leads;  // empty, or for each of `after`, by how much its own delay is shorter
  // Of a marker: to the flows that await it, it is done this long after its wait, however it travels.
  std::optional<Duration> span;

  void serialize(auto& archive) { archive(leads, span); }
};

struct TimedWaits : Waits, Timing {
  // Only a marker's can be negative.
  Duration delay_after(size_t place) const { return leads.empty() ? delay : delay - leads[place]; }
  // By how much a player that read only {flows} may have fallen short of that.
  Duration unlisted_after(size_t place) const { return std::max(delay_after(place) - delay, Duration{}); }
};

class Timings {
 public:
  Timings(const TrafficSettings& traffic, uint32_t model);

  TimedWaits of(const Flow& flow, const Waits& waits) const;
  std::optional<Duration> span_of(FlowId flow) const;

 private:
  uint32_t model_;
  std::unordered_map<FlowId, Timing> listed_;
};

// `listed_waits` as formats 2 and 3 stored them. Their timing goes to `retired_timing`, in the same order.
void pass_listed_waits(Decoder& decoder, TrafficSettings& traffic);
void pass_listed_waits(Encoder& encoder, const TrafficSettings& traffic);

}  // namespace slowlight::earlier
