// Reads the inputs that earlier models stored: model 1 in format 1, 2 and 5 in format 2, 7 and 10 in
// format 3.
//
// They are taken as that release resolved them, so a folder opens even if today's readers would refuse its
// experiment or its files are gone. A setting that it lacked gets the value that says what it did.
#pragma once

#include "experiment/document.hpp"
#include "experiment/experiment.hpp"
#include "files/policy.hpp"

namespace slowlight::earlier {

struct Inputs {
  Experiment experiment;
  FilePolicy policy;
  std::string description;
  uint32_t model = 1;
  bool is_private = false;
};

// Throws InputError unless a release had it, or this one has.
void require_known(uint32_t model);

// Throws InputError for a later release's, and DecodeError.
Inputs decode_inputs(ByteView stored);

// The bytes that a model's identities are a hash of, so that its runs keep theirs. Also for today's model.
Bytes encode_settings(Experiment settings, uint32_t model);

// Adds to a run's experiment.yaml, parsed from `text`, the settings that its release left unsaid.
void add_defaults(Document& root, std::string_view text);

// For the same file, if the size files that it names are the copies that a run of `model` stored. Up to model
// 5, one without a `unit` was in bytes, whatever its comments said.
void add_size_units(Document& root, uint32_t model);

}  // namespace slowlight::earlier
