// What a program tells the run when it exits or gets SIGTERM. carried.csv gets the bytes of flows that this
// host received in the time over which the run reckons its load, and program_counters.csv its counters.
// For the goodput, the host is shown those bytes too, as they come.
#pragma once

#include <atomic>
#include <functional>
#include <string_view>

#include "common/settings.hpp"

namespace guest {

// One thread adds to it, and a signal's handler may read it.
class Counter {
 public:
  void add(uint64_t more) { value_.store(value() + more, std::memory_order_relaxed); }
  uint64_t value() const { return value_.load(std::memory_order_relaxed); }

 private:
  std::atomic<uint64_t> value_ = 0;
};

// Call it once, on the thread that counts. It does nothing without the hints that give that time.
// `report_counters` is called at the end, perhaps by a signal's handler, to call report_counter().
void report_at_the_end(const Settings& settings, void (*report_counters)() = nullptr);
void report_counter(std::string_view name, uint64_t value);

// In place of report_at_the_end() and count_carried(), for a program that cannot tell when bytes arrive.
// `bytes_of_run` gives all that have, perhaps to a signal's handler. It may still call count_new().
void report_whole_run_at_the_end(const Settings& settings, std::function<uint64_t()> bytes_of_run);

// Count each byte once.
void count_carried(uint64_t bytes, Nanos now);

// In place of report_at_the_end(), for a player over the stack's own streams. It also counts all else that it
// reads from other hosts.
void report_streams_at_the_end(const Settings& settings);
void count_framing(uint64_t bytes, Nanos now);

// In place of count_framing(): all that it reads from other hosts, with the flows' bytes.
void count_all_read(uint64_t bytes, Nanos now);

// As its packets say. The ports are 0 unless they are UDP's.
struct Origin {
  uint32_t host = 0;
  uint16_t port = 0, own_port = 0;
};

// Likewise, for goodput.csv, of bytes that did not come over the stack's own streams.
void count_new(const Origin& origin, uint64_t bytes, Nanos now);

}  // namespace guest
