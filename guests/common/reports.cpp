#include "common/reports.hpp"

#include <fcntl.h>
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
  Counter bytes;
  std::function<uint64_t()> bytes_of_run;
  void (*report_counters)() = nullptr;
  std::atomic<bool> is_reported = false;
  sighandler_t earlier_handler = SIG_DFL;
} carried;

// The sums of the step that began at `step_from`. Origins that meet in the table only make more rows.
struct {
  int fd = -1;
  Nanos from = 0, to = 0, step = 0, step_from = 0;
  std::array<std::pair<Origin, uint64_t>, 61> sums{};
} fresh;

void write_new(std::pair<Origin, uint64_t>& sum) {
  if (sum.second == 0) return;
  std::array<char, 112> row{};
  char* end = row.data();
  const auto& [host, port, own_port] = sum.first;
  for (const uint64_t cell : std::array<uint64_t, 5>{static_cast<uint64_t>(fresh.step_from), host, port,
                                                     own_port, std::exchange(sum.second, 0)}) {
    end = std::to_chars(end, end + 20, cell).ptr;
    *end++ = ',';
  }
  end[-1] = '\n';
  if (write(fresh.fd, row.data(), end - row.data()) != end - row.data()) die("cannot write new_bytes.csv");
}

void write_all_new() {
  for (auto& sum : fresh.sums) write_new(sum);
}

// Without the library's streams, which a handler may not use.
void append_row(const char* file, std::string_view name, uint64_t value) {
  std::array<char, 64> row{};
  char* end = row.data() + name.copy(row.data(), 40);
  if (!name.empty()) *end++ = ',';
  end = std::to_chars(end, &row.back(), value).ptr;
  *end++ = '\n';
  const int fd = open(file, O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0666);
  if (write(fd, row.data(), end - row.data()) != end - row.data()) die("cannot write %s", file);
  close(fd);
}

void report() {
  if (carried.is_reported.exchange(true)) return;
  carried.bytes_of_run ? append_row("carried.csv", "run", carried.bytes_of_run())
                       : append_row("carried.csv", "", carried.bytes.value());
  write_all_new();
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
  if (settings.goodput_step != 0) {
    fresh = {must(open("new_bytes.csv", O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0666), "new_bytes.csv"),
             settings.goodput_from, settings.goodput_to, settings.goodput_step};
  }
  carried.earlier_handler = signal(SIGTERM, report_and_end);
  atexit(report_undisturbed);
}

void report_whole_run_at_the_end(const Settings& settings, std::function<uint64_t()> bytes_of_run) {
  carried.bytes_of_run = std::move(bytes_of_run);
  report_at_the_end(settings);
}

void report_counter(std::string_view name, uint64_t value) {
  append_row("program_counters.csv", name, value);
}

void count_carried(uint64_t bytes, Nanos now) {
  if (carried.from <= now && now < carried.to) carried.bytes.add(bytes);
}

void count_new(const Origin& origin, uint64_t bytes, Nanos now) {
  if (now >= fresh.to || now < fresh.from) return;
  if (now >= fresh.step_from + fresh.step) {
    write_all_new();
    fresh.step_from = now - now % fresh.step;
  }
  auto& sum = fresh.sums[(origin.host * 7 + origin.port) % fresh.sums.size()];
  if (sum.first != origin) write_new(sum);
  sum = {origin, sum.second + bytes};
}

}  // namespace guest
