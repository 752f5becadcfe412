// Holds a folder's jobs to the estimates of models up to 10: see estimated_waits.hpp.
#pragma once

#include "verify/jobs.hpp"

namespace slowlight::earlier {

// With `bounds_estimates`, by a flow's own end and by job_flows.csv's told_ns.
std::unique_ptr<verify::Jobs> estimated_job_check(const verify::Record& record,
                                                  const verify::Settings& settings, bool bounds_estimates);

}  // namespace slowlight::earlier
