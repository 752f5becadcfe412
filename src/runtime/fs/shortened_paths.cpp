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

bool is_written(std::string_view start, std::string_view rest, Texts texts = Texts::kOwn) {
  return file_system().written_paths.has((Text() << start << rest).view(), texts);
}

// Programs are told only the deep one.
bool knows_short_name() {
  return file_system().has_used_short_name || is_written(kWorkingFolder, "", Texts::kAll);
}

uint64_t key_of(std::string_view way) { return inode_of(*file_system().root, way); }

// A search upwards tries /A/B/WAY, /A/WAY and /WAY. The last two alone may as well be a list of places.
Meaning meaning_by_search(std::string_view way) {
  Probes::Probe* probe = file_system().searches.one_below_root.find(key_of(way));
  if (probe == nullptr) return Meaning::kNeighbour;
  --probe->count;
  const std::string_view name = first_name(way);
  const Node* made = probe->folder->known_child(name);
  if (made != nullptr && !made->from_launcher) return Meaning::kNeighbour;
  const bool is_listed = is_written((Text() << "/" << probe->folder->name << "/").view(), name);
  if (probe->came_from_below) return is_listed ? Meaning::kEither : Meaning::kPlain;
  return is_listed || is_written(kBeside, name) ? Meaning::kNeighbour : Meaning::kEither;
}

// Node seeks these in each folder above its script, and its modules write them with a slash before.
bool is_sought_by_node(std::string_view name) {
  return (name == "node_modules" || name == "package.json") && file_system().has_used_short_name;
}

// /experiment/../../NAME is shortened to /NAME too.
bool may_mean_farther(std::string_view name) {
  if (!is_written("../../", name)) return false;
  if (is_written(kBeside, "..")) return true;
  const FileSystem& system = file_system();
  for (Node* at = level_at(*system.working_folder, "..")->parent; at != system.root; at = at->parent) {
    if (level_at(*at, name) == nullptr && at->child(name) != nullptr) return true;
  }
  return false;
}

bool continues_list(std::string_view path) {
  Probes::Probe* probe = file_system().searches.along_lists.find(key_of(path));
  return probe != nullptr && std::exchange(probe->count, 0) > 0;
}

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
  if (is_beside && !is_outright && !is_meant && (is_hosts || (is_searched && !continues_list(path))))
    return fail_for_two_meanings(path);
  note_unsupported((Text() << "/" << path << " as a name for ../" << path << " (go up from $HOME)").view());
}

}  // namespace

Probes::Probe& Probes::note(uint64_t key) {
  Probe* probe = std::min(std::ranges::find(latest_, key, &Probe::key), std::end(latest_) - 1);
  if (probe->key != key) *probe = {.key = key};
  std::rotate(latest_, probe, probe + 1);
  ++latest_[0].count;
  return latest_[0];
}

Probes::Probe* Probes::find(uint64_t key) {
  Probe* probe = std::ranges::find(latest_, key, &Probe::key);
  return probe != std::end(latest_) && probe->count > 0 ? probe : nullptr;
}

void note_step(const Node& folder, std::string_view way, bool was_found) {
  const Node* root = file_system().root;
  Searches& searches = file_system().searches;
  if (&folder == root || folder.parent == nullptr || folder.zone == Zone::kWorking) return;
  if (folder.parent != root) {
    if (folder.parent->parent == root)
      searches.two_below_root.note(inode_of(*folder.parent, first_name(way)));
  } else if (!was_found) {
    Probes::Probe& probe = searches.one_below_root.note(key_of(way));
    if (std::exchange(probe.folder, &folder) != &folder) probe.count = 1;
    probe.came_from_below = searches.two_below_root.find(inode_of(folder, first_name(way))) != nullptr;
  }
}

[[gnu::noinline]] void note_miss(std::string_view way) {
  Probes& probes = file_system().searches.along_lists;
  const std::string_view top = first_name(way);
  if (way.starts_with("usr/bin/") || way.starts_with("usr/sbin/")) {
    way.remove_prefix(top.size() + 1);
    probes.note(key_of(way));
  } else if ((top == "lib" || top == "lib64") && std::ranges::count(way, '/') > 1) {
    way.remove_prefix(way.rfind('/'));
    probes.note(key_of((Text() << top << way).view()));
  }
}

[[gnu::noinline]] Meaning meaning_of(std::string_view way) {
  const Node* root = file_system().root;
  const std::string_view name = first_name(way);
  if (current.process->files->root != root || root->known_child(name) != nullptr) return Meaning::kPlain;
  const std::string_view mark = mark_beside(name);
  if (mark == kWithheldMark) {
    const Probes::Probe* probe = file_system().searches.one_below_root.find(key_of(way));
    if (probe == nullptr || !probe->came_from_below) warn_of_withheld_beside(name);
  }
  if (mark != kOfferedMark) return Meaning::kPlain;
  const Meaning meaning = meaning_by_search(way);
  if (meaning == Meaning::kPlain || !knows_short_name()) return Meaning::kPlain;
  if (may_mean_farther(name)) {
    link::fail(
        (Text() << "a program used /" << name << ", which may mean ../" << name << ", or ../../" << name
                << ", since shells and Python take \"..\" out of a path's text. Write $HOME instead of "
                   "/experiment")
            .view());
  }
  return !is_sought_by_node(name) && is_written("/", name) ? Meaning::kEither : meaning;
}

[[gnu::noinline]] void fail_for_two_meanings(std::string_view path) {
  link::fail((Text() << "a program used /" << path << ", which may mean ../" << path
                     << ", since shells and Python take \"..\" out of a path's text. Write $HOME instead of "
                        "/experiment, or rename ../"
                     << first_name(path) << " if the path is meant as it is")
                 .view());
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
