#include "base/room_wait.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <mutex>

#include "base/error.hpp"
#include "base/short_path.hpp"

namespace slowlight {
namespace {

constexpr std::array kNoRoom = {ENOSPC, EDQUOT};
constexpr std::chrono::milliseconds kRetryInterval{100};

std::mutex room_waits_mutex;  // guards these, and all that they hold
std::list<RoomWait*> room_waits;

thread_local int optional_scopes = 0;

}  // namespace

RoomWait::Optional::Optional() { ++optional_scopes; }

RoomWait::Optional::~Optional() { --optional_scopes; }

bool RoomWait::Optional::is_on() { return optional_scopes > 0; }

RoomWait::RoomWait(const std::string& folder) : prefix_(Path(folder) / "") {
  const std::lock_guard lock(room_waits_mutex);
  room_waits.push_back(this);
}

RoomWait::~RoomWait() {
  let_writes_wait(false);
  std::unique_lock lock(room_waits_mutex);
  changed_.wait(lock, [this] { return complaints_.empty(); });
  room_waits.remove(this);
}

std::string RoomWait::complaint() const {
  const std::lock_guard lock(room_waits_mutex);
  return complaints_.empty() ? "" : complaints_.front();
}

uint64_t RoomWait::refusals() const {
  const std::lock_guard lock(room_waits_mutex);
  return refusals_;
}

uint64_t RoomWait::successes() const {
  const std::lock_guard lock(room_waits_mutex);
  return successes_;
}

void RoomWait::let_writes_wait(bool may_wait) {
  const std::lock_guard lock(room_waits_mutex);
  may_wait_ = may_wait;
  warden_ = std::this_thread::get_id();
  if (!may_wait) changed_.notify_all();
}

int64_t RoomWait::write(const std::string& path, const std::function<int64_t()>& call) {
  int64_t result = call();
  int error = errno;
  const auto lacks_room = [&] { return result < 0 && std::ranges::count(kNoRoom, error) > 0; };
  if (!lacks_room() || Optional::is_on()) return result;

  std::unique_lock lock(room_waits_mutex);
  const auto found = std::ranges::find_if(
      room_waits, [&](const RoomWait* each) { return each->may_wait_ && path.starts_with(each->prefix_); });
  if (found != room_waits.end() && (*found)->warden_ != std::this_thread::get_id()) {
    RoomWait& wait = **found;
    const auto complaint = wait.complaints_.insert(
        wait.complaints_.end(),
        fmt::format("cannot write {}: {}", path, std::generic_category().message(error)));
    while (lacks_room()) {
      ++wait.refusals_;
      if (wait.changed_.wait_for(lock, kRetryInterval, [&] { return !wait.may_wait_; })) break;
      lock.unlock();
      result = call();
      error = errno;
      lock.lock();
    }
    wait.successes_ += result >= 0;
    wait.complaints_.erase(complaint);
    wait.changed_.notify_all();
  }
  errno = error;
  return result;
}

void RoomWait::change(const std::string& path, const std::function<void(std::error_code&)>& call) {
  const auto as_system_call = [&] {
    std::error_code error;
    call(error);
    errno = error.value();
    return error ? -1 : 0;
  };
  const std::string action = "write " + path;
  or_throw(write(path, as_system_call), action);
}

void RoomWait::make_folders(const std::string& path) {
  change(path, [&](std::error_code& error) { fs::create_directories(ShortPath(path, true).path(), error); });
}

}  // namespace slowlight
