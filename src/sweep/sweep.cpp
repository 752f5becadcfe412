#include "sweep/sweep.hpp"

#include <sys/resource.h>

#include <algorithm>
#include <asio/post.hpp>
#include <asio/thread_pool.hpp>
#include <fstream>
#include <future>

#include "base/side_by_side.hpp"
#include "base/terminal.hpp"
#include "cluster/cluster.hpp"
#include "cluster/dispatcher.hpp"
#include "cluster/monitor/launch_watch.hpp"
#include "cluster/store/ledger.hpp"
#include "files/secrets.hpp"
#include "report/report.hpp"
#include "results/result_writer.hpp"
#include "sweep/demand.hpp"
#include "sweep/earlier_runs.hpp"
#include "sweep/listing.hpp"
#include "sweep/live_table.hpp"
#include "sweep/local_state.hpp"
#include "sweep/run_damage.hpp"
#include "sweep/sweep_folder.hpp"
#include "sweep/table.hpp"

namespace slowlight {
namespace {

constexpr const char* kPinnedFolder = ".pinned";

// The thread that reads runs for the report gives way to those that keep the workers busy.
constexpr int kReaderNiceness = 19;
// Runs that took less are read side by side. The others may each need much memory, and use many threads.
constexpr double kLightRunCpuSeconds = 10;

class Sweep {
 public:
  Sweep(const ExperimentSource& source, const Combinations& sweep, const Path& output, ClusterOptions options)
      : sweep_(sweep), output_(output), options_(std::move(options)) {
    const LaunchWatch watch(options_.policy.failure_timeout);
    const bool existed = exists(output);
    if (!existed) create_directories(output);  // after which NEW/../OLD leads to a folder that was there
    is_new_ = is_directory(output) && is_empty(output);
    if (!is_new_ && !was_made_by_sweep(output)) {
      throw InputError("{} exists and holds no sweep, so it is left alone. Choose another with -o.",
                       output.string());
    }
    if (is_new_) replace_file_durably(output / kSweepTable, table_header(sweep));
    folder_.emplace(output);
    try {
      for (const Path& file : source.files()) close_like(file, output);
      folder_->remove_drafts();
      options_.hidden.push_back(output);
      files_.emplace(source, output / kPinnedFolder, hidden_paths(options_));
      plan();
      files_->end_launch();
    } catch (const std::exception&) {
      files_.reset();
      if (!is_new_) throw;
      for (const char* name : {kSweepTable, "lock"}) folder_->disk().remove(name);
      if (!existed) rmdir(output.c_str());
      throw;
    }
  }

  void run(uint32_t workers_each) {
    if (is_new_ || pending_.empty()) table();
    asio::post(reader_, [] { setpriority(PRIO_PROCESS, gettid(), kReaderNiceness); });
    std::vector<std::packaged_task<ReportedRun()>> light;
    for (const auto& [index, run] : begun_) {
      if (run.is_complete) run.is_light ? light.push_back(reading_of(index)) : read_for_report(index);
    }
    asio::post(reader_, [all = std::move(light)]() mutable {
      side_by_side(all.size(), [&](size_t index) { all[index](); });
    });
    done_ = sweep_.count - pending_.size();
    std::fprintf(stderr, "%zu runs, of which %zu are already complete\n", sweep_.count, done_);
    if (pending_.empty()) return;

    size_.runs = pending_.size();
    const bool is_local = options_.machines.empty() && options_.listen.empty();
    if (is_local && options_.local == 0) {
      const uint32_t each = std::max(workers_each, 1U);
      options_.local = each * runs_side_by_side(size_, Room::of_this_machine(), each * options_.threads);
    }
    Cluster(options_, output_ / kLocalStateFolder)
        .run_all(
            {.demands = std::move(demands_),
             .workers_each = workers_each,
             .has_other_runs = is_local && has_state_of_other_runs(output_, folders_in_use()),
             .job_for = [this](JobId job) { return job_for(pending_[job]); },
             .on_wait = [this](JobId job, bool waits) { show_status(pending_[job], waits ? "" : "running"); },
             .on_end = [this](JobId job, const Outcome& outcome) { on_end(pending_[job], outcome); },
             .describe = [this](const Scheduler::Progress& progress) { return publish(describe(progress)); },
             .folder = &folder_->disk()});
    publisher_.join();
    table().close();
    folder_->disk().remove(kSweepProgress);
  }

