// A Unix socket's names, connections and options.
#include <algorithm>
#include <array>

#include "runtime/fs/walk.hpp"
#include "runtime/sched/host.hpp"
#include "runtime/socket/unix/unix_socket.hpp"

namespace slowlight::runtime {
namespace {

// Linux remembers these, and they mean nothing to a Unix socket.
constexpr std::array kSwitches = {SO_DEBUG,     SO_REUSEADDR, SO_DONTROUTE, SO_BROADCAST,
                                  SO_KEEPALIVE, SO_OOBINLINE, SO_NO_CHECK,  SO_REUSEPORT};

uint32_t switch_bit(int name) { return std::ranges::count(kSwitches, name) != 0 ? 1U << name : 0; }

// False means EINVAL. The name of a path keeps one final zero, as Linux reports it.
bool read_name(const SocketAddress& address, UnixName& name) {
  if (address.family() != AF_UNIX || address.bytes > sizeof(sockaddr_un)) return false;
  name = {address.as<sockaddr_un>(), address.bytes};
  if (name.path().empty() || name.is_abstract()) return true;
  const size_t length = std::min(name.path().find('\0'), name.path().size());
  name.bytes = sizeof(sa_family_t) + std::min(length + 1, sizeof name.address.sun_path);
  return true;
}

long find_place_of(const UnixName& name, int flags, Place& place) {
  std::string_view path = name.path();
  if (path.ends_with('\0')) path.remove_suffix(1);
  return find_place(AT_FDCWD, path, flags, place);
}

long check_type(int& type, int protocol) {
  if (type == SOCK_RAW) type = SOCK_DGRAM;
  if (protocol != 0 && protocol != PF_UNIX) return -EPROTONOSUPPORT;
  return type == SOCK_STREAM || type == SOCK_DGRAM || type == SOCK_SEQPACKET ? 0 : -ESOCKTNOSUPPORT;
}

}  // namespace

UnixSocket::UnixSocket(int type) : Socket(AF_UNIX, type, 0), credentials_(caller()) {}

ucred UnixSocket::caller() {
  const Process& process = this_process();
  return {process.pid, process.credentials.user.effective, process.credentials.group.effective};
}

UnixSocket::~UnixSocket() {
  disown_unread();
  while (UnixMessage* queued = first_message()) discard(*queued);
  while (UnixSocket* waiting = pending_.pop_front()) {
    if (waiting->peer_ != nullptr) waiting->peer_->error_ = ECONNRESET;
    waiting->release();
  }
  if (node_ == nullptr) return;
  node_->socket = nullptr;
  node_->release();
}

void UnixSocket::attach(UnixSocket& peer) {
  peer_watch_.unlink();
  peer.waiters.add(peer_watch_);
  peer_ = &peer;
  connected_ = true;
  peer_name_ = peer.name_;
  peer_credentials_ = peer.credentials_;
}

// Of a datagram socket. What it has not read is lost, and a peer that was connected to it is told so.
void UnixSocket::change_peer(UnixSocket* peer) {
  UnixSocket* const former = std::exchange(peer_, nullptr);
  const bool was_connected = std::exchange(connected_, false);
  peer_watch_.unlink();
  if (peer != nullptr) attach(*peer);
  if (!was_connected || (peer != nullptr && peer == former)) return;
  notify(POLLOUT);
  if (queue_.empty()) return;
  if (former != nullptr && former->peer_ == this) {
    former->error_ = ECONNRESET;
    former->notify(POLLERR);
    signal_owner(*former, POLL_ERR);
  }
  while (UnixMessage* queued = first_message()) discard(*queued);
  notify(kRoom);
}

void UnixSocket::on_peer_events(Waiter& waiter, uint32_t events) {
  UnixSocket& socket = *static_cast<PeerWatch&>(waiter).owner;
  if (events != kFileClosed) return socket.note_room();
  const UnixSocket& peer = *std::exchange(socket.peer_, nullptr);
  if (socket.type == SOCK_DGRAM) return socket.notify(POLLOUT);
  if (!peer.queue_.empty()) socket.error_ = ECONNRESET;
  socket.read_shut_ = socket.write_shut_ = true;
  socket.notify(POLLIN | POLLOUT | POLLRDHUP | POLLHUP);
  signal_owner(socket, POLL_HUP);
}

void UnixSocket::note_room() {
  if (!(poll() & POLLOUT)) return;
  notify(POLLOUT);
  if (std::exchange(lacked_room_, false)) signal_owner(*this, POLL_OUT);
}

void UnixSocket::note_shutdown() {
  notify(POLLIN | POLLOUT | POLLRDHUP | kRoom | (read_shut_ && write_shut_ ? POLLHUP : 0));
}

// Each type has names of its own.
UnixSocket* UnixSocket::find_abstract(const UnixName& name) const {
  for (UnixSocket& socket : file_system().abstract_sockets) {
    if (socket.type == type && socket.name_.path() == name.path()) return &socket;
  }
  return nullptr;
}

long UnixSocket::find_target(const SocketAddress& address, UnixSocket*& target) const {
  UnixName name;
  if (!read_name(address, name) || name.path().empty()) return -EINVAL;
  if (name.is_abstract()) {
    target = find_abstract(name);
  } else {
    Place place;
    if (const long error = find_place_of(name, 0, place)) return error;
    if (!place.exists()) return miss(place);
    target = place.node != nullptr ? place.node->socket : nullptr;
  }
  return target == nullptr ? -ECONNREFUSED : target->type != type ? -EPROTOTYPE : 0;
}

long UnixSocket::bind(const SocketAddress& address) {
  UnixName name;
  if (!read_name(address, name)) return -EINVAL;
  if (!name_.path().empty()) return name.path().empty() ? 0 : -EINVAL;
  if (name.path().empty()) {  // Linux picks five hexadecimal digits
    constexpr size_t kDigits = 5;
    name.bytes += 1 + kDigits;
    do {
      fill_random(name.address.sun_path + 1, kDigits);
      for (char& digit : std::span(name.address.sun_path + 1, kDigits))
        digit = "0123456789abcdef"[digit & 15];
    } while (find_abstract(name) != nullptr);
  }
  if (name.is_abstract()) {
    if (find_abstract(name) != nullptr) return -EADDRINUSE;
    file_system().abstract_sockets.push_back(*this);
  } else {
    Place place;
    if (const long error = find_place_of(name, AT_SYMLINK_NOFOLLOW, place)) return error;
    if (const long error = place.exists() ? -EADDRINUSE : check_creatable(place)) return error;
    node_ = &create_at(place, NodeType::kSocket, permissions);
    node_->socket = this;
    node_->retain();
  }
  name_ = name;
  return 0;
}

// So that the receiver can answer whoever it has learnt of.
void UnixSocket::bind_if_passing_credentials() {
  if (!passes_credentials_) return;
  SocketAddress any;
  any.set(sa_family_t{AF_UNIX});
  bind(any);
}

// `target` may be gone afterwards.
long UnixSocket::await_room(UnixSocket& target, bool may_wait, VirtualTime deadline, bool is_partly_done) {
  lacked_room_ = true;
  if (!may_wait) return -EAGAIN;
  ThreadWaiter own_change(kRoom | kOwnRoom);  // or a shutdown, or a larger buffer
  waiters.add(own_change);
  return await_on(target.waiters, kRoom | kFileClosed, deadline, is_partly_done);
}

long UnixSocket::connect(const SocketAddress& address) {
  if (type == SOCK_DGRAM && address.family() == AF_UNSPEC) {
    change_peer(nullptr);
    return 0;
  }
  bind_if_passing_credentials();
  UnixSocket* target = nullptr;
  for (const VirtualTime deadline = send_deadline();;) {
    if (const long error = find_target(address, target)) return error;
    if (type == SOCK_DGRAM) {
      if (!target->accepts(*this)) return -EPERM;
      change_peer(target);
      return 0;
    }
    if (!target->listening() || target->read_shut_) return -ECONNREFUSED;
    if (connected_ || listening()) return connected_ ? -EISCONN : -EINVAL;
    if (target->pending_count_ <= target->backlog_) break;
    if (const long error = await_room(*target, !nonblocking(), deadline)) return error;
  }
  auto* server = new UnixSocket(type);
  server->name_ = target->name_;
  server->credentials_ = target->credentials_;
  server->passes_credentials_ = target->passes_credentials_;
  credentials_ = caller();
  server->attach(*this);
  attach(*server);
  server->is_accepted_ = false;
  server->retain();
  target->pending_.push_back(*server);
  ++target->pending_count_;
  target->notify(POLLIN);
  signal_owner(*target, POLL_IN);
  return 0;
}

long UnixSocket::listen(int backlog) {
  if (type == SOCK_DGRAM) return -EOPNOTSUPP;
  if (name_.path().empty() || connected_) return -EINVAL;
  backlog_ = backlog;
  credentials_ = peer_credentials_ = caller();
  notify(kRoom);
  return 0;
}

long UnixSocket::accept(Socket*& accepted) {
  if (!listening()) return type == SOCK_DGRAM ? -EOPNOTSUPP : -EINVAL;
  for (const VirtualTime deadline = receive_deadline(); pending_.empty();) {
    if (read_shut_ && !nonblocking()) return -EINVAL;
    if (const long error = nonblocking() ? -EAGAIN : await(POLLIN, deadline)) return error;
  }
  pending_.front()->is_accepted_ = true;
  accepted = pending_.pop_front();
  accepted->disown();
  --pending_count_;
  notify(kRoom);
  return 0;
}

long UnixSocket::shutdown(int how) {
  read_shut_ |= how != SHUT_WR;
  write_shut_ |= how != SHUT_RD;
  note_shutdown();
  if (peer_ == nullptr || type == SOCK_DGRAM) return 0;
  peer_->read_shut_ |= write_shut_;
  peer_->write_shut_ |= read_shut_;
  peer_->note_shutdown();
  if (how != SHUT_RD) signal_owner(*peer_, how == SHUT_RDWR ? POLL_HUP : POLL_IN);
  return 0;
}

long UnixSocket::local_name(SocketAddress& address) {
  address.set(name_.address, name_.bytes);
  return 0;
}

long UnixSocket::peer_name(SocketAddress& address) {
  if (!connected_) return -ENOTCONN;
  address.set(peer_name_.address, peer_name_.bytes);
  return 0;
}

long UnixSocket::set_option(int level, int name, OptionValue value) {
  if (level != SOL_SOCKET) return -EOPNOTSUPP;
  constexpr std::array kOwn = {SO_SNDBUF,   SO_SNDBUFFORCE, SO_RCVBUF,  SO_RCVBUFFORCE,
                               SO_PASSCRED, SO_LINGER,      SO_RCVLOWAT};
  if (std::ranges::count(kOwn, name) == 0 && switch_bit(name) == 0)
    return Socket::set_option(level, name, value);
  int number = 0;
  if (!value.read(number)) return -EINVAL;
  const bool forces = name == SO_SNDBUFFORCE || name == SO_RCVBUFFORCE;
  if (forces && !(this_process().credentials.capabilities[0].effective >> CAP_NET_ADMIN & 1)) return -EPERM;
  if (name == SO_SNDBUF || name == SO_SNDBUFFORCE) {
    send_buffer_bytes_ = static_cast<int>(buffer_bytes_for(name, number));
    notify(kRoom);
    note_room();
  }
  if (name == SO_RCVBUF || name == SO_RCVBUFFORCE)
    receive_buffer_bytes_ = static_cast<int>(buffer_bytes_for(name, number));
  if (name == SO_PASSCRED) passes_credentials_ = number != 0;
  if (name == SO_RCVLOWAT) low_water_bytes_ = number < 0 ? INT32_MAX : std::max(number, 1);
  if (name == SO_LINGER) {
    struct linger wanted {};
    if (!value.read(wanted)) return -EINVAL;
    linger_ = {wanted.l_onoff != 0, wanted.l_onoff != 0 ? wanted.l_linger : linger_.l_linger};
  }
  switches_ = number != 0 ? switches_ | switch_bit(name) : switches_ & ~switch_bit(name);
  return 0;
}

long UnixSocket::get_option(int level, int name, OptionReply& reply) {
  if (level != SOL_SOCKET) return -EOPNOTSUPP;
  switch (name) {
    case SO_SNDBUF:
      return reply.put(send_buffer_bytes_);
    case SO_RCVBUF:
      return reply.put(receive_buffer_bytes_);
    case SO_PASSCRED:
      return reply.put(int{passes_credentials_});
    case SO_PEERCRED:
      return reply.put(peer_credentials_);
    case SO_LINGER:
      return reply.put(linger_);
    case SO_RCVLOWAT:
      return reply.put(low_water_bytes_);
    case SO_SNDLOWAT:
      return reply.put(1);
    default:
      if (switch_bit(name) != 0) return reply.put(int{(switches_ & switch_bit(name)) != 0});
      return Socket::get_option(level, name, reply);
  }
}

long make_unix_socket(int type, int protocol, Socket*& made) {
  if (const long error = check_type(type, protocol)) return error;
  made = new UnixSocket(type);
  return 0;
}

long make_unix_socket_pair(int type, int protocol, Socket*& first, Socket*& second) {
  if (const long error = check_type(type, protocol)) return error;
  auto* one = new UnixSocket(type);
  auto* other = new UnixSocket(type);
  one->attach(*other);
  other->attach(*one);
  first = one;
  second = other;
  return 0;
}

}  // namespace slowlight::runtime
