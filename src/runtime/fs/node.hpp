// A host's file system is one tree of nodes, grown as its programs look at it. A name is sought in three
// layers: what the tree holds (all that was written), the built-in files, and the launching machine's files.
// A launcher's file is copied into the block when it is first written, and a removed one leaves a marker.
//
// In the working folder a file has one name at most, so that each change maps to one path in the output.
#pragma once

#include <sys/stat.h>

#include <optional>
#include <string_view>

#include "contract/file_request.hpp"
#include "contract/port.hpp"
#include "runtime/fs/file_data.hpp"

namespace slowlight::runtime {

struct Builtin;
class File;
struct Pipe;
class UnixSocket;

enum class NodeType : uint8_t {
  kRemoved,
  kFile,
  kFolder,
  kLink,
  kFifo,
  kSocket,
  kDevice,
  kGenerated,
  kShortcut,  // a link of /proc/PID, which leads straight to what that process has open
};

// Each is a mount of its own, as guests see it.
enum class Zone : uint8_t {
  kReadOnly,
  kWorking,  // changes go to the output folder
  kScratch,
};

// How a node is reached. See surroundings.hpp.
enum class Way : uint8_t { kPlain, kFromAbove, kByRealPath };

struct Node {
  // Not yet in any folder. `permissions` are the low 12 bits of a mode.
  static Node& make(NodeType type, Zone zone, uint32_t permissions);

  // ---- Folders

  // Null if there is none. `name` is neither "." nor "..".
  Node* child(std::string_view name);

  // The same, but from the tree alone, where it may be a marker.
  Node* known_child(std::string_view name) const;

  // Gives a node that has no place this one, in place of any that is there.
  void adopt(Node& child, std::string_view name);

  // Takes the node out of its folder. It lasts while it is open.
  void detach();

  // Whether this name in it, and all that `moved` holds below that, would have paths of a legal length.
  bool has_room_for(std::string_view name, const Node* moved = nullptr) const;

  // ---- Any node

  // Writes the absolute path, with `/name` added unless that is empty, and no zero. Empty if it does not fit.
  std::string_view path(std::span<char> buffer, std::string_view name = {}) const;

  // As /proc shows it, without the " (deleted)" of a removed one.
  std::string_view last_path(std::span<char> buffer) const;

  bool is_within(const Node& folder) const;  // or is that folder
  void stat(struct stat& status) const;
  void touch() { modified = realtime_at(now()); }

  // Learns the blob of a launcher's file or folder. False if the launching user may not read it.
  bool find_blob();

  // Adds a change to the output, if this node is in the working folder.
  void record(JournalRecord::Kind kind, uint64_t offset = 0, std::string_view data = {}) const;

  // Adds its mode, and those of the folders above it, where they are not the usual ones. With `is_new`, its
  // own in any case.
  void record_modes(bool is_new = false) const;

  // Tells the user that a guest went without this file, or without part of this folder. That fails the host
  // if it is the project's, and `is_whole`.
  void report_withheld(bool is_whole) const;

  void retain() { ++references; }
  void release();

  Node* parent = nullptr;  // null once it is removed
  std::string_view name;
  NodeType type;
  Zone zone;
  Way way = Way::kPlain;
  bool has_own_attributes = false;  // a guest has set its mode, owner or times
  bool from_launcher = false;  // a file's bytes are still the blob's; a folder shows the launcher's entries
  bool is_made = false;        // its blob, by the worker, as it is read
  bool withheld = false;       // a marker for a file that guests may not see, until that has been reported
  bool is_data = false;        // that file, or one that this folder's listing lacks, is the user's
  bool was_given = false;      // a guest has come to it by an absolute path
  bool covers = false;         // a layer below has this name, so its removal must leave a marker
  uint16_t permissions;
  uint32_t references = 0;  // its folder's, and each open file's
  uint32_t runners = 0;     // processes whose program it is...
  uint32_t writers = 0;     // ...exclude files that were opened by name for writing
  uint32_t user = 0;
  uint32_t group = 0;
  uint64_t inode = 0;
  uint64_t size = 0;
  timespec modified{};
  std::optional<timespec> accessed;  // once a guest has set it. Reading leaves it, as under noatime.
  BlobId blob;
  Vector<Node*> children{arena()};  // by name
  std::string_view target;          // of a link; of any other node, its path when it last lost its place
  Node* original = nullptr;         // if this is only a further name for that file: a hard link
  uint32_t further_names = 0;
  const Builtin* builtin = nullptr;
  FileData* data = nullptr;  // of a written file
  Pipe* pipe = nullptr;
  UnixSocket* socket = nullptr;  // that is bound here
  File* pinned = nullptr;        // a BPF object, which it holds
};

NodeType type_of(EntryKind kind);
// S_IFREG and the like.
uint32_t format_of(NodeType type);

// Copies text into the arena, for a node's name or target, say; and frees such a copy.
std::string_view keep_text(std::string_view text);
void drop_text(std::string_view text);

// The inode number of a name that no guest made. It depends on the path alone.
uint64_t inode_of(const Node& folder, std::string_view name);

// The path of a node in the working folder, relative to that.
std::string_view output_path(const Node& node, std::span<char> buffer, std::string_view name = {});

}  // namespace slowlight::runtime
