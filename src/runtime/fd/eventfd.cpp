#include "runtime/fd/eventfd.hpp"

#include <sys/eventfd.h>

#include "runtime/fd/descriptors.hpp"
#include "runtime/kernel.hpp"

namespace slowlight::runtime {
namespace {

class EventFile final : public File {
 public:
  EventFile(uint64_t count, int flags)
      : File(FileKind::kEvents, O_RDWR | (flags & EFD_NONBLOCK)),
        count_(count),
        semaphore_(flags & EFD_SEMAPHORE) {}

  long read(Buffers& buffers) override {
    if (buffers.left() < sizeof count_) return -EINVAL;
    while (count_ == 0) {
      if (const long error = await_unless_nonblocking(POLLIN)) return error;
    }
    const uint64_t taken = semaphore_ ? 1 : count_;
    count_ -= taken;
    notify(POLLOUT);
    return buffers.put(&taken, sizeof taken) ? long{sizeof taken} : -EFAULT;
  }

  long write(Buffers& buffers) override {
    uint64_t added = 0;
    if (buffers.left() < sizeof added) return -EINVAL;
    if (!buffers.take(&added, sizeof added)) return -EFAULT;
    if (added > kCountMax) return -EINVAL;
    while (added > kCountMax - count_) {
      if (const long error = await_unless_nonblocking(POLLOUT)) return error;
    }
    count_ += added;
    notify(POLLIN);
    return sizeof added;
  }

  void count_one() {
    count_ += count_ < kCountMax;
    notify(POLLIN);
  }

  uint32_t poll() override { return (count_ > 0 ? POLLIN : 0) | (count_ < kCountMax ? POLLOUT : 0); }

 private:
  static constexpr uint64_t kCountMax = UINT64_MAX - 1;

  uint64_t count_;
  bool semaphore_;
};

long sys_eventfd2(uint32_t count, int flags) {
  if ((flags & ~(EFD_CLOEXEC | EFD_NONBLOCK | EFD_SEMAPHORE)) != 0) return -EINVAL;
  return descriptors().install(new EventFile(count, flags), flags & EFD_CLOEXEC);
}

long sys_eventfd(uint32_t count) { return sys_eventfd2(count, 0); }

}  // namespace

void count_event(File& events) { static_cast<EventFile&>(events).count_one(); }

SYSCALL(eventfd, sys_eventfd);
SYSCALL(eventfd2, sys_eventfd2);

}  // namespace slowlight::runtime
