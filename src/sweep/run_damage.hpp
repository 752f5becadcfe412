// Whether a sweep's complete run is to be listed as damaged, so that the next start rebuilds it.
#pragma once

#include "report/reported_run.hpp"

namespace slowlight {

// Also to its committed/, if a `resume` may yet mend that. Otherwise such damage is only printed.
std::optional<std::string> damage_to(const ReportedRun& run, bool was_resumed);

// For one that could not be read for the report. If `verify` passes it, the fault is this machine's.
bool is_sound(const Path& run);

}  // namespace slowlight
