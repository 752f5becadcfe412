// The files of a sweep, as they were when it was launched: those that its experiments name, and those that
// its guests read. They are kept on disk, so memory does not grow with them.
#pragma once

#include <mutex>
#include <set>

#include "cluster/inputs/experiment_source.hpp"
#include "cluster/inputs/identity.hpp"
#include "cluster/store/local_disk.hpp"
#include "sweep/combinations.hpp"

namespace slowlight {

class PinnedFiles final : private InputFiles {
 public:
  // `folder` holds the copies for as long as this lives. `hidden` are paths that guests must not see.
  PinnedFiles(const ExperimentSource& source, const Path& folder, std::vector<std::string> hidden);
  ~PinnedFiles() override;

  // From now on this is the answer, whatever the machine has said.
  void settle(const std::string& question, const std::string& answer);

  // Any thread may call it. Throws InputError.
  LoadedExperiment load(const Combination& run);

  // Pins now what a run of it will pin at its start.
  void pin_launch_files(const LoadedExperiment& loaded);

  // From now on, a file that is first seen must be as it was at launch.
  void end_launch() { originals_->end_launch(); }

  // The same as the next, among the files that an unfinished run pinned at its own launch.
  std::optional<std::string> first_launch_change(const RunRecord& begun,
                                                 const LoadedExperiment& loaded) const;

  // A file that the run `done`, in `folder`, read, and that a run of `loaded` would see differently.
  std::optional<std::string> first_change(const Identity& done, const Path& folder,
                                          const LoadedExperiment& loaded);

 private:
  std::string answer(const std::string& question, const Lookup& lookup) override;
  bool names_anything(const Path& folder, const std::string& word);

  const ExperimentSource& source_;
  std::vector<std::string> hidden_;
  LocalDisk parent_;  // held open, since another sweep may take its path
  BlobFolder blobs_;
  std::shared_ptr<Originals> originals_;
  std::map<std::string, bool> naming_words_;  // whether each names anything, by folder and word
  std::set<BlobId> launches_pinned_;
  std::set<BlobId> unchanged_;  // all that a first_change() went by, if it found none

  std::mutex mutex_;  // guards the next
  std::map<std::string, BlobId> answers_;
};

}  // namespace slowlight
