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
#include <cstdio>
#include <cstring>
#include <deque>
#include <map>
#include <utility>

#include "common/addresses.hpp"
#include "common/reports.hpp"
#include "tcp/far_flows.hpp"
#include "tcp/peer.hpp"
#include "tcp/sockets.hpp"
#include "tcp/stream.hpp"

namespace guest {
namespace {

// Enough to keep the link busy. More would only go cold in memory before it is sent.
constexpr int kUnsentBytesMax = 12 << 10;

// A handshake or a small flow is expected to end within this many round trips. A refused connection is tried
// again after as many: the peer may not have started yet.
constexpr Nanos kBriefTrips = 4;

// Flows that follow each other share connections, unless congestion holds them up. The extra ones for that
// case are opened gradually, lest their handshakes be the congestion: some at once, then one for so many
// flows.
constexpr uint32_t kExtrasAtOnce = 64, kFlowsPerExtra = 8;

// A host has 28,232 ports for each peer. So only so many connections are open at once, and further flows
// wait. And only so many leave their ports in TIME_WAIT, which outlasts a run: further ones are reset once
// they are idle.
constexpr uint32_t kOpenMax = 16'384, kOrderlyClosesMax = 8192;

// Before a host's first flow, so many are opened between two looks for events.
constexpr int kIdleRow = 16;

// It is not sent again, since the receiver may have had all of it.
void leave_unfinished(uint32_t flow) { fprintf(stderr, "tcp: flow %u was broken off\n", flow); }

class TcpPlayer {
 public:
  TcpPlayer(const Settings& settings, bool per_flow, Nanos ahead, bool looks_far)
      : settings_(settings), per_flow_(per_flow), ahead_(ahead), player_(settings), io_(settings, player_) {
    const sockaddr_in address = own_address(settings, player_);
    set_option(listener_, SOL_SOCKET, SO_REUSEADDR, 1);
    must(bind(listener_, reinterpret_cast<const sockaddr*>(&address), sizeof address), "bind");
    must(listen(listener_, SOMAXCONN), "listen");
    watch(listener_, EPOLLIN);
    if (player_.starts_descriptor() >= 0) watch(player_.starts_descriptor(), EPOLLIN);
    if (settings.marking == Extent::kNone) refuse_dctcp(listener_);
    for (FlowList::Cursor flows = later_; const std::optional<Flow> flow = flows.next_from(settings.index);)
      count(*flow, peers_[way_of(*flow)]);
    first_start_ = player_.list().first_start();
    if (!per_flow) foreseen_ = later_.next_from(settings.index);
    if (!per_flow && looks_far) far_.begin(player_.list());
  }

  void run() {
    std::array<epoll_event, 16> events;
    Nanos now = clock_now(), each = 0;  // what it takes to open one, once that is known
    far_.draw_next(now + kBriefTrips * settings_.longest_round_trip());  // the peers have started by then
    while (!player_.all_finished()) {
      if (now >= look_at_) look_ahead(now);
      while (Flow* flow = player_.take_due(now)) start(*flow, now);
      const int row = each != 0 && now + 2 * each * kIdleRow < first_start_ ? kIdleRow : 1;
      for (int i = 0; i < row; ++i) top_up_one(now);
      const bool is_full_row = !to_top_up_.empty();
      const Nanos next = is_full_row ? now : std::min(player_.next_start(), look_at_);
      const Nanos wait = std::max<Nanos>(next - now, 0);
      const timespec timeout = timespec_of(wait);
      const int count =
          epoll_pwait2(epoll_, events.data(), events.size(), wait < kNever / 2 ? &timeout : nullptr, nullptr);
      if (count < 0 && errno != EINTR) must(count, "epoll_pwait2");
      for (int i = 0; i < count; ++i) handle(events[i].data.fd, events[i].events);
      const Nanos before = std::exchange(now, clock_now());
      io_.count_read(now);
      if (is_full_row) each = (now - before) / row;
    }
  }

 private:
  struct Refusal {
    Peer* peer;
    Flow* flow;  // null if the connection had none
  };

