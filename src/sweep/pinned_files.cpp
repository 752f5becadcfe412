#include "sweep/pinned_files.hpp"

#include "experiment/document.hpp"
#include "experiment/executable.hpp"
#include "experiment/limits.hpp"
#include "experiment/text.hpp"
#include "files/paths.hpp"
#include "sweep/stored_sweep.hpp"

namespace slowlight {
namespace {

// Where the experiment's folder lay when the run in `output` began.
std::optional<std::string> launch_folder_of(const Path& output) try {
  const Path file = output / "experiment.yaml";
  const std::string folder = parse_document(read_file(file), file).entry("folder").text;
  return folder.starts_with('/') ? std::optional(folder) : std::nullopt;
} catch (const Error&) {
  return std::nullopt;
}

// A run of a stored sweep has each program's whole PATH, so the reader's shell adds no interpreter to it.
class StoredRunFiles final : public InputFiles {
 public:
  StoredRunFiles(InputFiles& machine, const Path& file)
      : machine_(machine),
        follows_shell_(!read_text(file, kExperimentFileBytesMax).starts_with(kPackedHeading)) {}

  std::string answer(const std::string& question, const Lookup& lookup) override {
    return asks_for_interpreter(question) ? "" : machine_.answer(question, lookup);
  }

  bool follows_shell() const override { return follows_shell_; }

 private:
  InputFiles& machine_;
  bool follows_shell_;
};

LoadedExperiment load_stored(const Combination& run, InputFiles& machine) {
  StoredRunFiles files(machine, run.file);
  return ExperimentSource(run.file).load(run.overrides, files);
}

}  // namespace

PinnedFiles::PinnedFiles(const ExperimentSource& source, const Path& folder, std::vector<std::string> hidden)
    : source_(source),
      hidden_(std::move(hidden)),
      parent_(folder.parent_path()),
      blobs_(folder),
      originals_(std::make_shared<Originals>(folder, Survey(source.launch_ns()))) {}

PinnedFiles::~PinnedFiles() {
  try {
    parent_.remove(blobs_.folder().filename());
  } catch (const Error&) {  // They only take room.
  }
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

void PinnedFiles::settle(const std::string& question, const std::string& answer) {
  const std::lock_guard lock(mutex_);
  answers_[question] = blobs_.put(answer);
}

LoadedExperiment PinnedFiles::load(const Combination& run) {
  LoadedExperiment loaded = run.file.empty() ? source_.load(run.overrides, *this) : load_stored(run, *this);
  loaded.launch_ns = source_.launch_ns();
  loaded.originals = originals_;
  return loaded;
}

bool PinnedFiles::names_anything(const Path& folder, const std::string& word) {
  const auto [known, is_new] = naming_words_.try_emplace(folder.native() + '\0' + word);
  if (!is_new) return known->second;
  std::vector<std::string> paths = paths_in(word);
  paths.push_back(word);
  return known->second = std::ranges::any_of(
             paths, [&](const std::string& path) { return status_of(folder / path).st_mode != 0; });
}

// Most combinations differ from an earlier one only in words that name nothing. Those that do count together,
// since a program's libraries depend on the folders that are named with it.
void PinnedFiles::pin_launch_files(const LoadedExperiment& loaded) {
  const FilePolicy policy = loaded.policy(hidden_);
  FilePolicy telling = policy;
  const size_t words_before = naming_words_.size();
  std::erase_if(telling.words,
                [&](const std::string& word) { return !names_anything(policy.experiment_folder, word); });
  if (launches_pinned_.insert(blob_id(encode(telling))).second || naming_words_.size() > words_before)
    loaded.open_files(policy, blobs_.folder());
}

std::optional<std::string> PinnedFiles::first_change(const Identity& done, const Path& folder,
                                                     const LoadedExperiment& loaded) {
  FilePolicy policy = loaded.policy(hidden_);
  const bool went_up = std::ranges::any_of(
      done.read, [](const auto& read) { return read.first.find(" ./") != std::string::npos; });
  const Path then =
      went_up ? launch_folder_of(folder).value_or(policy.experiment_folder) : policy.experiment_folder;
  // Most of a sweep's runs read the same, and the files stay as they were at its launch.
  const BlobId inquiry =
      blob_id(encode(policy) + encode(done.read) + encode(done.model) + encode(loaded.experiment.programs) +
              encode(loaded.experiment.host) + then.native());
  if (!loaded.stored && unchanged_.contains(inquiry)) return std::nullopt;
  const auto files = loaded.open_files(policy, blobs_.folder());
  std::unique_ptr<FileStore> moved;
  if (then != policy.experiment_folder) {
    policy.launch_folder = then;
    moved = loaded.open_files(policy, blobs_.folder());
  }
  auto change = done.first_change(loaded.experiment, *files, then, moved ? *moved : *files);
  if (!change && !loaded.stored) unchanged_.insert(inquiry);
  return change;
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
