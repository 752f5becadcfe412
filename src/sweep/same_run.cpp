#include "sweep/same_run.hpp"

#include <regex>

#include "base/temporary_folder.hpp"
#include "cluster/store/ledger.hpp"
#include "cluster/store/local_disk.hpp"
#include "experiment/executable.hpp"
#include "sweep/table.hpp"

namespace slowlight {
namespace {

std::optional<History> history_if_unfinished(const Path& folder) {
  if (!is_directory(folder / kLedgerFolder) || read_summary(folder).value("status", "") == "complete")
    return std::nullopt;
  EpochDisk ledger(folder / kLedgerFolder);
  return load_manifests(ledger);
}

// The file's name, less its digits and what joins an array job's two numbers.
std::string without_numbers(const Path& file) {
  static const std::regex kNumbers("[0-9]+(_[0-9]+)*");
  return std::regex_replace(file.filename().native(), kNumbers, "");
}

// What a process, by its folder in /proc, has open for writing. Nothing if it has gone, or is another user's.
std::vector<Path> outputs_of(const Path& process) {
  std::vector<Path> outputs;
  std::error_code gone;
  for (fs::directory_iterator fd(process / "fd", gone); !gone && fd != end(fd); fd.increment(gone)) {
    std::error_code closed;
    const fs::perms access = fd->symlink_status(closed).permissions();
    if (!closed && (access & fs::perms::owner_write) != fs::perms::none)
      outputs.push_back(fs::read_symlink(*fd, closed));
  }
  return outputs;
}

// Where this process's standard output and error go, also through filters such as tee.
std::set<Path> own_logs() {
  std::error_code gone;
  std::vector<Path> ahead = {fs::read_symlink("/proc/self/fd/1", gone),
                             fs::read_symlink("/proc/self/fd/2", gone)};
  std::set<Path> logs;
  while (!ahead.empty()) {
    const Path output = std::move(ahead.back());
    ahead.pop_back();
    if (!logs.insert(output).second || !output.native().starts_with("pipe:")) continue;
    for (fs::directory_iterator process("/proc", gone); !gone && process != end(process);
         process.increment(gone)) {
      std::error_code closed;
      if (fs::read_symlink(process->path() / "fd/0", closed) == output)
        std::ranges::move(outputs_of(*process), std::back_inserter(ahead));
    }
  }
  return logs;
}

// A job's log appears in the folder where the job starts, which Python may list at any import. The run in
// `folder` goes on without this job's, and those that the jobs in between left under their own numbers, as if
// it had never stopped. But not if guests have looked for one.
std::vector<std::string> logs_of_jobs(const Path& folder, const History& begun,
                                      const std::string& experiment_folder) {
  const Path here = fs::current_path();
  const auto is_here = [&](const std::string& path) {
    const auto within = after_working_folder(path);
    std::error_code gone;
    return equivalent(within ? Path(experiment_folder).concat(*within) : Path(path), here, gone);
  };
  Pins pins = begun.run.pins;
  begun.epochs.add_pins_to(pins);
  const BlobFolder blobs(folder / kLedgerFolder / kBlobFolder);
  std::set<Path> known;
  bool is_listed = false;
  for (const Pin& pin : pins) {
    const Path path = pin.path;
    if (!is_note(pin) && is_here(path.parent_path())) known.insert(path.filename());
    if (pin.kind != EntryKind::kFolder || !pin.blob || !is_here(path)) continue;
    const auto listing = blobs.read(pin.blob);
    if (!listing) return {};
    is_listed = true;
    contract::for_each_listed(*listing, [&](EntryKind, ByteView name) { known.emplace(name); });
  }
  std::vector<std::string> left;
  if (!is_listed) return left;
  std::set<std::string> own;
  for (const Path& log : own_logs()) {
    if (log.parent_path() == here) own.insert(without_numbers(log));
  }
  for (const auto& entry : fs::directory_iterator(here)) {
    if (is_regular_file(entry.symlink_status()) && !known.contains(entry.path().filename()) &&
        own.contains(without_numbers(entry.path())))
      left.push_back(entry.path());
  }
  return left;
}

// A resumed run takes what it has not yet read from the places that it began with.
std::optional<std::string> change_of_places(const Experiment& begun, const Experiment& wanted) {
  if (begun.folder != wanted.folder)
    return fmt::format("is unfinished, and reads the files of {}", begun.folder);
  if (begun.show != wanted.show || begun.hide != wanted.hide)
    return "is unfinished, and began with another `show` or `hide`";
  return std::nullopt;
}

}  // namespace

std::optional<std::string> change_since(const Path& folder, const Identity& identity,
                                        const LoadedExperiment& loaded, PinnedFiles& files) {
  const auto begun = history_if_unfinished(folder);
  // An unfinished run also keeps what it pinned just after its last commit's end.
  Identity pinned = identity;
  if (begun) pinned.read.merge(Identity::of(decode_inputs(begun->run.inputs), *begun, &identity).read);
  if (const auto changed = files.first_change(pinned, folder, loaded))
    return fmt::format("read {}, which has changed since", *changed);
  const auto changed = begun ? files.first_launch_change(begun->run, loaded) : std::nullopt;
  if (changed) return fmt::format("began with {}, which has changed since", *changed);
  return std::nullopt;
}

void require_same_run(const Path& folder, const ExperimentSource& source,
                      const std::vector<std::string>& overrides, std::vector<std::string> hidden) {
  const auto held = Identity::of_folder(folder);
  if (!held) throw InputError("{} does not say what run it holds. Choose another folder.", folder.string());
  std::optional<Experiment> begun;
  if (const auto history = history_if_unfinished(folder)) {
    begun = decode_inputs(history->run.inputs).experiment;
    std::ranges::move(logs_of_jobs(folder, *history, begun->folder), std::back_inserter(hidden));
  }
  // An unfinished one is proved from time zero by today's model.
  if (!begun && held->model != kModel)
    throw InputError("{}", explain_changed_model(folder, held->model, "its run has ended"));
  const TemporaryFolder scratch(folder / ".inputs");  // a container may have no TMPDIR
  PinnedFiles files(source, scratch.path() / "blobs", std::move(hidden));
  const LoadedExperiment loaded = files.load({.overrides = overrides});
  const Identity wanted = Identity::of(loaded.experiment, held->model);
  std::optional<std::string> change;
  if (!wanted.has_settings_of(*held) || wanted.seed != held->seed)
    change = "has other settings, or another topology, size or flow file";
  if (!change && begun) change = change_of_places(*begun, loaded.experiment);
  if (!change) change = change_since(folder, *held, loaded, files);
  if (!change) return;
  throw InputError(
      "the run in {} {}. Choose another folder, or to go on with that run as it began, name {} as the "
      "experiment.",
      folder.string(), *change, (folder / "experiment.yaml").string());
}

}  // namespace slowlight
