// The runs that a sweep's folder holds already, known by their identity and not by their names.
#pragma once

#include <map>

#include "sweep/combinations.hpp"
#include "sweep/pinned_files.hpp"

namespace slowlight {

class EarlierRuns {
 public:
  EarlierRuns(const Path& output, const Combinations& sweep, PinnedFiles& files);

  // The name of the folder that holds this run, whole or in part, and that no other has claimed. Nothing if
  // the run is new, and its own name is free. Throws InputError if it would be mixed with other inputs.
  // It is `loaded` again if it is to keep an earlier run's PATH.
  std::optional<std::string> claim(const Combination& run, LoadedExperiment& loaded);

 private:
  using Key = std::tuple<uint32_t, std::string, uint64_t>;  // the model, the settings and the seed

  static Key key_of(const Identity& identity) { return {identity.model, identity.settings, identity.seed}; }
  bool takes_path_of(const Path& folder, const LoadedExperiment& loaded);

  Path output_;
  PinnedFiles& files_;
  bool varies_places_ = false;
  std::set<std::string> settled_;  // the questions about interpreters that earlier runs have answered
  std::multimap<Key, std::string> otherwise_named_;  // than any of the combinations
};

}  // namespace slowlight
