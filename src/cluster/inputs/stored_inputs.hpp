// What a run's output folder holds of its inputs, for a new run that stands for it.
#pragma once

#include <map>
#include <memory>

#include "cluster/inputs/run_inputs.hpp"
#include "cluster/store/local_disk.hpp"
#include "cluster/store/manifest.hpp"
#include "files/originals.hpp"
#include "files/survey.hpp"

namespace slowlight {

inline constexpr const char* kAnswersFile = "answers";  // in the ledger

// To the questions of InputFiles.
using InputAnswers = std::map<std::string, std::string>;

// Beside the run's record in `ledger`, for no more readers than their `sources` have. If anyone may read them
// they go into `record` too, of which the workers keep copies.
void store_answers(const Path& ledger, const InputAnswers& answers, const std::vector<Path>& sources,
                   Pins& record);

// Private ones, and the hashes of private files, reach the workers too, whose state is closed, but the
// ledger's record does not hold them. So `run`, which is that record, gets them here. If it has them, since
// it was rebuilt from a worker's, they move to their own files. Returns whether they did.
bool carry_private_files(const Path& ledger, RunRecord& run);

// Nothing if they are lost, or closed to this user.
std::optional<InputAnswers> load_answers(LocalDisk& ledger, const Pins& record);

// The paths by which the experiment names these real places.
std::vector<Path> names_given_to(const std::vector<std::string>& places, LocalDisk& ledger,
                                 const RunRecord& run);

// All of them, but for copies that the launch made in case, that no guest asked for, and that this user
// cannot read.
Pins usable_pins(const History& history, const Path& blob_folder);

// The launch's misses and listings that no guest has asked for. A sweep that goes on with the run has
// today's.
Pins unasked_precautions(const History& history);

struct StoredInputs {
  RunInputs inputs;
  InputAnswers answers;
  bool has_texts = false;  // of its flow, size and topology files, among those
  Path source_of_texts;    // the file of the ledger that has them
  Pins pins;
  Pins asked;  // those of them that guests asked for
  Path blob_folder;

  // Null if the folder is no run's. `is_resolved` says that a run wrote the experiment's file that lies
  // there. Throws InputError if the folder has lost any of its record. In an earlier model's, today's bundled
  // guests take the place of its own.
  static std::shared_ptr<const StoredInputs> in(const Path& folder, bool is_resolved);
  static std::shared_ptr<StoredInputs> of(const Path& folder, const History& history);

  // Its pins, less those about what `policy` now hides or brings into sight. An earlier release's listing
  // that passed over names serves only a run that `repeats` this one's settings.
  Pins pins_under(const FilePolicy& policy, Originals& machine, bool repeats) const;

  // Where a file lay of which it has a copy.
  std::optional<Path> place_of_copied(const Path& named) const;

  // Where `path` led, by its pins. `links` gets those on the way.
  Path follow(Path path, Pins& links) const;

  // Whether a guest found anything in the folder of this program, which was on its PATH.
  bool has_used_folder_of(const Path& program) const;

  // What its launch saw, and the files that were withheld from its guests.
  Survey survey() const;

  // Those of an earlier model lack what today's hosts ask of a kernel, and are built again from their
  // sources.
  bool has_usable_kernels() const { return inputs.model >= kModel; }

  // `built` was made of today's sources. Gives it whatever this run had built from the same recipe.
  BuiltKernel with_stored_parts(const KernelRecipe& recipe, BuiltKernel built) const;
};

}  // namespace slowlight
