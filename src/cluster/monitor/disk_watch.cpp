#include "cluster/monitor/disk_watch.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include "base/seconds.hpp"
#include "base/terminal.hpp"

namespace slowlight {
namespace {

// A minute by default. A sync may have to wait for all that other programs have written.
constexpr int kTimeoutsPerHang = 6;

}  // namespace

void DiskWatch::tick(WallDuration elapsed, WallDuration failure_timeout) {
  patience_ = kTimeoutsPerHang * failure_timeout;
  const LocalDisk::Calls before = std::exchange(calls_, disk_.calls());
  stalled_ = calls_.oldest && calls_.oldest == before.oldest ? stalled_ + elapsed : WallDuration{};
  idle_ = !calls_.oldest && calls_.begun == before.begun ? idle_ + elapsed : WallDuration{};
  if (idle_ <= failure_timeout) return;
  idle_ = {};
  prober_.run([this] { disk_.touch(); }, [](const JobResult&) {});  // an error is an answer too
}

void DiskWatch::wait_or_exit(WallDuration elapsed, const RunPolicy& policy,
                             const std::function<void(const std::string&)>& notify,
                             const std::string& how_to_go_on) {
  tick(elapsed, policy.failure_timeout);
  const WallDuration before = std::exchange(hung_, hangs() ? hung_ + elapsed : 0s);
  if (before == 0s && hung_ > 0s) notify(complaint() + ", and the run waits for it");
  if (hung_ <= (is_unwanted_ ? 0s : policy.join_timeout)) return;
  std::fprintf(stderr, "%sslowlight: aborted: %s\nWhat was committed is kept. To go on: %s\n",
               isatty(STDERR_FILENO) == 1 ? "\r\033[K" : "", printable(complaint()).c_str(),
               printable(how_to_go_on).c_str());
  _exit(1);
}

std::string DiskWatch::complaint() const {
  return fmt::format("the disk of {} has not answered for {:.0f} s", disk_.path().string(),
                     to_seconds(stalled_));
}

}  // namespace slowlight
