// timerfd. A periodic timer that nobody reads fires once and then rests: the next read counts what it missed.
#include <sys/timerfd.h>

#include "runtime/fd/descriptors.hpp"
#include "runtime/sched/polling.hpp"
#include "runtime/time/clocks.hpp"

namespace slowlight::runtime {
namespace {

class TimerFile final : public File {
 public:
  TimerFile(clockid_t clock, int flags)
      : File(FileKind::kTimer, O_RDWR | (flags & TFD_NONBLOCK)), clock_(clock) {}
  ~TimerFile() override { timers().cancel(timer_); }

  long read(Buffers& buffers) override {
    if (buffers.left() < sizeof(uint64_t)) return -EINVAL;
    while (poll() == 0) {
      if (const long error = await_unless_nonblocking(POLLIN)) return error;
    }
    const uint64_t count = expirations();
    expire_at(next_expiry());
    return buffers.put(&count, sizeof count) ? long{sizeof count} : -EFAULT;
  }

  uint32_t poll() override { return is_due() ? POLLIN : 0; }

  itimerspec setting() const {
    const Expiry next = next_expiry();
    return {long_timespec(interval_), next ? long_timespec(*next - own_time()) : timespec{}};
  }

  // Returns whether that has changed anything.
  bool set(const itimerspec& setting, bool absolute) {
    const std::pair before(expiry_, interval_);
    const LongDuration value = to_long_duration(setting.it_value);
    interval_ = to_long_duration(setting.it_interval);
    expire_at(value == 0s ? Expiry{}
              : absolute  ? since_time_zero(clock_, setting.it_value)
                          : own_time() + value);
    return before != std::pair(expiry_, interval_) || is_due() || (expiry_ && !absolute);
  }

 private:
  using Expiry = std::optional<LongDuration>;  // after time zero; empty if disarmed

  bool is_due() const { return expiry_ && own_time() >= *expiry_; }

  uint64_t expirations() const {
    if (!is_due()) return 0;
    return interval_ == 0s ? 1 : 1 + static_cast<uint64_t>((own_time() - *expiry_) / interval_);
  }

  Expiry next_expiry() const {
    if (!is_due()) return expiry_;
    return interval_ == 0s ? Expiry{} : *expiry_ + expirations() * interval_;
  }

  void expire_at(Expiry expiry) {
    expiry_ = expiry;
    timers().arm(timer_, expiry ? bounded_time(*expiry) : kNever);
  }

  void on_expiry(VirtualTime) { notify(POLLIN); }

  Timer timer_ = Timer::calling<&TimerFile::on_expiry>(this, Timer::InPause::kGoesOn);
  Expiry expiry_;  // the first that has not been read
  LongDuration interval_{};
  clockid_t clock_;
};

long find_timer(int fd, TimerFile*& timer) {
  File* file = descriptors().find(fd);
  if (file == nullptr) return -EBADF;
  if (file->kind != FileKind::kTimer) return -EINVAL;
  timer = static_cast<TimerFile*>(file);
  return 0;
}

long sys_timerfd_create(clockid_t clock, int flags) {
  if ((flags & ~(TFD_CLOEXEC | TFD_NONBLOCK)) != 0) return -EINVAL;
  if (clock == CLOCK_REALTIME_ALARM || clock == CLOCK_BOOTTIME_ALARM)
    note_unsupported("timerfd clock", clock);
  if (clock != CLOCK_REALTIME && clock != CLOCK_MONOTONIC && clock != CLOCK_BOOTTIME) return -EINVAL;
  return descriptors().install(new TimerFile(clock, flags), flags & TFD_CLOEXEC);
}

long sys_timerfd_gettime(int fd, GuestPtr<itimerspec> setting) {
  TimerFile* timer = nullptr;
  if (const long error = find_timer(fd, timer)) return error;
  return write_guest(setting, timer->setting()) ? 0 : -EFAULT;
}

// TFD_TIMER_CANCEL_ON_SET holds trivially: nobody can set a clock.
long sys_timerfd_settime(int fd, int flags, GuestPtr<const itimerspec> guest_setting,
                         GuestPtr<itimerspec> old_setting) {
  itimerspec setting;
  if (!read_guest(setting, guest_setting)) return -EFAULT;
  if ((flags & ~(TFD_TIMER_ABSTIME | TFD_TIMER_CANCEL_ON_SET)) != 0) return -EINVAL;
  if (!is_valid(setting.it_value) || !is_valid(setting.it_interval)) return -EINVAL;
  TimerFile* timer = nullptr;
  if (const long error = find_timer(fd, timer)) return error;
  if (old_setting != nullptr && !write_guest(old_setting, timer->setting())) return -EFAULT;
  if (!timer->set(setting, flags & TFD_TIMER_ABSTIME) && old_setting == nullptr)
    note_idle_call(timer, {guest_setting.address(), sizeof setting});
  return 0;
}

}  // namespace

SYSCALL(timerfd_create, sys_timerfd_create);
SYSCALL(timerfd_gettime, sys_timerfd_gettime);
SYSCALL(timerfd_settime, sys_timerfd_settime);

}  // namespace slowlight::runtime
