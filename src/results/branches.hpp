// Compares two attempts at one stretch of a run, whose epochs end at different times.
//
// Digests are known only at an epoch's end, so they count only where both stop together. But whatever the
// shorter recorded, the longer must have too: drops, traced packets, finished flows and what programs
// printed.
#pragma once

#include <functional>
#include <optional>
#include <string>

#include "results/records.hpp"

namespace slowlight {

// Gives the epochs in order, merged, and then nothing.
using Branch = std::function<std::optional<Segment>()>;

// Both start at one time. Says what differs, if anything does.
std::optional<std::string> first_difference(const Branch& shorter, const Branch& longer);

}  // namespace slowlight
