// A host's threads and processes. All of it lies in the host's block, where each of its processes can reach
// it. Fields that every call touches come first.
#pragma once

#include <linux/capability.h>
#include <sys/resource.h>

#include <csignal>
#include <cstdint>

#include "base/random.hpp"
#include "freestanding/list.hpp"
#include "freestanding/vector.hpp"
#include "runtime/cpu/registers.hpp"
#include "runtime/device.hpp"
#include "runtime/exec/tracing.hpp"
#include "runtime/fs/process_files.hpp"
#include "runtime/kernel.hpp"
#include "runtime/rdma.hpp"
#include "runtime/sched/call_meter.hpp"
#include "runtime/sched/core.hpp"
#include "runtime/sched/load_average.hpp"
#include "runtime/sched/memory_order.hpp"
#include "runtime/sched/niceness.hpp"
#include "runtime/sched/repeats.hpp"
#include "runtime/sched/spinning.hpp"
#include "runtime/sched/starving.hpp"
#include "runtime/signal/pending.hpp"
#include "runtime/time/calibration.hpp"
#include "runtime/time/clocks.hpp"

namespace slowlight::runtime {

class AddressSpace;
class Cores;
class HostFaults;
class JointSkipper;
class Rehearsal;
struct FileOwner;
struct FutexWaiter;
struct NewBytesWatch;
struct Process;
struct SignalTimer;
struct UnixEnclosures;

struct CoreTag;
struct SiblingsTag;

inline constexpr int kInitPid = 1;        // the parent that orphans see
inline constexpr int kLauncherPid = 299;  // the parent that the experiment's programs see
inline constexpr size_t kNameBytes = 16;  // of a thread, with its NUL

// The kinds of call that differ in cost under a counted CPU. The last three read a clock.
enum class Price : uint8_t { kCall, kVerb, kCounter, kClock, kTimeOfDay };

struct ThreadFrame {
  Registers registers{};  // the guest's, while the thread is in the runtime
};

// Lies at the top of its own runtime stack.
struct Thread : ThreadFrame, ListNode<RunQueueTag>, ListNode<SiblingsTag>, ListNode<CoreTag> {
  Thread(Process& process, int tid, void (*start)());
  ~Thread();

  Process* process;
  bool attention = false;  // something must be done before the guest continues: see return_to_guest
  bool killed = false;     // its process is exiting, or another thread is replacing the program
  bool blocked = false;
  bool woke_in_vain = false;   // it has done nothing useful since it was last woken by anything but a timeout
  bool gives_way = false;      // at the end of this call, to a thread that it has woken
  bool wakes_at_stop = false;  // see wait_unless_stopped
  bool was_stopped = false;    // in its present call; see File::await
  bool polled_in_vain = false;  // likewise; see note_empty_poll
  Wake woken_by = Wake::kReady;
  int8_t nice = 0;
  CalibrationWatch calibration;
  Timer timeout;
  VirtualTime woken_at = kNever;  // while that is why it is runnable
  VirtualTime waited_at = now();  // when it last slept or was proven to spin; kNever during such a spin
  Duration turn_from{};           // its CPU time when it last slept or was preempted
  Duration cpu_time{};            // up to the start of its current turn
  void* stack_pointer = nullptr;  // while another thread runs; null before its first turn
  void (*start)();                // what it does on its first turn; never returns

  bool uses_sockets = false;  // see CallMeter
  VirtualTime worked_at;      // likewise: its last useful call
  RecentStops stops;          // likewise
  uint64_t idleness = 0;      // likewise
  Rehearsal* rehearsal = nullptr;
  bool may_spin = false;                 // see exec/spin_watch.hpp
  const void* polled_queue = nullptr;    // if a loop that polls it is worth a proof now; likewise
  bool is_computing = false;             // see computing.hpp
  Duration unpaid{};                     // likewise
  Duration idle_deducted{};              // the core's idle time, as far as that allows for it
  uint64_t rests_until = 0;              // by Computing::effort
  Duration computed_at{-1};              // its CPU time when it last was computing
  uint32_t long_turns = 0;               // since it was last proven to spin: see exec/slices.hpp
  VirtualTime stalled_at = kNever;       // when its last slice ended; kNever while it rests on a core
  uint64_t stalled_instructions = 0;     // since the first that ended then
  uint64_t skipped_instructions = 0;     // besides
  VirtualTime computing_since = kNever;  // when that one ended
  uint64_t next_long_watch = 0;          // by that count
  struct {
    uint32_t growths = 0;  // in a row, with no call between but clock reads
    uint64_t instructions = 0;
    VirtualTime end;
    bool is_in_vain = false;  // the loop that timed it goes on
  } timed;                    // its last computation
  uint32_t pauses = 0;        // since its last call of any kind
  Duration overdue_poll{};    // see yield_after_poll
  VirtualTime last_pause = kNever;
  Tracing steps;

