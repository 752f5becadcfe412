// `traffic.file`, which is a list of flows or a trace, and the keys that say how to read it.
#pragma once

#include "experiment/experiment.hpp"
#include "experiment/formats/data_file.hpp"
#include "experiment/setting.hpp"

namespace slowlight {

class FlowFileSetting {
 public:
  // `section` is `traffic`.
  FlowFileSetting(const Setting& section, const Experiment& experiment, const Topology& topology);

  // A trace has no start of its own, and takes that of `traffic`.
  bool is_trace() const { return is_trace_; }

  // Adds its flows, with their classes and waits, to `traffic`.
  void read(TrafficSettings& traffic) &&;

 private:
  Setting section_;
  const Experiment& experiment_;
  const Topology& topology_;
  std::optional<DataFile> text_;
  bool is_trace_ = false;
};

}  // namespace slowlight
