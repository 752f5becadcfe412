#include "runtime/fs/folder_file.hpp"

#include <dirent.h>

#include <algorithm>
#include <cstring>

#include "runtime/fs/blobs.hpp"
#include "runtime/fs/builtin.hpp"
#include "runtime/fs/proc_folders.hpp"
#include "runtime/fs/process_files.hpp"
#include "runtime/fs/surroundings.hpp"

namespace slowlight::runtime {
namespace {

constexpr size_t kNameOffset = offsetof(dirent64, d_name);

// Adds the launcher's entries, whose names then lie in `text`.
void list_launcher(Node& folder, Vector<char>& text, Vector<Listed>& entries) {
  if (!folder.find_blob()) return;
  text.resize(folder.size);
  read_blob(folder.blob, text.size(), text.data(), text.size(), 0);
  for_each_listed({text.data(), text.size()}, [&](EntryKind kind, std::string_view name) {
    entries.push_back({name, type_of(kind)});
  });
}

// Calls visit(name, node type, inode) for each entry but "." and "..", in order.
void for_each_entry(Node& folder, const auto& visit) {
  Vector<char> text(arena()), names(arena());
  Vector<Listed> entries(arena());
  if (folder.from_launcher && folder.parent != nullptr) list_launcher(folder, text, entries);
  if (has_numbered_entries(folder)) make_numbered_entries(folder);
  char path[128];  // no built-in path is longer
  if (folder.builtin != nullptr) list_builtins(folder.path(path), names, entries);
  for (const Node* child : folder.children) entries.push_back({child->name, child->type});
  if (const Node* twin = working_twin(folder)) {
    for (const Node* child : twin->children) {
      if (changed_twin(folder, child->name) != nullptr) entries.push_back({child->name, child->type});
    }
  }

  std::ranges::sort(entries, {}, [](const Listed& entry) { return std::pair(entry.name, entry.type); });
  std::string_view previous;
  for (const Listed& entry : entries) {
    if (std::exchange(previous, entry.name) == entry.name) continue;
    if (is_unlisted(folder, entry.name)) continue;
    // A host's /tmp looks the same wherever the experiment lies.
    if (folder.builtin != nullptr && folder.zone == Zone::kScratch && is_real_folder(folder, entry.name))
      continue;
    const Node* known = changed_twin(folder, entry.name) ?: folder.known_child(entry.name);
    if (known == nullptr) {
      visit(entry.name, entry.type, inode_of(folder, entry.name));
    } else if (known->type != NodeType::kRemoved) {
      visit(entry.name, known->type, known->inode);
    }
  }
}

long sys_getdents64(int fd, GuestPtr<void> guest, uint32_t bytes) {
  File* file = descriptors().find(fd);
  if (file == nullptr || (file->flags & O_PATH)) return -EBADF;
  const Node* node = node_of(file);
  if (node == nullptr || node->type != NodeType::kFolder) return -ENOTDIR;
  return static_cast<FolderFile*>(file)->read_entries(guest, bytes);
}

}  // namespace

long FolderFile::read_entries(GuestPtr<void> guest, size_t bytes) {
  if (node.parent == nullptr) return -ENOENT;
  if (position == 0 || records_.empty()) {
    records_.clear();
    const auto add = [&](std::string_view name, NodeType type, uint64_t inode) {
      const size_t start = records_.size();
      const uint16_t length = (kNameOffset + name.size() + 8) / 8 * 8;
      records_.resize(start + length);
      const dirent64 head{inode, static_cast<off64_t>(start + length), length,
                          static_cast<uint8_t>(IFTODT(format_of(type)))};
      std::memcpy(&records_[start], &head, kNameOffset);
      std::memcpy(&records_[start + kNameOffset], name.data(), name.size());
    };
    add(".", NodeType::kFolder, node.inode);
    add("..", NodeType::kFolder, node.parent->inode);
    for_each_entry(node, add);
  }
  // Scans from the start, because a guest may have moved the position anywhere.
  size_t start = 0;
  const auto length_at = [&](size_t offset) {
    return reinterpret_cast<dirent64*>(&records_[offset])->d_reclen;
  };
  while (start < records_.size() && start < position) start += length_at(start);
  size_t end = start;
  while (end < records_.size() && end + length_at(end) - start <= bytes) end += length_at(end);
  if (end == start) return start < records_.size() ? -EINVAL : 0;
  if (!copy_to_guest(guest, &records_[start], end - start)) return -EFAULT;
  position = end;
  return end - start;
}

bool is_empty_folder(Node& folder) {
  bool empty = true;
  for_each_entry(folder, [&](std::string_view, NodeType, uint64_t) { empty = false; });
  return empty;
}

SYSCALL(getdents64, sys_getdents64);

}  // namespace slowlight::runtime