  // See cores.hpp and counting.hpp.
  VirtualTime due;
  Duration owed{};      // CPU time; below zero if it has paid ahead
  int64_t carried = 0;  // see Cores::rest_of
  int64_t granted = 0;  // instructions, when it last entered translated code
  struct {
    VirtualTime time;
    Duration quantum{};
  } drawn;  // its last deadline beside others
  uint32_t core = 0;
  bool has_moved = false;      // to another core, and has not been told
  Price price = Price::kCall;  // of its present call
  uint64_t affinity = ~0ULL;
  JointSkipper* skipper = nullptr;
  const void* last_polled_queue = nullptr;
  VirtualTime free_call_began;  // for keep_time_moving(); a skip moves it

  int tid;
  int memory_policy = 0;
  Duration born = since_boot();
  GuestPtr<int> set_tid;    // the guest's word to store `tid` in at the start
  GuestPtr<int> clear_tid;  // the guest's word to clear and wake at exit
  GuestPtr<void> robust_list;
  GuestPtr<const uint64_t> restartable_sequence;  // the word that names the current one
  char name[kNameBytes] = {};

  SignalSet signal_mask = 0;
  SignalSet mask_before_call = 0;  // see use_signal_mask_during_call
  bool has_call_mask = false;
  PendingSignals pending;
  Duration old_cpu_time{};  // the rest is recent: see user_of_clock
  struct {
    uint32_t trap = 0, error = 0;
  } last_fault;  // as the CPU describes it
  stack_t signal_stack{.ss_flags = SS_DISABLE};
  struct {
    int64_t instructions = 0, vain_polls = 0, earned_polls = 0;
    int64_t late_polls = 0, next_rehearsal = 0;  // beyond those that are exact
    Duration work_of_polls{}, work_of_vain_polls{};
    Duration time_of_polls{}, lead{};  // the second is how much longer a real host would have taken
  } after_end;                         // see process/ending.hpp

  uint32_t stand_ins = 0;      // see guest_memory.hpp
  void* linux_call = nullptr;  // which may hold its kernel's locks, and so must end before the thread stops
  bool pays_for_packets = false;  // likewise, on the model's stack

  ResidentState resident;  // stale while the thread runs
  MemoryOrder order;
  Starving starving;
  Spinning spinning;
};

// Kept for the programs that change and check them. Otherwise they bear only on signals and on some sockets.
struct Credentials {
  struct Ids {
    uint32_t real, effective, saved;
  };
  static constexpr uint32_t kGroupsMax = 32;
  static constexpr uint32_t kHighCapabilities = 0x1ff;  // numbers 32 to 40

  Ids user{kGuestUid, kGuestUid, kGuestUid};
  Ids group{kGuestGid, kGuestGid, kGuestGid};
  bool keeps_capabilities = false;  // when it stops being root
  bool no_new_privileges = false;
  bool dumpable = true;
  uint32_t group_count = 0;
  uint32_t groups[kGroupsMax] = {};
  __user_cap_data_struct capabilities[2] = {{~0U, ~0U, 0}, {kHighCapabilities, kHighCapabilities, 0}};
};

// See start_up.hpp.
struct StartUp {
  bool lasts = false, is_timeless = false, has_network_socket = false;
  VirtualTime called_at = kNever;  // of the last timeless call
  int64_t credit = 1'000'000'000;  // free instructions, since a loop may wait with nothing else that ends it
  uint64_t loader_entry = 0;       // 0 if the program has no dynamic loader
};

struct Process : ProcessCommon, ListNode<> {
  enum class State : uint8_t { kRunning, kStopped, kExiting, kZombie };