  // Flows share connections only if they have the same two NICs.
  static uint64_t way_of(const Flow& flow) {
    return uint64_t{flow.src_nic} << 40 | uint64_t{flow.dst_nic} << 32 | flow.dst;
  }

  void count(const Flow& flow, Peer& peer) {
    peer.host = flow.dst;
    peer.brief = kBriefTrips * path_of(settings_, flow).round_trip;
    peer.address = flow.dst_address;
    peer.own_address = flow.src_address;
    peer.way = way_of(flow);
    ++peer.unstarted;
    if (flow.waits && !std::exchange(peer.has_waits, true)) ++peers_with_waits_;
  }

  void ask_to_top_up(Peer& peer) {
    if (peer.unused() + peer.asked >= peer.wanted(peers_with_waits_)) return;
    ++peer.asked;
    to_top_up_.push_back(&peer);
  }

  // Only one, so that flows and arrivals never wait for a long row of them.
  void top_up_one(Nanos now) {
    while (!to_top_up_.empty()) {
      Peer& peer = *to_top_up_.front();
      to_top_up_.pop_front();
      --peer.asked;
      if (peer.unused() < peer.wanted(peers_with_waits_) &&
          (peer.unused() < peer.needed(peers_with_waits_) || take_extra()))
        return connect_to(peer, now);
    }
  }

  bool take_extra() {
    if (extra_credit_ < kFlowsPerExtra) return false;
    extra_credit_ -= kFlowsPerExtra;
    return true;
  }

  void watch(int fd, uint32_t events) {
    epoll_event event{events | EPOLLET, {.fd = fd}};
    must(epoll_ctl(epoll_, EPOLL_CTL_ADD, fd, &event), "epoll_ctl");
  }

  Stream& add_stream(int fd) {
    if (static_cast<size_t>(fd) >= streams_.size()) streams_.resize(fd + 1);
    return streams_[fd] = {fd};
  }

  void start(Flow& flow, Nanos now) {
    Peer& peer = peers_[way_of(flow)];
    --peer.unstarted;
    find_connection(flow, peer, now);
    if (per_flow_) return;
    --(flow.waits ? peer.waiting : peer.expected);
    extra_credit_ = std::min(extra_credit_ + 1, kExtrasAtOnce * kFlowsPerExtra);
    ask_to_top_up(peer);
  }

  void find_connection(Flow& flow, Peer& peer, Nanos now) {
    if (per_flow_) {
      if (peer.open == kOpenMax) return peer.queued.push_back(&flow);
      connect_to(peer, now);
      take_last(peer.opening).flow = &flow;
    } else if (!peer.spare.empty()) {
      play(flow, take_last(peer.spare));
    } else {
      peer.queued.push_back(&flow);
      if (peer.opening.size() < peer.queued.size() || overdue_at(peer, peer.opening.front()) <= now)
        return connect_to(peer, now);
      relied_on_.emplace(overdue_at(peer, peer.opening.front()), &peer);
      look_at_ = std::min(look_at_, relied_on_.begin()->first);
    }
  }

  // From then on, the handshake may have lost a packet.
  Nanos overdue_at(const Peer& peer, int fd) const { return streams_[fd].opened_at + peer.brief + 1; }

  // A flow must not pay for a loss from before its start, so it gets a handshake of its own after all.
  void replace_overdue(Peer& peer, Nanos now) {
    size_t timely = 0;
    for (const int fd : peer.opening) {
      if (timely == peer.queued.size() || overdue_at(peer, fd) <= now) break;
      ++timely;
    }
    if (timely < peer.queued.size()) connect_to(peer, now);
  }

  Stream& take_last(std::list<int>& connections) {
    Stream& stream = streams_[connections.back()];
    connections.pop_back();
    return stream;
  }

  void play(Flow& flow, Stream& stream) {
    stream.flow = &flow;
    io_.write(stream);
  }

