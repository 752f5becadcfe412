// Copying between files: sendfile, copy_file_range and splice.
#include <poll.h>
#include <unistd.h>

#include <algorithm>

#include "runtime/fd/descriptors.hpp"
#include "runtime/fd/io.hpp"
#include "runtime/fs/node_file.hpp"

namespace slowlight::runtime {
namespace {

// Of the buffer through which bytes go from one file to another.
constexpr size_t kChunkBytes = 64 << 10;

// A file, and where in it a call works. A null pointer stands for the file's own position.
struct End {
  End(int fd, GuestPtr<int64_t> pointer) : file(file_at(fd)), pointer(pointer) {}

  // On entry. Returns 0 or an error.
  long read_offset(size_t size) {
    if (pointer == nullptr) return 0;
    if (file->is_stream()) return -ESPIPE;
    if (!read_guest(offset, pointer)) return -EFAULT;
    return offset < 0 || overflows(offset, size) ? -EINVAL : 0;
  }

  int64_t after(long done) const { return pointer != nullptr ? offset + done : kOwnPosition; }
  int64_t start() const { return pointer != nullptr ? offset : file->seek(0, SEEK_CUR); }
  bool write_offset(long done) const { return pointer == nullptr || write_guest(pointer, offset + done); }

  long write(GuestVector chunk, long done, bool is_last) const {
    if (!file->is_socket() || (is_last && !awaits_more)) return write_file(*file, {&chunk, 1}, after(done));
    Buffers buffers({&chunk, 1});
    return file->write_before_more(buffers);
  }

