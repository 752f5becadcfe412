// Plays the flows with usrsctp, FreeBSD's SCTP stack, exactly as Debian ships it: a transport that was
// written with no thought of this emulator. Each flow opens an association, whose handshake is timed, and
// sends one message a packet. Only its public settings are changed, from the Internet's seconds to
// milliseconds.
//
// The library goes through its associations for each timer tick and each handshake, and each repeats its own
// INIT. So only so many are open to one host at a time, and further flows wait their turn.
//
// It knows nothing of the NIC's queue, in which acknowledgements and other flows would wait behind a whole
// window. So it gets more to send only while that is short, as TCP's small queues ensure.
#include <usrsctp.h>

#include <algorithm>
#include <cerrno>
#include <cstdio>
#include <cstring>
#include <deque>
#include <list>
#include <map>
#include <unordered_map>
#include <utility>
#include <vector>

#include "common/addresses.hpp"
#include "common/detours.hpp"
#include "common/payload.hpp"
#include "common/reports.hpp"
#include "sctp/tunnel.hpp"

namespace guest {
namespace {

constexpr uint16_t kSctpPort = 5001;
constexpr uint32_t kBytesBelowSctp = 20 + 8;  // IP and UDP
constexpr uint32_t kSctpHeaderBytes = 12;     // the common header
constexpr uint32_t kDataChunkHeaderBytes = 16;
constexpr uint32_t kMtuMin = kBytesBelowSctp + kSctpHeaderBytes + 512;  // the library's smallest path

// A peer may still need an answer to a packet that it repeats.
constexpr Nanos kLinger = 1'000'000'000;

constexpr int kBufferBytesMin = 256 << 10, kBufferBytesMax = 1 << 29;

// Acknowledgements that come together release all of these at once.
constexpr uint64_t kUnsentMessagesMax = 16;

// A timeout may grow to this, so that it can outlast a deep queue.
constexpr uint32_t kTimeoutMaxMs = 64;

using Socket = struct socket;

template <class Value>
void set_option(Socket* socket, int name, const Value& value) {
  if (usrsctp_setsockopt(socket, IPPROTO_SCTP, name, &value, sizeof value) != 0) {
    die("SCTP option %d: %s", name, strerror(errno));
  }
}

template <class Value>
Value option_of(Socket* socket, int name) {
  Value value{};
  socklen_t bytes = sizeof value;
  usrsctp_getsockopt(socket, IPPROTO_SCTP, name, &value, &bytes);  // zeros if the association is gone
  return value;
}

// About what waits in the library for its window, if all messages have that size.
uint64_t unsent_bytes(Socket* socket, const sctp_status& status, uint64_t message_bytes) {
  constexpr int kBufferUse = 0x1101;  // FreeBSD's SCTP_GET_SNDBUF_USE, which the library's header leaves out
  struct BufferUse {
    uint32_t association, sending, receiving;
  };
  const uint64_t sent = status.sstat_unackdata * (message_bytes + kDataChunkHeaderBytes);
  return std::max<uint64_t>(option_of<BufferUse>(socket, kBufferUse).sending, sent) - sent;
}

sockaddr_conn sctp_address(void* path, uint16_t port) {
  return {.sconn_family = AF_CONN, .sconn_port = htons(port), .sconn_addr = path};
}

// Gives a socket the timeouts that suit a round trip.
void set_timeouts(Socket* socket, Nanos round_trip) {
  const uint32_t least_ms = 2 + 3 * round_trip / Tunnel::kTick;  // one tick may be almost over
  const uint32_t most_ms = std::max(4 * least_ms, kTimeoutMaxMs);
  set_option(socket, SCTP_RTOINFO,
             sctp_rtoinfo{.srto_initial = least_ms, .srto_max = most_ms, .srto_min = least_ms});
  set_option(
      socket, SCTP_INITMSG,
      sctp_initmsg{.sinit_num_ostreams = 1,
                   .sinit_max_instreams = 1,
                   .sinit_max_init_timeo = static_cast<uint16_t>(std::min<uint32_t>(most_ms, UINT16_MAX))});
}

void set_buffer(Socket* socket, int name, int bytes) {
  must(usrsctp_setsockopt(socket, SOL_SOCKET, name, &bytes, sizeof bytes), "setsockopt");
}

// Where a queue holds all their windows, flows share a link as their buffers do. So all have one size,
// whatever their own NICs and paths: two of the longest round trips at the fastest NIC. Only a flow on a
// still longer detour has more.
void set_buffers(Socket* socket, const Settings& settings, Nanos round_trip) {
  const double bytes_per_ns = std::max(settings.fastest_bps / 8e9, 1 / settings.ns_per_byte);
  const double path_bytes =
      static_cast<double>(std::max(round_trip, settings.network_round_trip)) * bytes_per_ns;
  const auto bytes = static_cast<int>(std::clamp<double>(2 * path_bytes, kBufferBytesMin, kBufferBytesMax));
  for (const int name : {SO_SNDBUF, SO_RCVBUF}) set_buffer(socket, name, bytes);
}

void configure_stack() {
  constexpr uint32_t kRetriesMax = UINT16_MAX;              // the most that the library holds
  usrsctp_sysctl_set_sctp_max_chunks_on_queue(UINT32_MAX);  // only the window bounds them
  usrsctp_sysctl_set_sctp_delayed_sack_time_default(1);
  usrsctp_sysctl_set_sctp_init_rtx_max_default(kRetriesMax);
  usrsctp_sysctl_set_sctp_assoc_rtx_max_default(kRetriesMax);
  usrsctp_sysctl_set_sctp_path_rtx_max_default(kRetriesMax);
  usrsctp_sysctl_set_sctp_max_retran_chunk(0);  // no limit
  usrsctp_sysctl_set_sctp_initial_cwnd(10);
  usrsctp_sysctl_set_sctp_max_burst_default(
      0);                                     // the player bounds bursts, and this limit would cut the window
  usrsctp_sysctl_set_sctp_vtag_time_wait(0);  // or each handshake goes through a minute's closed associations
  usrsctp_sysctl_set_sctp_ecn_enable(0);      // the tunnel does not carry the bits
  usrsctp_sysctl_set_sctp_auto_asconf(0);
  usrsctp_sysctl_set_sctp_asconf_enable(0);
  usrsctp_sysctl_set_sctp_auth_enable(0);
}

// The library does not count what arrives out of order.
void report_counters() {
  sctpstat counts{};
  usrsctp_get_stat(&counts);
  report_counter("retransmissions", Tunnel::repeats() + counts.sctps_timoinit + counts.sctps_timocookie);
}

class SctpPlayer {
 public:
  SctpPlayer(const Settings& settings, uint32_t associations_max)
      : settings_(settings),
        associations_max_(associations_max),
        player_(settings),
        tunnel_(settings, own_address(settings, player_), settings.mtu - kBytesBelowSctp),
        message_(std::min(settings.usual_payload_bytes(), chunk_bytes_max() - kDataChunkHeaderBytes)),
        received_(message_.size() + sizeof(sctp_notification)) {
    fill_payload(settings.index, message_.data(), message_.size());
    configure_stack();
    tunnel_.wake_for(player_.starts_descriptor());
    listener_ = open_socket(sctp_address(nullptr, kSctpPort), settings.longest_round_trip());
    // The handshake's window ends slow start, and a handshake does not tell whether its flow is on a detour.
    set_buffer(listener_, SO_RCVBUF, kBufferBytesMax);
    if (usrsctp_listen(listener_, SOMAXCONN) != 0) die("listen: %s", strerror(errno));
  }

