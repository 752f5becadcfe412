#include "runtime/fs/walk.hpp"

#include <climits>

#include "base/guest_paths.hpp"
#include "runtime/fs/builtin.hpp"
#include "runtime/fs/file_system.hpp"
#include "runtime/fs/huge_pages.hpp"
#include "runtime/fs/node_file.hpp"
#include "runtime/fs/proc_folders.hpp"
#include "runtime/fs/process_files.hpp"
#include "runtime/fs/surroundings.hpp"
#include "runtime/link/link.hpp"
#include "runtime/text.hpp"

namespace slowlight::runtime {
namespace {

constexpr int kLinksMax = 40;

class Walk {
 public:
  explicit Walk(bool keeps_last) : keeps_last_(keeps_last) {}

  long find(Node& start, std::string_view path, bool follow_last, Place& place) {
    const long error = walk(start, path, follow_last, place);
    if (error == 0 && place.node != nullptr && path.starts_with('/')) note_given(*place.node, path);
    return went_beyond_ ? weigh_way_by_root(start, path, follow_last, place, error) : error;
  }

 private:
  // Above the top level lies a real folder, for a path that was written for the project; or the root, for one
  // that was computed from the working folder's name. `place` and `error` are of the first.
  [[gnu::noinline]] long weigh_way_by_root(Node& start, std::string_view path, bool follow_last, Place& place,
                                           long error) {
    if (error == 0 && place.exists() && !went_down_) return 0;
    goes_by_root_ = true;
    links_ = 0;
    Place other;
    if (walk(start, path, follow_last, other) != 0) return error;
    if (error == 0 && place.exists()) {
      if (!other.exists() || (other.node == place.node && other.file == place.file)) return 0;
      link::fail((Text() << "a program used " << path
                         << ", which leads to one file by the folders that really lie above the experiment, "
                            "and to another by the ten that `pwd` gives. Use an absolute path")
                     .view());
    }
    if (!other.exists() && other.folder->zone == Zone::kReadOnly) return error;
    place = other;
    return 0;
  }

  long walk(Node& start, std::string_view path, bool follow_last, Place& place) {
    Node* root = current.process->files->root;
    Node* first = path.starts_with('/') ? root : &start;
    place = {.folder = first, .node = first};
    for (skip_slashes(path); !path.empty();) {
      if (!place.exists()) return miss(place);
      if (place.node == nullptr || place.node->type != NodeType::kFolder) return -ENOTDIR;
      Node& folder = *place.node;
      const std::string_view name(path.data(), std::min(path.find('/'), path.size()));
      path.remove_prefix(name.size());
      const bool slash_follows = skip_slashes(path);
      if (const long error =
              step(folder, name, follow_last || (slash_follows && !(path.empty() && keeps_last_)), place))
        return error;
      place.must_be_folder |= slash_follows;
    }
    const bool is_folder = place.node != nullptr && place.node->type == NodeType::kFolder;
    return place.must_be_folder && place.exists() && !is_folder ? -ENOTDIR : 0;
  }

  static bool skip_slashes(std::string_view& path) {
    const size_t count = std::min(path.find_first_not_of('/'), path.size());
    path.remove_prefix(count);
    return count != 0;
  }

  long step(Node& folder, std::string_view name, bool follow, Place& place) {
    if (name.size() > NAME_MAX) return -ENAMETOOLONG;
    if (name == ".." && &folder == current.process->files->root) name = ".";
    if (Node* level = level_at(folder, name)) {
      if (links_within_ == 0) note_step_to(*level, name);
      place = {.folder = &folder, .name = name == ".." ? name : ".", .node = level, .entry = level};
      return 0;
    }
    const bool may_go_beyond = name == ".." && !goes_by_root_;
    if (const std::string_view real = may_go_beyond ? beyond_levels(folder) : ""; !real.empty()) {
      const long error = walk(*file_system().root, real, true, place);
      went_beyond_ = true;
      went_down_ = false;
      return error;
    }
    const bool is_down = name != "." && name != "..";
    went_down_ |= is_down;
    if (is_down && shows_root(folder)) {
      Node& root = *file_system().root;
      if (const Node* own = root.child(name); own != nullptr && own->builtin != nullptr)
        return step(root, name, follow, place);
    }
    const Node* changed = changed_twin(folder, name);
    Node& holder = changed != nullptr ? *changed->parent : folder;
    Node* node = name == "." ? &folder : name == ".." ? folder.parent : find_entry(holder, name);
    place = {.folder = &holder, .name = name, .node = node, .entry = node};
    if (node == nullptr) return 0;
    if (node->original != nullptr) place.node = node->original;
    if (node->type == NodeType::kShortcut) {
      const Destination destination = follow_shortcut(*node);
      if (follow || (destination.node == nullptr && destination.file == nullptr)) {
        place.node = destination.node;
        place.file = destination.file;
      }
      return 0;
    }
    if (node->type != NodeType::kLink) return 0;
    if (!follow && node->size != contract::kStandInSize) return 0;
    if (++links_ > kLinksMax) return -ELOOP;
    ++links_within_;
    const long error = walk(folder, node->target, follow, place);
    --links_within_;
    return error;
  }

