// A run's identity: its settings, all that its guests read, and the model's version. Two runs with one
// identity have the same results, and nothing is reused, replaced or pooled by any other test.
//
// It does not depend on where the experiment's folder lies, or where Slowlight is installed.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "cluster/inputs/run_inputs.hpp"
#include "cluster/store/manifest.hpp"
#include "files/file_store.hpp"

namespace slowlight {

// In the output folder: the parts of the identity. It lets a run be known without its committed/.
inline constexpr const char* kIdentityFile = "identity.json";

struct Identity {
  uint32_t model = kModel;
  uint64_t seed = 0;
  std::string settings;  // a hash of all others, with the topology, sizes and flows that files gave
  // What guests were told, by "entry PATH", "content PATH" or "place PROGRAM". Printable ASCII.
  std::map<std::string, std::string> read;

  // Before anything is read.
  static Identity of(const Experiment& experiment, uint32_t model = kModel);

  // As far as the run is committed. An earlier one of the same inputs saves hashing them again.
  static Identity of(const RunInputs& inputs, const History& history, const Identity* earlier = nullptr);

  // Nothing if the folder does not say what run it holds.
  static std::optional<Identity> of_folder(const Path& folder);

  std::string hash() const;
  std::string json() const;

  bool has_settings_of(const Identity& other) const {
    return model == other.model && settings == other.settings;
  }

  // A file that both read, and saw differently. Runs with other seeds need not read the same files.
  std::optional<std::string> first_conflict(const Identity& other) const;

  // A file that it read and that is no longer the same, if `experiment` were run with `files`. The
  // experiment's folder lay at `then`, and guests of `moved` know it by that place.
  std::optional<std::string> first_change(const Experiment& experiment, FileStore& files, const Path& then,
                                          FileStore& moved) const;
};

// Of the committed epochs.
uint32_t model_of(const RunInputs& inputs, const History& history);

}  // namespace slowlight