  void run() {
    for (Nanos now = clock_now(), last_busy = now; !player_.all_finished() || now < last_busy + kLinger;) {
      while (Flow* flow = player_.take_due(now)) {
        require_equal_nics(*flow);
        Peer& peer = peers_[flow->dst_nic << 24 | flow->dst];
        peer.queued.push_back(flow);
        start_queued(peer, now);
      }
      while (usrsctp_get_events(listener_) & SCTP_EVENT_READ) accept();
      while (!stirred_.empty()) advance_next(now);
      const Nanos next_turn = take_turns(now);
      if (!transfers_.empty()) last_busy = now;
      const bool may_have_timers = now < last_busy + kLinger;
      const Nanos until_start = std::max<Nanos>(std::min(player_.next_start(), next_turn) - now, 0);
      const bool heard =
          tunnel_.exchange(may_have_timers ? std::min(until_start, Tunnel::kTick) : until_start);
      now = clock_now();
      if (heard) last_busy = now;
    }
  }

 private:
  struct Peer {
    uint32_t associations = 0;
    std::list<Flow*> queued;
  };

  struct Transfer {
    Socket* socket;
    Flow* flow;             // null once it is finished, and at the receiver until the first message names it
    Peer* receiver;         // null at the receiver
    double path_bytes = 0;  // that the sender's link carries in a round trip
    Nanos path_until = 0;   // when that may change
    uint64_t moved = 0;
    bool is_stirred = false;
    bool is_held = false;       // by its link
    uint16_t senders_port = 0;  // known only at the receiver
  };

