// Sets the team's laps side by side, to see who was late in each window.
//
// The machines' clocks are not compared. But a round ends everywhere within about a frame's journey, unless a
// machine is held up, so each clock is set by the windows that its machine opened soonest after the others.
#pragma once

#include <span>
#include <vector>

#include "results/epoch.hpp"

namespace slowlight::pacing {

// Fills in what the members' costs say of that. Those that sat out are passed over.
void note_finishes(std::span<EpochCosts> all);

}  // namespace slowlight::pacing
