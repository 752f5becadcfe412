// What a run was started with. It is stored in the run's record, and is all that `resume` and a worker go by.
#pragma once

#include "base/codec.hpp"
#include "base/model.hpp"
#include "experiment/experiment.hpp"
#include "files/policy.hpp"

namespace slowlight {

struct RunInputs {
  Experiment experiment;
  FilePolicy policy;
  std::string description;   // experiment.yaml, with the hashes that the programs had
  uint32_t model = kModel;   // under which it was started
  bool is_private = false;   // some users could not read the experiment's file
  VirtualTime cut = kNever;  // where a recording ends, of which programs know nothing. Not stored.

  void serialize(auto& archive) { archive(experiment, policy, description, model, is_private); }
};

// For RunRecord::inputs.
Bytes encode_inputs(const RunInputs& inputs);

// Also takes what earlier releases stored. Throws InputError for a later release's, and DecodeError.
RunInputs decode_inputs(ByteView stored);

}  // namespace slowlight
