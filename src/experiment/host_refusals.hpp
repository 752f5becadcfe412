// Settings in a layer of `host` that none of its hosts would obey.
#pragma once

#include "experiment/document.hpp"
#include "experiment/experiment.hpp"

namespace slowlight {

inline constexpr Duration kCountedPacketCost = 1500ns, kCountedByteCost{65};

void refuse_models_settings(const Setting& layer);
void refuse_linuxs_settings(const Setting& layer);

// For a layer on all of whose hosts programs drive the NICs. `kind` is one of them.
void refuse_sockets_settings(const Setting& layer, const HostSettings& kind);

// What some run of a file may have. A setting that one of them needs passes in all, so that rivals can share
// a `host` section.
struct FilesRuns {
  bool have_other_programs = false;  // than the `rdma` player
  bool have_several_nics = false;
  bool are_chosen_from = false;  // it has variants or scenarios
};

// Before a variant, a scenario or a --set has changed it.
FilesRuns runs_of(const Document& file);

// The sockets' settings where only the `rdma` player runs, and `internal_rate` where nothing stays in a host.
void refuse_unused_paths(const Setting& section, const Experiment& experiment, FilesRuns runs,
                         const std::vector<std::string>& overrides);

}  // namespace slowlight
