// `include`: the files that an experiment's own lies over.
#pragma once

#include "base/file.hpp"
#include "experiment/document.hpp"

namespace slowlight {

// Merges them into `document`, which was read from `file`, and takes the key out. So the resolved experiment
// needs none of them. They are read through `document.files`. Throws InputError.
void merge_includes(Document& document, const Path& file);

}  // namespace slowlight