  void look_ahead(Nanos now) {
    for (; !refused_.empty() && refused_.begin()->first <= now; refused_.erase(refused_.begin())) {
      const Refusal& refusal = refused_.begin()->second;
      if (refusal.flow != nullptr) find_connection(*refusal.flow, *refusal.peer, now);
      ask_to_top_up(*refusal.peer);
    }
    for (; !relied_on_.empty() && relied_on_.begin()->first <= now; relied_on_.erase(relied_on_.begin()))
      replace_overdue(*relied_on_.begin()->second, now);
    look_at_ = std::min(refused_.empty() ? kNever : refused_.begin()->first,
                        relied_on_.empty() ? kNever : relied_on_.begin()->first);
    for (; foreseen_; foreseen_ = later_.next_from(settings_.index)) {
      const Flow& flow = *foreseen_;
      if (flow.start - ahead_ > now) {
        look_at_ = std::min(look_at_, flow.start - ahead_);
        break;
      }
      Peer& peer = peers_[way_of(flow)];
      peer.foresee(flow);
      settle_early(peer, now);
      ask_to_top_up(peer);
      if (far_.pass()) look_far(now);
    }
    if (now >= far_.next_at()) {
      while (far_.has_room() && !look_far(now)) continue;
      far_.draw_next(now);
    }
    look_at_ = std::min(look_at_, far_.next_at());
  }

  // At one more flow. Returns whether that has taken a connection.
  bool look_far(Nanos now) {
    const std::optional<Flow> flow = far_.take();
    if (!flow) return false;
    Peer& peer = peers_[way_of(*flow)];
    if (!flow->waits) peer.far_crowd.add(flow->start, peer.brief);
    if (flow->start - ahead_ <= now || peer.open >= std::clamp(peer.far_crowd.most, 1U, kOpenMax))
      return false;
    connect_to(peer, now);
    peer.early.splice(peer.early.begin(), peer.opening, peer.opening.begin());
    streams_[peer.early.front()].is_early = true;
    return true;
  }

  // A handshake from long before may have met a fault, and would be tried again only after a second.
  void settle_early(Peer& peer, Nanos now) {
    for (; !peer.early.empty() && overdue_at(peer, peer.early.back()) <= now; --peer.open)
      close(std::exchange(take_last(peer.early).fd, -1));
    for (const int fd : peer.early) streams_[fd].is_early = false;
    peer.opening.splice(peer.opening.begin(), peer.early);
  }

