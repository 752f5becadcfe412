#include "cluster/run/run_contents.hpp"

#include <nlohmann/json.hpp>

#include "cluster/inputs/reserve.hpp"
#include "cluster/inputs/stored_transport.hpp"
#include "cluster/monitor/machine_facts.hpp"
#include "cluster/protocol/resumer.hpp"
#include "cluster/store/ledger.hpp"
#include "cluster/store/stored.hpp"
#include "experiment/executable.hpp"
#include "files/secrets.hpp"

namespace slowlight {
namespace {

std::optional<Bytes> find_blob(std::span<ReadableDisk* const> workers, RunId run, BlobId blob) {
  for (ReadableDisk* worker : workers) {
    auto bytes = worker->read_whole(RunFolder(run).blobs() + '/' + blob.name().data());
    if (bytes && blob_id(*bytes) == blob) return bytes;
  }
  return std::nullopt;
}

// Both dates can only be too late: a file's once it is copied or rebuilt, an epoch's once it is run again.
std::chrono::system_clock::time_point date_of_last_commit(LocalDisk& ledger, const History& history) {
  auto date = history.epochs.empty()
                  ? std::chrono::system_clock::time_point(std::chrono::nanoseconds(history.run.launch_ns))
                  : date_of(ledger, history.epochs.back()).value_or(std::chrono::system_clock::now());
  std::error_code no_time;
  const auto written = fs::last_write_time(ledger.path() / newest_file(history), no_time);
  if (!no_time) date = std::min(date, std::chrono::file_clock::to_sys(written));
  return date;
}

}  // namespace

std::string what_is_not_todays(const Experiment& experiment,
                               const std::function<BlobId(const std::string&)>& stored) {
  if (!kernels_of(experiment.host).empty()) return "it has that model's build of Linux";
  for (const ProgramSettings& program : experiment.programs) {
    if (!program.is_bundled) continue;
    const Path name = Path(program.executable).filename(), today = bundled_guest(name);
    if (today.empty() || blob_id(read_file(today)) != stored(program.executable))
      return fmt::format("it has that model's `{}`", name.string());
  }
  return "";
}

History RunContents::create(LoadedExperiment loaded) {
  folder_.lock_for_new_run();
  const std::vector<Path> sources = loaded.sources();
  for (const Path& file : sources) close_like(file, path_);
  inputs_.is_private = !std::ranges::all_of(sources, is_open_to_all);
  folder_.mark().begin_attempt();
  std::vector<std::string> hidden = hidden_;
  hidden.push_back(path_);
  policy_ = inputs_.policy = loaded.policy(std::move(hidden));
  files_ = loaded.open_files(inputs_.policy, path_ / kLedgerFolder / kBlobFolder, notify_);
  files_->guard_results(path_);
  inputs_.experiment = std::move(loaded.experiment);
  inputs_.description = to_yaml(inputs_.experiment, hash_programs(loaded.program_hashes));
  History history{.run = {random_word(), path_, inputs_.policy.launch_ns, encode_inputs(inputs_),
                          files_->take_new_pins()}};
  history.run.pins.push_back(view_pin(view_of_files()));
  store_answers(folder_.ledger().path(), loaded.answers, loaded.sources_of_texts(), history.run.pins);
  folder_.mark().note_written(kAnswersFile);
  store_run(folder_.ledger(), history.run);
  carry_private_files(folder_.ledger().path(), history.run);
  run_ = history.run.id;
  fs::remove(path_ / kStartingFile);
  return history;
}

std::map<std::string, std::string> RunContents::hash_programs(
    const std::map<std::string, std::string>& recorded) {
  std::map<std::string, std::string> hashes;
  for (const std::string& program : inputs_.policy.programs) {
    const std::string& hash = hashes[program] = files_->content_at(program).name().data();
    const auto is_namesake = [&](const auto& entry) {
      return Path(entry.first).filename() == Path(program).filename();
    };
    const auto is_same = [&](const auto& entry) { return entry.second == hash; };
    if (std::ranges::any_of(recorded, is_namesake) && std::ranges::none_of(recorded, is_same))
      notify_(fmt::format(
          "warning: {} is not the program that program_hashes records, so the results may differ", program));
  }
  return hashes;
}

// Its epochs would come out the same with what it has stored, and so prove nothing about today's.
void RunContents::refuse_other_model(const History& history, const Job& job) {
  std::string reason =
      what_is_not_todays(inputs_.experiment, std::bind_front(&FileStore::content_at, files_));
  if (reason.empty() && ExperimentSource::reads_otherwise(path_, history))
    reason = "its settings or flows are read otherwise today";
  if (reason.empty()) return;
  folder_.keep_runnable(inputs_.description);
  throw InputError("{}", explain_changed_model(job.output, model_, reason));
}

void RunContents::open(History& history, std::span<ReadableDisk* const> workers, bool may_wait,
                       const Job& job) {
  run_ = history.run.id;
  inputs_ = decode_inputs(history.run.inputs);
  inputs_.cut = job.cut;
  model_ = model_of(inputs_, history);
  const nlohmann::json summary = summary_at_hand(path_);
  bool was_complete = false;
  if (!summary.empty()) {
    shown_ = {summary.value("virtual_ns", int64_t{0}), summary.value("status", "") == "running",
              summary.value("status", "") == "aborted" && fs::exists(path_ / "crash/report.txt"),
              summary.value("recoveries", 0U)};
    was_complete = history.is_complete() && summary.value("status", "") == "complete";
    // A resume that was stopped leaves another status, but a time that reaches past the last commit.
    if (was_complete ||
        (history.is_complete() && summary.value("wall_s", 0.0) > history.epochs.back().spent.wall_s)) {
      shown_.final_wall_s = summary.value("wall_s", 0.0);
      shown_.final_cpu_s = summary.value("cpu_s", 0.0);
    }
  }
  may_hold_leftovers_ |= !was_complete;
  const bool is_over = history.is_complete() && job.repeats.empty();
  if (!is_over && model_ != kModel && !shown_.is_covered_by(history))
    throw Resumer::Lacking("{}", explain_changed_model(job.output, model_,
                                                       "an epoch is damaged, so the two cannot be compared"));
  // A standby has the record from its coordinator, which has done this.
  if (!is_over && !job.takes_over) require_own_code(inputs_.experiment, path_, history.run);

  folder_.mark().note_storing_files();
  if (carry_private_files(folder_.ledger().path(), history.run)) {
    for (const char* name : {kAnswersFile, kRunFile}) folder_.mark().note_written(name);
  }
  shown_.last_commit =
      job.repeats.empty() ? date_of_last_commit(folder_.ledger(), history) : std::chrono::system_clock::now();
  const auto today = job.load ? std::optional(job.load()) : std::nullopt;
  FilePolicy policy = today ? today->policy(hidden_) : inputs_.policy;
  if (today) policy.launch_folder = inputs_.policy.experiment_folder;
  if (policy.launch_folder ==
      policy.experiment_folder)  // a program that is found by name may lie elsewhere today
    policy.programs.insert(policy.programs.end(), inputs_.policy.programs.begin(),
                           inputs_.policy.programs.end());
  policy.hidden.insert(policy.hidden.end(), hidden_.begin(), hidden_.end());
  policy.hidden.push_back(path_);
  policy_ = policy;
  files_ = std::make_unique<FileStore>(
      policy, path_ / kLedgerFolder / kBlobFolder,
      pins_to_go_by(folder_.ledger(), history,
                    job.takes_over ? std::optional(view_of_files()) : std::nullopt),
      today ? today->originals : nullptr, load_reserve(folder_.ledger(), run_));
  files_->on_fresh(warner_of_fresh_files(notify_));
  Pins asked;
  history.epochs.add_pins_to(asked);
  files_->guard_results(path_, asked);
  folder_.ledger().admit_others();
  bool is_lacking = false;
  try {
    files_->recover_blobs([&](BlobId blob) {
      auto copy = find_blob(workers, run_, blob);
      is_lacking = !copy;
      if (copy) folder_.mark().keep_stored_files();  // whatever else is lacking
      return copy;
    });
  } catch (const Error& error) {
    if (is_lacking && (may_wait || !is_over)) throw Resumer::Lacking("{}", error.what());
    if (!is_over) throw;
    beyond_repair_ = error.what();
  }
  folder_.mark().begin_attempt();
  if (is_over) return;
  if (model_ != kModel && job.repeats.empty()) refuse_other_model(history, job);
  if (today && !today->stored) files_->forget(unasked_precautions(history));

  if (!history.unproven.empty()) {
    notify_(fmt::format(
        "epoch {} is damaged on disk, and is run again{} unless a worker has a copy. The sound epochs after "
        "it are kept, and compared",
        *history.unproven.begin(),
        history.unproven.size() > 1 ? fmt::format(" with {} more", history.unproven.size() - 1) : ""));
  }
  if (to_ns(history.end()) < shown_.virtual_ns)
    notify_(fmt::format("{}/ has lost its last epochs, which are run again unless a worker has a copy",
                        kLedgerFolder));
  if (model_ == kModel) return;
  if (history.epochs.empty()) return commit_replacements(folder_.ledger(), 0, {}, history.damaged_records);
  notify_(
      fmt::format("model {} began this run, so model {} runs it from time zero, and goes on only if every "
                  "committed epoch comes out the same",
                  model_, kModel));
  history.is_of_another_model = true;
  for (const Manifest& manifest : history.epochs) history.unproven.insert(manifest.epoch);
}

}  // namespace slowlight
