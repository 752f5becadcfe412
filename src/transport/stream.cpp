#include "transport/stream.hpp"

#include <linux/filter.h>
#include <linux/sockios.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <climits>
#include <optional>

namespace slowlight::transport {
namespace {

// Asking the kernel what has arrived costs a call, so small buffers are first left to gather.
constexpr size_t kKeptCapacityFree = 16 << 10;

// The result of a send or a receive that must not block: how many bytes moved.
size_t moved(ssize_t result) {
  if (result > 0) return result;
  if (result == 0) throw StreamEnded("the connection was closed");
  if (errno != EAGAIN) throw StreamEnded("{}", std::generic_category().message(errno));
  return 0;
}

size_t write_some(int socket, ByteView bytes) {
  return moved(send(socket, bytes.data(), bytes.size(), MSG_DONTWAIT | MSG_NOSIGNAL));
}

size_t read_some(const Fd& socket, std::span<char> space) {
  return moved(recv(socket.get(), space.data(), space.size(), MSG_DONTWAIT));
}

std::chrono::seconds probes_after(const Fd& socket) {
  int probes = 0, seconds = INT_MAX;
  socklen_t size = sizeof(int);
  getsockopt(socket.get(), SOL_SOCKET, SO_KEEPALIVE, &probes, &size);
  if (probes != 0) getsockopt(socket.get(), IPPROTO_TCP, TCP_KEEPIDLE, &seconds, &size);
  return std::chrono::seconds(seconds);
}

// The kernel's tcp_info goes on beyond the C library's.
union TcpInfo {
  std::array<uint32_t, 58> words{};
  tcp_info head;

  uint32_t received_bytes() const { return words[32]; }     // the low half
  uint32_t received_segments() const { return words[38]; }  // with data, be it new or not
  uint32_t unsent_bytes() const { return words[36]; }
  uint32_t peers_window_bytes() const { return words[57]; }
};

// Passes a segment that ends the connection, or that echoes a TCP timestamp of ours from after `now`.
std::array<sock_filter, 9> deaf_filter(std::optional<uint32_t> now) {
  constexpr uint32_t kFlagsOffset = 13, kOptionsOffset = 20, kEchoOffset = 28;
  constexpr uint32_t kRounding = 2;  // the kernel puts a flag in the lowest bit of `now`
  const uint8_t to_echo = now ? 0 : 4;
  return {{BPF_STMT(BPF_LD | BPF_B | BPF_ABS, kFlagsOffset),
           BPF_JUMP(BPF_JMP | BPF_JSET | BPF_K, TH_FIN | TH_RST, 5, 0),
           BPF_STMT(BPF_LD | BPF_W | BPF_ABS, kOptionsOffset),
           BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, TCPOPT_TSTAMP_HDR, to_echo, 4),
           BPF_STMT(BPF_LD | BPF_W | BPF_ABS, kEchoOffset),
           BPF_STMT(BPF_ALU | BPF_SUB | BPF_K, now.value_or(0) + kRounding),
           BPF_JUMP(BPF_JMP | BPF_JSET | BPF_K, 1U << 31, 1, 0),  // it is earlier
           BPF_STMT(BPF_RET | BPF_K, UINT32_MAX), BPF_STMT(BPF_RET | BPF_K, 0)}};
}

}  // namespace

