#include "sweep/pinned_files.hpp"

namespace slowlight {

PinnedFiles::PinnedFiles(const ExperimentSource& source, const Path& folder, std::vector<std::string> hidden)
    : source_(source),
      hidden_(std::move(hidden)),
      blobs_(folder),
      originals_(std::make_shared<Originals>(folder, Survey(source.launch_ns()))) {}

PinnedFiles::~PinnedFiles() {
  std::error_code ignored;
  remove_all(blobs_.folder(), ignored);
}

std::string PinnedFiles::answer(const std::string& question, const Lookup& lookup) {
  const std::lock_guard lock(mutex_);
  if (const auto known = answers_.find(question); known != answers_.end()) {
    if (auto bytes = blobs_.read(known->second)) return std::move(*bytes);
    throw Error("the sweep's copy of an input in {} is damaged", blobs_.folder().string());
  }
  std::string bytes = lookup();
  answers_[question] = blobs_.put(bytes);
  return bytes;
}

LoadedExperiment PinnedFiles::load(const std::vector<std::string>& overrides) {
  LoadedExperiment loaded = source_.load(overrides, *this);
  loaded.originals = originals_;
  return loaded;
}

// Most combinations name nothing that an earlier one did not.
void PinnedFiles::pin_launch_files(const LoadedExperiment& loaded) {
  const FilePolicy policy = loaded.policy(hidden_);
  const size_t before = words_pinned_.size();
  words_pinned_.insert(policy.experiment_folder);
  for (const auto* words : {&policy.programs, &policy.words, &policy.shown})
    words_pinned_.insert(words->begin(), words->end());
  if (words_pinned_.size() > before) loaded.open_files(policy, blobs_.folder());
}

std::optional<std::string> PinnedFiles::first_change(const Identity& done,
                                                     const LoadedExperiment& loaded) const {
  return done.first_change(loaded.experiment, *loaded.open_files(loaded.policy(hidden_), blobs_.folder()));
}

// Its guests may yet read any of them. A program that was found by its name may lie elsewhere today.
std::optional<std::string> PinnedFiles::first_launch_change(const RunRecord& begun,
                                                            const LoadedExperiment& loaded) const {
  FilePolicy policy = loaded.policy(hidden_);
  policy.launch_folder = decode_inputs(begun.inputs).policy.experiment_folder;
  const auto files = loaded.open_files(policy, blobs_.folder());
  const std::vector<BlobId> pinned = blobs_of(files->contents());
  for (const Pin& pin : begun.pins) {
    if (!is_fixed_at_launch(pin) || !(pin.blob || pin.kind == EntryKind::kLink)) continue;
    const Pin now = files->ask(pin.question, pin.path);
    const bool is_elsewhere =
        now.kind == EntryKind::kMissing && (!pin.blob || std::ranges::count(pinned, pin.blob) > 0);
    if (!is_elsewhere && (now.blob != pin.blob || now.link_target != pin.link_target)) return pin.path;
  }
  return std::nullopt;
}

}  // namespace slowlight
