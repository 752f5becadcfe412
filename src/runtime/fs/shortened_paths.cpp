#include "runtime/fs/shortened_paths.hpp"

#include <algorithm>

#include "runtime/fs/blobs.hpp"
#include "runtime/fs/file_system.hpp"
#include "runtime/fs/process_files.hpp"
#include "runtime/fs/surroundings.hpp"
#include "runtime/text.hpp"

namespace slowlight::runtime {
namespace {

constexpr size_t kMissedPathBytesMax = 384;  // with kBeside it fits a Text

using Texts = WrittenPaths::Texts;

std::string_view mark_beside(std::string_view path) {
  return ask_about(FileQuestion::kEntry, (Text() << kBeside << path).view()).link_target;
}

void warn_of_withheld_beside(std::string_view name) {
  link::journal(JournalRecord::Kind::kWithheld, (Text() << kBeside << name).view(), 0, {});
}

std::string_view first_name(std::string_view path) {
  return {path.data(), std::min(path.find('/'), path.size())};
}

void fail_for_two_meanings(std::string_view path) {
  link::fail((Text() << "a program used /" << path << ", which may mean ../" << path
                     << ", since shells and Python take \"..\" out of a path's text. Write $HOME instead of "
                        "/experiment, or rename ../"
                     << first_name(path) << " if the path is meant as it is")
                 .view());
}

bool is_written(std::string_view start, std::string_view rest, Texts texts = Texts::kOwn) {
  return file_system().written_paths.has((Text() << start << rest).view(), texts);
}

// Programs are told only the deep one.
bool knows_short_name() {
  return file_system().has_used_short_name || is_written(kWorkingFolder, "", Texts::kAll);
}

uint32_t key_of(std::string_view name) { return static_cast<uint32_t>(inode_of(*file_system().root, name)); }

// For a path that is missing from a folder of the root, while that folder's namesake has it.
void weigh_miss(std::string_view path, Use use) {
  const std::string_view name = first_name(path);
  const bool is_outright = is_written("/", name);
  if (use != Use::kMissed) {
    if (is_outright && !is_written("../", name) && !is_written(kWayUp, "")) return;
    // As in `cd /tmp; cp ~/../tmp/a .`, where what goes up is a file's path.
    if (use == Use::kMissedOnEntry || !is_outright || !is_written("../", path))
      return fail_for_two_meanings(path);
  }
  // A search along a list of folders goes on to the namesake, if the list has it.
  const bool is_searched = name == "bin" || name == "sbin" || path.find(".so") != path.npos;
  const bool is_beside = is_written(kBeside, is_searched ? path : name);
  const bool is_meant = is_written("/", path, Texts::kAll);
  if (!is_beside && (is_meant || (is_searched && !is_written("../", name)))) return;
  const bool is_hosts = file_system().root->known_child(name)->builtin != nullptr;
  if (is_beside && !is_outright && !is_meant && (is_hosts || is_searched)) return fail_for_two_meanings(path);
  note_unsupported((Text() << "/" << path << " as a name for ../" << path << " (go up from $HOME)").view());
}

}  // namespace

void note_climb(std::string_view name, bool is_shortened) {
  auto& latest = file_system().climbs.latest;
  auto* known = std::ranges::find(latest, key_of(name), &Climbs::Step::name);
  std::shift_right(latest, std::min(known, std::end(latest) - 1) + 1, 1);
  latest[0] = {key_of(name), is_shortened};
}

[[gnu::noinline]] bool means_neighbour(std::string_view name, Use use) {
  FileSystem& system = file_system();
  if (current.process->files->root != system.root || system.root->known_child(name) != nullptr) return false;
  Climbs& climbs = system.climbs;
  const auto* step = std::ranges::find(climbs.latest, key_of(name), &Climbs::Step::name);
  const bool is_sought = use != Use::kEntered && step != std::end(climbs.latest);
  const bool ends_search = is_sought && !step->is_shortened;
  const std::string_view mark = mark_beside(name);
  if (mark == kWithheldMark && !ends_search) warn_of_withheld_beside(name);
  if (mark != kOfferedMark || !knows_short_name() || (ends_search && !is_written(kBeside, name)))
    return false;
  if (use != Use::kEntered && std::ranges::count(climbs.found, key_of(name)) > 0) return true;
  if (is_sought && step->is_shortened &&
      !is_written(kPlaceUsed, name)) {  // which a list of places would have
    climbs.found.push_back(key_of(name));
  } else if (is_written("/", name)) {
    fail_for_two_meanings(name);
  }
  return true;
}

[[gnu::noinline]] void require_one_meaning(std::string_view path, Use use) {
  if (path.starts_with('/')) path.remove_prefix(1);
  const Node& root = *file_system().root;
  const std::string_view name = first_name(path);
  if (name.empty() || current.process->files->root != &root || level_at(root, name) != nullptr) return;
  const Node* top = root.known_child(name);
  if (top == nullptr || top->size == kStandInSize) return;
  if (top->zone == Zone::kScratch && use == Use::kEntered) return;

  if (path.ends_with('/')) path.remove_suffix(1);
  const std::string_view mark = mark_beside(name);
  if (mark == kWithheldMark && use == Use::kEntered) return warn_of_withheld_beside(name);
  if (mark != kOfferedMark || mark_beside(path) != kOfferedMark || !knows_short_name()) return;
  if (use == Use::kEntered) return fail_for_two_meanings(path);
  weigh_miss(path, use);
}

[[gnu::noinline]] void require_true_miss(const Node& folder, std::string_view name) {
  const Node& own = *current.process->files->folder;
  char path[kMissedPathBytesMax];
  require_one_meaning(folder.path(path, name), &own != file_system().root && folder.is_within(own)
                                                   ? Use::kMissedWithin
                                                   : Use::kMissed);
}

}  // namespace slowlight::runtime
