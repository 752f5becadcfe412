#include "runtime/sched/host.hpp"

#include <algorithm>
#include <cstring>

#include "runtime/link/link.hpp"
#include "runtime/memory/address_space.hpp"
#include "runtime/network_stack.hpp"
#include "runtime/process/lifecycle.hpp"
#include "runtime/process/programs.hpp"
#include "runtime/sched/cores.hpp"
#include "runtime/sched/host_faults.hpp"
#include "runtime/sched/scheduler.hpp"
#include "runtime/starts.hpp"
#include "runtime/text.hpp"

namespace slowlight::runtime {
namespace {

// Keys of the host's random streams.
constexpr uint64_t kGuestRandomStream = 0x6775'6573'7401;
constexpr uint64_t kProcessIdStream = 0x6775'6573'7402;
constexpr uint64_t kSchedulerStream = 0x6775'6573'7403;

// Hosts differ in their process ids, because programs make ports and seeds of them.
int first_pid(const HostConfig& config) {
  return 1000 + mix(config.seed, config.id, kProcessIdStream) % 16384;
}

void out_of_state() {
  fail_host("its sockets, threads and written files need more than the 3 GiB that a host has");
}

}  // namespace

[[gnu::section(".data.hot")]] constinit Current current{};

Host::Host(Port& port, void* arena_memory, size_t arena_bytes)
    : HostCommon{.port = &port,
                 .uptime = port.config.uptime + port.config.clock.offset,
                 .clock = port.config.clock,
                 .files = &own_files,
                 .arena = Arena(arena_memory, arena_bytes, out_of_state)},
      limit(std::min(port.horizon, port.terminate)),
      call_cost(port.config.call_cost),
      devices{{.nic = {port.nics[0],
                       {port, arena, timers, port.now},
                       {link::flush, [](const char* reason) { fail_host(reason); }}}}},
      launch_timer([](void*, VirtualTime) { launch_due_programs(); }, nullptr, Timer::InPause::kGoesOn),
      last_pid(first_pid(port.config)),
      random(mix(port.config.seed, port.config.id, kGuestRandomStream)),
      luck(mix(port.config.seed, port.config.id, kSchedulerStream)),
      unsupported(arena) {}

void host_main(Port& port) {
  // The first thread's stack lies just below the Host, and what is allocated first (its process and sockets)
  // just above. So a usual activation touches three neighbouring pages.
  constexpr size_t kHostOffset = kRuntimeStackBytes;
  constexpr size_t kRestOffset = kHostOffset + (sizeof(Host) + 63) / 64 * 64;
  uint8_t* memory = port.at(block::kArena.offset);
  current = {.dispatch_stack = link::own_stack_top()};
  current.host = reinterpret_cast<Host*>(memory + kHostOffset);
  const KernelConfig* kernel = port.config.kernel;
  const size_t arena_bytes = block::kArena.bytes - kRestOffset - (kernel ? block::kKernel.bytes : 0);
  Host& host = *new (current.host) Host(port, memory + kRestOffset, arena_bytes);
  host.arena.poisons = port.config.poisons_memory;
  Device& device = host.devices[0];
  if (!kernel) start_model_stack(device.nic);
  host.arena.free(memory, kRuntimeStackBytes);
  AddressSpace::adopt_first_process();
  device.nic.begin_activation();
  if (kernel) start_linux_stack(device.nic, *kernel);
  device.receiver = host.stack;
  host.stack->begin_activation();
  if (port.config.rdma_poll_cost != 0ns) {
    host.rdma = &start_rdma();
    host.rdma->begin_activation();
  }
  if (port.config.cpu.runs_side_by_side()) host.cores = host.arena.create<Cores>(port.config.cpu.cores);
  if (host.is_counted && port.config.skips_polling && !host.debugged) host.skipping.next_look = kTimeZero;
  if (port.config.has_waits) begin_starts();
  if (port.config.outages) host.faults = host.arena.create<HostFaults>(*port.config.outages);
  schedule_programs();
  dispatch_threads();
}

Process* find_process(int pid) {
  for (Process& process : this_host().processes) {
    if (process.pid == pid) return &process;
  }
  return find_ancestor(pid);
}

Thread* find_thread(int tid) {
  for (Process& process : this_host().processes) {
    for (Thread& thread : process.threads) {
      if (thread.tid == tid) return &thread;
    }
  }
  const Process* ancestor = find_ancestor(tid);
  return ancestor ? ancestor->threads.front() : nullptr;
}

uint64_t draw_random() {
  check_paid();
  return this_host().random.next();
}

void fill_random(void* to, size_t bytes) {
  for (size_t done = 0; done < bytes; done += sizeof(uint64_t)) {
    const uint64_t word = draw_random();
    char* place = static_cast<char*>(to) + done;
    if (bytes - done >= sizeof word) {
      __builtin_memcpy(place, &word, sizeof word);
    } else {
      memcpy(place, &word, bytes - done);
    }
  }
}

[[gnu::noinline]] void note_unsupported(std::string_view what, long number) {
  check_paid();
  constexpr size_t kListedMax = 512;  // a guest that tries every number must not flood the summary
  Text text;
  text << what;
  if (number >= 0) text << " " << number;
  uint64_t hash = 0;
  for (const char letter : text.view()) hash = mix(hash, letter);
  Vector<uint64_t>& listed = this_host().unsupported;
  if (listed.size() > kListedMax || std::ranges::find(listed, hash) != listed.end()) return;
  listed.push_back(hash);
  link::journal(JournalRecord::Kind::kUnsupported,
                listed.size() > kListedMax ? "others, too many to list" : text.view(), 0, {});
}

void fail_host(std::string_view reason) { link::fail(reason); }

}  // namespace slowlight::runtime
