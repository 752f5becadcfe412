#include "sweep/earlier_runs.hpp"

#include <fmt/ranges.h>

#include "base/terminal.hpp"
#include "cluster/run/folder_mark.hpp"
#include "cluster/store/ledger.hpp"
#include "cluster/store/local_disk.hpp"
#include "experiment/executable.hpp"
#include "experiment/input_files.hpp"
#include "sweep/same_run.hpp"
#include "sweep/table.hpp"

namespace slowlight {
namespace {

[[noreturn]] void refuse(const Path& folder, const std::string& why) {
  throw InputError(
      "{} {}, and a sweep does not mix runs of different inputs. Move that folder away, or choose another "
      "with -o.",
      folder.string(), why);
}

// Their table could not be written again.
void require_todays_model(const Path& folder, const Identity& identity) {
  if (identity.model == kModel) return;
  throw InputError(
      "{} was run by model {}, where this Slowlight has model {}, and a sweep does not mix the two. Choose "
      "another folder with -o.",
      folder.string(), identity.model, kModel);
}

// A run that was killed while it pinned its programs leaves nothing else.
bool never_began(const Path& folder) {
  if (!is_directory(folder)) return is_empty(folder);
  const std::vector<std::string> names = LocalDisk(folder).list("");
  if (names.empty() || names == std::vector<std::string>{kStartingFile}) return true;
  if (!is_directory(folder / kLedgerFolder) || exists(folder / "summary.json")) return false;
  return std::ranges::none_of(LocalDisk(folder / kLedgerFolder).list(""), [](const std::string& name) {
    return name.ends_with(".manifest") || name.ends_with(".segments");
  });
}

// The first few, of those that its settings named. A trace may have one for each rank.
std::vector<std::string> edited_files(const Path& folder, const LoadedExperiment& loaded) {
  constexpr size_t kFilesMax = 4;
  std::vector<std::string> files;
  const auto stored = StoredInputs::in(folder, false);
  if (!stored) return files;
  std::map<Path, const std::string*> texts;  // by their places then, and by those that a move has given them
  for (const auto& [question, text] : stored->answers) {
    const auto file = InputFiles::file_read_by(question);
    if (!file) continue;
    texts.emplace(*file, &text);
    texts[(loaded.experiment.folder / file->lexically_relative(stored->inputs.experiment.folder))
              .lexically_normal()] = &text;
  }
  for (const auto& [question, now] : loaded.answers) {
    const auto file = InputFiles::file_read_by(question);
    if (file && texts.contains(*file) && *texts.at(*file) != now && files.size() < kFilesMax)
      files.push_back(*file);
  }
  return files;
}

}  // namespace

EarlierRuns::EarlierRuns(const Path& output, const Combinations& sweep, PinnedFiles& files)
    : output_(output), files_(files) {
  varies_places_ = std::ranges::any_of(sweep.keys, [](const std::string& key) {
    return key == "folder" || key == "variant" || key == "scenario" || key.starts_with("show") ||
           key.starts_with("hide");
  });
  std::set<std::string> names;
  for (const auto& entry : std::filesystem::directory_iterator(output)) {
    if (entry.is_directory()) names.insert(entry.path().filename());
  }
  for (size_t index = 0; index < sweep.count && !names.empty(); ++index) names.erase(sweep.at(index).name);
  for (const std::string& name : names) {
    if (name.starts_with('.')) continue;
    const auto identity = Identity::of_folder(output / name);
    if (identity) require_todays_model(output / name, *identity);
    if (identity) otherwise_named_.emplace(key_of(*identity), name);
    // Model 1 wrote no identity beside its results.
    if (const auto summary = read_summary(output / name); !identity && !summary.empty())
      require_todays_model(output / name, {.model = summary.value("model", 1U)});
  }
}

std::optional<std::string> EarlierRuns::claim(const Combination& run, LoadedExperiment& loaded) {
  const Path own = output_ / run.name;
  const auto held = Identity::of_folder(own);
  if (!held && exists(own)) {
    if (!never_began(own)) refuse(own, "does not say what settings and files it was run with");
    remove_all(own);
  }
  if (!held && otherwise_named_.empty()) return std::nullopt;

  const Key wanted = key_of(Identity::of(loaded.experiment));
  if (held && key_of(*held) == wanted) {
    if (const auto change = change_since(own, *held, loaded, files_)) refuse(own, *change);
    return run.name;
  }
  // Runs of another `folder` or `show` have the same settings, and differ only in what they read.
  std::optional<std::pair<Path, std::string>> differs;
  for (auto [other, end] = otherwise_named_.equal_range(wanted); other != end; ++other) {
    const Path folder = output_ / other->second;
    const auto change = change_since(folder, Identity::of_folder(folder).value(), loaded, files_);
    if (!change) return otherwise_named_.extract(other).mapped();
    differs = {folder, *change};
  }
  if (differs && !varies_places_) refuse(differs->first, differs->second);
  if (!held) return std::nullopt;
  require_todays_model(own, *held);
  if (run.file.empty() && takes_path_of(own, loaded)) return claim(run, loaded = files_.load(run));
  if (const auto edited = edited_files(own, loaded); !edited.empty())
    refuse(own, fmt::format("read {}, which {} changed since", fmt::join(edited, " and "),
                            edited.size() == 1 ? "has" : "have"));
  refuse(own, "was run with other settings, or other files that they name");
}

// An environment that was activated then, is not now, and was never used stays on the PATH: the search along
// that takes virtual time, and all runs must be alike.
bool EarlierRuns::takes_path_of(const Path& folder, const LoadedExperiment& loaded) {
  const auto stored = StoredInputs::in(folder, false);
  if (!stored) return false;
  for (const auto& [question, now] : loaded.answers) {
    const auto then = asks_for_interpreter(question) ? stored->answers.find(question) : stored->answers.end();
    if (then == stored->answers.end() || then->second == now) continue;
    const std::string had = Path(then->second).parent_path(), has = Path(now).parent_path();
    if (!now.empty() || stored->has_used_folder_of(then->second) || !settled_.insert(question).second) {
      refuse(folder, fmt::format("had {} on its PATH from the launching shell, where this one gives {}",
                                 had.empty() ? "nothing" : had, has.empty() ? "nothing" : has));
    }
    print_remark("The sweep began with {} on its programs' PATH, and goes on so\n", had);
    files_.settle(question, then->second);
    return true;
  }
  return false;
}

}  // namespace slowlight
