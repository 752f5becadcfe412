#include "runtime/fs/surroundings.hpp"

#include <algorithm>
#include <cstring>
#include <utility>

#include "runtime/fs/blobs.hpp"
#include "runtime/fs/file_system.hpp"
#include "runtime/fs/process_files.hpp"
#include "runtime/text.hpp"

namespace slowlight::runtime {
namespace {

constexpr size_t kLevelBytes = sizeof "/_0" - 1;

constexpr std::string_view deep_path(int level) {
  return {kDeepWorkingFolder.data(), kDeepWorkingFolder.size() - level * kLevelBytes};
}

constexpr std::string_view level_name(int level) { return {deep_path(level + 1).end() + 1, kLevelBytes - 1}; }

Node* level_node(int level) {
  FileSystem& system = file_system();
  if (level == 0) return system.working_folder;
  if (level > kDeepLevels) return system.root;
  Node*& node = system.levels[level - 1];
  if (node != nullptr) return node;
  node = &Node::make(NodeType::kFolder, Zone::kReadOnly, 0755);
  node->parent = level_node(level + 1);  // which does not list it
  node->name = level_name(level);
  node->inode = inode_of(*node->parent, node->name);
  node->from_launcher = true;
  node->way = Way::kFromAbove;
  node->retain();
  return node;
}

// Negative if it is none.
int level_of(const Node& folder) {
  const FileSystem& system = file_system();
  if (&folder == system.working_folder) return 0;
  if (&folder == system.root) return kDeepLevels + 1;
  const auto* found = std::ranges::find(system.levels, &folder);
  return found != std::end(system.levels) ? static_cast<int>(found - system.levels) + 1 : -1;
}

// Empty for the root.
std::string_view real_path_of(int level) {
  std::string_view& own = file_system().real_folder;
  if (own.empty()) own = keep_text(ask_about(FileQuestion::kEntry, kOwnPlace).link_target);
  std::string_view path = own == "/" ? "" : own;
  for (; level > 0 && !path.empty(); --level) path = {path.data(), path.rfind('/')};
  return path;
}

// The answer is known, but the run's identity needs the question.
void ask_once(bool& has_asked, std::string_view path) {
  if (!std::exchange(has_asked, true)) ask_about(FileQuestion::kEntry, path);
}

void leave_record(std::string_view start, std::string_view path) {
  const size_t bytes = std::min(start.size() + path.size(), kPathBytesMax - 1);
  char* question = static_cast<char*>(__builtin_alloca(bytes));
  path.copy(question + start.copy(question, bytes), bytes - start.size());
  ask_about(FileQuestion::kEntry, {question, bytes});
}

std::string_view replace_start(std::string_view path, size_t bytes, std::string_view start,
                               std::span<char> buffer) {
  path.remove_prefix(bytes);
  if (start.size() + path.size() > buffer.size()) return {};
  std::memmove(buffer.data() + start.size(), path.data(), path.size());
  std::memcpy(buffer.data(), start.data(), start.size());
  return {buffer.data(), start.size() + path.size()};
}

// Takes `/name` off the end of the path, if that is how it ends.
bool strip_name(std::string_view& path, std::string_view name) {
  if (path.size() <= name.size() || !path.ends_with(name) || path[path.size() - name.size() - 1] != '/')
    return false;
  path.remove_suffix(name.size() + 1);
  return true;
}

bool may_be_users(const Node& node, std::string_view path) {
  constexpr std::string_view kOthers[] = {"/bin/", "/etc/", "/experiment/", "/lib/",       "/lib64/",
                                          "/nix/", "/opt/", "/sbin/",       "/slowlight/", "/usr/"};
  if (node.way == Way::kFromAbove || node.zone == Zone::kWorking || path.empty()) return false;
  return std::ranges::none_of(kOthers, [&](std::string_view top) {
    return path.starts_with(top) && (top == "/experiment/" || !real_path_of(0).starts_with(top));
  });
}

}  // namespace

Node* level_at(const Node& folder, std::string_view name) {
  const int level = level_of(folder);
  if (level <= 0) return level == 0 && name == ".." ? level_node(1) : nullptr;
  if (name == level_name(level - 1)) return level_node(level - 1);
  if (level > kDeepLevels) return nullptr;
  int below = level - 1;  // above a shallow project, several levels show the root
  while (below > 0 && real_path_of(below).empty()) --below;
  std::string_view path = real_path_of(below);
  return strip_name(path, name) ? level_node(below) : nullptr;
}

void note_step_to(Node& level, std::string_view name) {
  const int number = level_of(level);
  if (name != ".." && name != level_name(number) && !std::exchange(file_system().was_named[number], true))
    leave_record(kUsedOnWayDown, real_path_of(number));
}

void note_use(const Node& folder, std::string_view path) {
  if (may_be_users(folder, path)) leave_record(kUsedInFull, path);
}

void note_given(Node& node, std::string_view path) {
  if (node.was_given || !node.from_launcher || path.starts_with(deep_path(kDeepLevels)) ||
      !may_be_users(node, path))
    return;
  node.was_given = true;
  leave_record(kGivenInFull, path);
}

std::string_view beyond_levels(const Node& folder) {
  if (level_of(folder) != kDeepLevels || real_path_of(kDeepLevels + 1).empty()) return {};
  ask_once(file_system().has_gone_up, kWayUp);
  return real_path_of(kDeepLevels + 1);
}

bool shows_root(const Node& folder) {
  const int level = folder.way == Way::kFromAbove ? level_of(folder) : -1;
  return level > 0 && real_path_of(level).empty();
}

std::string_view as_pinned(std::string_view path, std::span<char> buffer) {
  for (int level = 1; level <= kDeepLevels; ++level) {
    const size_t bytes = deep_path(level).size();
    if (!path.starts_with(deep_path(level)) || (path.size() > bytes && path[bytes] != '/')) continue;
    ask_once(file_system().has_gone_up, kWayUp);
    const std::string_view real = real_path_of(level);
    return real.empty() && path.size() == bytes ? "/" : replace_start(path, bytes, real, buffer);
  }
  return path;
}

std::string_view as_told(const Node& node, std::string_view path, std::span<char> buffer) {
  if (node.zone != Zone::kWorking || !path.starts_with(kWorkingFolder) ||
      current.process->files->root != file_system().root)
    return path;
  const std::string_view deep = replace_start(path, kWorkingFolder.size(), kDeepWorkingFolder, buffer);
  return deep.empty() ? path : deep;
}

[[gnu::noinline]] void fail_for_withheld(const Node& node) {
  char buffer[kPathBytesMax];
  std::string_view path = node.zone == Zone::kWorking ? output_path(node, buffer) : node.path(buffer);
  Text text;
  text << (node.type == NodeType::kFolder ? "a program listed " : "a program looked for ");
  if (node.way == Way::kFromAbove) {
    const Node* level = &node;
    while (level_of(*level) < 0) level = level->parent;
    for (int step = 0; step < level_of(*level); ++step) text << (step == 0 ? ".." : "/..");
    path.remove_prefix(std::min(path.size(), deep_path(level_of(*level)).size()));
  }
  link::fail(
      (text << path
            << (node.type == NodeType::kFolder ? ", whose files are not all" : ", which exists but is not")
            << " shown. List it under `show` if programs may read it, or under `hide` if they must "
               "miss it")
          .view());
}

bool is_real_folder(const Node& parent, std::string_view name) {
  std::string_view path = real_path_of(0);
  for (const Node* at = &parent; at != nullptr && strip_name(path, name); name = at->name, at = at->parent) {
    if (at->parent == at) return path.empty();
  }
  return false;
}

const Node* working_twin(const Node& folder) {
  if (folder.way != Way::kByRealPath || folder.parent == nullptr) return nullptr;
  if (folder.parent->way != Way::kByRealPath) return file_system().working_folder;
  const Node* above = working_twin(*folder.parent);
  return above != nullptr ? above->known_child(folder.name) : nullptr;
}

Node* changed_twin(const Node& folder, std::string_view name) {
  const Node* twin = working_twin(folder);
  Node* entry = twin != nullptr ? twin->known_child(name) : nullptr;
  if (entry == nullptr || (entry->from_launcher && !entry->has_own_attributes)) return nullptr;
  ask_once(file_system().has_used_place, kPlaceUsed);
  return entry;
}

}  // namespace slowlight::runtime
