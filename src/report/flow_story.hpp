// The numbers behind one flow's story: all that the run recorded around it while it was under way.
#pragma once

#include <nlohmann/json.hpp>
#include <optional>

#include "base/file.hpp"
#include "topology/topology.hpp"

namespace slowlight {

// Of the flow `chosen`, or else of the measured one with the greatest slowdown. Null if there is no such
// flow. `topology` may be null.
nlohmann::json flow_story(const Path& folder, const nlohmann::json& summary, const Topology* topology,
                          std::optional<int64_t> chosen);

}  // namespace slowlight
