// Reads the inputs that the release of model 1 stored.
//
// They are taken as that release resolved them, so a folder opens even if today's readers would refuse its
// experiment or its files are gone. A setting that it lacked gets the value that says what it did.
#pragma once

#include "cluster/inputs/run_inputs.hpp"
#include "experiment/document.hpp"

namespace slowlight {

// Throws DecodeError.
RunInputs decode_model_1_inputs(ByteView stored);

// Adds to a run's experiment.yaml the settings that model 1 left unsaid. Later models write them all out.
void add_model_1_defaults(Document& root);

// For rebuilding its tables, by its rules. Its guests were given flows that start after the stop, too.
void derive_as_model_1(Experiment& experiment);

}  // namespace slowlight
