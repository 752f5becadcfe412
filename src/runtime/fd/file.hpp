// An open file: what a descriptor refers to. It lives in the host's block, so that the host's processes can
// share it, and holds no real descriptor, so that a checkpoint of the block is all that it needs.
//
// Results are Linux's: a count, or a negated errno. A kind of file reports its state in poll() and calls
// notify() whenever that may have improved; blocking calls, poll, select and epoll all rest on those two.
#pragma once

#include <fcntl.h>
#include <poll.h>
#include <sys/stat.h>

#include <cerrno>
#include <cstdint>
#include <string_view>
#include <utility>

#include "base/time.hpp"
#include "contract/file_request.hpp"
#include "freestanding/wait_queue.hpp"
#include "runtime/fd/buffers.hpp"

namespace slowlight::runtime {

struct Mapping;

// Notified, beside the POLL* bits, just before a file is destroyed.
inline constexpr uint32_t kFileClosed = 1 << 27;

// The st_dev of pipes, sockets and the like.
inline constexpr dev_t kAnonymousDevice = 1;

// Where some bytes of a file are, for mmap and the loader.
struct Backing {
  BlobId blob;             // a read-only file: the blob with the same offsets (see fs/blobs.hpp)...
  size_t blob_bytes = 0;   // ...and its whole length
  char* memory = nullptr;  // a written file: these whole pages of the block, or null for a hole...
  size_t bytes = 0;        // ...run on for this long; ask again for the rest. 0 at the file's end.
};

enum class FileKind : uint8_t {
  kOther,  // ready() treats the first four alike, which in this order takes one comparison
  kEvents,
  kTimer,
  kSignals,
  kNode,
  kPipe,
  kEpoll,
  kNotifier,
  kStarts,
  kVerbs,
  kVerbsEvents,
  kDmaContainer,
  kRegisters,
  kSocket,
  kUnixSocket,
  kLinuxSocket
};

class File {
 public:
  // From the host's arena.
  static void* operator new(size_t size);
  static void operator delete(void* memory, size_t size);

  // `flags` are open's: the access mode, O_NONBLOCK, O_APPEND.
  File(FileKind kind, int flags) : flags(flags), kind(kind) {}
  File(const File&) = delete;
  virtual ~File() = default;  // runs when the last descriptor and the last call have let go

  // These block unless nonblocking(). The access mode has been checked.
  virtual long read(Buffers&) { return -EINVAL; }
  virtual long write(Buffers&) { return -EINVAL; }
  virtual long read_at(Buffers&, uint64_t /*offset*/) { return -ESPIPE; }
  virtual long write_at(Buffers&, uint64_t /*offset*/) { return -ESPIPE; }
  virtual long seek(int64_t /*offset*/, int /*whence*/) { return -ESPIPE; }

  // For splice and sendfile: as with MSG_MORE, if the file knows that.
  virtual long write_before_more(Buffers& buffers) { return write(buffers); }

  // For splice, on a pipe. Once lend() has copied some bytes, other readers wait until settle_loan() says how
  // many of them are consumed.
  virtual long lend(Buffers&) { return -EINVAL; }
  virtual void settle_loan(size_t /*consumed*/) {}
  // The bytes that fit, once a page does.
  virtual long await_pipe_room(bool /*may_wait*/) { return -EINVAL; }
  // Takes them all at once, even if other writers have filled that room meanwhile.
  virtual long write_into_awaited_room(Buffers&) { return -EINVAL; }

  // The POLL* bits that hold now. POLLRDNORM and POLLWRNORM are added by ready().
  virtual uint32_t poll() { return POLLIN | POLLOUT; }

  // FIONBIO, FIOCLEX and FIONCLEX never get here.
  virtual long ioctl(uint32_t /*request*/, uintptr_t /*argument*/) { return -ENOTTY; }

  // The calling thread has made a socket call on this file, which is no Socket. Its registers say which.
  virtual long take_socket_call() { return -ENOTSOCK; }

  // The commands of fcntl that depend on the kind of file: locks and pipe sizes.
  virtual long control(int command, uintptr_t argument);

  // For open() through /proc/PID/fd: the file that the new descriptor refers to, or null if there can be
  // none.
  virtual File* reopen(int /*flags*/) { return nullptr; }

  // The calling process is closing one of its descriptors for this file.
  virtual void on_descriptor_closed() {}

  // A call has taken away the last descriptor, and may wait. An exit tells only RDMA devices.
  virtual void linger() {}

  // Whether this POLLOUT is worth a signal. Asked once for each.
  virtual bool take_news_of_room() { return true; }

  // `status` is zeroed. The default suits sockets, pipes and anonymous files.
  virtual void stat(struct stat& status);

