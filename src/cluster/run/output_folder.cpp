#include "cluster/run/output_folder.hpp"

#include <fcntl.h>

#include <fstream>

#include "cluster/inputs/identity.hpp"
#include "cluster/store/ledger.hpp"
#include "cluster/store/stored.hpp"
#include "sync/pacing/cost_table.hpp"

namespace slowlight {
namespace {

constexpr uint64_t kRoomForResults = 1'000'000'000;

const std::string kPassingRosterFile = std::string(kRosterFile) + ".part";

// A full disk or a power cut may have left half a line. Returns the new size.
off_t cut_to_whole_lines(const Fd& file) {
  const off_t bytes = or_throw(lseek(file.get(), 0, SEEK_END), "read a log");
  off_t whole = bytes;
  for (char last = 0; whole > 0; --whole) {
    or_throw(pread(file.get(), &last, 1, whole - 1), "read a log");
    if (last == '\n') break;
  }
  if (whole < bytes) or_throw(ftruncate(file.get(), whole), "shorten a log");
  return whole;
}

// An earlier release's table has fewer columns, and its rows go on with those.
std::string fit_to_header(const Path& table, std::string_view rows) {
  std::string header, fitted;
  std::getline(std::ifstream(table), header);
  const ptrdiff_t commas_max = std::ranges::count(header, ',');
  for (ptrdiff_t commas = 0; const char each : rows) {
    commas = each == '\n' ? 0 : commas + (each == ',' ? 1 : 0);
    if (commas <= commas_max) fitted += each;
  }
  return fitted;
}

// All that a coordinator leaves which is killed before it has a run's record.
bool holds_nothing(const Path& folder) {
  if (!fs::is_directory(folder)) return false;
  LocalDisk disk(folder);
  const std::vector<std::string> names = disk.list("");
  const bool was_starting = std::ranges::count(names, kStartingFile) > 0;
  const auto is_left = [&](const std::string& name) {
    return name == kLedgerFolder || name == kStartingFile || name == kRosterFile;
  };
  return std::ranges::all_of(names, is_left) &&
         std::ranges::all_of(disk.list(kLedgerFolder), [&](const std::string& name) {
           return name == "lock" || (was_starting && name != kRunFile && !std::isdigit(name[0]));
         });
}

}  // namespace

void OutputFolder::lock(bool for_new_run, LocalDisk::Holder holder) {
  std::set<std::string> made;
  std::error_code error;
  if (fs::create_directories(path_, error)) made.insert("");
  if (!error && for_new_run && !fs::exists(path_ / kStartingFile)) {
    if (std::ofstream(path_ / kStartingFile)) made.insert(kStartingFile);
  }
  if (!error && fs::create_directory(path_ / kLedgerFolder, error)) made.insert(kLedgerFolder);
  if (error) throw InputError("cannot make the folder {}: {}", path_.string(), error.message());
  if (!fs::exists(path_ / kLockPath)) made.insert(kLockPath);
  if (!ledger_.emplace(path_ / kLedgerFolder).try_lock(holder)) {
    ledger_.reset();
    if (made.contains(kStartingFile) && !made.contains(kLedgerFolder)) fs::remove(path_ / kStartingFile);
    throw InputError("another coordinator is working on {}. Stop it first; `slowlight status` shows its run.",
                     path_.string());
  }
  copies_.emplace(ledger_->path(), kRoomForResults);
  mark_.emplace(path_, *copies_, made,
                std::vector<std::string>{kEventLog, std::string(pacing::kCostTableName)});
  ledger_->on_written = copies_->on_written = [this](const std::string& name) { mark_->note_written(name); };
  is_locked_ = true;
  LocalDisk(path_).sync("");
  if (made.contains("")) LocalDisk(path_.parent_path()).sync("");
}

void OutputFolder::lock_for_new_run() {
  const auto require_room = [this] {
    if (!fs::exists(path_) || holds_nothing(path_)) return;
    throw InputError(
        "{0} exists, and is never overwritten. Choose another with -o, remove it, or go on with "
        "`slowlight resume {0}`.",
        path_.string());
  };
  require_room();
  lock(true);
  require_room();  // another may have come and gone before the lock
  for (const std::string& name : ledger_->list("")) {
    if (name != "lock") ledger_->remove(name);
  }
}

void OutputFolder::lock_to_resume(LocalDisk::Holder holder) {
  if (fs::exists(path_ / kStartingFile) && holds_nothing(path_)) {
    throw InputError(
        "{} holds no run, since its `slowlight run` has not got as far as storing one. If that was killed, "
        "repeat it.",
        path_.string());
  }
  if (fs::exists(path_) && !fs::exists(path_ / kLedgerFolder) && !fs::is_empty(path_) &&
      !fs::exists(path_ / "summary.json") && !fs::exists(path_ / kIdentityFile)) {
    throw InputError("{} holds no run. Give the folder that `slowlight run -o` was given.", path_.string());
  }
  lock(false, holder);
}

void OutputFolder::undo() {
  std::error_code ignored;
  if (has_roster_ && ledger_->is_in_place()) {
    fs::remove(path_ / kRosterFile, ignored);
    fs::remove(path_ / kPassingRosterFile, ignored);
  }
  if (mark_) mark_->restore();
}

void OutputFolder::keep_runnable(ByteView description) {
  const Path file = path_ / "experiment.yaml";
  check_in_place();
  if (!fs::exists(file)) replace_file_durably(file, description);
}

void OutputFolder::check_in_place() const {
  if (!ledger_->is_in_place()) throw Error("{} was removed or replaced during the run", path_.string());
}

bool OutputFolder::await_room() {
  constexpr size_t kProbeBytes = 1 << 20;
  const uint64_t refusals = room_.refusals();
  Bytes noise;  // which no file system can compress
  while (noise.size() < kProbeBytes) noise += encode(mix(noise.size()));
  NewFile(*ledger_, "room").append(noise);  // never finished, so it is removed
  return room_.refusals() > refusals;
}

void OutputFolder::write_roster(const Roster& roster) {
  check_in_place();
  const Path passing = path_ / kPassingRosterFile;
  has_roster_ = true;
  const Bytes bytes = seal(encode(roster));
  const auto write_over = [&](const Path& path) {
    const Fd file(or_throw(::open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600), "write the roster"));
    write_all(file, bytes, "the roster");
    or_throw(ftruncate(file.get(), std::ssize(bytes)), "write the roster");
  };
  try {
    write_over(passing);
    fs::rename(passing, path_ / kRosterFile);
  } catch (
      const std::runtime_error&) {  // A full disk still has the old one's room. Its seal shows a torn read.
    fs::remove(passing);
    if (!fs::exists(path_ / kRosterFile)) throw;
    write_over(path_ / kRosterFile);
  }
}

void OutputFolder::remove_roster() const {
  check_in_place();
  fs::remove(path_ / kRosterFile);
}

void OutputFolder::log(std::string_view name, std::string_view header, std::string_view lines) const {
  check_in_place();
  const Fd file = open_file(path_ / name, O_RDWR | O_CREAT | O_APPEND);
  const off_t bytes = cut_to_whole_lines(file);
  try {
    const bool has_header = bytes > 0 && !header.empty();
    write_all(file, has_header ? fit_to_header(path_ / name, lines) : std::string(header).append(lines),
              path_ / name);
  } catch (const Error&) {
    or_throw(ftruncate(file.get(), bytes), "shorten a log");
    throw;
  }
  fdatasync(file.get());
}

}  // namespace slowlight
