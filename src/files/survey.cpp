#include "files/survey.hpp"

#include <xxhash.h>

#include <algorithm>

#include "files/visibility.hpp"

namespace slowlight {
namespace {

constexpr const char* kPinName = "survey";
constexpr const char* kElsewherePinName = "elsewhere";
constexpr const char* kMountsPinName = "mounts";
constexpr const char* kWitnessedPinName = "mounts by witness";
constexpr const char* kTokenMountsPinName = "mounts by token";
constexpr const char* kEarlierPinName = "earlier survey";

// Every machine has its own, under another inode, and a run may be resumed on any.
constexpr const char* kSystemFolders[] = {"/", "/etc", "/opt", "/tmp", "/usr", "/var"};

uint64_t key_of(std::string_view text) { return XXH3_64bits(text.data(), text.size()); }

uint32_t short_key_of(std::string_view name) { return static_cast<uint32_t>(key_of(name)); }

uint64_t mark_of(const struct stat& status) {
  if (S_ISDIR(status.st_mode)) return status.st_ino;
  const int64_t parts[] = {status.st_mode, status.st_size, status.st_mtim.tv_sec, status.st_mtim.tv_nsec};
  return XXH3_64bits(parts, sizeof parts);
}

Pin note(const char* name, const auto& value) { return note_pin(name, encode(value)); }

}  // namespace

bool is_absence(int error) {
  return error == ENOENT || error == ENOTDIR || error == EACCES || error == EPERM || error == ELOOP ||
         error == ENAMETOOLONG;
}

struct stat status_of(const Path& path) {
  struct stat status {};
  if (TEMP_FAILURE_RETRY(lstat(path.c_str(), &status)) == 0) return status;
  const int error = errno;
  if (is_absence(error)) return {};
  const auto why =
      fmt::format("cannot look at {}: {}", path.string(), std::generic_category().message(error));
  if (error == ENOTCONN || error == ESTALE || error == EHOSTDOWN) throw DeadMount("{}", why);
  throw Error("{}", why);
}

Survey::Survey(int64_t launch_ns, const Pins& pins, const Path& witness)
    : launch_ns_(launch_ns), contents_(pins, witness) {
  software_.load(pins);
  for (const Pin& pin : pins) {
    if (!is_note(pin)) continue;
    if (pin.path == kPinName) seen_ = decode<Seen>(pin.link_target);
    if (pin.path == kMountsPinName) mounts_[Mounts::name_by_host()] = decode<Mounts::Marks>(pin.link_target);
    if (pin.path == kWitnessedPinName)
      mounts_[Mounts().name_by_folder(witness)] = decode<Mounts::Marks>(pin.link_target);
    if (pin.path == kTokenMountsPinName)
      mounts_[Mounts().name_by_token(launch_ns)] = decode<Mounts::Marks>(pin.link_target);
    is_elsewhere_ |= pin.path == kElsewherePinName;
  }
}

Pins Survey::as_pins(const BlobFolder& blobs) const {
  Pins pins = contents_.store(blobs, launch_ns_);
  pins.push_back(note(kPinName, seen_));
  pins.push_back(software_.statuses_pin());
  const Mounts mounts;
  pins.push_back(note(kMountsPinName, mounts.marks(Mounts::name_by_host())));
  if (const std::string name = mounts.name_by_folder(blobs.folder()); !name.empty())
    pins.push_back(note(kWitnessedPinName, mounts.marks(name)));
  Mounts::leave_token(launch_ns_);
  if (const std::string name = mounts.name_by_token(launch_ns_); !name.empty())
    pins.push_back(note(kTokenMountsPinName, mounts.marks(name)));
  return pins;
}

Pin Survey::elsewhere_pin() { return {.question = FileQuestion::kBlob, .path = kElsewherePinName}; }

Pin Survey::as_earlier_pin() const { return note(kEarlierPinName, seen_); }

std::vector<Survey> Survey::earlier_in(const Pins& pins) {
  std::vector<Survey> surveys;
  for (const Pin& pin : pins) {
    if (is_note(pin) && pin.path == kEarlierPinName)
      surveys.emplace_back(0).seen_ = decode<Seen>(pin.link_target);
  }
  return surveys;
}

void Survey::note_entry(const Path& path, const struct stat& status) {
  if (status.st_mode != 0) seen_.stamps[key_of(path.native())] = {mark_of(status), ns_of(status.st_ctim)};
}

bool Survey::lacks_content(const Path& path) const { return !contents_.find(key_of(path.native())); }

void Survey::note_content(const Path& path, uint64_t hash, bool is_private) {
  const Stamp* stamp = stamp_of(path);
  struct stat now {};
  if (stamp != nullptr && lstat(path.c_str(), &now) == 0 && stamp->changed_ns == ns_of(now.st_ctim))
    contents_.add(key_of(path.native()), hash, is_private);
}

void Survey::note_folder(const Path& path, ino_t inode) {
  seen_.stamps.try_emplace(key_of(path.native()), Stamp{.mark = inode});
}

void Survey::note_names(const Path& folder, const std::vector<std::string>& names) {
  std::vector<uint32_t>& keys = seen_.names[key_of(folder.native())];
  for (const std::string& name : names) keys.push_back(short_key_of(name));
  std::ranges::sort(keys);
}

void Survey::note_unlisted(const Path& path) {
  const auto names = seen_.names.find(key_of(path.parent_path().native()));
  if (names == seen_.names.end()) return;
  const auto name = std::ranges::find(names->second, short_key_of(path.filename().native()));
  if (name != names->second.end()) names->second.erase(name);
}

struct stat Survey::look_at(const Path& path) const {
  const struct stat status = status_of(path);
  const Stamp* stamp = S_ISLNK(status.st_mode) ? stamp_of(path) : nullptr;
  struct stat target {};
  const bool was_moved = stamp != nullptr && stat(path.c_str(), &target) == 0 && S_ISDIR(target.st_mode) &&
                         target.st_ino == stamp->mark;
  return was_moved ? target : status;
}

const Survey::Stamp* Survey::stamp_of(const Path& path) const {
  const auto found = seen_.stamps.find(key_of(path.native()));
  return found != seen_.stamps.end() ? &found->second : nullptr;
}

bool Survey::has_name(const Path& path) const {
  const auto names = seen_.names.find(key_of(path.parent_path().native()));
  return names != seen_.names.end() &&
         std::ranges::binary_search(names->second, short_key_of(path.filename().native()));
}

std::optional<bool> Survey::had(const Path& path) const {
  if (stamp_of(path) != nullptr) return true;
  if (!seen_.names.contains(key_of(path.parent_path().native())) || !path.has_filename()) return std::nullopt;
  return has_name(path);
}

std::optional<size_t> Survey::count_names(const Path& folder) const {
  const auto names = seen_.names.find(key_of(folder.native()));
  return names != seen_.names.end() ? std::optional(names->second.size()) : std::nullopt;
}

bool Survey::has_same_content(const Path& file, const struct stat& status) const {
  const auto known = contents_.find(key_of(file.native()));
  return known && (S_ISREG(status.st_mode) || S_ISLNK(status.st_mode)) && hash_of_entry(file) == known;
}

// The mounts are read afresh, since looking at the path may have added one.
bool Survey::is_elsewhere(const Path& path) const {
  return is_elsewhere_ ||
         (!mounts_.empty() && std::ranges::none_of(mounts_, [&, now = Mounts()](const auto& then) {
           return now.is_as_in(then.second, then.first, path);
         }));
}

// Whether its date proves nothing. It is `folder`, or lies there.
bool Survey::is_foreign(const Path& path, const Path& folder) const {
  return (is_elsewhere_ || !mounts_.empty()) && !software_.has_same_statuses(folder) && is_elsewhere(path);
}

bool Survey::is_postdated(const struct stat& status) const { return ns_of(status.st_ctim) > launch_ns_; }

// A renaming dates both the folder and the one above. Another inode alone proves nothing, since some file
// systems make them up.
bool Survey::is_same_folder(const Path& folder, const struct stat& status) const {
  if (!S_ISDIR(status.st_mode)) return false;
  const Stamp* stamp = stamp_of(folder);
  if ((stamp != nullptr && stamp->mark == status.st_ino) || std::ranges::count(kSystemFolders, folder) > 0)
    return true;
  const struct stat above = look_at(folder.parent_path());
  return !(is_postdated(status) && is_postdated(above)) && is_same_folder(folder.parent_path(), above);
}

Change Survey::change_within(const Path& folder) const {
  const struct stat status = look_at(folder);
  if (had(folder) != false && is_foreign(folder, folder))
    return software_.has_same_content(folder, status) ? Change::kNone : Change::kElsewhere;
  const bool is_same = S_ISDIR(status.st_mode) ? !is_postdated(status) && is_same_folder(folder, status)
                                               : change_of(folder, status) == Change::kNone;
  return is_same ? Change::kNone : Change::kUnsure;
}

Change Survey::change_of(const Path& path, const struct stat& status) const {
  const bool is_folder = S_ISDIR(status.st_mode);
  if (seen_.stamps.empty()) return !is_folder && is_postdated(status) ? Change::kChanged : Change::kNone;
  const std::optional<bool> existed = had(path);
  if (status.st_mode == 0) {
    if (existed) return *existed ? Change::kChanged : Change::kNone;
    return change_within(path.parent_path());
  }
  if (existed == false) return Change::kAdded;
  const Stamp* stamp = stamp_of(path);
  if (stamp != nullptr && stamp->changed_ns != ns_of(status.st_ctim) && stamp->mark == mark_of(status) &&
      has_same_content(path, status))
    return Change::kNone;
  // Two machines may have written theirs within one tick of the clock.
  if (!lacks_content(path) && is_foreign(path, path.parent_path()) && !has_same_content(path, status))
    return Change::kElsewhere;
  if ((stamp == nullptr || (!is_folder && stamp->changed_ns != ns_of(status.st_ctim))) &&
      is_foreign(path, path.parent_path()))
    return software_.has_same_content(path, status) ? Change::kNone : Change::kElsewhere;
  if (is_folder) {
    if (is_same_folder(path, status)) return Change::kNone;
    // What it holds is judged by itself there.
    if (is_software(path) && is_foreign(path, path)) return Change::kNone;
    return stamp != nullptr ? Change::kChanged : Change::kUnsure;
  }
  // A file server whose clock runs ahead dates a recent edit after the launch.
  if (is_postdated(status) && (stamp == nullptr || stamp->changed_ns != ns_of(status.st_ctim)))
    return Change::kChanged;
  if (stamp != nullptr && stamp->mark != mark_of(status)) return Change::kChanged;
  return is_same_folder(path.parent_path(), look_at(path.parent_path())) ? Change::kNone : Change::kUnsure;
}

Change Survey::change_of_names(const Path& folder, std::vector<std::string>& names) const {
  if (seen_.stamps.empty()) return Change::kNone;
  const auto known = seen_.names.find(key_of(folder.native()));
  if (known == seen_.names.end()) {
    const Change change = change_within(folder);
    return change == Change::kUnsure ? Change::kChanged : change;
  }
  std::erase_if(names, [&](const std::string& name) {
    return !std::ranges::binary_search(known->second, short_key_of(name));
  });
  if (names.size() == known->second.size()) return Change::kNone;
  return is_elsewhere(folder) ? Change::kElsewhere : Change::kChanged;
}

}  // namespace slowlight
