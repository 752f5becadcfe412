// Measures one switch port, interval by interval. It has no timer: it is told the time before each change.
//
// A paused port is worth a sample even when nothing happens to it, but a deadlock lasts for ever. So samples
// end once a paused port has stood still for a while. Nothing in a row would say that of a queue which a
// switch's own code holds, so the table gives that all its rows, from one record.
#pragma once

#include "experiment/measure_settings.hpp"
#include "fabric/switch_port.hpp"

namespace slowlight {

class PortMeter {
 public:
  PortMeter(const MeasureSettings& settings, LinkId link);

  // The port has been as it is since the last call. Hands over the intervals that have ended by `now`.
  void advance(VirtualTime now, const SwitchPort& port, bool paused, Workspace& workspace);

  // The same, when the port is about to change. Returns the sample of the interval that `now` is in, or one
  // that is in no table of intervals if the window leaves `now` out.
  PortSample& note_change(VirtualTime now, const SwitchPort& port, bool paused, Workspace& workspace);

  // After advance(), records that interval as far as it has come, and the port's marks.
  void record_open(Segment& segment) const;

  // Whether the state is one that the meter could have reached.
  bool is_sound() const { return kTimeZero <= sample_.start && sample_.start <= now_ && now_ < kNever; }

  void serialize(auto& archive) { archive(now_, still_from_, sample_, rest_); }

 private:
  PortSample blank(VirtualTime start) const { return {.start = start, .link = link_, .named = named_}; }
  bool is_worth_keeping() const;
  void skip_held(VirtualTime now, const SwitchPort& port, Workspace& workspace);

  const MeasureSettings& settings_;
  LinkId link_;
  uint32_t named_;
  VirtualTime now_;
  VirtualTime still_from_;  // later intervals would only repeat the one before, unless the port sends
  PortSample sample_;
  PortSample rest_;  // only its marks and trims count: all that are not in `sample_`
};

}  // namespace slowlight
