#include "sweep/same_run.hpp"

#include "base/scratch_folder.hpp"
#include "cluster/store/ledger.hpp"
#include "cluster/store/local_disk.hpp"
#include "sweep/table.hpp"

namespace slowlight {

std::optional<std::string> change_since(const Path& folder, const Identity& identity,
                                        const LoadedExperiment& loaded, PinnedFiles& files) {
  std::optional<History> begun;
  if (is_directory(folder / kLedgerFolder) && read_summary(folder).value("status", "") != "complete") {
    EpochDisk ledger(folder / kLedgerFolder);
    begun = load_manifests(ledger);
  }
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
  const ScratchFolder scratch(folder / ".inputs");  // a container may have no TMPDIR
  PinnedFiles files(source, scratch.path() / "blobs", std::move(hidden));
  const LoadedExperiment loaded = files.load({.overrides = overrides});
  const Identity wanted = Identity::of(loaded.experiment, held->model);
  const auto change = wanted.has_settings_of(*held) && wanted.seed == held->seed
                          ? change_since(folder, *held, loaded, files)
                          : "has other settings, or another topology, size or flow file";
  if (!change) return;
  throw InputError(
      "the run in {} {}. Choose another folder, or to go on with that run as it began, name {} as the "
      "experiment.",
      folder.string(), *change, (folder / "experiment.yaml").string());
}

}  // namespace slowlight