  void connect_to(Peer& peer, Nanos now) {
    if (peer.open == kOpenMax) return;
    ++peer.open;
    Stream& stream = add_stream(open_socket());
    limit_segments(stream.fd, settings_);
    stream.sends = true;
    stream.peer = peer.host;
    stream.way = peer.way;
    stream.opened_at = now;
    set_option(stream.fd, IPPROTO_TCP, TCP_NOTSENT_LOWAT, kUnsentBytesMax);
    if (peer.own_address != 0) {
      const sockaddr_in own = socket_address(peer.own_address, 0);
      set_option(stream.fd, IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, 1);
      must(bind(stream.fd, reinterpret_cast<const sockaddr*>(&own), sizeof own), "bind");
    }
    const sockaddr_in address = socket_address(peer.address, settings_.port_of(peer.host));
    if (connect(stream.fd, reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0 &&
        errno != EINPROGRESS)
      die("cannot connect to host %u: %s", peer.host, strerror(errno));
    watch(stream.fd, EPOLLIN | EPOLLOUT);
    stream.place = peer.opening.insert(peer.opening.begin(), stream.fd);
  }

  void handle(int fd, uint32_t events) {
    if (fd == player_.starts_descriptor()) return;
    if (fd == listener_) {
      while ((fd = accept4(listener_, nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC)) >= 0)
        watch(add_stream(fd).fd, EPOLLIN | EPOLLRDHUP);
      if (errno != EAGAIN) must(fd, "accept");
    } else if (Stream& stream = streams_[fd]; stream.fd < 0) {
      return;  // closed since the event was fetched
    } else if (stream.sends) {
      handle_sender(stream, events);
    } else if (!io_.read_flows(stream, events & EPOLLRDHUP)) {
      if (stream.moved != 0) leave_unfinished(stream.id);
      close(fd);
    }
  }

  void handle_sender(Stream& stream, uint32_t events) {
    const bool was_busy = stream.flow != nullptr;
    if (events & (EPOLLIN | EPOLLERR) && !io_.read_answer(stream)) return on_broken(stream);
    const bool is_new = !std::exchange(stream.connected, true);
    if (stream.flow != nullptr) return io_.write(stream);
    if (!was_busy && !is_new) return;
    Peer& peer = peers_[stream.way];
    if (!was_busy) peer.handshakes(stream.is_early).erase(stream.place);
    if (!per_flow_ && !peer.queued.empty()) {
      play(*peer.queued.front(), stream);
      return peer.queued.pop_front();
    }
    stream.place = peer.spare.insert(was_busy ? peer.spare.end() : peer.spare.begin(), stream.fd);
    if (!was_busy || (!per_flow_ && peer.spare.size() <= peer.unstarted)) return;
    // The coldest goes, so that later flows find an open window.
    const int fd = std::exchange(streams_[peer.spare.front()].fd, -1);
    peer.spare.pop_front();
    if (++peer.closed > kOrderlyClosesMax) reset_at_close(fd);
    close(fd);
    use_free_port(peer);
  }

  void use_free_port(Peer& peer) {
    if (peer.open-- != kOpenMax || peer.queued.empty()) return;
    connect_to(peer, clock_now());
    if (!per_flow_) return;
    take_last(peer.opening).flow = peer.queued.front();
    peer.queued.pop_front();
  }

  void on_broken(const Stream stream) {
    close(stream.fd);
    Peer& peer = peers_[stream.way];
    if (stream.flow == nullptr)
      (stream.connected ? peer.spare : peer.handshakes(stream.is_early)).erase(stream.place);
    use_free_port(peer);
    if (stream.moved != 0) return leave_unfinished(stream.flow->id);
    refused_.emplace(clock_now() + peer.brief, Refusal{&peer, stream.flow});
    look_at_ = std::min(look_at_, refused_.begin()->first);
  }

  const Settings& settings_;
  const bool per_flow_;
  const Nanos ahead_;
  const int epoll_ = must(epoll_create1(EPOLL_CLOEXEC), "epoll_create1");
  const int listener_ = open_socket();
  Nanos first_start_ = 0;        // of any flow from or to this host
  Nanos look_at_ = 0;            // when look_ahead() next has work
  std::vector<Stream> streams_;  // by descriptor
  FlowPlayer player_;
  std::optional<Flow> foreseen_;  // the first that does not start soon
  FlowList::Cursor later_ = player_.list().begin();
  FarFlows far_{settings_};
  std::unordered_map<uint64_t, Peer> peers_;  // by way_of()
  uint32_t peers_with_waits_ = 0;
  std::deque<Peer*> to_top_up_;                             // each entry may earn one connection
  uint32_t extra_credit_ = kExtrasAtOnce * kFlowsPerExtra;  // in flows
  std::multimap<Nanos, Refusal> refused_;                   // by when they are tried again
  std::multimap<Nanos, Peer*> relied_on_;  // when the earlier handshakes that flows wait for are overdue
  StreamIo io_;
};

}  // namespace
}  // namespace guest

int main(int argc, char** argv) {
  uint32_t per_flow = 0;
  uint32_t ahead_us = 0;
  const guest::Settings settings(
      argc, argv,
      {{"--per-flow", "1: each flow opens a connection of its own, and the handshake is timed", &per_flow},
       {"--ahead", "microseconds before a flow that its connection is opened (1000, or four round trips)",
        &ahead_us, 1, UINT32_MAX}});
  guest::report_streams_at_the_end(settings);
  rlimit descriptors{};
  if (getrlimit(RLIMIT_NOFILE, &descriptors) == 0) {
    descriptors.rlim_cur = descriptors.rlim_max;
    setrlimit(RLIMIT_NOFILE, &descriptors);
  }
  const guest::Nanos usual =
      std::max<guest::Nanos>(1'000'000, guest::kBriefTrips * settings.longest_round_trip());
  guest::TcpPlayer(settings, per_flow != 0, ahead_us != 0 ? guest::Nanos{ahead_us} * 1000 : usual,
                   ahead_us == 0)
      .run();
}
