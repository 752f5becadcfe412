#include "runtime/fs/node.hpp"

#include <algorithm>
#include <cstring>

#include "base/random.hpp"
#include "runtime/fs/blobs.hpp"
#include "runtime/fs/builtin.hpp"
#include "runtime/fs/file_system.hpp"
#include "runtime/fs/process_files.hpp"
#include "runtime/fs/surroundings.hpp"
#include "runtime/fs/walk.hpp"
#include "runtime/link/link.hpp"
#include "runtime/starts.hpp"

namespace slowlight::runtime {
namespace {

// A day before the run, so that no file that guests start with looks newer than one that they write.
constexpr timespec kInstalledAt{kRealtimeStartSeconds - 86'400, 0};

size_t place_of(const Node& folder, std::string_view name) {
  return std::ranges::lower_bound(folder.children, name, {}, &Node::name) - folder.children.begin();
}

size_t path_bytes(const Node& node, std::string_view name) {
  size_t bytes = name.empty() ? 0 : 1 + name.size();
  for (const Node* at = &node; at->parent != nullptr && at->parent != at; at = at->parent)
    bytes += 1 + at->name.size();
  return std::max<size_t>(bytes, 1);
}

// Calls use(buffer) with just enough stack for the path, so that deeper frames stay on the same page.
auto with_path_buffer(const Node& node, std::string_view name, const auto& use) {
  const size_t bytes = std::min(path_bytes(node, name), kPathBytesMax - 1);
  return use(std::span(static_cast<char*>(__builtin_alloca(bytes)), bytes));
}

// Calls use(path) with the launching machine's name for it, which is empty if that is too long.
auto with_pinned_path(const Node& node, std::string_view name, const auto& use) {
  if (node.way != Way::kFromAbove)
    return with_path_buffer(node, name, [&](std::span<char> buffer) { return use(node.path(buffer, name)); });
  const std::span buffer(static_cast<char*>(__builtin_alloca(kPathBytesMax)), kPathBytesMax - 1);
  return use(as_pinned(node.path(buffer, name), buffer));
}

void lose_place(Node& node) {
  if (node.references > 1 && node.type != NodeType::kLink) {
    with_path_buffer(node, {}, [&](std::span<char> buffer) {
      drop_text(std::exchange(node.target, keep_text(node.path(buffer))));
    });
  }
  node.parent = nullptr;
  node.release();
}

void journal_change(const Node& node, JournalRecord::Kind kind, uint64_t offset, std::string_view bytes) {
  with_path_buffer(node, {}, [&](std::span<char> buffer) {
    const std::string_view relative = output_path(node, buffer);
    if (!relative.empty() || kind == JournalRecord::Kind::kMode) link::journal(kind, relative, offset, bytes);
    if (kind <= JournalRecord::Kind::kAppend && relative == kCompletionsFile) take_reports(bytes);
  });
}

Node* from_answer(const FileAnswer& answer, Zone zone) {
  if (answer.kind == EntryKind::kMissing) {
    if (!answer.link_target.starts_with(kWithheldMark)) return nullptr;
    Node& marker = Node::make(NodeType::kRemoved, zone, 0);
    marker.withheld = marker.from_launcher = true;
    marker.is_data = answer.link_target == kWithheldDataMark;
    return &marker;
  }
  const uint32_t permissions = answer.kind == EntryKind::kLink   ? 0777
                               : answer.kind == EntryKind::kFile ? 0644
                                                                 : 0755;
  Node& node = Node::make(type_of(answer.kind), zone, answer.mode != 0 ? answer.mode : permissions);
  node.from_launcher = true;
  node.size = answer.size;
  node.target = keep_text(answer.link_target);
  if (answer.modified_s != 0) node.modified = {answer.modified_s, 0};
  return &node;
}

}  // namespace

std::string_view keep_text(std::string_view text) {
  if (text.empty()) return {};
  return {static_cast<char*>(std::memcpy(arena().allocate(text.size()), text.data(), text.size())),
          text.size()};
}

void drop_text(std::string_view text) {
  if (!text.empty()) arena().free(const_cast<char*>(text.data()), text.size());
}

uint64_t inode_of(const Node& folder, std::string_view name) {
  uint64_t hash = folder.inode;
  for (const char letter : name) hash = mix(hash + letter);
  return hash >> 16 | 1ULL << 48;  // above the numbers of written files
}

Node& Node::make(NodeType type, Zone zone, uint32_t permissions) {
  return *new (arena().allocate(sizeof(Node))) Node{.type = type,
                                                    .zone = zone,
                                                    .permissions = static_cast<uint16_t>(permissions),
                                                    .modified = kInstalledAt};
}

Node* Node::known_child(std::string_view sought) const {
  const size_t place = place_of(*this, sought);
  return place < children.size() && children[place]->name == sought ? children[place] : nullptr;
}

Node* Node::child(std::string_view sought) {
  if (Node* known = known_child(sought)) return known->type == NodeType::kRemoved ? nullptr : known;
  if (parent == nullptr || (builtin == nullptr && !from_launcher)) return nullptr;
  Node* found = with_pinned_path(*this, sought, [&](std::string_view full) -> Node* {
    if (full.empty()) return nullptr;
    if (Node* built_in = builtin != nullptr ? make_builtin(*this, full, sought) : nullptr) return built_in;
    Node* node = from_launcher ? from_answer(ask_about(FileQuestion::kEntry, full), zone) : nullptr;
    if (node != nullptr && (node->type == NodeType::kFile || node->type == NodeType::kLink))
      note_use(*this, full);
    return node;
  });
  if (found == nullptr) return nullptr;
  found->way = way;
  if (found->type == NodeType::kFolder && found->builtin == nullptr && zone != Zone::kWorking &&
      is_real_folder(*this, sought)) {
    found->way = Way::kByRealPath;
    found->zone = Zone::kReadOnly;
  }
  if (found->type == NodeType::kFolder && is_reserved(this, sought)) found->zone = Zone::kReadOnly;
  found->inode = inode_of(*this, sought);
  adopt(*found, sought);
  found->covers = true;
  return found->withheld ? nullptr : found;
}

void Node::adopt(Node& added, std::string_view added_name) {
  drop_text(std::exchange(added.name, keep_text(added_name)));
  added.parent = this;
  added.covers = false;
  added.retain();
  const size_t place = place_of(*this, added.name);
  if (known_child(added.name) == nullptr) return children.insert(place, &added);
  Node* replaced = std::exchange(children[place], &added);
  added.covers = replaced->covers;
  lose_place(*replaced);
}

void Node::detach() {
  if (covers) return parent->adopt(make(NodeType::kRemoved, zone, 0), name);
  parent->children.erase(place_of(*parent, name));
  lose_place(*this);
}

// Without recursion, for which the stack is too small.
bool Node::has_room_for(std::string_view added_name, const Node* moved) const {
  size_t bytes = path_bytes(*this, added_name), next = 0;
  if (moved != nullptr && bytes <= path_bytes(*moved, {})) return true;
  for (const Node* at = moved; at != nullptr && bytes < kPathBytesMax;) {
    if (next < at->children.size()) {
      at = at->children[std::exchange(next, 0)];
      bytes += 1 + at->name.size();
    } else if (at == moved) {
      break;
    } else {
      bytes -= 1 + at->name.size();
      next = place_of(*at->parent, at->name) + 1;
      at = at->parent;
    }
  }
  return bytes < kPathBytesMax;
}

void Node::release() {
  if (--references != 0) return;
  for (Node* marker : children) marker->release();  // only an empty folder can be removed
  arena().destroy(data);
  if (pinned != nullptr) pinned->release();
  if (original != nullptr) {
    --original->further_names;
    original->release();
  }
  drop_text(name);
  drop_text(target);
  arena().destroy(this);
}

std::string_view Node::path(std::span<char> buffer, std::string_view last) const {
  const size_t bytes = path_bytes(*this, last);
  if (bytes > buffer.size()) return {};
  char* start = buffer.data() + bytes;
  const auto prepend = [&](std::string_view part) {
    start = std::copy_backward(part.begin(), part.end(), start);
    *--start = '/';
  };
  buffer[0] = '/';
  if (!last.empty()) prepend(last);
  for (const Node* at = this; at->parent != nullptr && at->parent != at; at = at->parent) prepend(at->name);
  return {buffer.data(), bytes};
}

std::string_view Node::last_path(std::span<char> buffer) const {
  return parent == nullptr && type != NodeType::kLink && !target.empty() ? target : path(buffer);
}

std::string_view output_path(const Node& node, std::span<char> buffer, std::string_view name) {
  std::string_view path = node.path(buffer, name);
  path.remove_prefix(std::min(path.size(), kWorkingFolder.size() + 1));
  return path;
}

NodeType type_of(EntryKind kind) {
  return kind == EntryKind::kFolder ? NodeType::kFolder
         : kind == EntryKind::kLink ? NodeType::kLink
                                    : NodeType::kFile;
}

uint32_t format_of(NodeType type) {
  constexpr uint32_t kFormats[] = {0,        S_IFREG, S_IFDIR, S_IFLNK, S_IFIFO,
                                   S_IFSOCK, S_IFCHR, S_IFREG, S_IFLNK};
  return kFormats[static_cast<int>(type)];
}

bool Node::is_within(const Node& folder) const {
  return this == &folder || (parent != nullptr && parent != this && parent->is_within(folder));
}

void Node::stat(struct stat& status) const {
  status.st_dev = kAnonymousDevice + 1 + static_cast<int>(zone);
  status.st_ino = inode;
  status.st_mode = format_of(type) | permissions;
  // For a folder, 1 means that subfolders are not counted.
  status.st_nlink = (parent != nullptr ? 1 : 0) + further_names;
  status.st_uid = user;
  status.st_gid = group;
  status.st_rdev = type == NodeType::kDevice ? builtin->device : 0;
  status.st_size = type == NodeType::kFolder ? kPageBytes : type == NodeType::kLink ? target.size() : size;
  status.st_blksize = kPageBytes;
  const bool may_have_holes = data != nullptr && !data->lacks_tail;
  status.st_blocks = (may_have_holes ? data->charged_bytes() : page_ceil(status.st_size)) / 512;
  status.st_mtim = status.st_ctim = modified;
  status.st_atim = accessed.value_or(modified);
}

bool Node::find_blob() {
  if (blob) return true;
  const FileAnswer answer = with_pinned_path(*this, {}, [&](std::string_view full) {
    if (type == NodeType::kFolder && builtin == nullptr) note_use(*this, full);
    return ask_about(FileQuestion::kContent, full);
  });
  blob = answer.blob;
  size = answer.size;
  is_made = answer.is_made;
  const auto is_file = [](const Node* child) { return child->type == NodeType::kFile; };
  if (answer.link_target.starts_with(kWithheldMark) && builtin == nullptr) {
    is_data = answer.link_target == kWithheldDataMark;
    report_withheld(is_data || (size == 0 && std::ranges::none_of(children, is_file)));
  }
  return static_cast<bool>(blob);
}

void Node::report_withheld(bool is_whole) const {
  with_pinned_path(*this, {},
                   [](std::string_view full) { link::journal(JournalRecord::Kind::kWithheld, full, 0, {}); });
  if (is_whole && (is_data || way != Way::kPlain || zone == Zone::kWorking)) fail_for_withheld(*this);
}

void Node::record_modes(bool is_new) const {
  for (const Node* at = this; at->zone == Zone::kWorking && at->parent != nullptr; at = at->parent) {
    const bool is_folder = at->type == NodeType::kFolder;
    if (!is_folder && (at->type != NodeType::kFile || at->from_launcher)) continue;
    if (at->permissions == (is_folder ? 0755 : 0644) && !(is_new && at == this)) continue;
    journal_change(*at, JournalRecord::Kind::kMode, format_of(at->type) | at->permissions, {});
  }
}

void Node::record(JournalRecord::Kind kind, uint64_t offset, std::string_view bytes) const {
  if (zone != Zone::kWorking || parent == nullptr) return;
  journal_change(*this, kind, offset, bytes);
  // With each change, so that every epoch says which of its bytes are private.
  const bool is_gone = kind == JournalRecord::Kind::kRemove || kind == JournalRecord::Kind::kRename;
  (is_gone ? parent : this)->record_modes();
}

}  // namespace slowlight::runtime
