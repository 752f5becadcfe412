// Plays the flows over ordinary TCP sockets: the baseline that a new transport is compared with.
//
// To be fair to TCP it does what a datacenter service does. A connection is opened before the flow that needs
// it, so no handshake is timed; it is used again for later flows to the same host; and it carries one flow at
// a time, so none waits behind another. With --per-flow 1, each flow instead opens its own when it starts.
#include <netinet/tcp.h>
#include <sys/epoll.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstring>
#include <deque>
#include <utility>

#include "common/addresses.hpp"
#include "tcp/stream.hpp"

namespace guest {
namespace {

// Enough to keep the link busy. More would only go cold in memory before it is sent.
constexpr int kUnsentBytesMax = 12 << 10;

// A refused connection is tried again after this many round trips: the peer may not have started yet.
constexpr Nanos kRetryTrips = 4;

// Nobody knows when flows that wait for others will start, so some connections are kept ready for them: to a
// peer at least and at most, and to all together. It takes a handshake to replace one.
constexpr uint32_t kReserveMin = 2, kReserveMax = 16, kReserveOfHost = 64;

// Beyond that, for the flows of which the list tells more.
constexpr uint32_t kForetoldMax = 1024;

int must(int result, const char* call) {
  if (result < 0) die("%s: %s", call, strerror(errno));
  return result;
}

void set_option(int fd, int level, int name, int value) {
  must(setsockopt(fd, level, name, &value, sizeof value), "setsockopt");
}

int open_socket() {
  const int fd = must(socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "socket");
  set_option(fd, IPPROTO_TCP, TCP_NODELAY, 1);
  return fd;
}

class TcpPlayer {
 public:
  TcpPlayer(const Settings& settings, bool per_flow, Nanos ahead)
      : settings_(settings), per_flow_(per_flow), ahead_(ahead), player_(settings), io_(settings, player_) {
    const sockaddr_in address = own_address(settings, player_);
    set_option(listener_, SOL_SOCKET, SO_REUSEADDR, 1);
    must(bind(listener_, reinterpret_cast<const sockaddr*>(&address), sizeof address), "bind");
    must(listen(listener_, SOMAXCONN), "listen");
    watch(listener_, EPOLLIN);
    for (FlowList::Cursor flows = later_; const std::optional<Flow> flow = flows.next_from(settings.index);)
      count(*flow, peers_[flow->dst]);
    if (!per_flow) foreseen_ = later_.next_from(settings.index);
  }

  void run() {
    std::array<epoll_event, 16> events;
    Nanos now = clock_now();
    while (!player_.all_finished()) {
      if (now >= std::min(player_.next_start(), connect_at_)) start_what_is_due(now);
      const Nanos wait = std::max<Nanos>(std::min(player_.next_start(), connect_at_) - now, 0);
      const timespec timeout{wait / 1'000'000'000, wait % 1'000'000'000};
      const int count =
          epoll_pwait2(epoll_, events.data(), events.size(), wait < kNever / 2 ? &timeout : nullptr, nullptr);
      if (count < 0 && errno != EINTR) must(count, "epoll_pwait2");
      for (int i = 0; i < count; ++i) handle(events[i].data.fd, events[i].events);
      now = clock_now();
    }
  }

 private:
  struct Peer {
    uint16_t host = 0;
    decltype(Flow::dst_address) address{};
    uint32_t unstarted = 0;  // flows to it
    uint32_t expected = 0;   // those of them that start soon
    uint32_t waiting = 0;    // and those that may, but wait for others
    uint32_t foretold =
        0;  // waiting flows so far with a start of their own, or with the same wait as the last
    Nanos last_start = 0;  // of the last waiting flow to be foreseen
    std::string_view last_after;
    bool has_waits = false;
    std::list<int> spare;  // connections without a flow, the last used last
  };

  struct Refusal {
    Nanos retry_at;
    Peer* peer;
    Flow* flow;  // null if the connection was opened ahead
  };

  void count(const Flow& flow, Peer& peer) {
    peer.host = flow.dst;
    peer.address = flow.dst_address;
    ++peer.unstarted;
    if (!flow.after.empty() && !std::exchange(peer.has_waits, true)) ++peers_with_waits_;
  }

  void foresee(const Flow& flow, Peer& peer) {
    ++(flow.after.empty() ? peer.expected : peer.waiting);
    if (!flow.after.empty()) {
      peer.foretold += flow.start != peer.last_start || flow.after == peer.last_after;
      peer.last_start = flow.start;
      peer.last_after = flow.after;
    }
    top_up(peer);
  }

  void top_up(Peer& peer) {
    const uint32_t share =
        std::clamp(kReserveOfHost / std::max(peers_with_waits_, 1U), kReserveMin, kReserveMax);
    const uint32_t reserve = std::max(share, std::min(peer.foretold, kForetoldMax));
    if (peer.spare.size() < peer.expected + std::min(peer.waiting, reserve)) connect_to(peer);
  }

  void watch(int fd, uint32_t events) {
    epoll_event event{events | EPOLLET, {.fd = fd}};
    must(epoll_ctl(epoll_, EPOLL_CTL_ADD, fd, &event), "epoll_ctl");
  }

  Stream& add_stream(int fd) {
    if (static_cast<size_t>(fd) >= streams_.size()) streams_.resize(fd + 1);
    return streams_[fd] = {fd};
  }

