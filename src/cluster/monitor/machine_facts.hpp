// What a process finds out about the machine that it runs on.
#pragma once

#include <sched.h>

#include <cstdint>
#include <string>

namespace slowlight {

// Of the calling thread. None if the kernel does not tell.
cpu_set_t allowed_cores();

// Of those cores, since the machine started.
struct CoreTimes {
  double busy_s = 0, stolen_s = 0;
};
CoreTimes core_times();

// The cores of the affinity mask, or fewer under a control group's CPU quota.
uint32_t usable_cores();

uint64_t installed_memory_bytes();

// That, or less under a control group's limit.
uint64_t memory_bytes();

// Differs between machines, and after a restart.
std::string boot_id();

// Both take 10 ms. Work per second of one thread's processor time, in no particular unit.
double speed_of_this_thread();
double measure_speed();  // on several cores

// Of this process.
double process_cpu_seconds();
double children_cpu_seconds();  // of those that have been waited for

// The same for processes that find the same file under each path.
std::string view_of_files();

uint64_t random_word();

}  // namespace slowlight
