#include "cluster/run/progress.hpp"

#include <sys/ioctl.h>
#include <unistd.h>

#include "base/seconds.hpp"
#include "base/terminal.hpp"
#include "cluster/net/event_loop.hpp"

namespace slowlight {
namespace {

constexpr size_t kRecentEpochs = 5;

std::string show_virtual(VirtualTime time) {
  const double ns = static_cast<double>(to_ns(time));
  if (ns < 1e6) return fmt::format("{:.1f} us", ns / 1e3);
  return ns < 1e9 ? fmt::format("{:.2f} ms", ns / 1e6) : fmt::format("{:.3f} s", ns / 1e9);
}

// Wall seconds per virtual second.
double recent_dilation(const Epochs& epochs) {
  const size_t first = epochs.size() - std::min(epochs.size(), kRecentEpochs);
  double wall_s = 0;
  for (size_t epoch = first; epoch < epochs.size(); ++epoch) wall_s += epochs[epoch].timing.wall_s;
  const Duration covered = epochs.back().end - (first > 0 ? epochs[first - 1].end : kTimeZero);
  return wall_s / std::max(to_seconds(covered), 1e-12);
}

}  // namespace

std::string show_wall(double seconds) {
  const auto whole = static_cast<int64_t>(std::min(seconds, 1e9)) + 1;
  if (whole < 120) return fmt::format("{} s", whole);
  return whole < 7200 ? fmt::format("{} min", (whole + 30) / 60) : fmt::format("{:.1f} h", seconds / 3600);
}

// With traffic a run ends soon after the last flow has started, which is mostly long before `stop`. A job's
// time goes with its bytes, since the computations between them cost nothing.
std::string describe_time_left(const Experiment& experiment, VirtualTime now, double dilation,
                               JobProgress job) {
  constexpr float kTellingShare = 0.005F;  // less is mostly the hosts' start
  const auto until = [&](VirtualTime end) { return to_seconds(end - now) * dilation; };
  std::string at_most = fmt::format("at most {} left", show_wall(until(experiment.stop)));
  if (!experiment.traffic) {
    const bool is_telling =
        to_seconds(now - kTimeZero) >= kTellingShare * to_seconds(experiment.stop - kTimeZero);
    return is_telling ? at_most : "until the programs exit or " + show_virtual(experiment.stop);
  }
  const VirtualTime last_start = experiment.traffic->last_start();
  if (now < last_start && last_start >= experiment.stop) return at_most;
  const double until_last_start = std::max(until(last_start), 0.0);
  if (experiment.traffic->has_jobs() && job.share < 1) {
    std::string done = fmt::format("{}% of the traffic is through", static_cast<int>(job.share * 100));
    if (job.share < kTellingShare) return done;
    const double left_s = std::max<double>(job.wall_s * (1 - job.share) / job.share, until_last_start);
    return done + ", " +
           (left_s < until(experiment.stop) ? fmt::format("about {} left", show_wall(left_s)) : at_most);
  }
  if (now >= last_start) return "finishing the last flows";
  return fmt::format("{} left, then the last flows", show_wall(until_last_start));
}

std::string describe_progress(const Coordinator& coordinator, const Experiment& experiment,
                              const WorkerPool& pool, uint32_t workers_wanted, JobProgress job) {
  using Phase = Coordinator::Phase;
  const History& history = coordinator.history();
  const RunWorkers& workers = coordinator.workers();
  const std::string committed = show_virtual(history.end());
  if (coordinator.phase() >= Phase::kEnding) return committed + ", writing the results";
  if (const std::string hindrance = coordinator.hindrance(); !hindrance.empty())
    return fmt::format("frozen at {}: {}", committed, hindrance);
  if (coordinator.phase() == Phase::kGathering) {
    if (workers.members().size() >= workers_wanted) return "waiting for the workers to be ready";
    return fmt::format("waiting for workers: {} of {}", workers.members().size(), workers_wanted);
  }
  if (coordinator.phase() == Phase::kSuspecting) return "frozen at " + committed;
  for (const auto& [worker, member] : workers.members()) {
    if (member.partition && pool.silence(worker) > 1s)
      return fmt::format("frozen at {}: {} is silent", committed, workers.name(worker));
  }
  if (coordinator.phase() == Phase::kStarting) return "starting the hosts";
  if (coordinator.reached() < history.end()) {
    return fmt::format("replaying: {} of {}", show_virtual(coordinator.reached()), committed);
  }
  if (history.epochs.empty()) return "running the first epoch";
  const double dilation = recent_dilation(history.epochs);
  const EpochTiming& last = history.epochs.back().timing;
  return fmt::format("{}, dilation {:.{}f}x, {}; slowest partition {} ({})", committed, dilation,
                     dilation < 10 ? 2 : 0, describe_time_left(experiment, history.end(), dilation, job),
                     last.slowest_partition, last.limited_by);
}

ProgressLine::ProgressLine() : on_terminal_(isatty(STDERR_FILENO) == 1), last_time_(wall_now()) {}

bool ProgressLine::is_due() const { return wall_now() - last_time_ >= (on_terminal_ ? 200ms : 2000ms); }

void ProgressLine::show(const std::string& text) {
  last_time_ = wall_now();
  if (on_terminal_) {
    winsize size{};
    const int columns = ioctl(STDERR_FILENO, TIOCGWINSZ, &size) == 0 && size.ws_col > 0 ? size.ws_col : 80;
    std::fprintf(stderr, "\r%.*s\033[K", columns - 1, printable(text).c_str());
    drawn_ = true;
  } else if (std::exchange(last_text_, text) != text) {
    print_remark("{}\n", text);
  }
}

void ProgressLine::say(const std::string& text) {
  clear();
  print_remark("slowlight: {}\n", text);
}

void ProgressLine::clear() {
  if (std::exchange(drawn_, false)) std::fputs("\r\033[K", stderr);
}

}  // namespace slowlight
