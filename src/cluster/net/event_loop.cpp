#include "cluster/net/event_loop.hpp"

#include <asio/post.hpp>

#include "base/side_by_side.hpp"
#include "transport/beat.hpp"

namespace slowlight {

namespace {

constexpr WallDuration kElapsedMax = 150ms;

}  // namespace

WallDuration wall_now() { return std::chrono::steady_clock::now().time_since_epoch(); }

void JobThread::run(std::function<void()> work, std::function<void(const JobResult&)> done) {
  asio::post(thread_, [this, work = std::move(work), done = std::move(done)]() mutable {
    JobResult result{.cpu_s = -thread_cpu_seconds()};
    try {
      std::exchange(work, {})();
    } catch (const std::exception&) {
      result.error = std::current_exception();
    }
    result.cpu_s += thread_cpu_seconds();
    asio::post(io_, [done = std::move(done), result = std::move(result)] { done(result); });
  });
}

Ticker::Ticker(asio::io_context& io, WallDuration interval, std::function<void(WallDuration)> on_tick)
    : timer_(io), interval_(interval), on_tick_(std::move(on_tick)) {
  await();
}

void Ticker::await() {
  timer_.expires_after(transport::until_next_beat(interval_));
  timer_.async_wait([this](asio::error_code cancelled) {
    if (cancelled) return;
    const WallDuration previous = std::exchange(last_, wall_now());
    await();
    on_tick_(std::min(last_ - previous, kElapsedMax));
  });
}

}  // namespace slowlight
