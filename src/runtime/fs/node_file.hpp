// A node that is open: a file, a folder, a device, or anything with O_PATH.
#pragma once

#include "runtime/fd/file.hpp"
#include "runtime/fs/node.hpp"

namespace slowlight::runtime {

struct FileSystem;

class NodeFile : public File, public ListNode<FileSystem> {
 public:
  NodeFile(Node& node, int flags);
  ~NodeFile() override;

  long read(Buffers& buffers) override;
  long write(Buffers& buffers) override;
  long read_at(Buffers& buffers, uint64_t offset) override;
  long write_at(Buffers& buffers, uint64_t offset) override;
  long seek(int64_t offset, int whence) override;
  long ioctl(uint32_t request, uintptr_t argument) override;
  long control(int command, uintptr_t argument) override;
  void on_descriptor_closed() override;
  void stat(struct stat& status) override { node.stat(status); }
  long backing(uint64_t offset, bool shared_write, Backing& backing) override;
  bool fill_hole(uint64_t offset) override;
  bool writes_are_free() const override { return true; }

  Node& node;
  uint64_t position = 0;
};

// Null if `file` is null or has no node.
inline Node* node_of(File* file) {
  return file != nullptr && file->kind == FileKind::kNode ? &static_cast<NodeFile*>(file)->node : nullptr;
}

// A new node of a guest's own, not yet in any folder.
Node& make_written_node(NodeType type, Zone zone, uint32_t mode);

// Copies the first `kept_bytes` of a launcher's file into the block and the output, and forgets the rest.
// Does nothing to a written file. Returns 0 or an error.
long make_writable(Node& file, uint64_t kept_bytes);

// A report that was renamed into place is its mover's, but for the rows that it copied from `replaced`.
void mark_mover(const Node& entry, const Node* replaced);

long resize_file(Node& file, uint64_t size);

}  // namespace slowlight::runtime
