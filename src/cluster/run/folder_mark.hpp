// What an attempt to run has added to an output folder, so that a refusal can take that away again.
//
// That is never anything committed. What a `resume` brings back from the workers comes before its attempt,
// and stays, since they may have left by then. After the first commit, or a worker's deposit, all stays.
//
// It goes by what this process wrote, and by the folders that it holds open. If anything else has been at
// work in the ledger, such as a backup that is being put back, it takes away nothing.
#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <vector>

#include "cluster/store/local_disk.hpp"

namespace slowlight {

// In an output folder.
inline constexpr const char* kLockPath = "committed/lock";

// Any thread may use it.
class FolderMark {
 public:
  // Once the ledger is locked, which is given as it really is, with no file unjoined. `made` are the paths in
  // the folder that locking it made, with "" for the folder. `logs` are the files that may be appended to.
  FolderMark(const Path& folder, LocalDisk& ledger, std::set<std::string> made,
             const std::vector<std::string>& logs);

  // A file or folder in the ledger.
  void note_written(const std::string& name);
  // From now on, new stored files are copies of this machine's, until they are to be kept.
  void note_storing_files();
  void keep_stored_files();
  // In between, what is written is the attempt's own. The stored files that there are by then stay.
  void begin_attempt();
  void end_attempt();
  // What appears in the folder itself during `action` is this process's.
  void note_results_of(const std::function<void()>& action);

  // The results are being replaced, so all stays.
  void keep_all();

  void restore();

 private:
  using Stamp = std::tuple<ino_t, off_t, time_t, long>;
  using Made = std::map<std::string, Stamp>;

  static std::optional<Stamp> stamp_of(const LocalDisk& disk, const std::string& name);
  bool is_ours_alone();

  LocalDisk folder_;
  LocalDisk& ledger_;
  std::set<std::string> made_by_lock_;
  bool had_summary_;
  std::map<std::string, std::optional<off_t>> log_bytes_;

  std::mutex mutex_;  // guards the rest
  bool keeps_all_ = false;
  bool is_attempting_ = false;
  std::set<std::string> ledger_before_;  // with what has since been brought back
  Made in_ledger_;
  Made results_;
  std::optional<std::vector<std::string>> files_before_;
};

}  // namespace slowlight