void Stream::add_leg(Fd socket, ByteView greeting) {
  const int on = 1;
  setsockopt(socket.get(), IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
  {
    const std::scoped_lock lock(receiving_, sending_);
    if (closed_) return;
    hear_again();
    insist(false);
    idle_at_ = kBusy;
    probes_after_ = probes_after(socket);
    socket_ = legs_.emplace_back(Leg{std::move(socket)}).socket.get();
    answered_ = false;
    intake_ = {};
    written_ = writing_from_ = kept_from_;
    writing_ = 0;
    preamble_.assign(greeting).append(reinterpret_cast<const char*>(&written_), sizeof written_);
    if (watcher_) watcher_(socket_);
  }
  catch_up();
}

void Stream::watch(std::function<void(int)> watcher) {
  const std::lock_guard lock(sending_);
  watcher_ = std::move(watcher);
  if (watcher_ && !closed_) watcher_(socket_);
}

void Stream::queue(Bytes bytes) {
  const std::lock_guard lock(sending_);
  queued_ += bytes.size();
  kept_capacity_ += kept_.emplace_back(std::move(bytes)).capacity();
}

bool Stream::flush(std::vector<Bytes>* spares) {
  const std::lock_guard lock(sending_);
  if (closed_) throw StreamEnded("the connection was closed");
  if (writing_ > 0 && kept_capacity_ > kKeptCapacityFree) forget_acknowledged(spares);
  return write_until(queued_);
}

void Stream::catch_up() try {
  if (is_idle()) return;
  const std::lock_guard lock(sending_);
  if (!closed_) write_until(taken_);
} catch (const StreamEnded&) {
}

bool Stream::write_until(uint64_t end) {
  if (!preamble_.empty() && !preamble_.erase(0, write_some(socket_, preamble_)).empty()) return false;
  while (written_ < end) {
    const Bytes& bytes = kept_[writing_];
    if (const ByteView rest = ByteView(bytes).substr(written_ - writing_from_, end - written_);
        !rest.empty()) {
      const size_t count = write_some(socket_, rest);
      if (count == 0) return false;
      written_ += count;
      if (written_ > taken_) taken_ = written_;
    }
    if (written_ < writing_from_ + bytes.size()) continue;
    writing_from_ = written_;
    ++writing_;
  }
  return true;
}

// The other machine's kernel may acknowledge a leg that the other end then misses.
uint64_t Stream::acknowledged() const {
  int unacknowledged = 0;
  if (!answered_ || ioctl(socket_, SIOCOUTQ, &unacknowledged) < 0) return kept_from_;
  return written_ - std::min<uint64_t>(unacknowledged, written_ - kept_from_);
}

void Stream::forget_acknowledged(std::vector<Bytes>* spares) {
  for (const uint64_t end = acknowledged(); writing_ > 0 && kept_from_ + kept_[0].size() <= end; --writing_) {
    kept_from_ += kept_[0].size();
    kept_capacity_ -= kept_[0].capacity();
    if (spares) spares->push_back(std::move(kept_[0]));
    kept_.pop_front();
  }
}

// What is new in one leg, if it follows on from what was received.
size_t Stream::read(Leg& leg, std::span<char> space) {
  if (!leg.has_offset()) {
    leg.offset_read += read_some(
        leg.socket,
        std::span(reinterpret_cast<char*>(&leg.offset), sizeof leg.offset).subspan(leg.offset_read));
  }
  if (!leg.has_offset() || space.empty()) return 0;
  while (leg.offset < received_) {
    const size_t repeated =
        read_some(leg.socket, space.first(std::min(space.size(), received_ - leg.offset)));
    if (repeated == 0) return 0;
    leg.offset += repeated;
  }
  if (leg.offset > received_) throw StreamEnded("the connection has lost bytes");
  const size_t count = read_some(leg.socket, space);
  received_ = leg.offset += count;
  return count;
}

// The other end has left them, so each is closed once it is empty.
size_t Stream::read_earlier_legs(std::span<char> space) {
  size_t filled = 0;
  while (legs_.size() > 1 && filled < space.size()) {
    size_t count = 0;
    try {
      count = read(legs_.front(), space.subspan(filled));
    } catch (const StreamEnded&) {
    }
    filled += count;
    if (count == 0) legs_.pop_front();
  }
  return filled;
}

size_t Stream::receive(std::span<char> space) {
  const std::lock_guard lock(receiving_);
  if (closed_) throw StreamEnded("the connection was closed");
  size_t filled = 0;
  try {
    if (!answered_) {
      read(legs_.back(), {});
      if (!legs_.back().has_offset()) return 0;
      answered_ = true;
    }
    filled = read_earlier_legs(space);
    if (filled < space.size()) filled += read(legs_.back(), space.subspan(filled));
  } catch (const StreamEnded&) {
    filled += read_earlier_legs(space.subspan(filled));
    if (filled == 0) throw;
  }
  if (filled > 0) has_received_.store(true, std::memory_order_relaxed);
  return filled;
}

Stream::Health Stream::health() {
  const std::lock_guard lock(sending_);
  const auto now = std::chrono::steady_clock::now();
  if (is_idle() && now < idle_until_ && !closed_)
    return {.acknowledged = queued_, .repeated_for = intake_.repeated_for};
  idle_at_ = kBusy;
  TcpInfo whole;
  const tcp_info& info = whole.head;
  socklen_t size = sizeof whole;
  if (closed_ || getsockopt(socket_, IPPROTO_TCP, TCP_INFO, &whole, &size) < 0 ||
      info.tcpi_state != TCP_ESTABLISHED)
    return {};
  const Intake before = std::exchange(intake_, {whole.received_bytes(), whole.received_segments()});
  if (intake_.bytes == before.bytes) {
    const std::chrono::milliseconds span(int64_t{info.tcpi_last_data_recv} - info.tcpi_last_ack_recv);
    intake_.repeated_for = intake_.segments == before.segments ? before.repeated_for : span;
  }
  const Health health{
      .acknowledged = acknowledged(),
      .quiet = std::chrono::milliseconds(info.tcpi_last_ack_recv),
      .repeated_for = intake_.repeated_for,
      .in_flight = info.tcpi_unacked > 0,
      .resending = info.tcpi_retransmits > 0,
      .has_resent = info.tcpi_total_retrans > 0,
      .probing = info.tcpi_probes > 0,
      .backing_off = info.tcpi_retransmits > 1 || info.tcpi_probes > 1,
      .awaiting = (info.tcpi_unacked > 0 || whole.unsent_bytes() > 0) && whole.peers_window_bytes() > 0};
  if (answered_ && health.acknowledged == queued_ && preamble_.empty() && !health.in_flight &&
      !health.resending && !health.probing) {
    idle_at_ = health.acknowledged;
    idle_until_ = now - health.quiet + probes_after_;
  }
  return health;
}

void Stream::set_deaf(bool is_deaf) {
  const std::lock_guard lock(sending_);
  if (!is_deaf || closed_) return hear_again();
  uint32_t now = 0;
  socklen_t size = sizeof now;
  const bool has_clock = getsockopt(socket_, IPPROTO_TCP, TCP_TIMESTAMP, &now, &size) == 0;
  auto code = deaf_filter(has_clock ? std::optional(now) : std::nullopt);
  const sock_fprog filter{code.size(), code.data()};
  is_deaf_ = setsockopt(socket_, SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof filter) == 0;
}

// An IPv6 socket may carry either version.
bool Stream::demand_hops_left(int hops) {
  setsockopt(socket_, IPPROTO_IPV6, IPV6_MINHOPCOUNT, &hops, sizeof hops);
  return setsockopt(socket_, IPPROTO_IP, IP_MINTTL, &hops, sizeof hops) == 0;
}

void Stream::turn_wholly_deaf() {
  const std::lock_guard lock(sending_);
  if (!closed_) is_deaf_ = demand_hops_left(UINT8_MAX);
}

void Stream::hear_again() {
  if (!is_deaf_.exchange(false)) return;
  const int unused = 0;
  setsockopt(socket_, SOL_SOCKET, SO_DETACH_FILTER, &unused, sizeof unused);
  demand_hops_left(0);
}

bool Stream::set_insistent(bool is_insistent) {
  const std::lock_guard lock(sending_);
  if (!closed_) insist(is_insistent);
  return usual_wait_ms_max_ != 0;
}

void Stream::insist(bool is_insistent) {
  constexpr int kWaitMax = 44;  // TCP_RTO_MAX_MS
  constexpr int kLeastWaitMs = 1000;
  constexpr int kUsualPatienceMs = 925'000;  // which the kernel would otherwise shorten to match
  if (is_insistent == (usual_wait_ms_max_ != 0)) return;
  const auto set = [this](int name, int value) {
    setsockopt(socket_, IPPROTO_TCP, name, &value, sizeof value);
  };
  if (!is_insistent) {
    set(kWaitMax, std::exchange(usual_wait_ms_max_, 0));
    return set(TCP_USER_TIMEOUT, 0);
  }
  socklen_t size = sizeof usual_wait_ms_max_;
  if (getsockopt(socket_, IPPROTO_TCP, kWaitMax, &usual_wait_ms_max_, &size) < 0) return;
  set(TCP_USER_TIMEOUT, kUsualPatienceMs);
  set(kWaitMax, kLeastWaitMs);
}

std::pair<asio::ip::udp::endpoint, size_t> Stream::path() {
  const std::lock_guard lock(sending_);
  asio::ip::udp::endpoint address;
  int bytes = 0;
  socklen_t address_size = address.capacity(), size = sizeof bytes;
  if (closed_ || getsockopt(socket_, IPPROTO_TCP, TCP_MAXSEG, &bytes, &size) < 0 ||
      getpeername(socket_, address.data(), &address_size) < 0)
    return {};
  return {address, bytes};
}

void Stream::close() {
  const std::scoped_lock lock(receiving_, sending_);
  hear_again();
  insist(false);
  closed_ = true;
  watcher_ = nullptr;
  legs_.clear();
  kept_.clear();
}

}  // namespace slowlight::transport