  bool has_failures() const { return failures_ > 0; }

  // Takes the damaged ones out of the table, and so out of the means.
  std::vector<ReportedRun> audit_runs(std::vector<MissingRun>& missing) {
    std::vector<ReportedRun> runs;
    for (size_t index = 0; index < sweep_.count; ++index) {
      const Combination listed = combination(index);
      const Path folder = output_ / listed.name;
      const auto add = [&](ReportedRun run) {
        runs.emplace_back(std::move(run)).take_row(output_, sweep_.keys, listed.values);
      };
      const auto miss = [&](MissingRun run) {
        missing.emplace_back(std::move(run)).take_row(output_, sweep_.keys, listed.values);
      };
      if (const auto complete = reported_.find(index); complete != reported_.end()) {
        try {
          add(complete->second.get());
          if (const auto damage = damage_to(runs.back(), std::ranges::binary_search(pending_, index)))
            mark_damaged(index, *damage);
        } catch (const std::exception& error) {
          if (is_sound(folder)) {
            unread_ = fmt::format("{} cannot be read here: {}", folder.string(), error.what());
            continue;
          }
          miss({folder, "BROKEN", error.what()});
          print_remark("{} is damaged: {}\n", folder.string(), error.what());
          mark_damaged(index, error.what());
        }
      } else if (!begun_.contains(index)) {
        miss({folder});
      } else {
        try {
          add(read_run(folder));
        } catch (const Error&) {  // Whatever ended it may have left no results.
          miss({folder, "aborted", begun_.at(index).reason});
        }
      }
    }
    for (const auto& [index, rows] : withheld_) {
      if (begun_.at(index).is_complete) table().set(index, rows);
    }
    table().close();
    return runs;
  }

  void write_means() {
    Means means(sweep_);
    if (!means.has_seeds()) return;
    for (const auto& [index, run] : begun_) {
      if (run.is_complete) means.add(sweep_.at(index), complete_summary(run.folder), output_ / run.folder);
    }
    folder_->write(kMeansTable, means.table());
  }

  void write_report(std::vector<ReportedRun> runs, std::vector<MissingRun> missing) try {
    if (!unread_.empty()) throw Error("the report was not written, since {}", unread_);
    if (runs.empty()) return;
    if (set_damaged_apart(runs, missing)) ++failures_;
    folder_->write(kSweepReport, render_report(report_data(std::move(runs), missing,
                                                           {sweep_.keys.begin(), sweep_.keys.end()})));
    print_text("The report is {}\n", (output_ / kSweepReport).string());
  } catch (const InputError& error) {
    print_text("There is no report: {}\n", error.what());
  }

 private:
  struct Begun {
    std::string folder;
    bool is_complete = false;
    std::string reason;
    bool is_light = false;
  };

  // The earlier one stays until a run begins, since the machines may yet be refused.
  LiveTable& table() {
    if (table_) return *table_;
    // Once their inputs have changed, no command could write the results that this one leaves out.
    if (!std::ranges::includes(folders_in_use(), runs_listed_as("complete", output_))) folder_->keep_tables();
    if (!pending_.empty() ||
        table_text(table_header(sweep_), first_rows_) != folder_->disk().read_or_none(kSweepTable))
      folder_->remove_means_and_report();  // they are of the earlier table
    return table_.emplace([this](ByteView text) { folder_->write(kSweepTable, text); }, table_header(sweep_),
                          std::move(first_rows_));
  }

  // A folder that was cleared out cannot be rebuilt. It keeps its figures if an earlier table had the same.
  void mark_damaged(size_t index, const std::string& reason) {
    ++failures_;
    const Path folder = output_ / begun_.at(index).folder;
    if (!exists(folder / kLedgerFolder) && has_figures_of(old_tables_, read_summary(folder))) return;
    begun_.at(index).is_complete = false;
    folder_->remove_means_and_report();
    show_status(index, kDamagedStatus, reason);
  }

  nlohmann::json complete_summary(const std::string& run) const {
    nlohmann::json summary = read_summary(output_ / run);
    if (summary.value("status", "") != "complete")
      throw Error("{} is missing or damaged", (output_ / run / "summary.json").string());
    return summary;
  }

