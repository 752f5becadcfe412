#include "base/room_wait.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <mutex>
#include <system_error>

namespace slowlight {
namespace {

constexpr std::array kNoRoom = {ENOSPC, EDQUOT};
constexpr std::chrono::milliseconds kRetryInterval{100};

std::mutex room_waits_mutex;  // guards these, and all that they hold
std::list<RoomWait*> room_waits;

}  // namespace

RoomWait::RoomWait(const std::string& folder) : prefix_(folder + '/') {
  const std::lock_guard lock(room_waits_mutex);
  room_waits.push_back(this);
}

RoomWait::~RoomWait() {
  const std::lock_guard lock(room_waits_mutex);
  room_waits.remove(this);
}

std::string RoomWait::complaint() const {
  const std::lock_guard lock(room_waits_mutex);
  return complaints_.empty() ? "" : complaints_.front();
}

void RoomWait::let_writes_wait(bool may_wait) {
  const std::lock_guard lock(room_waits_mutex);
  may_wait_ = may_wait;
  if (!may_wait) changed_.notify_all();
}

int64_t RoomWait::write(const std::string& path, const std::function<int64_t()>& call) {
  int64_t result = call();
  int error = errno;
  const auto lacks_room = [&] { return result < 0 && std::ranges::count(kNoRoom, error) > 0; };
  if (!lacks_room()) return result;

  std::unique_lock lock(room_waits_mutex);
  const auto found = std::ranges::find_if(
      room_waits, [&](const RoomWait* each) { return each->may_wait_ && path.starts_with(each->prefix_); });
  if (found != room_waits.end()) {
    RoomWait& wait = **found;
    const auto complaint = wait.complaints_.insert(
        wait.complaints_.end(),
        fmt::format("cannot write {}: {}", path, std::generic_category().message(error)));
    while (lacks_room() && !wait.changed_.wait_for(lock, kRetryInterval, [&] { return !wait.may_wait_; })) {
      lock.unlock();
      result = call();
      error = errno;
      lock.lock();
    }
    wait.complaints_.erase(complaint);
  }
  errno = error;
  return result;
}

bool tells_of_full_disk(std::string_view error) {
  return std::ranges::any_of(
      kNoRoom, [&](int code) { return error.ends_with(std::generic_category().message(code)); });
}

}  // namespace slowlight
