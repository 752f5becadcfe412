// The hosts of one real process. Going from one to the next is a switch of stacks.
//
// A waiting host keeps everything in its own plot, with its registers on the stack where it paused. So a
// checkpoint needs nothing else of this process, and any of its hosts can leave it by a fork.
#include <linux/futex.h>
#include <sys/mman.h>
#include <sys/prctl.h>

#include <charconv>
#include <cstring>

#include "runtime/cpu/plain_state.hpp"
#include "runtime/kernel.hpp"
#include "runtime/link/keys.hpp"
#include "runtime/link/self.hpp"
#include "runtime/link/window.hpp"

namespace slowlight::runtime::link {
namespace {

constexpr uint64_t kNoLookup = UINT64_MAX;

static_assert(offsetof(translation::State, after_call) == 104 &&
                  translation::kLookUpRcx == translation::kCacheAddress + 1024,
              "as in cpu/switches.S");

// Not from the port, on which the host may have scribbled.
struct Member {
  Port* port;
  HostId id;
  bool has_kernel;
  uint64_t generation = kNoLookup;  // of the cache that its lookup() knows
};

struct Pack {
  void* stack_pointer;  // of serve_pack, while a host runs
  bool is_in_host;
  bool awaits_turn;  // the host has parked for that, and otherwise to pause
  Pause why;
  ProcessId next;
  Member* running;
  uint32_t count;
  Member members[kPackHostsMax];
};

[[gnu::section(".data.hot")]] constinit Pack pack{};

std::span<Member> members() { return {pack.members, pack.count}; }

// Where a process goes on that waits for the turn. The stack is private, so each has its own.
void*& waiting_stack() { return *static_cast<void**>(own_stack_top()); }

void name_process() {
  char name[16] = "slowlight-";
  std::to_chars(name + strlen(name), name + sizeof name - 1, pack.members[0].id.number);
  real_syscall(SYS_prctl, PR_SET_NAME, name);
}

void select(Member& member) {
  self.port = member.port;
  pack.running = &member;
  own_addresses = pack.count == 1 ? kGuestAddresses : plot::of(member.id);
  window::open(member.id, member.has_kernel);
  keys::select(member.id);
}

[[gnu::always_inline]] inline void switch_to_pack(void** saved) {
  const Current running = current;
  const int64_t count = translation::state().count;
  pack.is_in_host = false;
  slowlight_switch_stack(saved, pack.stack_pointer);
  current = running;
  translation::state().count = count;
  translation::state().directory = static_cast<const translation::Directory*>(lookup());
  if (pack.running->generation != translation::cache_header().generation) clear_lookup();
  pack.is_in_host = true;
}

// Outside a host the CPU holds no more than a PlainState, so the next one need load no more than it has
// saved.
[[gnu::noinline]] void leave_with_whole_state(void** saved) {
  ResidentState state;
  state.save();
  state.vectors.drop_idle_parts();
  PlainState::clear_the_rest();
  switch_to_pack(saved);
  state.load();
}

[[gnu::always_inline]] inline void leave_host(void** saved) {
  if (!PlainState::suffices()) return leave_with_whole_state(saved);
  PlainState state;
  state.save();
  switch_to_pack(saved);
  state.load();
}

void start_host() {
  pack.is_in_host = true;
  host_main(*self.port);
}

// Of a host that has just parked.
void run_until_pause() {
  while (pack.awaits_turn) {
    await_turn(pack.next);
    slowlight_switch_stack(&pack.stack_pointer, waiting_stack());
  }
  announce(pack.why);
}

// Forgets the hosts whose bits are not set.
void keep_only(uint64_t kept) {
  uint32_t count = 0;
  for (uint32_t index = 0; index < pack.count; ++index) {
    const Member member = pack.members[index];
    if (kept >> index & 1) {
      pack.members[count++] = member;
    } else {
      real_syscall(SYS_munmap, plot::of(member.id).offset, plot::kBytes);
    }
  }
  pack.count = count;
  name_process();
}

[[gnu::cold]] void split() {
  const uint64_t leaving = request<protocol::Split>().leaving;
  int32_t& pid = self.port->processes[0].pid;
  const long result = real_syscall(SYS_clone, protocol::kCloneFlags, 0, &pid);
  if (result > 0) return keep_only(~leaving);
  if (result == 0) {
    adopt_process();
    keep_only(leaving);
  } else {
    pid = static_cast<int32_t>(result);
  }
  announce(Pause::kDone);
}

bool is_due(const Port& port) { return __atomic_load_n(&port.state, __ATOMIC_ACQUIRE) == Port::kDue; }

// Enough for their misses to overlap, and few enough that the last one's lines are still there at its turn.
constexpr size_t kPrefetchedHosts = 4;

using Called = std::span<Member* const>;

Called group_at(Called called, size_t first) {
  const Called rest = called.subspan(std::min(first, called.size()));
  return rest.first(std::min(rest.size(), kPrefetchedHosts));
}

[[gnu::always_inline]] inline void prefetch_lists(Called called, size_t first) {
  for (const Member* member : group_at(called, first)) {
    prefetch_line_to_write(&member->port->state);
    member->port->footprint.prefetch();
  }
}

[[gnu::always_inline]] inline void prefetch_due_hosts(Called called, size_t first) {
  prefetch_lists(called, first + kPrefetchedHosts);
  for (const Member* member : group_at(called, first)) {
    if (is_due(*member->port)) member->port->footprint.prefetch_pages();
  }
}

// A look at any other host's port would cost a walk of the page tables.
[[gnu::always_inline]] inline void run_due_hosts(uint32_t rung) {
  Member* room[kPackHostsMax];
  size_t count = 0;
  for (Member& member : members()) {
    room[count] = &member;
    count += (rung & doorbell_bit(member.id)) != 0;
  }
  const Called called(room, count);
  prefetch_lists(called, 0);
  for (size_t index = 0; index < count; ++index) {
    if (index % kPrefetchedHosts == 0) prefetch_due_hosts(called, index);
    Member& member = *called[index];
    Port& port = *member.port;
    if (!is_due(port)) continue;
    port.state = Port::kRunning;
    select(member);
    if (port.command == Command::kSplit) return split();
    if (port.command == Command::kCopyMemory) {
      route_copy_request();
      continue;
    }
    port.footprint.prefetch_lines();
    keys::enter_host();
    port.parked_stack ? slowlight_switch_stack(&pack.stack_pointer, port.parked_stack)
                      : slowlight_start_on_stack(&pack.stack_pointer, own_stack_top(), start_host);
    run_until_pause();
    keys::leave_host();
  }
}

}  // namespace

[[gnu::section(".data.hot")]] constinit Region own_addresses{};

void* own_stack_top() {
  constexpr uint64_t kWaitingStackBytes = 16;
  return reinterpret_cast<void*>(plot::runtime_stack(pack.running->id).end() - kWaitingStackBytes);
}

void* lookup() {
  constexpr uint64_t kAddress = 0x7005'0000'0000;
  static_assert(kAddress >= translation::kProbes.end());
  constexpr uint64_t kStride = kLookupBytes + 5 * kPageBytes;  // staggered, as blocks are
  return reinterpret_cast<void*>(kAddress + pack.running->id % plot::kCount * kStride);
}

void clear_lookup() {
  if (map_zeros(reinterpret_cast<uint64_t>(lookup()), kLookupBytes, PROT_READ | PROT_WRITE) < 0)
    exit_process(protocol::kCannotStart);
  translation::state().directory = static_cast<const translation::Directory*>(lookup());
  translation::state().after_call = translation::kLookUpRcx;
  pack.running->generation = translation::cache_header().generation;
}

bool is_overdue() { return pack.is_in_host && self.port->overdue; }

void take_own_process() {
  self.port->solitary = true;
  if (pack.count > 1) pause(Pause::kLeave, {});
}

[[gnu::hot]] void serve_pack(const protocol::Spawn& spawn, std::span<const int> fds) {
  if (spawn.uses_keys) keys::turn_on();
  for (const protocol::Spawn::Member& member : std::span(spawn.members).first(spawn.count)) {
    Port& port = attach_host(member, fds[0]);
    pack.members[pack.count++] = {&port, member.host, port.config.kernel != nullptr};
  }
  name_process();
  self.port = pack.members[0].port;
  if (fds.size() > 1) carry_out_plan(fds[1]);
  for (const int fd : fds) real_syscall(SYS_close, fd);
  const bool has_turn = pack.members[0].port->holder == self.process;
  for (Member& member : members()) {
    select(member);
    self.process == spawn.process ? announce(Pause::kDone) : release_forker(spawn.process);
  }
  if (!has_turn) {
    pack.awaits_turn = true;
    pack.next = kNoProcess;
    run_until_pause();
  }
  for (;;) {
    uint32_t* doorbell = &pack.members[0].port->doorbell;
    if (const uint32_t rung = __atomic_exchange_n(doorbell, 0, __ATOMIC_ACQUIRE)) {
      run_due_hosts(rung);
    } else {
      real_syscall(SYS_futex, doorbell, FUTEX_WAIT, 0, nullptr);
    }
  }
}

[[gnu::hot]] void park(Pause why) {
  pack.awaits_turn = false;
  pack.why = why;
  leave_host(&self.port->parked_stack);
}

void park_for_turn(ProcessId next) {
  pack.awaits_turn = true;
  pack.next = next;
  leave_host(&waiting_stack());
}

}  // namespace slowlight::runtime::link
