// Settings in a layer of `host` that none of its hosts would obey.
#pragma once

#include "experiment/host_settings.hpp"

namespace slowlight {

inline constexpr Duration kCountedPacketCost = 1500ns, kCountedByteCost{65};

void refuse_models_settings(const Setting& layer);
void refuse_linuxs_settings(const Setting& layer);

// For a layer on all of whose hosts programs drive the NICs. `kind` is one of them.
void refuse_sockets_settings(const Setting& layer, const HostSettings& kind);

}  // namespace slowlight