  std::set<std::string> folders_in_use() const {
    std::set<std::string> names;
    for (const auto& [index, run] : begun_) names.insert(run.folder);
    return names;
  }

  // Loads every combination, so that a mistake in the last is found before the first is run.
  void plan() {
    EarlierRuns earlier(output_, sweep_, *files_);
    std::map<uint64_t, std::string> seeds;  // as each is written
    std::set<Path> sources;
    old_tables_ = text_of_all_tables(output_);
    const std::set<std::string> damaged = runs_listed_as(kDamagedStatus, output_);
    const size_t seed_key = std::ranges::find(sweep_.keys, "seed") - sweep_.keys.begin();
    for (size_t index = 0; index < sweep_.count; ++index) {
      Combination run = sweep_.at(index);
      LoadedExperiment loaded = files_->load(run);
      for (const Path& file : loaded.sources()) {
        if (sources.insert(file).second) close_like(file, output_);
      }
      if (seed_key < run.values.size() && !run.values[seed_key].empty()) {
        const std::string& written = run.values[seed_key];
        if (const std::string& first = seeds.emplace(loaded.experiment.seed, written).first->second;
            first != written)
          throw InputError("--vary seed: {} and {} are the same seed, which would count twice. Give it once.",
                           first, written);
      }
      const auto folder = earlier.claim(run, loaded);
      if (folder) run.name = *folder;
      nlohmann::json summary = read_summary(output_ / run.name);
      const bool was_damaged = damaged.contains(run.name);
      // Resuming it writes its results again.
      if (was_damaged && exists(output_ / run.name / kLedgerFolder)) summary.clear();
      const bool is_complete = folder && note(index, run, summary).is_complete;
      if (summary.value("status", "") != "complete") {  // It waits.
        summary.erase("status");
        summary.erase("reason");
      }
      first_rows_.push_back(table_rows(run, summary, output_ / run.name));
      if (is_complete && was_damaged)
        withheld_[index] =
            std::exchange(first_rows_.back(), table_rows(run, {{"status", kDamagedStatus}}, {}));
      if (is_complete) continue;
      files_->pin_launch_files(loaded);
      pending_.push_back(index);
      demands_.push_back(demand_of(loaded.experiment));
      if (begun_.contains(index)) demands_.back().run = id_of_run(output_ / run.name);
      size_.hosts = std::max<uint64_t>(size_.hosts, loaded.experiment.topology.hosts());
    }
  }

  const Begun& note(size_t index, const Combination& run, const nlohmann::json& summary) {
    return begun_[index] = {run.name, summary.value("status", "") == "complete", summary.value("reason", ""),
                            summary.value("cpu_s", 0.0) < kLightRunCpuSeconds};
  }

  std::packaged_task<ReportedRun()> reading_of(size_t index) {
    std::packaged_task read([folder = output_ / begun_.at(index).folder] { return read_run(folder); });
    reported_[index] = read.get_future();
    return read;
  }

  void read_for_report(size_t index) {
    asio::post(reader_, [read = reading_of(index)]() mutable { read(); });
  }

  Combination combination(size_t index) const {
    Combination run = sweep_.at(index);
    if (const auto found = begun_.find(index); found != begun_.end()) run.name = found->second.folder;
    return run;
  }

  void show_status(size_t index, const char* status, const std::string& reason = "") {
    table().set(index, table_rows(combination(index), {{"status", status}, {"reason", reason}}, {}));
  }

  Job job_for(size_t index) {
    const Combination run = combination(index);
    show_status(index, "running");
    Job job{.output = output_ / run.name,
            .load = [this, run] { return files_->load(run); },
            .resumes = begun_.contains(index),
            .quiet = true,
            .check_place = [this] { folder_->check_in_place(); }};
    if (job.resumes) {
      const auto loaded = resumed_[index] = std::async(std::launch::deferred, job.load);
      job.load = [loaded] { return loaded.get(); };
    }
    return job;
  }

  std::string describe(const Scheduler::Progress& progress) const {
    if (progress.machines == 0) return "waiting for workers";
    const bool is_local = options_.local > 0;
    return fmt::format(
        "{} of {} done, {} running{}, {} waiting{}{}", done_, sweep_.count, progress.running,
        is_local ? "" : fmt::format(" on {} of {} machines", progress.machines_at_work, progress.machines),
        progress.waiting, progress.waits_for.empty() ? "" : " for " + progress.waits_for,
        progress.left_s ? fmt::format("; about {} left", show_wall(*progress.left_s)) : "");
  }

