#include "runtime/fs/process_files.hpp"

#include <charconv>

#include "runtime/bpf.hpp"
#include "runtime/fs/builtin.hpp"
#include "runtime/fs/file_system.hpp"
#include "runtime/fs/node_file.hpp"
#include "runtime/link/link.hpp"
#include "runtime/rdma.hpp"

namespace slowlight::runtime {
namespace {

// Standard output or error. It looks like a pipe that is never full, and the host keeps no copy of it.
class Stream final : public File {
 public:
  Stream(std::string_view name, uint32_t program) : File(FileKind::kPipe, O_WRONLY) {
    char* end = std::copy(name.begin(), name.end(), name_);
    if (program != 0) {
      *end++ = '.';
      end = std::to_chars(end, std::end(name_), program + 1).ptr;
    }
    name_bytes_ = end - name_;
  }

  long write(Buffers& buffers) override {
    while (buffers.left() != 0) {
      const GuestVector piece = buffers.piece();
      const auto text = guest_readable(piece.base.as<char>(), piece.bytes);
      if (!text) return buffers.done_or(-EFAULT);
      link::journal(JournalRecord::Kind::kAppend, {name_, name_bytes_}, 0, {text.data, piece.bytes});
      buffers.advance(piece.bytes);
    }
    return buffers.done_or(0);
  }

  long await_pipe_room(bool) override { return INT32_MAX; }
  File* reopen(int) override { return this; }
  uint32_t poll() override { return POLLOUT; }
  bool writes_are_free() const override { return true; }

  void stat(struct stat& status) override {
    File::stat(status);
    status.st_mode |= S_IFIFO;
  }

 private:
  char name_[23];
  uint8_t name_bytes_;
};

FileSystem& make_file_system() {
  auto* system = current.host->files->system = arena().create<FileSystem>();
  Node& root = Node::make(NodeType::kFolder, Zone::kReadOnly, 0755);
  root.parent = &root;
  root.inode = ++current.host->files->last_inode;
  root.builtin = &layout_files().front();
  root.from_launcher = true;
  root.retain();
  system->root = &root;
  Node& working = Node::make(NodeType::kFolder, Zone::kWorking, 0755);
  working.parent = &root;
  working.name = {kWorkingFolder.data() + 1, kWorkingFolder.size() - 1};
  working.inode = inode_of(root, working.name);
  working.from_launcher = true;
  working.retain();
  system->working_folder = &working;
  return *system;
}

void replace(Node*& held, Node* node) {
  if (node != nullptr) node->retain();
  if (held != nullptr) held->release();
  held = node;
}

void replace_program(Node*& held, Node* node) {
  if (node != nullptr) ++node->runners;
  if (held != nullptr) --held->runners;
  replace(held, node);
}

void replace(std::string_view& held, std::string_view text) {
  drop_text(std::exchange(held, keep_text(text)));
}

}  // namespace

FileSystem& file_system() {
  FileSystem* system = current.host->files->system;
  return system != nullptr ? *system : make_file_system();
}

// Without recursion, for which the stack is too small.
void empty_temporary_folders() {
  Node& root = *file_system().root;
  Node& devices = *root.child("dev");
  Node* pins = has_bpf() ? root.child("sys")->child("fs")->child("bpf") : nullptr;
  for (Node* top : {root.known_child("tmp"), root.known_child("run"), devices.known_child("shm"),
                    devices.known_child("hugepages"), pins}) {
    if (top == nullptr) continue;
    for (size_t place = top->children.size(); place-- != 0;) {
      Node* at = top->children[place];
      if (at->from_launcher || at->builtin || at->type == NodeType::kRemoved) continue;
      while (at != top) {
        while (!at->children.empty()) at = at->children.back();
        at->covers &= at->parent == top;  // further down, no marker may stay
        std::exchange(at, at->parent)->detach();
      }
    }
  }
}

void ProcessFiles::start(uint32_t index) {
  program_index = index;
  replace(root, file_system().root);
  replace(folder, file_system().working_folder);
  descriptors.install(new NodeFile(*file_system().root->child("dev")->child("null"), O_RDONLY), false);
  descriptors.install(new Stream("stdout", index), false);
  descriptors.install(new Stream("stderr", index), false);
}

void ProcessFiles::fork_from(const ProcessFiles& parent) {
  replace(root, parent.root);
  replace(folder, parent.folder);
  replace_program(program, parent.program);
  replace(command_line, parent.command_line);
  umask = parent.umask;
  program_index = parent.program_index;
  descriptors.copy_from(parent.descriptors);
}

void ProcessFiles::exec(File& new_program, std::string_view arguments) {
  replace(command_line, arguments);
  replace_program(program, node_of(&new_program));
}

void ProcessFiles::exit() {
  if (Rdma* rdma = current.host->rdma) rdma->stop_space();
  replace(command_line, {});
  descriptors.close_all();
  replace(root, nullptr);
  replace(folder, nullptr);
  replace_program(program, nullptr);
}

}  // namespace slowlight::runtime
