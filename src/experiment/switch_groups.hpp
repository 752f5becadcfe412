// The parts of the `switch` section, and the switches to which each applies.
#pragma once

#include "experiment/layers.hpp"
#include "experiment/switch_settings.hpp"

namespace slowlight {

// The switches of one tier that one override names, or that none does.
struct SwitchGroup {
  size_t place = 0;           // in SwitchSettings::tiers
  std::string name;           // for messages
  std::vector<NodeId> nodes;  // none if overrides have taken all of a tier's
  Layers keys;                // the section, its tier's part, and perhaps the override

  // With the `by_rate` of the first two over both of those, and the override's over all.
  Layers keys_at(Rate rate) const;
};

// By place. Refuses keys that do not belong where they stand, unless the section `was_read`, which adds some.
std::vector<SwitchGroup> switch_groups(const Setting& section, const Topology& topology,
                                       bool was_read = false);

// Of a feature that is a map of its settings, or `off`.
bool is_on(const Setting& feature);

std::vector<Rate> port_rates(const Topology& topology, const std::vector<NodeId>& nodes);

// Refuses settings that could have no effect, and buffers that are too small.
void check_switch_settings(const std::vector<SwitchGroup>& groups, const SwitchSettings& settings,
                           const Topology& topology);

// A part of that, which for a group with own code has to wait until the code has been read.
void check_marks_can_come(const SwitchGroup& group, const SwitchSettings& settings, const Topology& topology);

}  // namespace slowlight
