// Gives `verify`, which cannot read the recorded experiment, the little that only this tells.
#pragma once

#include <nlohmann/json.hpp>

#include "experiment/experiment.hpp"
#include "verify/verify.hpp"

namespace slowlight {

// Nothing if the record is missing, damaged, closed to this user, or of a later release.
std::optional<Experiment> recorded_experiment(const Path& folder);

// The experiment must outlive it.
verify::Plan plan_of(const std::optional<Experiment>& experiment);

// What `verify` finds, as the page takes it.
nlohmann::json audit_of(const Path& folder, const verify::Plan& plan);

}  // namespace slowlight
