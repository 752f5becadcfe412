#include "sweep/local_state.hpp"

#include <algorithm>

#include "cluster/cluster.hpp"
#include "cluster/store/ledger.hpp"
#include "cluster/store/local_disk.hpp"
#include "cluster/store/state_folder.hpp"
#include "cluster/worker/state_place.hpp"
#include "sweep/listing.hpp"
#include "sweep/table.hpp"

namespace slowlight {

std::optional<RunId> id_of_run(const Path& folder) {
  if (!is_directory(folder / kLedgerFolder)) return std::nullopt;
  EpochDisk ledger(folder / kLedgerFolder);
  const auto record = load_run(ledger);
  return record ? std::optional(record->id) : std::nullopt;
}

Path state_in_sweep_of(const Path& run) {
  std::error_code unseen;
  if (!is_directory(run, unseen) || exists(run / kLocalStateFolder, unseen)) return {};
  const Path state = canonical(run).parent_path() / kLocalStateFolder;
  if (access(state.c_str(), W_OK) != 0 || !holds_sweep(state.parent_path())) return {};
  const auto id = id_of_run(run);
  return !id || exists(state / RunFolder(*id).root()) ? state : Path();
}

bool has_state_of_other_runs(const Path& sweep, const std::set<std::string>& in_use) {
  if (!is_directory(sweep / kLocalStateFolder) || access((sweep / kLocalStateFolder).c_str(), R_OK) != 0)
    return false;
  EpochDisk state(sweep / kLocalStateFolder);
  auto epochs = runs_in(state);
  for (const std::string& name : LocalDisk(sweep).list("")) {
    const auto id = id_of_run(sweep / name);
    if (!id || !epochs.contains(*id)) continue;
    if (!in_use.contains(name) && read_summary(sweep / name).value("status", "") != "complete") return true;
    epochs[*id] = 0;
  }
  return std::ranges::any_of(epochs, [](const auto& run) { return run.second > 0; });
}

}  // namespace slowlight
