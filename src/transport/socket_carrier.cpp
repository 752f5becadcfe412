#include "transport/socket_carrier.hpp"

#include <poll.h>
#include <sys/epoll.h>

#include "base/time.hpp"
#include "transport/long_wait.hpp"

namespace slowlight::transport {
namespace {

constexpr int kEventsMax = 64;
constexpr size_t kSmallFrameBytesMax = 24 << 10;  // such frames usually leave as datagrams

// For each peer. Probes and relayed frames bring new buffers, so more come back than are taken.
constexpr ptrdiff_t kSpareFramesMax = 16;

void watch(const Fd& epoll, int fd, uint32_t events, void* tag) {
  epoll_event event{.events = events, .data = {.ptr = tag}};
  or_throw(epoll_ctl(epoll.get(), EPOLL_CTL_ADD, fd, &event), "watch a connection");
}

}  // namespace

struct SocketCarrier::Connection {
  PeerLink link;
  std::mutex receiving;

  // Guarded by the peer's `sending`.
  uint64_t taken = link.stream->queued();  // bytes of the stream that no longer count as unsent
  uint64_t prompt_end = 0;                 // after the last prompt frame
  size_t prompt_frames = 0;                // that count as unsent
};

SocketCarrier::SocketCarrier(MeshDoor& door, PartitionId self, uint32_t partitions)
    : door_(door),
      self_(self),
      epoll_(or_throw(epoll_create1(EPOLL_CLOEXEC), "make an epoll")),
      peers_(partitions),
      paths_(self, partitions, door.datagrams() != nullptr ? door.datagrams()->room_bytes() : 0, ways()) {
  watch(epoll_, door.bell(), EPOLLIN, nullptr);
  if (door.datagrams() != nullptr) watch(epoll_, door.datagrams()->fd(), EPOLLIN | EPOLLET, &paths_);
}

DualPath::Ways SocketCarrier::ways() {
  const auto datagram_bytes = [this](PartitionId to) {
    const std::lock_guard lock(peers_[to].sending);
    return peers_[to].datagram_bytes;
  };
  return {std::bind_front(&SocketCarrier::send_by_stream, this),
          std::bind_front(&SocketCarrier::send_datagrams, this), datagram_bytes,
          [this](PartitionId from, ByteView content) { on_frame(from, content); }};
}

SocketCarrier::~SocketCarrier() {
  for (const auto& connection : connections_) connection->link.stream->close();
}

void SocketCarrier::connect(std::span<const PartitionId> peers) {
  for (const PartitionId id : peers) {
    const std::lock_guard lock(peers_[id].sending);
    if (!std::exchange(peers_[id].dialed, true) && id < self_) door_.dial(id);
  }
  for (const PartitionId id : peers) {
    wait_until([&] { return peers_[id].connection != nullptr; }, Wait::kAlone);
  }
}

void SocketCarrier::seek(PartitionId peer) {
  const std::lock_guard lock(peers_[peer].sending);
  if (!std::exchange(peers_[peer].dialed, true)) door_.dial(peer);
}

void SocketCarrier::admit(PeerLink link) {
  if (link.peer >= peers_.size() || link.peer == self_) return;
  link.channel.set_frame_bytes_max(Frame::kBytesMax);
  std::unique_lock admitting(admitting_);
  Connection& connection = *connections_.emplace_back(new Connection{std::move(link)});
  admitting.unlock();

  Peer& peer = peers_[connection.link.peer];
  const auto [address, datagram_bytes] = connection.link.stream->path();
  std::unique_lock sending(peer.sending);
  if (connection.link.is_dialed && datagram_bytes > 0) peer.address = address;
  if (peer.connection == nullptr) {
    peer.datagram_bytes = datagram_bytes;
    peer.connection = &connection;
    peer.is_found = peer.dialed = true;
    for (Frame& frame : std::exchange(peer.unconnected, {})) {
      peer.unsent_bytes -= frame.bytes.size();
      send_frame(peer, std::move(frame));
    }
  }
  sending.unlock();
  read_frames(connection);
  // Edge-triggered, so that a connection that one thread is reading does not keep waking the others.
  connection.link.stream->watch([this, &connection](int socket) {
    watch(epoll_, socket, EPOLLIN | EPOLLOUT | EPOLLRDHUP | EPOLLET, &connection);
  });
}

void SocketCarrier::send(PartitionId to, Frame frame) {
  if (paths_.send(to, std::move(frame), unsent_bytes(to) > 0)) ++frames_sent;
}

// Loopback holds nothing up. There the peer has only lost its core between two of its sends.
void SocketCarrier::miss(PartitionId peer, PartitionId third) {
  std::unique_lock lock(peers_[peer].sending);
  const Connection* connection = peers_[peer].connection;
  if (connection == nullptr || connection->link.stream->path().first.address().is_loopback()) return;
  lock.unlock();
  paths_.miss(peer, third);
}

void SocketCarrier::send_datagrams(PartitionId to, std::span<const Bytes> datagrams) {
  std::unique_lock lock(peers_[to].sending);
  const std::optional<DatagramSocket::Address> address = peers_[to].address;
  lock.unlock();
  if (!address) return;
  door_.datagrams()->send(*address, datagrams);
  for (const Bytes& datagram : datagrams) bytes_sent += datagram.size();
}

void SocketCarrier::receive_datagrams() {
  door_.datagrams()->receive([this](std::span<char> datagram, const DatagramSocket::Address& sender) {
    paths_.on_datagram(datagram, [&](PartitionId from) {
      door_.count_event();
      bytes_received += datagram.size();
      const std::lock_guard lock(peers_[from].sending);
      if (!peers_[from].address) peers_[from].address = sender;
    });
  });
}

void SocketCarrier::send_by_stream(PartitionId to, Frame frame) {
  Peer& peer = peers_[to];
  const std::lock_guard lock(peer.sending);
  prompt_frames_unsent_ += frame.prompt;
  send_frame(peer, std::move(frame));
  if (!std::exchange(peer.dialed, true)) door_.dial(to);
}

Bytes SocketCarrier::spare(PartitionId to, size_t bytes) {
  if (bytes <= kSmallFrameBytesMax) {
    if (auto buffer = paths_.spare(to)) return std::move(*buffer);
  }
  Peer& peer = peers_[to];
  std::unique_lock lock(peer.sending);
  if (peer.spares.empty()) {
    lock.unlock();
    return paths_.spare(to).value_or(Bytes());
  }
  Bytes buffer = std::move(peer.spares.back());
  peer.spares.pop_back();
  buffer.clear();
  return buffer;
}

void SocketCarrier::send_frame(Peer& peer, Frame frame) {
  if (peer.connection == nullptr) {
    peer.unsent_bytes += peer.unconnected.emplace_back(std::move(frame)).bytes.size();
    return;
  }
  Connection& connection = *peer.connection;
  connection.link.channel.seal_in_place(frame.bytes);
  ++frames_sent;
  bytes_sent += frame.bytes.size();
  peer.unsent_bytes += frame.bytes.size();
  connection.link.stream->queue(std::move(frame.bytes));
  if (frame.prompt) {
    connection.prompt_end = connection.link.stream->queued();
    ++connection.prompt_frames;
  }
  transmit(peer);
}

void SocketCarrier::transmit(Peer& peer) {
  Connection& connection = *peer.connection;
  try {
    connection.link.stream->flush(&peer.spares);
  } catch (const StreamEnded& ended) {
    prompt_frames_unsent_ -= std::exchange(connection.prompt_frames, 0);
    return door_.note_loss({connection.link.peer, ended.what()});
  }
  if (std::ssize(peer.spares) > kSpareFramesMax) peer.spares.resize(kSpareFramesMax);
  const uint64_t taken = std::max(connection.taken, connection.link.stream->taken());
  peer.unsent_bytes -= taken - std::exchange(connection.taken, taken);
  if (taken >= connection.prompt_end) prompt_frames_unsent_ -= std::exchange(connection.prompt_frames, 0);
}

void SocketCarrier::keeps_polling(bool does) {
  paths_.keeps_polling(does);
  spinner_.awaits_windows(does);
}

void SocketCarrier::wait_until(const std::function<bool()>& done, Wait how) {
  const MeshDoor::Waiting waiting(door_);
  const auto start = WallClock::now();
  const WallClock::duration usual = usual_wait_;
  LongWait wait(usual);
  WallClock::duration waited{};
  for (; !done(); waited = WallClock::now() - start) {
    if (const auto suspects = wait.tend(waited, paths_)) probe_for_losses(*suspects);
    const auto timeout =
        how == Wait::kShared ? 1ms : std::chrono::ceil<std::chrono::milliseconds>(wait.due() - waited);
    handle_events(spinner_.spin(start) ? 0 : static_cast<int>(timeout.count()), how);
  }
  if (how == Wait::kAlone && waited.count() > 0)
    usual_wait_ = usual + (std::min(waited, wait.unusual()) - usual) / 8;
}

void SocketCarrier::probe_for_losses(Suspects suspects) {
  std::vector<PartitionId> busy;
  std::unique_lock admitting(admitting_);
  for (const auto& connection : connections_) {
    if (!connection->link.stream->is_idle()) busy.push_back(connection->link.peer);
  }
  admitting.unlock();
  for (const PartitionId id : busy) {
    Peer& peer = peers_[id];
    const std::lock_guard lock(peer.sending);
    if (peer.connection == nullptr || peer.unsent_bytes > 0) continue;
    const Stream::Health health = peer.connection->link.stream->health();
    if (health.in_flight && (suspects == Suspects::kAll || health.has_resent))
      send_frame(peer, {Bytes(Channel::kHeaderBytes, '\0')});
  }
}

void SocketCarrier::sleep_until(WallClock::time_point time) {
  for (auto left = time - WallClock::now(); left.count() > 0; left = time - WallClock::now()) {
    const timespec timeout{left / 1s, (left % 1s).count()};
    pollfd events{.fd = epoll_.get(), .events = POLLIN};
    if (ppoll(&events, 1, &timeout, nullptr) > 0) poll();
  }
}

void SocketCarrier::handle_events(int timeout_ms, Wait how) {
  std::array<epoll_event, kEventsMax> events;
  const int count = [&] {
    const IdleClock::Sleep sleep(timeout_ms > 0 && how == Wait::kAlone ? idle_clock_ : nullptr);
    return epoll_wait(epoll_.get(), events.data(), events.size(), timeout_ms);
  }();
  if (count < 0 && errno == EINTR) return;
  try {
    for (const epoll_event& event :
         std::span(events).first(or_throw(count, "wait for the other partitions"))) {
      if (event.data.ptr == &paths_) {
        receive_datagrams();
        continue;
      }
      door_.count_event();
      if (event.data.ptr == nullptr) {
        for (PeerLink& link : door_.take_links()) admit(std::move(link));
        continue;
      }
      auto& connection = *static_cast<Connection*>(event.data.ptr);
      if ((event.events & ~EPOLLOUT) != 0) receive(connection, (event.events & ~(EPOLLIN | EPOLLOUT)) != 0);
      if (Peer& peer = peers_[connection.link.peer];
          (event.events & EPOLLOUT) != 0 && peer.unsent_bytes > 0) {
        const std::lock_guard lock(peer.sending);
        transmit(peer);
      }
    }
  } catch (const PeerLost& lost) {
    door_.shut(std::make_exception_ptr(lost));  // The event is spent, so tell the other threads that wait.
    throw;
  }
}

// A read that leaves room has emptied the socket, which saves a call, unless its end is waiting too.
void SocketCarrier::receive(Connection& connection, bool to_the_end) try {
  const std::lock_guard lock(connection.receiving);
  thread_local std::vector<char> warm;  // so that a thread reads all its peers through the same memory
  connection.link.channel.trade_input(warm);
  for (;;) {
    const std::span<char> space = connection.link.channel.input_space();
    const size_t count = connection.link.stream->receive(space);
    connection.link.channel.received(count);
    bytes_received += count;
    read_frames(connection);
    if (count == 0 || (count < space.size() && !to_the_end)) break;
  }
  connection.link.channel.trade_input(warm);
} catch (const StreamEnded& ended) {
  door_.note_loss({connection.link.peer, ended.what()});
}

void SocketCarrier::read_frames(Connection& connection) try {
  while (const auto frame = connection.link.channel.next_frame()) {
    if (!frame->empty()) paths_.on_stream_frame(connection.link.peer, *frame);
  }
} catch (const WireError& error) {
  throw PeerLost(connection.link.peer, error.what());
}

}  // namespace slowlight::transport