  // The library says which sockets have news, so that the others need not be asked.
  static void stir(Socket* socket, void* player, int /*flags*/) {
    auto& self = *static_cast<SctpPlayer*>(player);
    if (!std::exchange(self.transfers_.at(socket).is_stirred, true)) self.stirred_.push_back(socket);
  }

  void add(const Transfer& transfer) {
    transfers_.emplace(transfer.socket, transfer);
    usrsctp_set_upcall(transfer.socket, stir, this);
    stir(transfer.socket, this, 0);
  }

  uint32_t chunk_bytes_max() const { return (settings_.mtu - kBytesBelowSctp - kSctpHeaderBytes) / 4 * 4; }
  uint64_t next_key(const Transfer& transfer) const {
    return payload_key(transfer.flow->id, transfer.moved / message_.size());
  }

  Socket* open_socket(sockaddr_conn own, Nanos round_trip) const {
    Socket* socket = usrsctp_socket(AF_CONN, SOCK_STREAM, IPPROTO_SCTP, nullptr, nullptr, 0, nullptr);
    if (socket == nullptr) die("socket: %s", strerror(errno));
    usrsctp_set_non_blocking(socket, 1);
    set_option(socket, SCTP_NODELAY, 1);
    set_option(socket, SCTP_RECVRCVINFO, 1);
    set_buffers(socket, settings_, round_trip);
    set_timeouts(socket, round_trip);
    set_option(
        socket, SCTP_PEER_ADDR_PARAMS,
        sctp_paddrparams{.spp_pathmtu = chunk_bytes_max(), .spp_flags = SPP_PMTUD_DISABLE | SPP_HB_DISABLE});
    if (usrsctp_bind(socket, reinterpret_cast<sockaddr*>(&own), sizeof own) != 0)
      die("bind: %s", strerror(errno));
    return socket;
  }

  void start_queued(Peer& peer, Nanos now) {
    for (; !peer.queued.empty() && peer.associations < associations_max_; peer.queued.pop_front()) {
      ++peer.associations;
      start(*peer.queued.front(), peer, now);
    }
  }

