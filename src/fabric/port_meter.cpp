#include "fabric/port_meter.hpp"

#include <algorithm>

#include "results/periods.hpp"

namespace slowlight {

PortMeter::PortMeter(const MeasureSettings& settings, LinkId link)
    : settings_(settings),
      link_(link),
      named_(std::ranges::binary_search(settings.ports, link)),
      sample_(blank(kTimeZero)) {}

bool PortMeter::is_worth_keeping() const {
  const bool is_still =
      sample_.start >= still_from_ && sample_.busy == Duration{} && sample_.paused != Duration{};
  return sample_ != blank(sample_.start) && !is_still;
}

PortSample& PortMeter::note_change(VirtualTime now, const SwitchPort& port, bool paused,
                                   Workspace& workspace) {
  // As long as a pause must last to count toward a deadlock, and at least one whole interval.
  constexpr Duration kStillMin = 1ms;
  advance(now, port, paused, workspace);
  still_from_ = std::max(now, settings_.from) + std::max(kStillMin, settings_.interval);
  return settings_.covers(now) ? sample_ : rest_;
}

void PortMeter::advance(VirtualTime now, const SwitchPort& port, bool paused, Workspace& workspace) {
  constexpr size_t kPruneSamplesMin = 1 << 14;
  while (now_ < now) {
    const VirtualTime interval_end = sample_.start + settings_.interval;
    const VirtualTime end = std::min(now, interval_end);
    if (const Period part = window_of(settings_).within({now_, end}); !part.is_empty()) {
      sample_.busy += part.within({.to = port.busy_until}).length();
      sample_.paused += paused ? part.length() : Duration{};
      sample_.queue_byte_ns += port.queued_bytes * (to_ns(part.to) - to_ns(part.from));
      sample_.queue_bytes_max = std::max<uint64_t>(sample_.queue_bytes_max, port.queued_bytes);
    }
    now_ = end;
    if (now_ < interval_end) break;

    if (is_worth_keeping()) workspace.port_samples.push_back(sample_);
    rest_.marks += sample_.marks;
    rest_.trims += sample_.trims;
    const bool idle = port.busy_until <= now_ && (paused ? now_ >= still_from_ : port.occupied == 0);
    if (idle || now_ >= settings_.to) {
      now_ = settings_.interval_start(now);
    } else if (port.busy_until <= now_ && !paused) {
      skip_held(now, port, workspace);
    }
    sample_ = blank(now_);
    if (settings_.busiest != 0 &&
        workspace.port_samples.size() > 2 * workspace.port_samples_kept + kPruneSamplesMin) {
      keep_busiest(workspace.port_samples, settings_.busiest);
      workspace.port_samples_kept = workspace.port_samples.size();
    }
  }
}

void PortMeter::skip_held(VirtualTime now, const SwitchPort& port, Workspace& workspace) {
  const VirtualTime until = settings_.interval_start(std::min(now, settings_.to));
  if (until <= now_) return;
  if (until > settings_.from) {
    const VirtualTime from = std::max(now_, settings_.interval_start(settings_.from));
    add_measurement(workspace.records, HeldPort{from, until, port.queued_bytes, link_, named_});
  }
  now_ = until;
}

void PortMeter::record_open(Segment& segment) const {
  if (is_worth_keeping()) add_measurement(segment, sample_, PortSample::kOpenKind);
  const PortMarks all{link_, rest_.marks + sample_.marks, rest_.trims + sample_.trims};
  if (all.marks != 0 || all.trims != 0) add_measurement(segment, all);
}

}  // namespace slowlight
