// A sweep as an artifact: its tables, each run's settings, and one copy of each of the author's files that
// they read. It has none of the runs' records, which hold the author's paths. See journal/packed-sweeps.md.
#pragma once

#include "base/file.hpp"

namespace slowlight {

// `output` must be new. Throws InputError, and then leaves nothing.
void pack_sweep(const Path& sweep, const Path& output);

}  // namespace slowlight
