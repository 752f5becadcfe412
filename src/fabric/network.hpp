// What all the elements of a partition share.
#pragma once

#include "experiment/experiment.hpp"
#include "experiment/own_switch.hpp"
#include "fabric/extensions.hpp"
#include "fabric/fault_plan.hpp"
#include "fabric/layout.hpp"
#include "results/periods.hpp"

namespace slowlight {

struct Network {
  Network(const Experiment& experiment, const Layout& layout)
      : experiment(experiment),
        layout(layout),
        form(&layout.joined()),
        topology(layout.topology()),
        faults(experiment.faults, topology, experiment.seed) {}

  // Whether any switch, and whether this element, relies on its promise.
  bool is_promising() const { return form->has_promises(); }
  bool is_promising(ElementId id) const { return form->promises(layout.element(id).stage); }

  const Experiment& experiment;
  const Layout& layout;
  const Layout* form;  // the present one of the layout's. It changes only while all elements rest.
  const Topology& topology;
  const FaultPlan faults;
  const bool turns_back = coupling_of(experiment.switches) & kTurnsBack;  // some switch does
  Extensions extensions;
  const SwitchCodes switch_codes{experiment.switches, topology, experiment.seed};

  // Ends the run, since a switch's own code has broken a rule. Any thread may call it.
  std::function<void(VirtualTime time, NodeId node, const std::string& reason)> fail_switch;
};

}  // namespace slowlight
