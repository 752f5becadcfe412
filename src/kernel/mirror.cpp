#include "kernel/mirror.hpp"

#include <fmt/format.h>
#include <sys/stat.h>

#include <set>

#include "base/codec.hpp"
#include "kernel/workshop.hpp"

namespace slowlight {
namespace {

// No tool can set the time of a file's last change of status.
std::string stamp_of(const Path& file) {
  struct stat status {};
  stat(file.c_str(), &status);
  return fmt::format("{} {} {}.{} {}.{}", status.st_ino, status.st_size, status.st_mtim.tv_sec,
                     status.st_mtim.tv_nsec, status.st_ctim.tv_sec, status.st_ctim.tv_nsec);
}

}  // namespace

Mirror::Mirror(const Path& source) : source_(source) {
  for (const Path& file : files_below(source)) {
    if (!is_kept_by_build(file)) stamps_.emplace(file, stamp_of(source / file));
  }
}

std::string Mirror::version() const { return content_name(encode(stamps_)); }

void Mirror::update(const Path& folder) const {
  const Path record = folder / ".stamps";
  const bool is_first = !exists(record);
  const auto before = is_first ? decltype(stamps_){} : decode<decltype(stamps_)>(read_file(record));
  for (const auto& [file, stamp] : before) {
    if (!stamps_.contains(file)) fs::remove(folder / file);
  }
  std::set<Path> new_names;  // a new header may hide an old one, whose users must then be built again
  for (const auto& [file, stamp] : stamps_) {
    if (!is_first && !before.contains(file) && file.ends_with(".h")) new_names.insert(Path(file).filename());
  }
  for (const auto& [file, stamp] : stamps_) {
    const Path place = folder / file;
    const auto known = before.find(file);
    if (known != before.end() && known->second == stamp && !new_names.contains(place.filename())) continue;
    fs::create_directories(place.parent_path());
    fs::remove_all(place);
    is_first ? fs::create_symlink(source_ / file, place) : void(fs::copy_file(source_ / file, place));
  }
  replace_file(record, encode(stamps_));
}

}  // namespace slowlight
