#include "runtime/socket/model/tcp_socket.hpp"

#include <linux/sockios.h>
#include <linux/tcp.h>
#include <sys/ioctl.h>

#include <csignal>

#include "runtime/player_marks.hpp"
#include "runtime/signal/signals.hpp"

namespace slowlight::runtime {

Socket* make_tcp_socket(int domain) { return new TcpSocket(domain); }

TcpSocket::TcpSocket(int domain) : InetSocket(domain, SOCK_STREAM, IPPROTO_TCP) {
  port_.ipv6 = port_.is_of_ipv6_socket = domain == AF_INET6;
  take_program_priority();
}

TcpSocket::~TcpSocket() {
  disconnect(linger_.l_onoff && linger_.l_linger == 0);
  stack().tcp().unbind(port_);
}

// With a positive SO_LINGER, close waits that long for the peer to acknowledge all.
void TcpSocket::linger() {
  if (!linger_.l_onoff || linger_.l_linger == 0 || !connection_ || connection_->is_opening() ||
      connection_->received().readable_bytes() != 0)
    return;
  notify(kFileClosed);
  connection_->shut_down_receiving();
  connection_->shut_down_sending();
  const VirtualTime deadline =
      std::min(deadline_after(to_duration({static_cast<uint32_t>(linger_.l_linger), 0})), kNever);
  while (connection_->state() != tcp::State::kFinWait2 && connection_->state() != tcp::State::kClosed)
    if (await(POLLHUP, deadline) != 0) return;
}

void TcpSocket::disconnect(bool by_reset) {
  if (listening()) {
    stack().tcp().stop_listening(port_);
    give_up_chance_port();
  }
  if (connection_) {
    error_ = connection_->state() != tcp::State::kClosed ? ECONNRESET : take_error();
    last_port_ = connection_->local.port;
    std::exchange(connection_, nullptr)->close(by_reset);
  }
  connect_reported_ = receive_shut_ = false;
  port_.remote = {};
}

void TcpSocket::give_up_chance_port() {
  last_port_ = port_.local.port;
  if (!port_named_) stack().tcp().unbind(port_);
}

int TcpSocket::take_error() {
  if (error_ != 0) return std::exchange(error_, 0);
  return connection_ ? connection_->take_error() : 0;
}

long TcpSocket::bind(const SocketAddress& address) {
  Address local;
  if (const long error = parse_local(address, local)) return error;
  if (local.ip == kMulticastIpv6) return -EINVAL;
  if (!stack().ip().may_bind(local.ip)) return finish_bind(-EADDRNOTAVAIL, local);
  if (port_.bound() || connection_) return -EINVAL;
  port_named_ = local.port != 0;
  if (port_named_ || !(switches_ & kNoPortOnBind)) {
    const long error = stack().tcp().bind(port_, local);
    port_named_ &= error == 0;
    return finish_bind(error, local);
  }
  port_.local = local;
  return finish_bind(0, local);
}

long TcpSocket::connect(const SocketAddress& address) {
  if (address.family() == AF_UNSPEC) {
    disconnect(true);
    notify(poll());
    return 0;
  }
  if (listening() || connect_reported_) return -EISCONN;
  if (connection_)
    return connection_->is_opening() && nonblocking() ? -EALREADY : await_connection(-EALREADY);
  Address peer;
  if (const long error = parse_remote(address, peer)) return error;
  if (!port_.may_send_to(peer.ip)) return -ENETUNREACH;
  options_.flow_label = label_in(address);
  Address local{is_group(port_.local.ip) ? 0 : port_.local.ip, port_.local.port};
  if (local.ip == 0 && peer.ip != 0) local.ip = stack().ip().source_for(peer.ip, port_.interface);
  if (const long error = stack().tcp().connect(local, peer, options_, relay_, connection_)) return error;
  error_ = 0;
  give_up_chance_port();  // the connection holds it now
  stack().tcp().share_port(*connection_, port_);
  port_.remote = connection_->remote;
  return nonblocking() ? -EINPROGRESS : await_connection(-EINPROGRESS);
}

long TcpSocket::await_connection(long if_late) {
  for (const VirtualTime deadline = send_deadline(); connection_ && connection_->is_opening();)
    if (const long error = await(POLLOUT, deadline)) return error == -EAGAIN ? if_late : error;
  if (connection_ && connection_->state() != tcp::State::kClosed) {
    connect_reported_ = true;
    return 0;
  }
  const int error = take_error();
  disconnect(true);
  return error != 0 ? -error : -ECONNABORTED;
}

long TcpSocket::listen(int backlog) { return connection_ ? -EINVAL : stack().tcp().listen(port_, backlog); }

long TcpSocket::accept(Socket*& accepted) {
  for (const VirtualTime deadline = receive_deadline(); !port_.has_waiting();) {
    if (!listening()) return -EINVAL;
    if (nonblocking()) return -EAGAIN;
    if (const long error = await(POLLIN, deadline)) return error;
  }
  auto* socket = new TcpSocket(domain);

  socket->inherit_options(*this);
  socket->connection_ = port_.accept();
  socket->connection_->adopt(socket->relay_);
  socket->connect_reported_ = true;
  socket->tells_unread_ = tells_unread_;
  socket->options_ = socket->connection_->options();
  socket->port_.remote = socket->connection_->remote;
  static_cast<Sharing&>(socket->port_) = port_;
  accepted = socket;
  return 0;
}

long TcpSocket::shutdown(int how) {
  if (listening() || (connection_ && connection_->state() == tcp::State::kSynSent)) {
    if (how != SHUT_WR || !listening()) disconnect(true);
    notify(poll());
    return 0;
  }
  if (!connection_ || connection_->state() == tcp::State::kClosed) {
    receive_shut_ |= how != SHUT_WR;
    notify(poll());
    return -ENOTCONN;
  }
  if (how != SHUT_WR) connection_->shut_down_receiving();
  if (how != SHUT_RD) connection_->shut_down_sending();
  return 0;
}

long TcpSocket::local_name(SocketAddress& name) {
  const Address own{port_.local.ip, port_.bound() ? port_.local.port : last_port_};
  format(connection_ ? connection_->local : own, name);
  return 0;
}

long TcpSocket::peer_name(SocketAddress& name) {
  if (!connection_ || connection_->is_opening() || connection_->state() == tcp::State::kClosed)
    return -ENOTCONN;
  return accepted_name(name);
}

long TcpSocket::accepted_name(SocketAddress& name) {
  format(connection_->remote, name);
  return 0;
}

[[gnu::hot, gnu::flatten]] uint32_t TcpSocket::poll() {
  if (!connection_ && listening()) return port_.has_waiting() ? POLLIN : 0;
  const uint32_t unconnected = POLLOUT | POLLHUP | (receive_shut_ ? POLLIN | POLLRDHUP : 0);
  return (connection_ ? connection_->poll() : unconnected) | (error_ != 0 ? POLLERR : 0);
}

long TcpSocket::ioctl(uint32_t request, uintptr_t argument) {
  if (request == SIOCATMARK) return answer_ioctl(argument, 0);
  if (request != SIOCINQ && request != SIOCOUTQ && request != SIOCOUTQNSD)
    return Socket::ioctl(request, argument);
  if (listening()) return -EINVAL;
  if (!connection_) return answer_ioctl(argument, 0);
  if (request == SIOCINQ) return answer_ioctl(argument, connection_->received().readable_bytes());
  const tcp::Scoreboard& board = connection_->board();
  return answer_ioctl(argument, board.end() - (request == SIOCOUTQ ? board.acknowledged() : board.next()));
}

long TcpSocket::check_send(Outgoing& message) {
  if (message.flags & (MSG_OOB | MSG_FASTOPEN)) {
    note_unsupported(message.flags & MSG_OOB ? "TCP urgent data" : "TCP fast open");
    return -EOPNOTSUPP;
  }
  for (ControlReader::Item item; !message.control.empty();) {
    if (!message.control.next(item)) return -EINVAL;
    if (item.level == SOL_SOCKET && !item.is_for_unix()) return ControlReader::refuse(item);
  }
  return 0;
}

[[gnu::hot, gnu::flatten]] long TcpSocket::send(Outgoing& message) {
  if (const long error = check_send(message)) return error;
  for (const VirtualTime deadline = send_deadline();;) {
    if (is_amid_write_) [[unlikely]]
      if (!await_other_write()) return -EINTR;
    if (!connection_ || connection_->is_send_shut())
      return message.data.done() != 0 ? message.data.done() : send_error(message.flags);
    if (!connection_->is_opening()) {
      const long error = write_what_fits(message);
      if (std::exchange(has_other_writers_, false)) [[unlikely]]
        other_writers_.notify();
      if (message.flags & MSG_EOR && message.data.left() == 0) connection_->end_record();
      if (message.data.left() == 0 || error == -EFAULT) return message.data.done_or(error);
      if (error == 0) continue;
    }
    if (message.flags & MSG_DONTWAIT) return message.data.done_or(-EAGAIN);
    if (const long error = await(POLLOUT, deadline, message.data.done() != 0))
      return message.data.done_or(error);
  }
}

// As for Linux's lock of the socket, even a call that may not block waits. False if the thread is killed.
[[gnu::noinline]] bool TcpSocket::await_other_write() {
  const DeferredSignals deferred;
  while (is_amid_write_ && !this_thread().killed) {
    has_other_writers_ = true;
    wait(other_writers_);
  }
  return !is_amid_write_;
}

// Returns -EAGAIN if the buffer filled, -EFAULT, or 0.
long TcpSocket::write_what_fits(Outgoing& message) {
  const bool costs_time = stack().costs_time();
  size_t paid = message.data.done();
  long error = 0;
  while (message.data.left() != 0 && error == 0) {
    size_t room = connection_->room();
    if (room == 0) {
      connection_->push(true);  // which may make room, under TCP_NOTSENT_LOWAT
      if ((room = connection_->room()) == 0) return -EAGAIN;
    }
    // One vector at a time, so that the count of a call that meets a bad one is what was sent.
    const size_t bytes = std::min(room, message.data.piece().bytes);
    if (!write_piece(message.data, bytes)) error = -EFAULT;
    if (!costs_time || (bytes < room && message.data.left() != 0)) continue;
    const bool is_amid = message.data.left() != 0;
    const bool pays_first = this_host().is_counted;  // as for a datagram, so that the cost delays the segment
    if (!pays_first) connection_->push(is_amid || message.flags & MSG_MORE);
    is_amid_write_ = true;
    charge_packets(1, std::exchange(paid, message.data.done()), message.data.done());
    is_amid_write_ = false;
    if (!connection_ || connection_->is_send_shut()) return 0;
    if (pays_first) connection_->push(is_amid || message.flags & MSG_MORE);
  }
  connection_->push(message.flags & MSG_MORE);
  return error;
}

// `bytes` fit one chunk and lie in one vector. False means EFAULT.
bool TcpSocket::write_piece(Buffers& data, size_t bytes) {
  const uint8_t* from = data.peek(0, bytes);
  if (!from) return false;
  if (!connection_->write_repeated({from, bytes})) {
    tcp::RepeatedBuffer& repeated = stack().tcp().buffers().repeated();
    const size_t left = data.piece().bytes;
    if (repeated.sees_again({from, bytes}, left) && data.peek(0, left))
      repeated.adopt({from, left}, stack().ip().link_mtu());
    link::copy_for_sending(connection_->space().data(), from, bytes);
    connection_->commit(bytes);
  }
  data.advance(bytes);
  return true;
}

[[gnu::noinline]] long TcpSocket::send_error(int flags) {
  const int error = take_error();
  if (error != 0 && error != EPIPE) return -error;
  if (!(flags & MSG_NOSIGNAL)) raise_signal(SIGPIPE);
  return -EPIPE;
}

[[gnu::noinline]] void TcpSocket::mark_read(size_t bytes) const {
  if (connection_ && stack().ip().is_local(connection_->remote.ip)) return;
  mark_stream_read(connection_ ? connection_->local.port : last_port_, bytes);
}

[[gnu::hot, gnu::flatten]] long TcpSocket::receive(Incoming& message) {
  if (message.flags & MSG_ERRQUEUE) return -EAGAIN;
  if (message.flags & MSG_OOB) return -EINVAL;
  const long result = receive_data(message);
  if (result > 0 && !(message.flags & MSG_PEEK)) mark_read(result);
  if (tells_unread_ && result >= 0 && connection_) {
    const tcp::ReceiveQueue& queue = connection_->received();
    // The end of the stream counts as one byte, so that the reader comes back for it.
    message.control.put<int>(IPPROTO_TCP, TCP_CM_INQ, queue.readable_bytes() + queue.ended());
  }
  return result;
}

long TcpSocket::receive_data(Incoming& message) {
  Buffers& data = message.data;
  const size_t enough =
      message.flags & MSG_WAITALL ? data.left() : std::min<size_t>(options_.readable_bytes_min, data.left());
  for (const VirtualTime deadline = receive_deadline();;) {
    if (!connection_)
      return data.done() != 0 ? data.done() : error_ != 0 ? -take_error() : receive_shut_ ? 0 : -ENOTCONN;
    if (const long error = read_what_came(message)) return data.done_or(error);
    if (data.done() >= enough) return data.done();
    const size_t peeked = message.flags & MSG_PEEK ? data.done() : 0;
    if (!connection_ || connection_->received().readable_bytes() > peeked) continue;
    if (connection_->is_receive_shut())
      return data.done() != 0 || connection_->received().ended() ? data.done() : -take_error();
    if (error_ != 0 && data.done() == 0) return -take_error();
    if (message.flags & MSG_DONTWAIT) return data.done_or(-EAGAIN);
    if (const long error = await(POLLIN, deadline, data.done() != 0)) return data.done_or(error);
  }
}

long TcpSocket::read_what_came(Incoming& message) {
  Buffers& data = message.data;
  const tcp::ReceiveQueue& queue = connection_->received();
  const bool peeks = message.flags & MSG_PEEK;
  const size_t paid = data.done();
  uint32_t packets = 0;
  for (uint32_t skip = peeks ? data.done() : 0; data.left() != 0 && skip < queue.readable_bytes();) {
    const std::span<const uint8_t> piece = queue.peek(skip);
    const size_t bytes = std::min(piece.size(), data.piece().bytes);  // likewise one vector at a time
    if (message.flags & MSG_TRUNC) {
      data.advance(bytes);
    } else if (!data.put(piece.data(), bytes)) {
      return -EFAULT;
    }
    if (peeks) {
      skip += bytes;
    } else {
      connection_->consume(bytes);
      packets += bytes == piece.size();
    }
  }
  if (data.done() != paid) charge_packets(packets, paid, data.done());
  return 0;
}

}  // namespace slowlight::runtime
