#include "files/software_notes.hpp"

#include <algorithm>

#include "base/side_by_side.hpp"
#include "files/survey.hpp"

namespace slowlight {
namespace {

constexpr const char* kStatusesPinName = "statuses of software";
constexpr const char* kContentsPinName = "contents of software";

uint64_t digest_of(ByteView bytes) { return blob_id(bytes).low; }

// A folder's own dates follow what it holds, and a container makes up its inode.
uint64_t digest_of(const SoftwareNotes::Entries& entries, bool with_statuses) {
  std::string all;
  for (const auto& [name, status] : entries) {
    fmt::format_to(back_inserter(all), "/{}/{}", name, status.st_mode & S_IFMT);
    if (with_statuses && !S_ISDIR(status.st_mode))
      fmt::format_to(back_inserter(all), " {} {} {} {}", status.st_mode, status.st_size,
                     ns_of(status.st_mtim), ns_of(status.st_ctim));
  }
  return digest_of(all);
}

// Guests see a Python module's time. Nothing if it cannot be read.
std::optional<uint64_t> digest_of_content(const Path& path, const struct stat& status) try {
  if (S_ISDIR(status.st_mode)) return digest_of(SoftwareNotes::entries_of(path), false);
  const auto hash = S_ISREG(status.st_mode) || S_ISLNK(status.st_mode) ? hash_of_entry(path) : std::nullopt;
  if (!hash) return std::nullopt;
  return digest_of(fmt::format("{} {} {} {}", *hash, status.st_mode, status.st_size,
                               path.extension() == ".py" ? status.st_mtime : 0));
} catch (const std::runtime_error&) {
  return std::nullopt;
}

}  // namespace

SoftwareNotes::Entries SoftwareNotes::entries_of(const Path& folder) {
  Entries entries;
  for (const auto& entry : fs::directory_iterator(folder))
    entries.emplace(entry.path().filename(), status_of(entry.path()));
  return entries;
}

Pin SoftwareNotes::contents_pin(const std::map<Path, Entries>& folders, uint64_t bytes_max,
                                const std::function<bool(const Path&)>& is_unchanged) {
  std::vector<std::pair<Path, struct stat>> all;
  for (const auto& [folder, entries] : folders) {
    all.emplace_back(folder, status_of(folder)).second.st_size = 0;
    for (const auto& [name, status] : entries) {
      if (!S_ISDIR(status.st_mode)) all.emplace_back(folder / name, status);
    }
  }
  std::ranges::stable_sort(all, {}, [](const auto& each) { return each.second.st_size; });
  size_t count = 0;
  for (uint64_t total = 0; count < all.size() && (total += all[count].second.st_size) <= bytes_max;) ++count;
  std::vector<std::optional<uint64_t>> digests(count);
  side_by_side(count, [&](size_t at) { digests[at] = digest_of_content(all[at].first, all[at].second); });
  Table contents;
  for (size_t at = 0; const auto& digest : digests) {
    const Path& path = all[at++].first;
    if (digest && is_unchanged(path)) contents[digest_of(path.native())] = *digest;
  }
  return note_pin(kContentsPinName, encode(contents));
}

void SoftwareNotes::load(const Pins& pins) {
  for (const Pin& pin : pins) {
    if (is_note(pin) && pin.path == kStatusesPinName) statuses_ = decode<Table>(pin.link_target);
    if (is_note(pin) && pin.path == kContentsPinName) contents_ = decode<Table>(pin.link_target);
  }
}

void SoftwareNotes::note_statuses(const Path& folder, const Entries& entries) {
  statuses_.try_emplace(digest_of(folder.native()), digest_of(entries, true));
}

Pin SoftwareNotes::statuses_pin() const { return note_pin(kStatusesPinName, encode(statuses_)); }

bool SoftwareNotes::has_same_statuses(const Path& folder) const try {
  const auto known = statuses_.find(digest_of(folder.native()));
  if (known != statuses_.end() && !same_.contains(folder) &&
      digest_of(entries_of(folder), true) == known->second)
    same_.insert(folder);
  return same_.contains(folder);
} catch (const std::runtime_error&) {
  return false;
}

bool SoftwareNotes::has_same_content(const Path& path, const struct stat& status) const {
  const auto known = contents_.find(digest_of(path.native()));
  return known != contents_.end() && digest_of_content(path, status) == known->second;
}

}  // namespace slowlight