  static Node* find_entry(Node& folder, std::string_view name) {
    return is_vacant(folder, name) ? nullptr : folder.child(name);
  }

  bool keeps_last_;
  int links_ = 0;
  int links_within_ = 0;  // whose text is being followed
  bool goes_by_root_ = false;
  bool went_beyond_ = false;  // the top level, to a real folder
  bool went_down_ = false;    // since then
};

}  // namespace

long find_place(int folder_fd, std::string_view path, int at_flags, Place& place) {
  if (path.empty() && !(at_flags & AT_EMPTY_PATH)) return -ENOENT;
  Node* start = current.process->files->folder;
  if (folder_fd != AT_FDCWD && !path.starts_with('/')) {
    File* file = descriptors().find(folder_fd);
    if (file == nullptr) return -EBADF;
    start = node_of(file);
    if (start == nullptr) {
      place = {.file = file};
      return path.empty() ? 0 : -ENOTDIR;
    }
  }
  return Walk((at_flags & kNameItself) == kNameItself)
      .find(*start, path, !(at_flags & AT_SYMLINK_NOFOLLOW), place);
}

long find_place(int folder_fd, GuestString guest_path, int at_flags, Place& place) {
  const bool absent = guest_path == nullptr && (at_flags & AT_EMPTY_PATH);
  std::string_view path;
  const long error = absent ? 0 : view_guest_string(guest_path, kPathBytesMax, path);
  return error != 0 ? error : find_place(folder_fd, path, at_flags, place);
}

long find_existing(int folder_fd, GuestString guest_path, int at_flags, Place& place) {
  if (const long error = find_place(folder_fd, guest_path, at_flags, place)) return error;
  return place.exists() ? 0 : miss(place);
}

long miss(const Place& place) {
  Node* marker = place.folder->known_child(place.name);
  if (marker != nullptr && std::exchange(marker->withheld, false)) marker->report_withheld(true);
  // On Linux too, a process may have gone, and there may be no terminal or syslog. Only Ubuntu has a
  // version_signature, for which libbpf looks.
  if (parse_number(place.name) < 0 && place.name != "tty" && place.name != "log" &&
      place.name != "version_signature")
    note_kernel_file("file ", *place.folder, place.name);
  return -ENOENT;
}

long check_depth(const Place& place, const Node* moved) {
  if (place.folder->zone != Zone::kWorking || place.folder->has_room_for(place.name, moved)) return 0;
  note_unsupported("a path of over 4095 bytes in the working folder");
  return -ENAMETOOLONG;
}

bool is_reserved(const Node* folder, std::string_view name) {
  const contract::HostConfig& host = current.host->port->config;
  return folder == file_system().working_folder &&
         (names_a_stream(name) || (name == kKernelLogFile && host.kernel != nullptr) ||
          (name == kNicSeriesFile && host.rdma_poll_cost != Duration{}));
}

long check_creatable(const Place& place) {
  if (place.folder->parent == nullptr) return -ENOENT;
  if (place.folder->zone == Zone::kReadOnly) return -EROFS;
  return is_reserved(place.folder, place.name) ? -EACCES : check_depth(place);
}

Node& create_at(const Place& place, NodeType type, uint32_t mode) {
  Node& node = make_written_node(type, place.folder->zone, mode & ~current.process->files->umask);
  if (node.data) node.data->is_huge = holds_huge_pages(*place.folder);
  place.folder->adopt(node, place.name);
  place.folder->touch();
  if (type == NodeType::kFile) node.record(JournalRecord::Kind::kCreate);
  if (type == NodeType::kFolder) node.record(JournalRecord::Kind::kFolder);
  announce(node, IN_CREATE);
  return node;
}

}  // namespace slowlight::runtime