  void start_what_is_due(Nanos now) {
    if (now >= connect_at_) connect_ahead(now);
    while (Flow* flow = player_.take_due(now)) {
      Peer& peer = peers_[flow->dst];
      --peer.unstarted;
      start(*flow, peer);
      if (per_flow_) continue;
      --(flow->after.empty() ? peer.expected : peer.waiting);
      top_up(peer);
    }
  }

  void start(Flow& flow, Peer& peer) {
    if (peer.spare.empty()) connect_to(peer);
    Stream& stream = streams_[peer.spare.back()];
    peer.spare.pop_back();
    stream.flow = &flow;
    if (stream.connected) io_.write(stream);
  }

  void connect_ahead(Nanos now) {
    for (; !refused_.empty() && refused_.front().retry_at <= now; refused_.pop_front()) {
      const Refusal& refusal = refused_.front();
      if (refusal.flow != nullptr) start(*refusal.flow, *refusal.peer);
      top_up(*refusal.peer);
    }
    connect_at_ = refused_.empty() ? kNever : refused_.front().retry_at;
    for (; foreseen_; foreseen_ = later_.next_from(settings_.index)) {
      const Flow& flow = *foreseen_;
      if (flow.start - ahead_ > now) {
        connect_at_ = std::min(connect_at_, flow.start - ahead_);
        break;
      }
      foresee(flow, peers_[flow.dst]);
    }
  }

  void connect_to(Peer& peer) {
    Stream& stream = add_stream(open_socket());
    stream.sends = true;
    stream.peer = peer.host;
    set_option(stream.fd, IPPROTO_TCP, TCP_NOTSENT_LOWAT, kUnsentBytesMax);
    const sockaddr_in address = socket_address(peer.address, settings_.port_of(peer.host));
    if (connect(stream.fd, reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0 &&
        errno != EINPROGRESS)
      die("cannot connect to host %u: %s", peer.host, strerror(errno));
    watch(stream.fd, EPOLLIN | EPOLLOUT);
    stream.spare_place = peer.spare.insert(peer.spare.begin(), stream.fd);
  }

  void handle(int fd, uint32_t events) {
    if (fd == listener_) {
      while ((fd = accept4(listener_, nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC)) >= 0)
        watch(add_stream(fd).fd, EPOLLIN | EPOLLRDHUP);
      if (errno != EAGAIN) must(fd, "accept");
    } else if (Stream& stream = streams_[fd]; stream.fd < 0) {
      return;  // closed since the event was fetched
    } else if (stream.sends) {
      handle_sender(stream, events);
    } else if (!io_.read_flows(stream, events & EPOLLRDHUP)) {
      if (stream.moved != 0) die("the connection broke in flow %u", stream.id);
      close(fd);
    }
  }

  void handle_sender(Stream& stream, uint32_t events) {
    const bool was_busy = stream.flow != nullptr;
    if (events & (EPOLLIN | EPOLLERR) && !io_.read_answer(stream)) return on_broken(stream);
    stream.connected = true;
    if (stream.flow != nullptr) return io_.write(stream);
    if (!was_busy) return;
    Peer& peer = peers_[stream.peer];
    stream.spare_place = peer.spare.insert(peer.spare.end(), stream.fd);
    if (!per_flow_ && peer.spare.size() <= peer.unstarted) return;
    // The coldest goes, so that later flows find an open window.
    close(std::exchange(streams_[peer.spare.front()].fd, -1));
    peer.spare.pop_front();
  }

  void on_broken(Stream& stream) {
    if (stream.moved != 0) die("the connection to host %u broke in flow %u", stream.peer, stream.flow->id);
    close(stream.fd);
    Peer& peer = peers_[stream.peer];
    if (stream.flow == nullptr) peer.spare.erase(stream.spare_place);
    refused_.push_back({clock_now() + kRetryTrips * settings_.round_trip, &peer, stream.flow});
    connect_at_ = std::min(connect_at_, refused_.front().retry_at);
  }

  const Settings& settings_;
  const bool per_flow_;
  const Nanos ahead_;
  const int epoll_ = must(epoll_create1(EPOLL_CLOEXEC), "epoll_create1");
  const int listener_ = open_socket();
  Nanos connect_at_ = 0;         // when connect_ahead() next has work
  std::vector<Stream> streams_;  // by descriptor
  FlowPlayer player_;
  std::optional<Flow> foreseen_;  // the first whose connection is not opened yet
  FlowList::Cursor later_ = player_.list().begin();
  std::unordered_map<uint16_t, Peer> peers_;
  uint32_t peers_with_waits_ = 0;
  std::deque<Refusal> refused_;
  StreamIo io_;
};

}  // namespace
}  // namespace guest

int main(int argc, char** argv) {
  uint32_t per_flow = 0;
  uint32_t ahead_us = 1000;
  const guest::Settings settings(
      argc, argv,
      {{"--per-flow", "1: each flow opens a connection of its own, and the handshake is timed", &per_flow},
       {"--ahead", "microseconds before a flow that its connection is opened (1000)", &ahead_us}});
  rlimit descriptors{};
  if (getrlimit(RLIMIT_NOFILE, &descriptors) == 0) {
    descriptors.rlim_cur = descriptors.rlim_max;
    setrlimit(RLIMIT_NOFILE, &descriptors);
  }
  guest::TcpPlayer(settings, per_flow != 0, guest::Nanos{ahead_us} * 1000).run();
}
