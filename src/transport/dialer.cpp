#include "transport/dialer.hpp"

#include <netinet/tcp.h>

#include <asio/post.hpp>
#include <climits>

#include "transport/beat.hpp"
#include "transport/token.hpp"

namespace slowlight::transport {
namespace {

constexpr auto kLookInterval = 250ms;

// A lost SYN is repeated only after a second, so each look starts another attempt. The first is kept, for a
// path that is merely slow.
constexpr size_t kAttemptsMax = 8;

// The kernel's second timeout comes after 0.6 s, and its third 0.8 s later still.
constexpr auto kResendingQuietMax = 600ms;
constexpr int kProbeSeconds = 1;  // the least that Linux allows
constexpr auto kProbingQuietMax = 1200ms;

void keep_probing(const Fd& socket) {
  const auto set = [&](int level, int name, int value) {
    setsockopt(socket.get(), level, name, &value, sizeof value);
  };
  set(SOL_SOCKET, SO_KEEPALIVE, 1);
  set(IPPROTO_TCP, TCP_KEEPIDLE, kProbeSeconds);
  set(IPPROTO_TCP, TCP_KEEPINTVL, kProbeSeconds);
  set(IPPROTO_TCP, TCP_USER_TIMEOUT, INT_MAX / 2);
}

// Bytes in flight count as a probe, since none is sent beside them. The kernel may not time out on them for
// many seconds: a leg whose SYN was answered after an outage takes that outage for its round trip.
// If only acknowledgements are lost, the leg is never quiet: the other end's timeouts show as its repeats.
bool is_stalled(const Stream::Health& health) {
  return health.backing_off || health.repeated_for >= kResendingQuietMax ||
         (health.resending && health.quiet >= kResendingQuietMax) ||
         ((health.probing || health.in_flight) && health.quiet >= kProbingQuietMax);
}

void set_for_next_look(asio::steady_timer& timer) { timer.expires_after(until_next_beat(kLookInterval)); }

struct Accepted {
  // Enough for two probes. If no leg has come by then, the dialer is paused, or behind a proxy. So this leg
  // gets its chance again, until it has made headway.
  static constexpr int kDeafLooksMax = 10;

  asio::steady_timer timer;
  std::weak_ptr<Stream> stream;
  int deaf_looks = 0;
};

void look_at(const std::shared_ptr<Accepted>& accepted) {
  const auto stream = accepted->stream.lock();
  if (!stream || stream->is_closed()) return;
  const Stream::Health health = stream->health();
  const bool is_stuck = health.backing_off;
  if (stream->is_deaf()) {
    if (!is_stuck || ++accepted->deaf_looks == Accepted::kDeafLooksMax) stream->set_deaf(false);
  } else if (!is_stuck || accepted->deaf_looks < Accepted::kDeafLooksMax) {
    accepted->deaf_looks = 0;
    if (is_stuck) stream->set_deaf(true);
  }
  const bool lacks_filter = is_stuck && !stream->is_deaf() && accepted->deaf_looks == 0;
  const bool may_insist = lacks_filter && health.resending && health.in_flight && health.awaiting;
  if (!stream->set_insistent(may_insist) && lacks_filter) stream->turn_wholly_deaf();
  set_for_next_look(accepted->timer);
  accepted->timer.async_wait([accepted](asio::error_code) { look_at(accepted); });
}

}  // namespace

void watch_accepted(const asio::any_io_executor& executor, const std::shared_ptr<Stream>& stream) {
  look_at(std::make_shared<Accepted>(Accepted{asio::steady_timer(executor), stream}));
}

Dialer::Dialer(const asio::any_io_executor& executor, Handlers handlers)
    : timer_(executor), handlers_(std::move(handlers)) {
  fill_with_random(greeting_.stream);
}

void Dialer::dial(std::vector<Tcp::endpoint> endpoints) {
  endpoints_ = std::move(endpoints);
  attempt();
  timer_.expires_after(kLookInterval);
  timer_.async_wait([self = shared_from_this()](asio::error_code) { self->look(); });
}

void Dialer::cancel() {
  handlers_ = {};
  end_attempts();
}

void Dialer::look() {
  const auto stream = stream_.lock();
  if (!handlers_.on_stream && (!stream || stream->is_closed())) return end_attempts();
  wants_leg_ = wants_leg_ || is_stalled(stream->health());
  if (wants_leg_) attempt();
  set_for_next_look(timer_);
  timer_.async_wait([self = shared_from_this()](asio::error_code) { self->look(); });
}

// The socket is made by hand, so that no guest can inherit it.
void Dialer::attempt() {
  const Tcp::endpoint endpoint = endpoints_[turn_++ % endpoints_.size()];
  const auto socket = std::make_shared<Tcp::socket>(timer_.get_executor());
  auto done = [this, self = shared_from_this(), socket, endpoint](asio::error_code error) {
    if (std::erase(attempts_, socket) == 0) return;
    if (error) return on_failed(endpoint, error);
    endpoints_ = {endpoint};
    on_connected(Fd(socket->release()));
  };
  if (attempts_.size() == kAttemptsMax) {
    asio::error_code ignored;
    attempts_[1]->close(ignored);
    attempts_.erase(attempts_.begin() + 1);
  }
  attempts_.push_back(socket);
  const int fd = ::socket(endpoint.protocol().family(), SOCK_STREAM | SOCK_CLOEXEC, 0);
  if (fd < 0) {
    const asio::error_code error(errno, asio::system_category());
    return asio::post(timer_.get_executor(), [done, error] { done(error); });
  }
  socket->assign(endpoint.protocol(), fd);
  socket->async_connect(endpoint, std::move(done));
}

void Dialer::end_attempts() {
  asio::error_code ignored;
  for (const auto& socket : std::exchange(attempts_, {})) socket->close(ignored);
}

void Dialer::on_connected(Fd socket) {
  end_attempts();
  wants_leg_ = false;
  keep_probing(socket);
  const ByteView greeting(reinterpret_cast<const char*>(&greeting_), sizeof greeting_);
  if (const auto stream = stream_.lock()) {
    ++greeting_.leg;
    greeting_.is_fresh = !stream->has_received();
    stream->add_leg(std::move(socket), greeting);
  } else if (handlers_.on_stream) {
    const auto first = std::make_shared<Stream>(std::move(socket), greeting);
    stream_ = first;
    std::exchange(handlers_, {}).on_stream(first);
  }
}

// Once there is a stream, an error is only what an outage looks like from here.
void Dialer::on_failed(const Tcp::endpoint& endpoint, const asio::error_code& error) {
  if (!handlers_.on_stream || std::erase(endpoints_, endpoint) == 0) return;
  if (!endpoints_.empty()) return attempt();
  end_attempts();
  std::exchange(handlers_, {}).on_failure(error.message());
}

}  // namespace slowlight::transport
