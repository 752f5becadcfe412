// The costs and delays of the `host` section.
#pragma once

#include "contract/spread.hpp"
#include "experiment/setting.hpp"

namespace slowlight {

// At most a second.
Duration read_host_time(const Setting& setting);

// The same, or LEAST..MOST, or percentiles. Returns the least.
Duration read_drawn_time(const Setting& setting, contract::Spread& spread);

}  // namespace slowlight
