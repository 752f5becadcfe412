#include "supervisor/restore_plan.hpp"

#include <sys/socket.h>

#include "base/error.hpp"
#include "contract/protocol.hpp"
#include "supervisor/process/machine.hpp"
#include "supervisor/process/raw.hpp"

namespace slowlight::supervisor {
namespace {

constexpr size_t kSendBytes = 128 << 10;
constexpr timeval kCheckPeriod{.tv_usec = 100'000};

}  // namespace

RestorePlan::RestorePlan(std::span<const RestoreSteps> hosts) : hosts_(hosts) {
  if (hosts.empty()) return;
  int ends[2];
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends) < 0) throw_exhausted("restore a host", errno);
  near_ = Fd(ends[0]);
  far_ = Fd(ends[1]);
  or_throw(setsockopt(near_.get(), SOL_SOCKET, SO_SNDTIMEO, &kCheckPeriod, sizeof kCheckPeriod),
           "restore a host");
}

void RestorePlan::send(const std::function<void()>& check) {
  if (hosts_.empty()) return;
  far_ = Fd();
  Bytes waiting;
  const auto flush = [&] {
    for (ByteView rest = waiting; near_ && !rest.empty();) {
      const ssize_t sent = TEMP_FAILURE_RETRY(::send(near_.get(), rest.data(), rest.size(), MSG_NOSIGNAL));
      if (sent < 0 && errno == EAGAIN) {
        check();
        continue;
      }
      if (sent < 0 && errno != EPIPE && errno != ECONNRESET) throw_exhausted("restore a host", errno);
      sent < 0 ? void(near_ = Fd()) : rest.remove_prefix(sent);
    }
    waiting.clear();
  };
  for (const RestoreSteps& steps : hosts_) {
    steps([&](ByteView bytes) {
      if ((waiting += bytes).size() >= kSendBytes) flush();
    });
  }
  waiting += bytes_of(contract::protocol::RestoreStep{contract::protocol::RestoreStep::Kind::kEnd});
  flush();
}

}  // namespace slowlight::supervisor