  FileRef file;
  GuestPtr<int64_t> pointer;
  int64_t offset = kOwnPosition;
  bool awaits_more = false;  // after this call
};

long check(End& from, End& to, size_t size) {
  if (!from.file || !to.file || !from.file->readable() || !to.file->writable()) return -EBADF;
  if (const long error = from.read_offset(size)) return error;
  return to.read_offset(size);
}

bool is_reset(File& socket) { return (socket.poll() & (POLLERR | POLLHUP)) == (POLLERR | POLLHUP); }

// Reads at an offset, so that whatever `to` does not take is not lost. Returns the bytes moved.
long copy_range(const End& from, const End& to, size_t size) {
  const int64_t start = from.start();
  const Node& source = *node_of(from.file.get());
  if (start < 0 || source.type == NodeType::kFolder) return -EINVAL;
  const StandIns stand_ins;
  void* chunk = arena().allocate(kChunkBytes);
  size = std::min(size, kTransferBytesMax);
  long done = 0;
  long result = 0;
  while (static_cast<size_t>(done) < size) {
    GuestVector vector{GuestPtr(chunk), std::min(size - done, kChunkBytes)};
    if ((result = read_file(*from.file, {&vector, 1}, start + done)) <= 0) break;
    vector.bytes = result;
    const size_t end = done + result;
    if ((result = to.write(vector, done, end == size || start + end >= source.size)) <= 0) break;
    done += result;
    // Linux tries again after a short write, and so takes the error of a socket that was reset meanwhile.
    if (static_cast<size_t>(result) < vector.bytes && !(to.file->is_socket() && is_reset(*to.file))) break;
  }
  arena().free(chunk, kChunkBytes);
  if (done == 0) return result;
  if (from.pointer == nullptr) from.file->seek(start + done, SEEK_SET);
  return from.write_offset(done) && to.write_offset(done) ? done : -EFAULT;
}

// Nothing may be taken from `from` that `to` would refuse: a pipe only lends its bytes, and any other source
// is read only for as much as the receiving pipe has room for.
long splice_chunk(File& from, const End& to, GuestVector chunk) {
  Buffers buffers({&chunk, 1});
  const long bytes = from.kind == FileKind::kPipe ? from.lend(buffers) : from.read(buffers);
  if (bytes <= 0) return bytes;
  chunk.bytes = bytes;
  Buffers taken({&chunk, 1});
  const long written =
      to.file->kind == FileKind::kPipe ? to.file->write_into_awaited_room(taken) : to.write(chunk, 0, true);
  from.settle_loan(std::max(written, 0L));
  return written;
}

// At least one of the two is a pipe.
long splice(const End& from, const End& to, size_t size, bool may_wait) {
  if (from.file->kind == FileKind::kPipe && !may_wait && from.file->poll() == 0) return -EAGAIN;
  if (to.file->kind == FileKind::kPipe) {
    const long room = to.file->await_pipe_room(may_wait);
    if (room < 0) return room;
    size = std::min<size_t>(size, room);
  }
  if (from.file->kind == FileKind::kNode) return copy_range(from, to, size);
  const StandIns stand_ins;
  void* chunk = arena().allocate(kChunkBytes);
  const long done = splice_chunk(*from.file, to, {GuestPtr(chunk), std::min(size, kChunkBytes)});
  arena().free(chunk, kChunkBytes);
  return done > 0 && !to.write_offset(done) ? -EFAULT : done;
}

bool is_same_file(File& first, File& second) {
  struct stat one {};
  struct stat other {};
  first.stat(one);
  second.stat(other);
  return one.st_dev == other.st_dev && one.st_ino == other.st_ino;
}

bool appends(const File& file) { return (file.flags & O_APPEND) && file.kind != FileKind::kPipe; }

long sys_splice(int from_fd, GuestPtr<int64_t> from_pointer, int to_fd, GuestPtr<int64_t> to_pointer,
                size_t size, uint32_t flags) {
  if (size == 0) return 0;
  if (flags & ~(SPLICE_F_MOVE | SPLICE_F_NONBLOCK | SPLICE_F_MORE | SPLICE_F_GIFT)) return -EINVAL;
  End from(from_fd, from_pointer), to(to_fd, to_pointer);
  if (const long error = check(from, to, size)) return error;
  const int pipes = (from.file->kind == FileKind::kPipe) + (to.file->kind == FileKind::kPipe);
  if (pipes == 0 || appends(*to.file) || (pipes == 2 && is_same_file(*from.file, *to.file))) return -EINVAL;
  to.awaits_more = flags & SPLICE_F_MORE;
  const bool is_nonblocking = pipes == 2 && (from.file->nonblocking() || to.file->nonblocking());
  return splice(from, to, size, !(flags & SPLICE_F_NONBLOCK) && !is_nonblocking);
}

long sys_sendfile(int to_fd, int from_fd, GuestPtr<int64_t> offset, size_t size) {
  End from(from_fd, offset), to(to_fd, nullptr);
  if (const long error = check(from, to, size)) return error;
  if (size > SSIZE_MAX || appends(*to.file)) return -EINVAL;
  const bool is_node = from.file->kind == FileKind::kNode;
  if (to.file->kind == FileKind::kPipe && (is_node || from.file->is_socket()))
    return splice(from, to, size, true);
  return is_node ? copy_range(from, to, size) : -EINVAL;
}

long sys_copy_file_range(int from_fd, GuestPtr<int64_t> from_offset, int to_fd, GuestPtr<int64_t> to_offset,
                         size_t size, int flags) {
  End from(from_fd, from_offset), to(to_fd, to_offset);
  if (const long error = check(from, to, 0)) return error == -ESPIPE ? -EINVAL : error;
  if (appends(*to.file)) return -EBADF;
  const Node* source = node_of(from.file.get());
  if (flags != 0 || source == nullptr || to.file->kind != FileKind::kNode) return -EINVAL;
  if (source == node_of(to.file.get())) {
    const uint64_t left = source->size - std::min<uint64_t>(source->size, from.start());
    size = std::min(size, left);
    if (static_cast<uint64_t>(std::abs(from.start() - to.start())) < size) return -EINVAL;  // they overlap
  }
  return copy_range(from, to, size);
}

}  // namespace

SYSCALL(splice, sys_splice);
SYSCALL(sendfile, sys_sendfile);
SYSCALL(copy_file_range, sys_copy_file_range);

}  // namespace slowlight::runtime