  // For `status`, which can do without it.
  const std::string& publish(std::string line) {
    if (std::exchange(progress_, std::move(line)) != progress_)
      asio::post(publisher_, [this, text = progress_] {
        if (folder_->disk().is_in_place()) std::ofstream(output_ / kSweepProgress) << text;
      });
    return progress_;
  }

  // A resumed run may have gone on to read what it had pinned at its own launch.
  Outcome checked(size_t index, const Combination& run, const Outcome& outcome) {
    const auto loaded = resumed_.extract(index);
    if (outcome.status != Outcome::Status::kComplete || !loaded) return outcome;
    const Path folder = output_ / run.name;
    const auto identity = Identity::of_folder(folder);
    std::string reason;
    try {
      const auto changed =
          identity ? files_->first_change(*identity, folder, loaded.mapped().get()) : std::nullopt;
      if (!changed) return outcome;
      reason = fmt::format("it read {}, which has changed since it began", *changed);
    } catch (const Error& error) {
      reason = error.what();
    }
    restate_summary(folder, RunState::Status::kAborted, reason);
    return {Outcome::Status::kFailed, reason};
  }

  void on_end(size_t index, const Outcome& reported) {
    const Combination run = combination(index);
    Outcome outcome = reported;
    nlohmann::json summary = nlohmann::json::object();
    try {
      folder_->check_in_place();
      outcome = checked(index, run, reported);
      summary = outcome.status == Outcome::Status::kComplete ? complete_summary(run.name)
                                                             : read_summary(output_ / run.name);
    } catch (const Error& error) {
      if (outcome.status == Outcome::Status::kComplete) outcome = {Outcome::Status::kAborted, error.what()};
    }
    const bool complete = outcome.status == Outcome::Status::kComplete;
    failures_ += !complete;
    const bool never_began = summary.empty() && outcome.status == Outcome::Status::kInterrupted;
    const bool stands = summary.value("status", "") == "complete";  // also if only a mending has failed
    if (!stands && !never_began) summary.update({{"status", "aborted"}, {"reason", outcome.reason}});
    table().set(index, table_rows(run, summary, output_ / run.name));
    if (never_began) return;
    if (note(index, run, summary).is_complete) read_for_report(index);
    const std::string end = complete ? fmt::format("complete in {:.1f} s", summary.value("wall_s", 0.0))
                                     : "aborted: " + outcome.reason;
    print_remark("[{}/{}] {}: {}\n", ++done_, sweep_.count, run.name, end);
  }

  const Combinations& sweep_;
  Path output_;
  ClusterOptions options_;
  bool is_new_ = false;  // the folder was empty
  std::optional<SweepFolder> folder_;
  std::optional<PinnedFiles> files_;
  std::map<size_t, Begun> begun_;    // by combination
  std::vector<size_t> pending_;      // the combinations that are not complete
  std::vector<Demand> demands_;      // of those
  std::vector<RunRows> first_rows_;  // of the table, until that is made
  std::string old_tables_;           // as this command found them
  // The rows of cleared-out runs that were damaged, which no table may vouch for before their audit.
  std::map<size_t, RunRows> withheld_;
  std::optional<LiveTable> table_;
  std::map<size_t, std::shared_future<LoadedExperiment>> resumed_;  // the experiments of those under way
  SweepSize size_;
  std::string progress_;
  std::string unread_;  // why a sound run could not be read
  size_t done_ = 0;
  size_t failures_ = 0;
  std::map<size_t, std::future<ReportedRun>> reported_;  // of the complete runs
  asio::thread_pool reader_{1};
  asio::thread_pool publisher_{1};  // the event loop must not wait for the disk
};

}  // namespace

bool run_sweep(const ExperimentSource& source, const Combinations& sweep, const Path& output,
               ClusterOptions options, uint32_t workers_each) {
  Sweep state(source, sweep, output, std::move(options));
  state.run(workers_each);
  std::vector<MissingRun> missing;
  std::vector<ReportedRun> runs = state.audit_runs(missing);
  state.write_means();
  state.write_report(std::move(runs), std::move(missing));
  return !state.has_failures();
}

}  // namespace slowlight
