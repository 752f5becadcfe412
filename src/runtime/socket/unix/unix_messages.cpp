// A Unix socket's data, and the descriptors and credentials that travel with it.
#include <sys/ioctl.h>

#include <algorithm>
#include <csignal>

#include "runtime/fd/descriptors.hpp"
#include "runtime/network_stack.hpp"
#include "runtime/sched/host.hpp"
#include "runtime/socket/unix/unix_socket.hpp"

namespace slowlight::runtime {

// What the receiver sees of a sender whose credentials nobody had asked for.
constexpr ucred kNobody{0, 65534, 65534};

// What travels beside the bytes. A send reads it before it first waits.
struct UnixEnclosures : ListNode<UnixEnclosures> {
  ~UnixEnclosures() { drop_files(); }

  void drop_files() {
    for (File* file : files) file->release();
    files.clear();
  }

  Vector<File*> files{arena()};
  ucred sender = kNobody;
};

// Followed by its bytes.
struct UnixMessage : ListNode<>, ListNode<UnixMessage>, UnixEnclosures {
  char* data() { return reinterpret_cast<char*>(this + 1); }
  size_t cost() const { return sizeof *this + bytes; }

  size_t bytes = 0;
  size_t taken = 0;
  UnixSocket* owner = nullptr;  // its sender, until that is closed
  UnixName from;
};

namespace {

constexpr size_t kFilesMax = 253;  // in one message, as in Linux
constexpr size_t kStreamPieceBytesMax = 32 << 10;

long enclose_files(std::string_view fds, Vector<File*>& files) {
  for (size_t at = 0; at + sizeof(int) <= fds.size(); at += sizeof(int)) {
    int fd = 0;
    std::memcpy(&fd, &fds[at], sizeof fd);
    File* file = descriptors().find(fd);
    if (file == nullptr || files.size() == kFilesMax) return file == nullptr ? -EBADF : -EINVAL;
    file->retain();
    files.push_back(file);
  }
  return 0;
}

long check_credentials(const ucred& claimed) {
  const Credentials& own = this_process().credentials;
  const auto may = [&](int capability) { return own.capabilities[0].effective >> capability & 1; };
  const auto has = [](const Credentials::Ids& ids, uint32_t id) {
    return id == ids.real || id == ids.effective || id == ids.saved;
  };
  if (claimed.uid == ~0U || claimed.gid == ~0U) return -EINVAL;
  if ((claimed.pid != this_process().pid && !may(CAP_SYS_ADMIN)) ||
      (!has(own.user, claimed.uid) && !may(CAP_SETUID)) ||
      (!has(own.group, claimed.gid) && !may(CAP_SETGID))) {
    return -EPERM;
  }
  return find_process(claimed.pid) || find_thread(claimed.pid) ? 0 : -ESRCH;
}

long read_enclosures(ControlReader control, UnixEnclosures& enclosures) {
  for (ControlReader::Item item; !control.empty();) {
    if (!control.next(item)) return -EINVAL;
    if (item.level != SOL_SOCKET) continue;
    long error = -EINVAL;
    if (item.type == SCM_RIGHTS) error = enclose_files(item.data, enclosures.files);
    if (item.type == SCM_CREDENTIALS && item.read(enclosures.sender))
      error = check_credentials(enclosures.sender);
    if (error != 0) return error;
  }
  return 0;
}

bool is_same(const ucred& a, const ucred& b) { return a.pid == b.pid && a.uid == b.uid && a.gid == b.gid; }

long refuse_urgent_data(int type) {
  if (type == SOCK_STREAM) note_unsupported("MSG_OOB on a Unix socket");
  return -EOPNOTSUPP;
}

void deliver_name(const UnixMessage& queued, Incoming& message) {
  if (message.from != nullptr && !queued.from.path().empty())
    message.from->set(queued.from.address, queued.from.bytes);
}

void free_message(UnixMessage& message) {
  const size_t bytes = message.cost();
  List<UnixMessage>::remove(
      message);  // first, since closing the files that it carries may come back to this queue
  message.~UnixMessage();
  arena().free(&message, bytes);
}

}  // namespace

void close_files_in_flight() {
  while (UnixEnclosures* queued = this_host().files_in_flight.pop_front()) {
    UnixEnclosures taken;  // since closing them may free the message
    for (File* file : queued->files) taken.files.push_back(file);
    queued->files.clear();
  }
}

UnixMessage* UnixSocket::first_message() const { return queue_.front(); }

void UnixSocket::discard(UnixMessage& queued) {
  --queued_count_;
  if (UnixSocket* owner = queued.owner) {
    owner->unread_.remove(queued);
    owner->unread_bytes_ -= queued.cost();
    if (type == SOCK_DGRAM && owner->peer_ != this) owner->note_room();  // or it watches this socket
    if (type == SOCK_DGRAM) owner->notify(kOwnRoom);
  }
  free_message(queued);
}

void UnixSocket::disown_unread() {
  while (UnixMessage* sent = unread_.pop_front()) sent->owner = nullptr;
}

long UnixSocket::choose_target(const Outgoing& message, UnixSocket*& target) {
  if (type != SOCK_STREAM && error_ != 0) return -take_error();
  if (type == SOCK_STREAM && message.to != nullptr) return connected_ ? -EISCONN : -EOPNOTSUPP;
  if (type == SOCK_DGRAM && message.to != nullptr) {
    if (const long error = find_target(*message.to, target)) return error;
  } else if (!connected_) {
    return -ENOTCONN;
  } else if ((target = peer_) == nullptr && type == SOCK_DGRAM) {
    change_peer(nullptr);
    return -ECONNREFUSED;
  }
  if (write_shut_ || target->read_shut_) {
    if (type == SOCK_STREAM && message.data.done() == 0 && !(message.flags & MSG_NOSIGNAL))
      raise_signal(SIGPIPE);
    return -EPIPE;
  }
  return target->accepts(*this) ? 0 : -EPERM;
}

// A whole record, or the next piece of a stream. The files go with the first. Returns 0 or -EFAULT.
long UnixSocket::enqueue(UnixSocket& target, Buffers& data, UnixEnclosures& enclosures) {
  const size_t bytes = type == SOCK_STREAM ? std::min(data.left(), kStreamPieceBytesMax) : data.left();
  auto& queued = *new (arena().allocate(sizeof(UnixMessage) + bytes)) UnixMessage;
  queued.bytes = bytes;
  if (!data.take(queued.data(), bytes)) {
    free_message(queued);
    return -EFAULT;
  }
  queued.from = name_;
  queued.sender = enclosures.sender;
  if (queued.sender.pid == 0 && (passes_credentials_ || target.passes_credentials_ || !target.is_accepted_)) {
    const Process& process = this_process();
    queued.sender = {process.pid, process.credentials.user.real, process.credentials.group.real};
  }
  for (File* file : enclosures.files) queued.files.push_back(file);
  enclosures.files.clear();
  if (!queued.files.empty()) this_host().files_in_flight.push_back(queued);
  target.queue_.push_back(queued);
  ++target.queued_count_;
  queued.owner = this;
  unread_.push_back(queued);
  unread_bytes_ += queued.cost();
  target.notify(POLLIN);
  if (target.readers_ == 0) signal_owner(target, POLL_IN);
  return 0;
}

long UnixSocket::send(Outgoing& message) {
  UnixEnclosures enclosures;
  if (const long error = read_enclosures(message.control, enclosures)) return error;
  if (message.flags & MSG_OOB) return refuse_urgent_data(type);
  if (type != SOCK_STREAM) bind_if_passing_credentials();
  Buffers& data = message.data;
  if (type != SOCK_STREAM && data.left() > static_cast<size_t>(send_buffer_bytes_)) return -EMSGSIZE;
  for (const VirtualTime deadline = send_deadline();;) {
    UnixSocket* target = nullptr;
    if (const long error = choose_target(message, target)) return data.done_or(error);
    if (type == SOCK_STREAM && data.left() == 0) return 0;
    if (unread_bytes_ >= static_cast<size_t>(send_buffer_bytes_) || target->is_full_for(*this)) {
      if (const long error = await_room(*target, !(message.flags & MSG_DONTWAIT), deadline, data.done() != 0))
        return data.done_or(error);
      continue;
    }
    const long sent = data.done_or(0);
    if (const long error = enqueue(*target, data, enclosures)) return sent != 0 ? sent : error;
    if (data.left() == 0) return data.done_or(0);
  }
}

// Returns 0 once there is a message or none will come.
long UnixSocket::await_message(const Incoming& message, VirtualTime deadline) {
  const int flags = message.flags;
  while (queue_.empty() || (type == SOCK_DGRAM && error_ != 0)) {
    if (error_ != 0) return -take_error();
    if (read_shut_ && !(type == SOCK_DGRAM && (flags & MSG_DONTWAIT))) return 0;
    if (flags & MSG_DONTWAIT) return -EAGAIN;
    readers_ += type == SOCK_STREAM;
    const long error = await(POLLIN, deadline, message.data.done() != 0);
    readers_ -= type == SOCK_STREAM;
    if (error != 0) return error;
  }
  return 0;
}

void UnixSocket::deliver_credentials(const ucred& sender, Incoming& message) const {
  if (passes_credentials_) message.control.put(SOL_SOCKET, SCM_CREDENTIALS, sender);
}

void UnixSocket::deliver_files(UnixMessage& queued, Incoming& message) {
  if (queued.files.empty()) return;
  Vector<int> fds(arena());
  for (File* file : queued.files) {
    const bool fits = (fds.size() + 1) * sizeof(int) <= message.control.data_room();
    const long fd = fits ? descriptors().install(file, message.flags & MSG_CMSG_CLOEXEC) : -1;
    if (fd >= 0) fds.push_back(static_cast<int>(fd));
  }
  message.control.truncated |= fds.size() < queued.files.size();
  if (!fds.empty()) message.control.put(SOL_SOCKET, SCM_RIGHTS, fds.data(), fds.size() * sizeof(int));
  if (!(message.flags & MSG_PEEK)) queued.drop_files();
}

long UnixSocket::receive_record(Incoming& message) {
  if (const long error = await_message(message, receive_deadline())) return error;
  if (queue_.empty()) return 0;
  UnixMessage& queued = *queue_.front();
  const size_t bytes = queued.bytes;
  if (bytes > message.data.left()) message.result_flags |= MSG_TRUNC;
  const bool copied = message.data.put(queued.data(), std::min(bytes, message.data.left()));
  if (copied) {
    deliver_name(queued, message);
    deliver_credentials(queued.sender, message);
    deliver_files(queued, message);
  }
  if (!(message.flags & MSG_PEEK)) {
    discard(queued);
    notify(kRoom);
  }
  return !copied ? -EFAULT : static_cast<long>(message.flags & MSG_TRUNC ? bytes : message.data.done());
}

// A read ends with the bytes that carried descriptors, so that it is clear which those were; and under
// SO_PASSCRED, before those of another sender. Even a read of no bytes waits, and takes descriptors.
long UnixSocket::receive_bytes(Incoming& message) {
  Buffers& data = message.data;
  const bool peeks = (message.flags & MSG_PEEK) != 0;
  const VirtualTime deadline = receive_deadline();
  const size_t enough =
      message.flags & MSG_WAITALL ? data.left() : std::min<size_t>(low_water_bytes_, data.left());
  std::optional<ucred> sender;
  for (bool more = true; more; more = more && !peeks && data.done() < enough) {
    if (const long error = await_message(message, deadline)) return data.done_or(error);
    if (queue_.empty()) break;
    for (UnixMessage& queued : queue_) {
      more = !sender || !passes_credentials_ || is_same(*sender, queued.sender);
      if (!more) break;
      const size_t bytes = std::min(queued.bytes - queued.taken, data.left());
      if (!data.put(queued.data() + queued.taken, bytes)) return data.done_or(-EFAULT);
      if (!std::exchange(sender, queued.sender)) deliver_credentials(queued.sender, message);
      deliver_name(queued, message);
      more = queued.files.empty() && data.left() != 0;
      deliver_files(queued, message);
      if (!peeks && (queued.taken += bytes) == queued.bytes) discard(queued);
      if (!more) break;
    }
    if (!peeks) notify(kRoom);
  }
  return data.done_or(0);
}

long UnixSocket::receive(Incoming& message) {
  if (message.flags & MSG_OOB) return refuse_urgent_data(type);
  if (type != SOCK_DGRAM && !connected_) return type == SOCK_STREAM ? -EINVAL : -ENOTCONN;
  return type == SOCK_STREAM ? receive_bytes(message) : receive_record(message);
}

uint32_t UnixSocket::poll() {
  const bool hung_up = (read_shut_ && write_shut_) || (type != SOCK_DGRAM && !connected_ && !listening());
  const bool has_room = unread_bytes_ <= static_cast<size_t>(send_buffer_bytes_) / 4 && !listening() &&
                        !(peer_ != nullptr && peer_->is_full_for(*this));
  return (queue_.empty() && pending_.empty() ? 0 : POLLIN) | (read_shut_ ? POLLIN | POLLRDHUP : 0) |
         (has_room ? POLLOUT : 0) | (hung_up ? POLLHUP : 0) | (error_ != 0 ? POLLERR : 0);
}

long UnixSocket::ioctl(uint32_t request, uintptr_t argument) {
  if (request != FIONREAD && request != TIOCOUTQ) return Socket::ioctl(request, argument);
  if (request == FIONREAD && listening()) return -EINVAL;
  size_t bytes = 0;
  if (request == TIOCOUTQ) {
    bytes = unread_bytes_;
  } else {
    for (const UnixMessage& queued : queue_) {
      bytes += queued.bytes - queued.taken;
      if (type == SOCK_DGRAM) break;
    }
  }
  return write_guest(GuestPtr<void>(argument), static_cast<int>(bytes)) ? 0 : -EFAULT;
}

}  // namespace slowlight::runtime
