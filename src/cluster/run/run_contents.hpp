// The run that an output folder holds, apart from its history: the experiment, the stored files, and what its
// results showed. Opening only mends, and adds what OutputFolder::undo() takes away. Its calls block.
#pragma once

#include <memory>
#include <span>

#include "cluster/inputs/identity.hpp"
#include "cluster/run/job.hpp"
#include "cluster/run/output_folder.hpp"
#include "files/file_store.hpp"

namespace slowlight {

// The bundled programs and the kernels are a part of the model. Says which of them a run of an earlier one
// has stored otherwise than today's, if any.
std::string what_is_not_todays(const Experiment& experiment,
                               const std::function<BlobId(const std::string&)>& stored);

class RunContents {
 public:
  // What the folder showed when it was opened.
  struct Shown {
    int64_t virtual_ns = 0;
    bool is_running = false;
    bool has_crashed = false;  // it has ended, and has a crash report
    uint32_t recoveries = 0;
    std::optional<double> final_wall_s, final_cpu_s;    // of a complete run
    std::chrono::system_clock::time_point last_commit;  // of a run that is to go on

    bool has_crashed_after(const History& history) const {
      return has_crashed && !history.is_complete() && to_ns(history.end()) == virtual_ns;
    }

    // Whether `history` can replace all of those results.
    bool is_covered_by(const History& history) const {
      return history.unproven.empty() && (history.is_complete() || to_ns(history.end()) >= virtual_ns);
    }
  };

  // `folder` outlives it. `hidden` are paths that guests must not see.
  RunContents(OutputFolder& folder, std::vector<std::string> hidden, Notify notify)
      : folder_(folder), hidden_(std::move(hidden)), notify_(std::move(notify)) {}

  // Locks the folder, and stores a new run in it. Throws InputError.
  History create(LoadedExperiment loaded);

  // As Resumer::Folder's. It may be opened again, for a longer history, once nothing uses it.
  void open(History& history, std::span<ReadableDisk* const> workers, bool may_wait, const Job& job);

  // ---- After either.

  RunId id() const { return run_; }
  const RunInputs& inputs() const { return inputs_; }
  const Experiment& experiment() const { return inputs_.experiment; }
  const std::shared_ptr<FileStore>& files() const { return files_; }
  const FilePolicy& policy() const { return policy_; }  // of those files
  const Shown& shown() const { return shown_; }
  uint32_t model() const { return model_; }  // of the epochs that it held
  // Whether hosts/ may hold files of epochs that committed/ lacks.
  bool may_hold_leftovers() const { return may_hold_leftovers_; }
  // Of a complete run: a stored file that could not be mended. Its results can do without.
  const std::string& beyond_repair() const { return beyond_repair_; }

 private:
  std::map<std::string, std::string> hash_programs(const std::map<std::string, std::string>& recorded);
  void refuse_other_model(const History& history, const Job& job);

  OutputFolder& folder_;
  const Path& path_ = folder_.path();
  std::vector<std::string> hidden_;
  Notify notify_;

  RunId run_ = 0;
  RunInputs inputs_;
  std::shared_ptr<FileStore> files_;
  FilePolicy policy_;
  Shown shown_;
  uint32_t model_ = kModel;
  bool may_hold_leftovers_ = false;
  std::string beyond_repair_;
};

}  // namespace slowlight
