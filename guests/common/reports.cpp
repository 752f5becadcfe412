#include "common/reports.hpp"

#include <fcntl.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <charconv>
#include <csignal>
#include <cstdlib>
#include <utility>

namespace guest {
namespace {

// A signal's handler can reach nothing else.
struct {
  Nanos from = 0, to = 0;
  Counter bytes, framing, all_read;
  bool has_framing = false;
  std::function<uint64_t()> bytes_of_run;
  void (*report_counters)() = nullptr;
  std::atomic<bool> is_reported = false;
  sighandler_t earlier_handler = SIG_DFL;
} carried;

// The host takes the new rows before each of this thread's calls, if it has a use for them.
constexpr int kNameRing = 0x534c;
struct NewRow {
  Nanos time;
  Origin origin;
  uint64_t bytes;
};
struct {
  Counter count;
  std::array<NewRow, 32> rows;
} ring;
int new_bytes_fd = -1;

// Without the library's streams, which a handler may not use.
void append_row(const char* file, std::string_view name, uint64_t value, const Counter* framing = nullptr) {
  std::array<char, 96> row{};
  char* end = row.data();
  const auto put = [&](std::string_view label, uint64_t number) {
    end += label.copy(end, 40);
    if (!label.empty()) *end++ = ',';
    end = std::to_chars(end, &row.back(), number).ptr;
    *end++ = '\n';
  };
  put(name, value);
  if (framing != nullptr) put("framing", framing->value());
  const int fd = open(file, O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0666);
  if (write(fd, row.data(), end - row.data()) != end - row.data()) die("cannot write %s", file);
  close(fd);
}

// Without a branch, by which the measured period would move a counted CPU's flows.
uint64_t in_period(uint64_t bytes, Nanos now) {
  return bytes & static_cast<uint64_t>((~(now - carried.from) & (now - carried.to)) >> 63);
}

void report() {
  if (carried.is_reported.exchange(true)) return;
  if (const uint64_t read = carried.all_read.value(); read != 0) {
    carried.has_framing = true;
    carried.framing.add(read - carried.bytes.value());
  }
  carried.bytes_of_run ? append_row("carried.csv", "run", carried.bytes_of_run())
                       : append_row("carried.csv", "", carried.bytes.value(),
                                    carried.has_framing ? &carried.framing : nullptr);
  if (carried.report_counters != nullptr) carried.report_counters();
}

void report_and_end(int number) {
  report();
  signal(number, carried.earlier_handler);
  raise(number);
}

void report_undisturbed() {
  signal(SIGTERM, SIG_IGN);
  report();
}

}  // namespace

void report_at_the_end(const Settings& settings, void (*report_counters)()) {
  if (settings.load_to == 0) return;
  carried.from = settings.load_from;
  carried.to = settings.load_to;
  carried.report_counters = report_counters;
  new_bytes_fd =
      must(open("new_bytes.csv", O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0666), "new_bytes.csv");
  must(ioctl(new_bytes_fd, kNameRing, &ring), "new_bytes.csv");
  carried.earlier_handler = signal(SIGTERM, report_and_end);
  atexit(report_undisturbed);
}

void report_streams_at_the_end(const Settings& settings) {
  carried.has_framing = true;
  report_at_the_end(settings);
}

void report_whole_run_at_the_end(const Settings& settings, std::function<uint64_t()> bytes_of_run) {
  carried.bytes_of_run = std::move(bytes_of_run);
  report_at_the_end(settings);
}

void report_counter(std::string_view name, uint64_t value) {
  append_row("program_counters.csv", name, value);
}

void count_carried(uint64_t bytes, Nanos now) { carried.bytes.add(in_period(bytes, now)); }
void count_framing(uint64_t bytes, Nanos now) { carried.framing.add(in_period(bytes, now)); }
void count_all_read(uint64_t bytes, Nanos now) { carried.all_read.add(in_period(bytes, now)); }

void count_new(const Origin& origin, uint64_t bytes, Nanos now) {
  ring.rows[ring.count.value() % ring.rows.size()] = {now, origin, bytes};
  std::atomic_signal_fence(std::memory_order_release);
  ring.count.add(1);
  // It is a call, and takes no time.
  if (ring.count.value() % ring.rows.size() == 0 && new_bytes_fd >= 0 && write(new_bytes_fd, "", 0) != 0)
    die("cannot write new_bytes.csv");
}

}  // namespace guest
