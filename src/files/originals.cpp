#include "files/originals.hpp"

#include <dirent.h>
#include <fcntl.h>

#include <ctime>

namespace slowlight {
namespace {

[[noreturn]] void fail(const char* action, const Path& path, int error) {
  throw Error("cannot {} {}: {}", action, path.string(), std::generic_category().message(error));
}

// None if it is absent or closed to us.
Fd open_original(const Path& path, int flags) {
  Fd fd(open(path.c_str(), O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC | flags));
  if (!fd && !is_absence(errno)) fail("open", path, errno);
  return fd;
}

// False if it cannot be opened.
bool for_each_in(const Path& folder, bool is_link, const auto& visit) {
  Fd fd = open_original(is_link ? folder / "." : folder, O_DIRECTORY);
  if (!fd) return false;
  const std::unique_ptr<DIR, int (*)(DIR*)> entries(fdopendir(fd.release()), closedir);
  if (!entries) fail("list", folder, errno);
  for (;;) {
    errno = 0;
    const dirent* entry = readdir(entries.get());
    if (entry == nullptr && errno != 0 && errno != ENOENT) fail("list", folder, errno);
    if (entry == nullptr) return true;
    if (const std::string_view name = entry->d_name; name != "." && name != "..") visit(*entry);
  }
}

}  // namespace

void Originals::end_launch() {
  const std::lock_guard lock(mutex_);
  is_launching_ = false;
}

bool Originals::is_to_survey(const Path& folder) {
  const std::lock_guard lock(mutex_);
  return is_launching_ && surveyed_.insert(folder).second;
}

Pins Originals::survey(const BlobFolder& blobs) {
  const std::lock_guard lock(mutex_);
  return survey_.as_pins(blobs);
}

void Originals::note_contents(const std::map<Path, bool>& entries) {
  const std::lock_guard lock(mutex_);
  std::vector<Path> paths;
  for (const auto& [path, is_private] : entries) {
    if (is_launching_ && survey_.lacks_content(path)) paths.push_back(path);
  }
  for (size_t index = 0; const auto& hash : hashes_for_launch(paths)) {
    const Path& path = paths[index++];
    if (hash) survey_.note_content(path, *hash, entries.at(path));
  }
}

bool Originals::is_unchanged(const Path& path) {
  const std::lock_guard lock(mutex_);
  const Entry now = look_at(path);
  return now.change == Change::kNone &&
         (!S_ISDIR(now.status.st_mode) || survey_.change_within(path) == Change::kNone);
}

void Originals::note_software(const std::map<Path, SoftwareNotes::Entries>& folders) {
  const std::lock_guard lock(mutex_);
  for (const auto& [folder, entries] : folders) survey_.software().note_statuses(folder, entries);
}

void Originals::note_unlisted(const Path& path) {
  const std::lock_guard lock(mutex_);
  survey_.note_unlisted(path);
}

bool Originals::had_name(const Path& path) {
  const std::lock_guard lock(mutex_);
  return survey_.has_name(path);
}

void Originals::look_again() {
  const std::lock_guard lock(mutex_);
  const auto has_changed = [](const auto& known) { return known.second.change != Change::kNone; };
  std::erase_if(entries_, has_changed);
  std::erase_if(names_, has_changed);
  std::erase_if(natures_, [](const auto& known) { return known.second == Nature::kGone; });
}

Originals::Entry Originals::look_at(const Path& path) const {
  Entry found{.status = survey_.look_at(path)};
  if (S_ISLNK(found.status.st_mode)) {
    std::error_code error;
    found.link_target = fs::read_symlink(path, error);
    if (error && !is_absence(error.value()) && error.value() != EINVAL) fail("read", path, error.value());
    if (error) found = {};
  }
  if (!is_launching_) found.change = survey_.change_of(path, found.status);
  return found;
}

const Originals::Entry& Originals::entry(const Path& path) {
  const std::lock_guard lock(mutex_);
  if (const auto known = entries_.find(path); known != entries_.end()) return known->second;
  const Entry& found = entries_.emplace(path, look_at(path)).first->second;
  if (is_launching_) survey_.note_entry(path, found.status);
  return found;
}

const Originals::Names& Originals::names(const Path& folder) {
  const std::lock_guard lock(mutex_);
  if (const auto known = names_.find(folder); known != names_.end()) return known->second;
  Names found;
  const bool was_moved = S_ISLNK(status_of(folder).st_mode) && S_ISDIR(survey_.look_at(folder).st_mode);
  const bool is_open = for_each_in(folder, was_moved, [&](const dirent& entry) {
    found.names.emplace_back(entry.d_name);
    if (entry.d_type != DT_DIR) return;
    found.folders.emplace(entry.d_name);
    if (is_launching_) survey_.note_folder(folder / entry.d_name, entry.d_ino);
  });
  if (is_launching_ && is_open) survey_.note_names(folder, found.names);
  if (!is_launching_) found.change = survey_.change_of_names(folder, found.names);
  return names_.emplace(folder, std::move(found)).first->second;
}

Nature Originals::nature(const Path& file) {
  const std::lock_guard lock(mutex_);
  if (const auto known = natures_.find(file); known != natures_.end()) return known->second;
  const Fd fd = open_original(file, 0);
  if (!fd) return errno == ENOENT ? Nature::kGone : Nature::kOther;
  return natures_[file] = nature_of([&](size_t bytes) {
           Bytes start(bytes, '\0');
           const ssize_t count = TEMP_FAILURE_RETRY(pread(fd.get(), start.data(), bytes, 0));
           if (count < 0 && errno != EISDIR) fail("read", file, errno);
           return start.substr(0, std::max<ssize_t>(count, 0));
         });
}

std::optional<Bytes> Originals::content(const Path& file, mode_t mode_max) {
  const std::lock_guard lock(mutex_);
  if (const auto known = contents_.find(file); known != contents_.end()) {
    if (auto bytes = blobs_.read(known->second)) return bytes;
    throw Error("the copy of {} in {} is damaged", file.string(), blobs_.folder().string());
  }
  auto bytes = read_unchanged(file);
  if (bytes) contents_[file] = blobs_.put(*bytes, mode_for_copy(file, blobs_.folder()) & mode_max);
  return bytes;
}

bool Originals::has_link_on_way(const Path& path) const {
  const Path folder = path.parent_path();
  return folder.has_filename() && (!S_ISDIR(survey_.look_at(folder).st_mode) || has_link_on_way(folder));
}

// A link put in its way since the lookup is a change too.
std::optional<Bytes> Originals::read_unchanged(const Path& file) {
  const auto require_unchanged = [&] {
    Entry now = look_at(file);
    if (now.change == Change::kNone && (!S_ISREG(now.status.st_mode) || has_link_on_way(file)))
      now.change = Change::kChanged;
    if (now.change != Change::kNone) refuse(file, now);
  };
  require_unchanged();
  std::optional<Bytes> bytes;
  if (open_original(file, 0)) bytes = read_file(file);
  require_unchanged();
  if (bytes && std::ssize(*bytes) != entry(file).status.st_size) refuse(file, {});
  return bytes;
}

void Originals::refuse(const Path& path, const Entry& entry) {
  if (entry.change == Change::kElsewhere) {
    throw ChangedOriginal(
        "{} may have changed since the run was launched, for that was on another machine or disk, and a "
        "guest "
        "needs it as it was. Resume the run there, or start a new one.",
        path.string());
  }
  if (entry.change == Change::kUnsure) {
    throw ChangedOriginal(
        "{} may have changed since the run was launched, for a folder on the way to it has, and a guest "
        "needs "
        "it as it was. Start a new run. If that folder is always changing, list it under `show`.",
        path.string());
  }
  if (entry.status.st_ctim.tv_sec > std::time(nullptr) + 1) {
    throw ChangedOriginal(
        "{} is dated in the future, so it may have changed since the run was launched. Set the clock of its "
        "file server, or name the file in a program's arguments, which pins it at launch.",
        path.string());
  }
  throw ChangedOriginal(
      "{} has changed since the run was launched, and a guest needs it as it was. Start a new run.",
      path.string());
}

}  // namespace slowlight
