#include "cluster/run/resumed_folder.hpp"

#include <fstream>
#include <nlohmann/json.hpp>

#include "base/shell_word.hpp"
#include "cluster/inputs/identity.hpp"
#include "cluster/inputs/stored_inputs.hpp"
#include "cluster/run/private_answers.hpp"
#include "cluster/store/ledger.hpp"
#include "cluster/store/stored.hpp"

namespace slowlight {
namespace {

// In the ledger, if only its path told which run the folder held, until the user names that run. It is empty
// unless a worker has since shown that another could be meant, and then holds the message.
const std::string kFoundByPathFile = "found-by-path";

// Tells the run whose results a folder has. Empty if it has none.
std::function<bool(const History&)> recognizer(const Path& folder) {
  if (const auto held = Identity::of_folder(folder)) {
    return [held = *held](const History& copy) {
      const Identity identity = Identity::of(decode_inputs(copy.run.inputs), copy);
      return identity.has_settings_of(held) && identity.seed == held.seed && !identity.first_conflict(held);
    };
  }
  // Results that give no identity cannot be told from another run's, unless model 1 made both at this path.
  if (fs::exists(folder / "summary.json")) {
    return [folder](const History& copy) {
      const RunInputs inputs = decode_inputs(copy.run.inputs);
      return copy.run.output == folder && fs::exists(folder / "experiment.yaml") &&
             read_file(folder / "experiment.yaml") == inputs.description;
    };
  }
  return {};
}

// What cannot be looked into is not known to hold it.
bool holds_run(RunId run, const std::string& folder) try {
  EpochDisk ledger(Path(folder) / kLedgerFolder);
  const auto record = load_run(ledger);
  return record && record->id == run;
} catch (const Error&) {
  return false;
}

// Until it has workers, it is taken to want the disks that it has had.
bool is_running_on(const Path& folder, const std::set<DiskId>& disks) {
  if (LocalDisk(folder / kLedgerFolder).lock_holder() != LocalDisk::Holder::kOwner) return false;
  LocalDisk output(folder);
  const auto roster = load_record<Roster>(output, kRosterFile);
  if (!roster || roster->partitions.empty()) return true;
  return std::ranges::any_of(roster->partitions,
                             [&](const MachineInfo& each) { return disks.contains(each.disk); });
}

std::set<RunId> runs_with_a_first_manifest(ReadableDisk& ledger) {
  std::set<RunId> runs;
  ledger.read_accepted(manifest_file(0), [&](ByteView copy) {
    if (const auto first = parse_record<Manifest>(copy); first && first->epoch == 0)
      runs.insert(first->previous);
    return false;
  });
  return runs;
}

bool is_complete_in(const Path& folder) {
  const auto summary = nlohmann::json::parse(std::ifstream(folder / "summary.json"), nullptr, false);
  return summary.is_object() && summary.value("status", "") == "complete";
}

}  // namespace

bool ResumedFolder::lock() {
  folder_.lock_to_resume();
  const auto run = load_run(folder_.ledger());
  if (run) require_named(run->id);
  // `status` is to say `starting` until the folder knows again what is committed, which its summary does not.
  if (!run) folder_.write_roster({.state = "starting"});
  return run.has_value();
}

Disk& ResumedFolder::ledger_in_place() {
  folder_.check_in_place();
  return folder_.ledger();
}

void ResumedFolder::require_named(RunId held) const {
  if (!named_ || held == *named_) return;
  throw InputError("{} holds {}, not {}. Give a new folder for that one.", path_.string(),
                   RunFolder(held).root(), RunFolder(*named_).root());
}

std::string ResumedFolder::doubt_about(RunId run, std::span<ReadableDisk* const> workers) {
  const auto mark = folder_.ledger().status_of(kFoundByPathFile);
  if (named_ || !mark) return "";
  if (S_ISREG(mark->st_mode) && mark->st_size > 0)
    return folder_.ledger().read_whole(kFoundByPathFile).value_or("");
  const KnownRuns known(workers, holds_run);
  const std::set<RunId> tenants = known.tenants_of(path_);
  if (tenants.size() == tenants.count(run)) return "";
  std::string doubt = fmt::format(
      "{0} was rebuilt from {1}, but a worker has since shown that more than one run has had that path:\n{2}"
      "To keep it, resume with --run {1}. For another, give --run and a new folder.",
      path_.string(), RunFolder(run).root(), known.list(tenants));
  try {
    folder_.ledger().append(kFoundByPathFile, doubt);
    folder_.ledger().sync(kFoundByPathFile);
  } catch (const Error&) {  // The answer stands, and the same workers would give it again.
  }
  return doubt;
}

std::string ResumedFolder::objection(RunId run, std::span<ReadableDisk* const> workers,
                                     const std::set<DiskId>& disks) {
  if (std::string doubt = doubt_about(run, workers); !doubt.empty()) return doubt;
  if (!may_be_shared_ || takes_over_) return "";
  for (const std::string& path : paths_of(workers, run)) {
    if (holds_run(run, path) && !fs::equivalent(path, path_) && is_running_on(path, disks)) {
      return fmt::format(
          "{} is running this same run with these workers' state folders, and each would remove the other's "
          "checkpoints. Give this one another --state.",
          path);
    }
  }
  return "";
}

RunRecord ResumedFolder::recognize(std::span<ReadableDisk* const> workers) {
  RunRecord record = find_record(workers);
  if (decode_inputs(record.inputs).is_private)
    fs::permissions(path_, fs::perms::group_all | fs::perms::others_all, fs::perm_options::remove);
  folder_.ledger().append(kMayLackCommitsFile, "");
  return record;
}

RunRecord ResumedFolder::find_record(std::span<ReadableDisk* const> workers) {
  // A backup may have mixed in another run's, and then the results tell.
  const std::set<RunId> firsts = runs_with_a_first_manifest(folder_.ledger());
  const auto first = firsts.size() == 1 ? std::optional(*firsts.begin()) : std::nullopt;
  if (!firsts.empty() && named_ && !firsts.contains(*named_)) require_named(*firsts.begin());
  const KnownRuns known(workers, holds_run);
  const KnownRuns::Fits fits = first ? nullptr : recognizer(path_);
  const std::optional<RunId> id = first ? first : named_;
  std::set<RunId> meant = id ? std::set{*id} : known.candidates(path_, fits);
  if (!firsts.empty()) std::erase_if(meant, [&](RunId run) { return !firsts.contains(run); });
  const std::string choice = fmt::format("Name one: slowlight resume {} --run NAME, with the same workers.",
                                         shell_word(path_.string()));
  if (meant.size() > 1) {
    throw InputError("{} has lost its run's record, and more than one run could be meant:\n{}{}",
                     path_.string(), known.list(meant), choice);
  }
  if (const RunRecord* record = meant.empty() ? nullptr : known.record_of(*meant.begin())) {
    if (named_ && fits && !known.does_fit(*named_, fits))
      throw InputError("the results in {} are not those of {}. Give a new folder for that one.",
                       path_.string(), RunFolder(*named_).root());
    if (!id && !fits) folder_.ledger().append(kFoundByPathFile, "");
    return *record;
  }
  if (fs::exists(path_ / "summary.json")) {
    throw Resumer::Lacking(
        "{0}/{1} is lost or damaged, and no worker holds a copy of that same run, so its results are left as "
        "they are. Start the workers with the --state folders that they had, or run {0}/experiment.yaml "
        "into a new folder.",
        path_.string(), kLedgerFolder);
  }
  const std::string others = first ? "" : known.list(known.all());
  throw Resumer::Lacking(
      "neither {} nor any worker holds {}. Start the workers with the --state folders that they had.{}",
      path_.string(), named_ ? RunFolder(*named_).root() : "that run",
      others.empty() ? "" : fmt::format(" Those that have joined hold these runs:\n{}{}", others, choice));
}

void ResumedFolder::open(History& history, std::span<ReadableDisk* const> workers, bool may_wait) {
  shares_state_ = history.run.output != path_ && holds_run(history.run.id, history.run.output) &&
                  !is_complete_in(history.run.output);
  if (shares_state_ && takes_over_) {
    // If it has followed a copy, that is among these. A coordinator that is only paused will come back.
    std::set<std::string> others = paths_of(workers, history.run.id);
    others.erase(history.run.output);
    others.erase(path_);
    shares_state_ = !others.empty() || LocalDisk(Path(history.run.output) / kLedgerFolder).is_locked();
  }
  mend_private_answers(folder_, history.run);
  if (has_damaged_answers(folder_, history.run) || !folder_.ledger().status_of(kAnswersFile)) {
    for (ReadableDisk* worker : workers) {
      if (const auto copy = load_record<RunRecord>(*worker, RunFolder(history.run.id).record()))
        mend_private_answers(folder_, *copy);
    }
  }
  lacks_texts_ = has_damaged_answers(folder_, history.run);
  if (lacks_texts_ && may_wait) throw Resumer::Lacking("{}", kLackOfTexts);
  open_(history, workers, may_wait);
  if (named_) folder_.ledger().remove(kFoundByPathFile);
}

}  // namespace slowlight