  void start(Flow& flow, Peer& receiver, Nanos now) {
    tunnel_.note_way(flow, true);
    void* path =
        tunnel_.take_path_to(flow.dst, socket_address(flow.dst_address, settings_.port_of(flow.dst)));
    const auto [round_trip, until] = detours_.round_trip(flow, now);
    const double ns_per_byte = settings_.ns_per_byte_of(flow.src_nic);
    Socket* socket = open_socket(sctp_address(path, 0), round_trip);
    sockaddr_conn peer = sctp_address(path, kSctpPort);
    if (usrsctp_connect(socket, reinterpret_cast<sockaddr*>(&peer), sizeof peer) != 0 &&
        errno != EINPROGRESS) {
      die("cannot connect to host %u: %s", flow.dst, strerror(errno));
    }
    add({socket, &flow, &receiver, static_cast<double>(round_trip) / ns_per_byte, until});
  }

  void follow_path(Transfer& transfer, Nanos now) const {
    const auto [round_trip, until] = detours_.round_trip(*transfer.flow, now);
    const double ns_per_byte = settings_.ns_per_byte_of(transfer.flow->src_nic);
    set_buffers(transfer.socket, settings_, round_trip);
    set_timeouts(transfer.socket, round_trip);
    transfer.path_bytes = static_cast<double>(round_trip) / ns_per_byte;
    transfer.path_until = until;
  }

  void accept() {
    sockaddr_conn peer{};
    socklen_t size = sizeof peer;
    Socket* socket = usrsctp_accept(listener_, reinterpret_cast<sockaddr*>(&peer), &size);
    if (socket == nullptr) die("accept: %s", strerror(errno));
    usrsctp_set_non_blocking(socket, 1);
    add({.socket = socket, .senders_port = Tunnel::udp_port_of(peer.sconn_addr)});
  }

  // Returns when a link next has room for a flow that it holds.
  Nanos take_turns(Nanos now) {
    Nanos next = kNever;
    for (auto& [nic, line] : held_) {
      while (!line.empty() && tunnel_.has_room(nic)) {
        Socket* socket = line.front();
        line.pop_front();
        transfers_.at(socket).is_held = false;
        stir(socket, this, 0);
        while (!stirred_.empty()) advance_next(now);
      }
      if (!line.empty()) next = std::min(next, tunnel_.hungry_at(nic));
    }
    return next;
  }

  void advance_next(Nanos now) {
    Socket* socket = stirred_.front();
    stirred_.pop_front();
    Transfer& transfer = transfers_.at(socket);
    if (transfer.flow != nullptr && now >= transfer.path_until) follow_path(transfer, now);
    if (transfer.receiver != nullptr && !transfer.is_held) send(transfer);
    if (!receive(transfer, now)) {
      transfer.is_stirred = false;
      return;
    }
    Peer* receiver = transfer.receiver;
    if (transfer.is_held) std::erase(held_[transfer.flow->src_nic], socket);
    usrsctp_set_upcall(socket, nullptr, nullptr);
    usrsctp_close(socket);
    transfers_.erase(socket);
    if (receiver == nullptr) return;
    --receiver->associations;
    start_queued(*receiver, now);
  }

  void send(Transfer& transfer) {
    const Flow& flow = *transfer.flow;
    while (transfer.moved < flow.bytes && (usrsctp_get_events(transfer.socket) & SCTP_EVENT_WRITE)) {
      // Slow start needs to be pressed, so the limits are loose until the window covers the path.
      const auto status = option_of<sctp_status>(transfer.socket, SCTP_STATUS);
      const uint64_t window = status.sstat_primary.spinfo_cwnd;
      const bool is_growing = static_cast<double>(window) < transfer.path_bytes;
      if (unsent_bytes(transfer.socket, status, message_.size()) >=
          kUnsentMessagesMax * message_.size() + (is_growing ? window : 0))
        return;
      if (!is_growing && !flow.is_inside() && !tunnel_.has_room(flow.src_nic)) {
        transfer.is_held = true;
        return held_[flow.src_nic].push_back(transfer.socket);
      }
      const size_t bytes = std::min<uint64_t>(message_.size(), flow.bytes - transfer.moved);
      const bool is_last = transfer.moved + bytes == flow.bytes;
      if (settings_.fresh_payload) fill_payload(next_key(transfer), message_.data(), bytes);
      sctp_sndinfo info{.snd_flags = static_cast<uint16_t>(is_last ? SCTP_SACK_IMMEDIATELY : 0),
                        .snd_ppid = flow.id};
      if (usrsctp_sendv(transfer.socket, message_.data(), bytes, nullptr, 0, &info, sizeof info,
                        SCTP_SENDV_SNDINFO, 0) < 0) {
        if (errno == EWOULDBLOCK) return;
        if (errno == ECONNRESET || errno == ENOENT) return;  // the association is gone, as receive() will see
        die("cannot send flow %u: %s", flow.id, strerror(errno));
      }
      transfer.moved += bytes;
      if (is_last)
        set_option(transfer.socket, SCTP_EVENT, sctp_event{.se_type = SCTP_SENDER_DRY_EVENT, .se_on = 1});
    }
  }

