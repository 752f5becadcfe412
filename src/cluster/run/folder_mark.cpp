#include "cluster/run/folder_mark.hpp"

#include <algorithm>

#include "cluster/inputs/stored_inputs.hpp"
#include "cluster/store/ledger.hpp"
#include "cluster/store/state_folder.hpp"
#include "cluster/store/stored.hpp"

namespace slowlight {
namespace {

const std::string kSummary = "summary.json";

bool is_of_history(const std::string& name) {
  return std::isdigit(name[0]) != 0 || name == kRunFile || name == kAnswersFile;
}

// Replacements of number 0 replace nothing.
bool is_commit(const std::string& name) {
  return name.ends_with(".manifest") || name.ends_with(".joined") ||
         (name.ends_with(".replaced") && name[0] != '0');
}

}  // namespace

FolderMark::FolderMark(const Path& folder, LocalDisk& ledger, std::set<std::string> made,
                       const std::vector<std::string>& logs)
    : folder_(folder),
      ledger_(ledger),
      made_by_lock_(std::move(made)),
      had_summary_(folder_.status_of(kSummary)) {
  for (std::string& name : ledger.list("")) ledger_before_.insert(std::move(name));
  if (made_by_lock_.contains(kLockPath)) {
    ledger_before_.erase(Path(kLockPath).filename());
    note_written(Path(kLockPath).filename());
  }
  for (const std::string& name : logs) {
    const auto status = folder_.status_of(name);
    log_bytes_[name] = status ? std::optional(status->st_size) : std::nullopt;
  }
}

// A folder changes with all that is put into it.
std::optional<FolderMark::Stamp> FolderMark::stamp_of(const LocalDisk& disk, const std::string& name) {
  const auto status = disk.status_of(name);
  if (!status) return std::nullopt;
  if (S_ISDIR(status->st_mode)) return Stamp{status->st_ino, 0, 0, 0};
  return Stamp{status->st_ino, status->st_size, status->st_mtim.tv_sec, status->st_mtim.tv_nsec};
}

void FolderMark::note_written(const std::string& name) {
  const std::lock_guard lock(mutex_);
  if (keeps_all_ || NewFile::is_unfinished(name) || name.find('/') != std::string::npos) return;
  if (const auto stamp = stamp_of(ledger_, name)) in_ledger_[name] = *stamp;
  keeps_all_ = RunFolder::named(name) || (is_attempting_ && is_commit(name));
  if (is_attempting_ || !is_of_history(name)) return;
  for (const auto& [made, stamp] : std::exchange(in_ledger_, {})) ledger_before_.insert(made);
}

void FolderMark::note_storing_files() {
  const std::lock_guard lock(mutex_);
  if (files_before_) return;
  files_before_ = ledger_.list(kBlobFolder);
  if (!files_before_->empty()) ledger_before_.insert(kBlobFolder);
}

void FolderMark::keep_stored_files() {
  const std::lock_guard lock(mutex_);
  files_before_.reset();
}

void FolderMark::begin_attempt() {
  keep_stored_files();
  note_storing_files();
  const std::lock_guard lock(mutex_);
  is_attempting_ = true;
}

void FolderMark::end_attempt() {
  keep_stored_files();
  const std::lock_guard lock(mutex_);
  is_attempting_ = false;
}

void FolderMark::note_results_of(const std::function<void()>& action) {
  const std::vector<std::string> before = folder_.list("");
  const auto note = [&] {
    const std::lock_guard lock(mutex_);
    for (const std::string& name : folder_.list("")) {
      const auto stamp = std::ranges::count(before, name) == 0 && !log_bytes_.contains(name)
                             ? stamp_of(folder_, name)
                             : std::nullopt;
      if (stamp) results_[name] = *stamp;
    }
  };
  try {
    action();
  } catch (const std::exception&) {
    note();
    throw;
  }
  note();
}

void FolderMark::keep_all() {
  const std::lock_guard lock(mutex_);
  keeps_all_ = true;
}

bool FolderMark::is_ours_alone() {
  if (!ledger_.is_in_place() || !folder_.is_in_place()) return false;
  if (!had_summary_ && !results_.contains(kSummary) && folder_.status_of(kSummary)) return false;
  return std::ranges::all_of(ledger_.list(""), [this](const std::string& name) {
    if (const auto made = in_ledger_.find(name); made != in_ledger_.end())
      return stamp_of(ledger_, name) == made->second;
    return ledger_before_.contains(name) || (name == kBlobFolder && files_before_);
  });
}

// What cannot be removed only takes up room.
void FolderMark::restore() try {
  const std::lock_guard lock(mutex_);
  if (keeps_all_ || !is_ours_alone()) return;
  const Path& path = folder_.path();
  for (const auto& [name, stamp] : results_) {
    if (stamp_of(folder_, name) == stamp) std::remove((path / name).c_str());  // a folder only if it is empty
  }
  for (const auto& [name, bytes] : log_bytes_) {
    const auto status = folder_.status_of(name);
    if (status && !bytes) folder_.remove(name);
    if (status && bytes && status->st_size > *bytes) fs::resize_file(path / name, *bytes);
  }
  // The record goes first, so that what a crash leaves of the rest is not taken for the whole run.
  if (in_ledger_.contains(kRunFile) && !ledger_before_.contains(kRunFile)) ledger_.remove(kRunFile);
  if (files_before_) {
    const std::set<std::string> before(files_before_->begin(), files_before_->end());
    for (const std::string& name : ledger_.list(kBlobFolder)) {
      if (!before.contains(name)) ledger_.remove(fmt::format("{}/{}", kBlobFolder, name));
    }
    if (!ledger_before_.contains(kBlobFolder)) ledger_.remove(kBlobFolder);
  }
  for (const auto& [name, stamp] : in_ledger_) {
    if (!ledger_before_.contains(name) && name != kBlobFolder) ledger_.remove(name);
  }
  if (made_by_lock_.contains(kLedgerFolder)) rmdir((path / kLedgerFolder).c_str());
  if (made_by_lock_.contains(kStartingFile)) folder_.remove(kStartingFile);
  if (made_by_lock_.contains("")) rmdir(path.c_str());
} catch (const std::exception&) {
}

}  // namespace slowlight
