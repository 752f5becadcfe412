// Finding the node that a path names.
#pragma once

#include "runtime/fd/file.hpp"
#include "runtime/fs/node.hpp"

namespace slowlight::runtime {

// Where a path ends. It holds until the thread next blocks.
struct Place {
  Node* folder = nullptr;       // in which the last name was sought
  std::string_view name;        // may be "." or "..", or empty for the root
  Node* node = nullptr;         // null if the name is free
  File* file = nullptr;         // instead of a node: a pipe or the like, reached through its descriptor
  bool must_be_folder = false;  // a slash follows the name
  Node* entry = nullptr;        // what the folder holds under the name: `node`, or a hard link to it

  bool exists() const { return node != nullptr || file != nullptr; }
};

// For a call that acts on the last name itself, which is then not followed even if a slash comes after it.
inline constexpr int kNameItself = AT_SYMLINK_NOFOLLOW | 1 << 30;

// `at_flags`: AT_SYMLINK_NOFOLLOW, kNameItself and AT_EMPTY_PATH count. A missing last name is no error.
long find_place(int folder_fd, std::string_view path, int at_flags, Place& place);
long find_place(int folder_fd, GuestString guest_path, int at_flags, Place& place);

// As find_place, but a missing last name is ENOENT.
long find_existing(int folder_fd, GuestString guest_path, int at_flags, Place& place);

// The error of a call that needs something at a free place: ENOENT. Reports a file that was withheld there,
// which may fail the host, or one of the kernel's that is not built in.
long miss(const Place& place);

// Whether the emulator writes this file of the host's output. One that the experiment holds is only read.
bool is_reserved(const Node* folder, std::string_view name);

// Whether a guest may put something under this name. Returns 0 or the error.
long check_creatable(const Place& place);

// A part of that: the output knows a file by its whole path. `moved` is a folder that is to get the name.
long check_depth(const Place& place, const Node* moved = nullptr);

// Makes a node at a place that is free and creatable. The umask applies.
Node& create_at(const Place& place, NodeType type, uint32_t mode);

}  // namespace slowlight::runtime