  // True once the transfer is over. A sender hears only that all is acknowledged, and then closes. A receiver
  // waits for that close.
  bool receive(Transfer& transfer, Nanos now) {
    while (usrsctp_get_events(transfer.socket) & (SCTP_EVENT_READ | SCTP_EVENT_ERROR)) {
      sctp_rcvinfo info{};
      socklen_t info_bytes = sizeof info;
      unsigned info_type = 0;
      int flags = 0;
      const ssize_t bytes = usrsctp_recvv(transfer.socket, received_.data(), received_.size(), nullptr,
                                          nullptr, &info, &info_bytes, &info_type, &flags);
      if (bytes < 0 && errno == EWOULDBLOCK) break;
      if (bytes <= 0) {
        if (transfer.flow != nullptr)  // it stays unfinished
          fprintf(stderr, "sctp: flow %u was broken off\n", transfer.flow->id);
        return true;
      }
      if (transfer.receiver == nullptr) take(transfer, info.rcv_ppid, bytes, now);
      if (transfer.moved == transfer.flow->bytes) player_.finish(*std::exchange(transfer.flow, nullptr), now);
      if (transfer.receiver != nullptr) return true;
    }
    return false;
  }

  void take(Transfer& transfer, uint32_t id, size_t bytes, Nanos now) {
    if (transfer.flow == nullptr) transfer.flow = player_.find_incoming(id);
    if (transfer.flow == nullptr) die("flow %u is not in this host's list", id);
    if (transfer.moved == 0) tunnel_.note_way(*transfer.flow, false);
    if (settings_.fresh_payload && !payload_matches(next_key(transfer), received_.data(), bytes)) {
      die("flow %u arrived with other bytes than were sent", id);
    }
    transfer.moved += bytes;
    count_carried(bytes, now);
    count_new({transfer.flow->src, transfer.senders_port, settings_.port_of(settings_.index)}, bytes, now);
  }

  const Settings& settings_;
  const uint32_t associations_max_;
  const Detours detours_{settings_};
  FlowPlayer player_;
  Tunnel tunnel_;
  std::vector<char> message_;
  std::vector<char> received_;
  Socket* listener_ = nullptr;
  std::unordered_map<Socket*, Transfer> transfers_;
  std::deque<Socket*> stirred_;
  std::map<uint32_t, std::deque<Socket*>> held_;  // by NIC
  std::unordered_map<uint32_t, Peer> peers_;
};

}  // namespace
}  // namespace guest

int main(int argc, char** argv) {
  uint32_t associations_max = 64;
  const guest::Settings settings(
      argc, argv,
      {{"--associations", "the most that are open to one host at a time (64)", &associations_max}});
  if (settings.mtu < guest::kMtuMin)
    guest::die("the MTU is %u, but usrsctp needs %u", settings.mtu, guest::kMtuMin);
  guest::report_at_the_end(settings, guest::report_counters);  // before usrsctp reads a clock
  guest::SctpPlayer(settings, associations_max).run();
}
