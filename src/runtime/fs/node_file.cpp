#include "runtime/fs/node_file.hpp"

#include <sys/ioctl.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>

#include "base/guest_paths.hpp"
#include "runtime/fs/blobs.hpp"
#include "runtime/fs/builtin.hpp"
#include "runtime/fs/file_system.hpp"
#include "runtime/fs/mapped_files.hpp"
#include "runtime/fs/process_files.hpp"
#include "runtime/link/link.hpp"
#include "runtime/player_marks.hpp"
#include "runtime/rdma.hpp"
#include "runtime/text.hpp"

namespace slowlight::runtime {
namespace {

using Change = JournalRecord::Kind;

// Reports of flows grow for as long as a run lasts, on every host. Beyond this they only go to the output.
constexpr uint64_t kKeptReportBytes = 16 << 10;

bool is_report(const Node& file) {
  return link::port().config.has_traffic && file.parent == file_system().working_folder &&
         (file.name == kCompletionsFile || file.name == kNewBytesFile) && !file.data->mapped;
}

bool is_forgotten(const Node& file, uint64_t end) {
  if (file.from_launcher || !file.data->lacks_tail || std::min(end, file.size) <= kKeptReportBytes)
    return false;
  note_unsupported((Text() << "reading " << file.name << " beyond its first 16 KiB").view());
  return true;
}

// Fills up to `bytes` of the buffers, a piece at a time, with fill(to, size, bytes done before).
long fill_buffers(Buffers& buffers, uint64_t bytes, const auto& fill) {
  while (buffers.done() < bytes && buffers.left() != 0) {
    const GuestVector piece = buffers.piece();
    const size_t size = std::min(piece.bytes, bytes - buffers.done());
    const auto to = guest_writable(piece.base, size);
    if (!to) return buffers.done_or(-EFAULT);
    fill(to.data, size, buffers.done());
    buffers.advance(size);
  }
  return buffers.done_or(0);
}

void copy_out(const Node& file, void* to, uint64_t bytes, uint64_t offset) {
  if (file.from_launcher && file.is_made) return read_made(file.blob, to, bytes, offset);
  if (file.from_launcher) return read_blob(file.blob, file.size, to, bytes, offset);
  for (uint64_t done = 0; done < bytes;) {
    const std::span<char> extent = file.data->find(offset + done);
    const size_t size = std::min(extent.size(), bytes - done);
    if (extent.data() != nullptr) {
      std::memcpy(static_cast<char*>(to) + done, extent.data(), size);
    } else {
      std::memset(static_cast<char*>(to) + done, 0, size);
    }
    done += size;
  }
}

long read_device(uint32_t device, Buffers& buffers) {
  if (device == kNull) return 0;
  return fill_buffers(buffers, UINT64_MAX, [&](void* to, size_t size, uint64_t) {
    if (device == kRandom || device == kUrandom) return fill_random(to, size);
    std::memset(to, 0, size);
  });
}

// A mapping shows the whole of the last page, but what was stored beyond the end is no part of the file.
void clear_gap(Node& file, uint64_t end) {
  if (!file.data->mapped || end <= file.size) return;
  if (char* gap = file.data->find(file.size).data())
    std::memset(gap, 0, std::min(end, page_ceil(file.size)) - file.size);
}

long write_data(Node& file, Buffers& buffers, uint64_t offset) {
  while (buffers.left() != 0) {
    if (offset >= kFileBytesMax) return buffers.done_or(-EFBIG);
    const bool is_kept = offset < kKeptReportBytes || !(file.data->lacks_tail |= is_report(file));
    const std::span<char> extent =
        is_kept ? file.data->claim(offset, buffers.left()) : file.data->find(offset);
    if (extent.empty()) return buffers.done_or(-ENOSPC);
    const size_t size = std::min(extent.size(), buffers.piece().bytes);
    const auto from = guest_readable(buffers.piece().base.as<char>(), size);
    if (!from) return buffers.done_or(-EFAULT);
    clear_gap(file, offset);
    flush_stores(file, offset, size);
    const char* bytes = is_kept ? static_cast<char*>(std::memcpy(extent.data(), from.data, size)) : from.data;
    buffers.advance(size);
    mark_writer(file, {bytes, size});
    file.record(offset == file.size ? Change::kAppend : Change::kWrite, offset, {bytes, size});
    file.size = std::max(file.size, offset + size);
    accept_change(file, offset, size);
    offset += size;
    file.touch();
    announce(file, IN_MODIFY);
  }
  return buffers.done_or(0);
}

}  // namespace

void mark_mover(const Node& entry, const Node* replaced) {
  const Node& file = entry.original != nullptr ? *entry.original : entry;
  if (file.type != NodeType::kFile || (entry.name != kCountersFile && entry.name != kCarriedFile)) return;
  char own[256], earlier[sizeof own];
  const auto piece = [](const Node& from, char* to, uint64_t offset, uint64_t end) {
    const size_t size = std::min(end - offset, sizeof own);
    copy_out(from, to, size, offset);
    return std::string_view(to, size);
  };
  const bool may_extend = replaced != nullptr && replaced->type == NodeType::kFile &&
                          !replaced->from_launcher && replaced->size <= file.size;
  uint64_t copied = may_extend ? replaced->size : 0;
  for (uint64_t offset = 0; offset < copied; offset += sizeof own) {
    if (piece(file, own, offset, copied) != piece(*replaced, earlier, offset, copied)) copied = 0;
  }
  for (uint64_t offset = copied; offset < file.size; offset += sizeof own)
    mark_writer(entry, piece(file, own, offset, file.size));
}

NodeFile::NodeFile(Node& node, int flags) : File(FileKind::kNode, flags), node(node) {
  node.retain();
  if (!(flags & O_PATH)) announce(node, IN_OPEN);
  if (writable()) mark_opener(node);
}

NodeFile::~NodeFile() {
  forget_new_bytes(*this);
  if (linked()) flush_stores(node);
  if (node.data != nullptr && node.size == 0) node.record(Change::kResize);  // for the digest
  file_system().locks.release_all(node, LockOwner::of(*this));
  if (!(flags & O_PATH)) announce(node, writable() ? IN_CLOSE_WRITE : IN_CLOSE_NOWRITE);
  node.release();
}

long NodeFile::read(Buffers& buffers) {
  const long count = read_at(buffers, position);
  if (count > 0 && node.type != NodeType::kDevice) position += count;
  return count;
}

long NodeFile::write(Buffers& buffers) {
  if (flags & O_APPEND) position = node.size;
  const long count = write_at(buffers, position);
  if (count > 0 && node.type != NodeType::kDevice) position += count;
  return count;
}

long NodeFile::read_at(Buffers& buffers, uint64_t offset) {
  if (node.type == NodeType::kFolder) return -EISDIR;
  if (node.type == NodeType::kDevice) return read_device(node.builtin->device, buffers);
  if (offset < node.size && is_forgotten(node, offset + buffers.left())) return -EIO;
  if (offset < node.size) announce(node, IN_ACCESS);
  return fill_buffers(buffers, node.size - std::min(offset, node.size),
                      [&](void* to, size_t size, uint64_t done) { copy_out(node, to, size, offset + done); });
}

long NodeFile::write_at(Buffers& buffers, uint64_t offset) {
  if (node.type == NodeType::kDevice) return node.builtin->device == kFull ? -ENOSPC : buffers.left();
  if (const long error = make_writable(node, node.size)) return error;
  const long count = write_data(node, buffers, flags & O_APPEND ? node.size : offset);
  if (node.data->mapped) update_mappings(node, FileChange::kWritten);
  return count;
}

long NodeFile::seek(int64_t offset, int whence) {
  if (node.type == NodeType::kDevice) return 0;
  if (whence == SEEK_DATA || whence == SEEK_HOLE) {  // all of a file counts as data
    if (static_cast<uint64_t>(offset) >= node.size) return -ENXIO;
    if (whence == SEEK_HOLE) offset = node.size;
  }
  const int64_t base = whence == SEEK_CUR ? position : whence == SEEK_END ? node.size : 0;
  if (__builtin_add_overflow(base, offset, &offset) || offset < 0) return -EINVAL;
  return position = offset;
}

long NodeFile::ioctl(uint32_t request, uintptr_t argument) {
  if (request == contract::NewBytesRing::kRequest && node.name == kNewBytesFile) {
    watch_new_bytes(*this, argument);
    return 0;
  }
  if (request != FIONREAD || node.type != NodeType::kFile) return -ENOTTY;
  return write_guest(GuestPtr<void>(argument), static_cast<int>(node.size - position)) ? 0 : -EFAULT;
}

long NodeFile::control(int command, uintptr_t argument) {
  return is_lock_command(command) ? lock_command(*this, command, GuestPtr<struct flock>(argument))
                                  : File::control(command, argument);
}

void NodeFile::on_descriptor_closed() { file_system().locks.release_all(node, LockOwner::of_process()); }

long NodeFile::backing(uint64_t offset, bool shared_write, Backing& backing) {
  backing = {};
  if (node.type == NodeType::kDevice && node.builtin->device == kZero) return 0;
  if (node.type != NodeType::kFile || is_forgotten(node, UINT64_MAX)) return -ENODEV;
  if (const long error = shared_write ? make_writable(node, node.size) : 0) return error;
  if (node.from_launcher) {
    backing = {.blob = node.blob, .blob_bytes = node.size};
    return 0;
  }
  node.data->mapped = true;
  if (shared_write && !linked()) {
    watch_stores(node);
    file_system().mapped_for_writing.push_back(*this);
  }
  if (offset >= node.size) return 0;
  const std::span<char> extent = node.data->find(offset);
  backing = {.memory = extent.data(), .bytes = std::min(extent.size(), page_ceil(node.size) - offset)};
  return 0;
}

bool NodeFile::fill_hole(uint64_t offset) {
  return node.data != nullptr && offset < node.size && !node.data->claim(offset, node.size - offset).empty();
}

Node& make_written_node(NodeType type, Zone zone, uint32_t mode) {
  Node& node = Node::make(type, zone, mode & ALLPERMS);
  node.inode = ++current.host->files->last_inode;
  node.touch();
  node.user = effective_user();
  node.group = effective_group();
  if (type == NodeType::kFile) node.data = arena().create<FileData>();
  return node;
}

long make_writable(Node& file, uint64_t kept_bytes) {
  if (!file.from_launcher) return 0;
  if (kept_bytes != 0 && !file.find_blob()) return -EACCES;
  auto* data = arena().create<FileData>();
  if (!data->claim_all(0, kept_bytes)) {
    arena().destroy(data);
    return -ENOSPC;
  }
  file.record(Change::kCreate);
  for (uint64_t offset = 0; offset < kept_bytes;) {
    const std::span<char> extent = data->find(offset);
    const size_t size = std::min(extent.size(), kept_bytes - offset);
    copy_out(file, extent.data(), size, offset);
    file.record(Change::kAppend, offset, {extent.data(), size});
    offset += size;
  }
  file.data = data;
  file.size = kept_bytes;
  file.from_launcher = false;
  file.record_modes();
  update_mappings(file, FileChange::kCopied);
  return 0;
}

long resize_file(Node& file, uint64_t size) {
  if (size > kFileBytesMax) return -EFBIG;
  if (Rdma* rdma = current.host->rdma; rdma && size < file.size) rdma->keep_pages(file, page_ceil(size));
  if (const long error = make_writable(file, std::min(size, file.size))) return error;
  if (!file.data->reserve(size)) return -ENOMEM;
  file.touch();
  announce(file, IN_MODIFY);
  if (size == file.size) return 0;
  clear_gap(file, size);
  if (size < file.size) flush_stores(file, size, size % kPageBytes != 0);
  if (size < std::exchange(file.size, size)) {
    file.data->clear_from(size);
    accept_change(file, size, 1);
    if (file.data->mapped) update_mappings(file, FileChange::kShrunk);
  }
  file.record(Change::kResize, size);
  return 0;
}

long read_exactly(File& file, void* to, size_t size, uint64_t offset) {
  const Node* node = node_of(&file);
  if (node == nullptr || node->type != NodeType::kFile) return -ENODEV;
  if (is_forgotten(*node, offset + size)) return -EIO;
  size = std::min(size, node->size - std::min(offset, node->size));
  copy_out(*node, to, size, offset);
  return size;
}

}  // namespace slowlight::runtime
