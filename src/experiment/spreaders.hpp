// The transports that a run has shown to spread a flow over several paths. Such a flow speaks for its class,
// and for all that its sender's program plays.
#pragma once

#include <set>

#include "experiment/experiment.hpp"

namespace slowlight {

class Spreaders {
 public:
  // Returns whether that may change the ideals of earlier flows.
  bool add(const Experiment& experiment, const Flow& flow);

  bool send(const Experiment& experiment, const Flow& flow) const;

 private:
  std::set<FlowClass> classes_;
  std::set<size_t> programs_;  // places in the experiment's
};

}  // namespace slowlight