  explicit Process(int pid);

  State state = State::kRunning;
  ProcessFiles own_files;
  AddressSpace* space = nullptr;      // shared with the parent between vfork and exec
  List<Thread, SiblingsTag> threads;  // oldest first
  List<Thread, RunQueueTag> parked;   // threads that would run if the process were not stopped
  StartUp start_up;
  WaitQueue thread_exited;
  LongDuration cpu_time{};           // of threads that have exited
  LongDuration children_cpu_time{};  // by the host's own clock
  Duration born = since_boot();

  uint32_t program = 0;     // the experiment's entry that it descends from
  bool is_program = false;  // started by the experiment, not by fork
  Process* parent = nullptr;
  int parent_thread = 0;  // the one that made it, or that took it over
  int group;
  int session = kInitPid;
  int exit_signal = SIGCHLD;  // for the parent
  int parent_death_signal = 0;
  int status = 0;             // as from wait(), once exiting
  int unreported_change = 0;  // the status of a stop or continuation that no wait() has seen
  bool end_reported = false;  // to the worker
  bool holds_parent = false;  // the parent waits in vfork
  WaitQueue children_changed;

  uint64_t arguments_begin = 0;  // argv's strings, in the guest's memory
  uint64_t arguments_end = 0;    // the environment's follow
  uint64_t environment_end = 0;
  bool without_huge_pages = false;
  Credentials credentials;
  rlimit limits[RLIM_NLIMITS] = {};

  PendingSignals pending;
  List<SignalTimer> timers;
  int last_timer_id = -1;
  SignalAction actions[kSignals];

  int parent_pid() const {
    if (parent) return parent->pid;
    return is_program ? kLauncherPid : pid == kInitPid ? 0 : kInitPid;
  }
  SignalAction& action(int signal) { return actions[signal - 1]; }
};

// See note_idle_call.
struct IdleCalls {
  uint32_t in_a_row = 0;
  VirtualTime last;
  Region read{};             // by the last
  bool is_followed = false;  // by a proof, which a stop would end
};

// A hash of the calls that have found nothing in one round of a loop. See exec/known_rounds.hpp.
struct Trail {
  void note(VirtualTime now, uint64_t call, long result) {
    if (from != kNever) hash = mix(hash, to_ps(now - from), call, result);
  }

  VirtualTime from = kNever;  // while none is wanted
  uint64_t hash = 0;
};

// How long the host has done nothing but poll. See polling.hpp.
struct Spin {
  int64_t calls = 0;
  VirtualTime since;
  VirtualTime added_until;      // by backing off
  VirtualTime last_free_call;   // its end
  uint32_t free_calls = 0;      // in a row, with nothing else to move the clock
  uint32_t polls_to_pass = 0;   // see note_empty_poll
  uint8_t reads_amid_work = 0;  // see note_counted_call
  bool is_calm = false;         // nothing has happened since Skipping::next_look was set
  IdleCalls idle;
  Trail trail;
};

// See exec/joint_skipper.hpp.
struct Skipping {
  VirtualTime next_look;  // at whether the host is calm. It stays in the past during a try.
  uint64_t tries = 0;
  uint32_t failures = 0;  // in a row
  bool is_on = false;     // a try is, with so many threads and steps:
  uint32_t joined = 0;
  int64_t steps = 0;
};

// How long the host has computed at one instant. See exec/slices.hpp.
struct Stall {
  VirtualTime time = kNever;
  uint64_t turn = 0;
  uint64_t mark = 0;  // a hash of the registers at the end of an earlier slice
  uint64_t turn_slices = 0;
  bool is_extended = false;    // that turn, by a replay
  uint64_t silent_slices = 0;  // in it, since the last write to a file
};

// See computing.hpp.
struct Computing {
  uint32_t threads = 0;  // that have let others go first
  uint64_t effort = 0;   // rises with each call meanwhile, and with each slice
  uint64_t turn = 0;
  uint32_t calls = 0, polls = 0;  // in that turn; the polls in a row
  Duration unpaid_before{};       // by the running thread, when its call began
  Duration cost_of_polls{};
};

struct Host : HostCommon {
  Host(Port& port, void* arena_memory, size_t arena_bytes);

