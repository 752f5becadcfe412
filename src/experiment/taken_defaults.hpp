// Keeps defaults apart from what the user wrote, across a resolved experiment.yaml.
//
// That file shows each default in its place, for its readers, and lists them in a record. When it is read
// again they are taken out, so each follows the other keys as it did the first time. The record has a hash of
// each value, so one that has been edited counts as the user's.
#pragma once

#include <string>

#include "experiment/document.hpp"

namespace slowlight {

inline constexpr const char* kTakenDefaultsKey = "defaults_taken";

// The resolved document as YAML, and the record after it.
std::string emit_with_taken_defaults(Document& root);

// Takes out the record, if there is one, and the defaults in it. Throws InputError.
void forget_taken_defaults(Document& root);

}  // namespace slowlight
