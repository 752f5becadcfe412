// A run's output folder, as the one process that works on it holds it: the lock, the ledger, the logs and the
// roster. It knows nothing of the run in it (run_contents.hpp) or of the results (derived_results.hpp).
//
// Its calls block. Once it is locked, any thread may make them.
#pragma once

#include <atomic>
#include <optional>

#include "base/room_wait.hpp"
#include "cluster/monitor/status.hpp"
#include "cluster/run/folder_mark.hpp"
#include "cluster/store/local_disk.hpp"

namespace slowlight {

inline constexpr const char* kEventLog = "events.log";

// Takes a line for the user, on any thread.
using Notify = std::function<void(const std::string&)>;

class OutputFolder {
 public:
  explicit OutputFolder(const Path& path) : path_((weakly_canonical(absolute(path)) / "").parent_path()) {}

  const Path& path() const { return path_; }
  bool is_locked() const { return is_locked_; }  // Any thread may ask, at any time.

  RoomWait& room() { return room_; }

  // These throw InputError, and add only what undo() takes away.
  void lock_for_new_run();
  void lock_to_resume(LocalDisk::Holder holder = LocalDisk::Holder::kOwner);

  // Takes away what was added, after a run was refused.
  void undo();

  // If the folder has lost its experiment.yaml, it gets that back, and undo() leaves it.
  void keep_runnable(ByteView description);

  // ---- Once it is locked.

  LocalDisk& ledger() { return *ledger_; }
  LocalDisk& copies() { return *copies_; }  // the same folder, for checkpoints, which must not fill its disk
  FolderMark& mark() { return *mark_; }

  // Throws Error unless its path still leads to it.
  void check_in_place() const;

  // Returns once its disk takes a megabyte more, and whether a write has had to wait meanwhile.
  bool await_room();

  // It never waits for room, since it must tell of the lack.
  void write_roster(const Roster& roster);
  void remove_roster() const;
  void log(std::string_view name, std::string_view header, std::string_view lines) const;

 private:
  void lock(bool for_new_run, LocalDisk::Holder holder = LocalDisk::Holder::kOwner);

  Path path_;
  RoomWait room_{path_};
  std::optional<EpochDisk> ledger_;
  std::optional<LocalDisk> copies_;
  std::optional<FolderMark> mark_;
  std::atomic<bool> is_locked_ = false;
  std::atomic<bool> has_roster_ = false;
};

}  // namespace slowlight