  // The one whose event comes first.
  Device& next_device() { return *std::ranges::min_element(devices, {}, &Device::next_event); }

  // Or the limit, if that comes first.
  VirtualTime next_event() {
    return std::min(std::min(next_device().next_event(), timers.next_time()), limit);
  }

  VirtualTime limit;  // nothing happens at or after it in this activation: the horizon, or the run's end
  Duration call_cost;
  Core core{port->now};
  Cores* cores = nullptr;  // null if its threads take turns
  uint32_t poll_backoff = port->config.poll_backoff;
  Spin spin;
  uint64_t happenings = 0;  // rises whenever a spin may have been ended: see spinning.hpp
  Repeats repeats;
  bool event_was_quiet = false;  // set by a timer that only ends a back-off
  bool may_be_timeless = false;  // true while any process's StartUp::is_timeless is
  bool is_counted = port->config.cpu.is_counted();
  bool debugged = port->config.debugged;
  bool has_cpu_timers = false;  // or has had
  bool has_niceness = false;    // likewise
  bool is_dying = false;        // it has crashed, and its threads unwind, which takes no time
  bool terminated = false;      // the run has ended and SIGTERM has been sent

  NewBytesWatch* new_bytes = nullptr;  // see player_marks.hpp
  WaitQueue backing_off;
  uint32_t programs_alive = 0;
  bool has_drained = false;  // see HostConfig::drains
  uint32_t activations = 0;  // so it depends on horizons
  Duration paused{};         // by faults, since time zero
  LoadAverage load;
  CallMeter meter{devices[0].nic, port->config};
  Device devices[Port::kNics];
  VirtualTime counter_shown;  // the latest that rdtsc has shown any thread of a free CPU

  Duration instruction_cost = port->config.cpu.instruction_cost;
  Skipping skipping{kNever};
  Foresight foresight;
  Thread* chosen = nullptr;       // to run next, in the real process that is being given the turn
  List<TimedSleep> timed_sleeps;  // see starving.hpp
  VirtualTime last_timeout;       // likewise
  Stall stall;
  JointWait joint_wait;
  struct {
    void (*run)(const void*) = nullptr;
    const void* action = nullptr;
    uint32_t sender = 0;
  } errand;  // see run_in
  Computing computing;
  HostFaults* faults = nullptr;   // null if it has none
  VirtualTime booted;             // when its programs were last scheduled
  uint64_t kernel_log_bytes = 0;  // of all the kernels that it has booted
  Timer launch_timer;
  uint32_t programs_waiting = 0;
  struct {
    Vector<Duration> work;            // of each program, since the signal
    Duration beside_calls{};          // the host's other work, as far as it has been shared out
  } ending{Vector<Duration>(arena)};  // see process/ending.hpp
  List<AddressSpace> spaces;          // one for each real process
  List<Process> processes;            // oldest first, zombies included
  List<Process> ancestors;            // see process/lifecycle.hpp
  int last_pid;
  uint64_t threads_created = 0;
  WaitQueue signal_arrived;  // for any thread, blocked or not
  List<FileOwner> file_owners;
  List<UnixEnclosures, UnixEnclosures> files_in_flight;
  Random random;
  Random luck;  // decides between threads; apart from `random`, so that it moves no guest's numbers
  HostFiles own_files;
  Vector<uint64_t> unsupported;  // hashes of what has been listed
  static constexpr size_t kFutexBuckets = 32;
  List<FutexWaiter> futex_waiters[kFutexBuckets];
};

inline Host& this_host() { return static_cast<Host&>(*current.host); }
inline Core& this_core() { return this_host().core; }
inline Process& this_process() { return static_cast<Process&>(*current.process); }
inline Thread& this_thread() { return *current.thread; }

// Null if there is none. A zombie is found; a thread that has exited is not.
Process* find_process(int pid);
Thread* find_thread(int tid);

}  // namespace slowlight::runtime