  // What /proc shows after "anon_inode:", if not its number.
  virtual std::string_view anonymous_name() const { return {}; }

  // Its number in the host's Linux, if it is a socket or a BPF object there.
  virtual int kernel_descriptor() const { return -1; }
  virtual void read_kernel_name(void* /*address*/, uint32_t /*bytes*/) {}  // such a socket's local one

  // mmap() asks this first, of a mapping that has no place yet. It may block, and make the mapping read-only.
  virtual long admit(Mapping&, uint64_t /*bytes*/) { return 0; }

  // `offset` is a multiple of the page size. `shared_write`: the guest may store through a shared mapping.
  virtual long backing(uint64_t /*offset*/, bool /*shared_write*/, Backing&) { return -ENODEV; }
  // Gives memory to the hole at `offset`, if that is one. False beyond the end, or if there is no room.
  virtual bool fill_hole(uint64_t /*offset*/) { return false; }

  // Of a kRegisters file, whose mappings are really read-only. See trap/device_stores.hpp.
  virtual void store_register(uint64_t /*offset*/, uint32_t /*value*/) {}

  // Writes to files and standard streams take no virtual time, so that logging does not move a bug.
  virtual bool writes_are_free() const { return false; }

  uint32_t ready();

  // Call on every new arrival or new room, even if the bits were set already: edge triggering needs that.
  void notify(uint32_t events) { waiters.notify(events); }

  // Blocks until the next notify() of one of `events`, POLLERR or POLLHUP, and returns 0: try again then.
  // Returns -EAGAIN at the deadline, or a signal's error, which restarts the call if there is no deadline.
  // A stop ends the wait too, if it has a deadline or its call is partly done.
  long await(uint32_t events, VirtualTime deadline = kNever, bool is_partly_done = false);
  // The same, on any queue.
  static long await_on(WaitQueue& queue, uint32_t interest, VirtualTime deadline, bool is_partly_done);

  bool is_socket() const { return kind >= FileKind::kSocket; }
  bool is_stream() const { return is_socket() || kind == FileKind::kPipe; }  // has no offsets
  bool nonblocking() const { return (flags & O_NONBLOCK) != 0; }
  bool readable() const {
    return (flags & (O_ACCMODE | O_PATH)) == O_RDONLY || (flags & O_ACCMODE) == O_RDWR;
  }
  bool writable() const { return (flags & O_ACCMODE) == O_WRONLY || (flags & O_ACCMODE) == O_RDWR; }

  // The error of a call that would have to wait for `events`, or 0 after waiting.
  long await_unless_nonblocking(uint32_t events, bool is_partly_done = false) {
    return nonblocking() ? -EAGAIN : await(events, kNever, is_partly_done);
  }

  bool has_one_holder() const { return references_ == 1; }
  void retain() { ++references_; }
  void disown() { --references_; }  // without closing: the file is as if newly made
  void release() {
    if (--references_ == 0) close();
  }

  WaitQueue waiters;
  int flags;
  const FileKind kind;
  enum class PortOwner : uint8_t { kUnnoted, kPlayer, kOther, kStream } port_owner{};  // see player_marks.hpp
  uint16_t noted_port = 0;
  uint16_t permissions = 0777;  // of a socket

 private:
  void close();

  uint32_t references_ = 0;
  uint64_t inode_ = 0;  // given out by the first stat()
};

// The events that a waiter for `events` must hear of. Files notify only the plain POLLIN and POLLOUT.
constexpr uint32_t interest_in(uint32_t events) {
  const uint32_t plain = (events & POLLRDNORM ? POLLIN : 0) | (events & POLLWRNORM ? POLLOUT : 0);
  return (events & 0xffff) | plain | POLLERR | POLLHUP;
}

// Does nothing without O_ASYNC (signal/async_io.hpp). `code` is POLL_IN or the like.
void signal_owner(File& file, int code);

// Keeps a file open for a scope.
class FileRef {
 public:
  FileRef() = default;
  explicit FileRef(File* file) : file_(file) {
    if (file_ != nullptr) file_->retain();
  }
  FileRef(FileRef&& other) noexcept : file_(std::exchange(other.file_, nullptr)) {}
  FileRef& operator=(FileRef&& other) noexcept {
    std::swap(file_, other.file_);
    return *this;
  }
  ~FileRef() {
    if (file_ != nullptr) file_->release();
  }

  File* get() const { return file_; }
  File* operator->() const { return file_; }
  File& operator*() const { return *file_; }
  explicit operator bool() const { return file_ != nullptr; }

  void linger_if_last() const {
    if (file_ != nullptr && file_->has_one_holder()) file_->linger();
  }

 private:
  File* file_ = nullptr;
};

}  // namespace slowlight::runtime
