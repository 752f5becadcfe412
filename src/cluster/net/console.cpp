#include "cluster/net/console.hpp"

#include <utility>

#include "base/time.hpp"

namespace slowlight {
namespace {

constexpr WallDuration kMoment = 100ms;

// Hours of progress lines. What is dropped beyond that and matters is in events.log too.
constexpr size_t kUnwrittenBytesMax = 16 << 20;

}  // namespace

Console::Console() {
  const auto write = [](void* cookie, const char* bytes, size_t count) {
    const Stream& stream = *static_cast<Stream*>(cookie);
    stream.console->take(stream.real, {bytes, count});
    return static_cast<ssize_t>(count);
  };
  for (Stream& stream : streams_) {
    FILE* const own = fopencookie(&stream, "w", {.write = write});
    if (own == nullptr) continue;
    std::setvbuf(own, nullptr, _IONBF, 0);
    stream.variable = own;
  }
}

Console::~Console() {
  for (Stream& stream : streams_) {
    if (stream.variable != stream.real) std::fclose(std::exchange(stream.variable, stream.real));
  }
  {
    const std::lock_guard lock(mutex_);
    is_closing_ = true;
  }
  changed_.notify_all();
  writer_.join();
}

void Console::take(FILE* to, std::string_view text) {
  std::unique_lock lock(mutex_);
  if (unwritten_bytes_ > kUnwrittenBytesMax) return;
  const bool is_behind = !unwritten_.empty();
  unwritten_.emplace_back(to, text);
  unwritten_bytes_ += text.size();
  changed_.notify_all();
  if (!is_behind) changed_.wait_for(lock, kMoment, [this] { return unwritten_.empty(); });
}

void Console::write_all() {
  std::unique_lock lock(mutex_);
  for (;;) {
    changed_.wait(lock, [this] { return is_closing_ || !unwritten_.empty(); });
    if (unwritten_.empty()) return;
    const auto& [to, text] = unwritten_.front();
    lock.unlock();
    std::fwrite(text.data(), 1, text.size(), to);
    std::fflush(to);
    lock.lock();
    unwritten_bytes_ -= text.size();
    unwritten_.pop_front();
    changed_.notify_all();
  }
}

}  // namespace slowlight
