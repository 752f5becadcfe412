// The files of /proc/self, and so of every process and thread; and the last id that one was given.
#include "runtime/fs/builtin.hpp"
#include "runtime/fs/node_file.hpp"
#include "runtime/fs/proc_folders.hpp"
#include "runtime/fs/surroundings.hpp"
#include "runtime/memory/address_space.hpp"
#include "runtime/process/lifecycle.hpp"
#include "runtime/procfs/core_files.hpp"
#include "runtime/sched/cores.hpp"
#include "runtime/sched/scheduler.hpp"
#include "runtime/sched/start_up.hpp"
#include "runtime/time/clocks.hpp"

namespace slowlight::runtime {
namespace {

// A letter, and then the word.
std::string_view state_of(const Thread& thread) {
  if (thread.process->state == Process::State::kStopped) return "T (stopped)";
  return thread.blocked ? "S (sleeping)" : "R (running)";
}

void print_memory(Printer& out, uint64_t begin, uint64_t end) {
  if (const auto text = guest_readable(GuestPtr<char>(begin), end - begin))
    out << std::string_view(text.data, end - begin);
}

// Another process's memory is out of reach.
void print_arguments(Printer& out, const Thread& thread) {
  const Process& process = *thread.process;
  if (&process == &this_process()) return print_memory(out, process.arguments_begin, process.arguments_end);
  out << process.files->command_line;
}
void print_environment(Printer& out, const Thread& thread) {
  const Process& process = *thread.process;
  if (&process == &this_process()) print_memory(out, process.arguments_end, process.environment_end);
}
void print_name(Printer& out, const Thread& thread) { out << thread.name << "\n"; }

// How pthread_setname_np names another thread.
long change_name(Buffers& text, Thread& thread) {
  const size_t bytes = text.left();
  char name[kNameBytes] = {};
  if (!text.take(name, std::min(bytes, sizeof name - 1))) return -EFAULT;
  std::ranges::copy(name, thread.name);
  return bytes;
}

void print_status(Printer& out, const Thread& thread) {
  const Process& process = *thread.process;
  out << "Name:\t" << thread.name << "\nState:\t" << state_of(thread) << "\nTgid:\t" << process.pid;
  out << "\nPid:\t" << thread.tid << "\nPPid:\t" << process.parent_pid() << "\nTracerPid:\t0\n";
  for (const auto& [name, ids] :
       {std::pair("Uid:", process.credentials.user), {"Gid:", process.credentials.group}}) {
    out << name << "\t" << ids.real << "\t" << ids.effective << "\t" << ids.saved << "\t" << ids.effective
        << "\n";
  }
  out << "Threads:\t" << process.threads.count() << "\nCpus_allowed:\t";
  print_core_mask(out, affinity_of(thread));
  out << "\nCpus_allowed_list:\t";
  print_core_list(out, affinity_of(thread));
  out << "\nMems_allowed:\t00000001\nMems_allowed_list:\t0\n";
}

// Linux's 52 fields. Those about memory in use would depend on the machine, and are 0.
void print_statistics(Printer& out, const Thread& thread, LongDuration cpu_time, Duration born) {
  note_time_shown();
  const Process& process = *thread.process;
  out << thread.tid << " (" << thread.name << ") " << std::string_view(state_of(thread).data(), 1);
  out << " " << process.parent_pid() << " " << process.group << " " << process.session;
  const auto ticks = [](LongDuration time) { return static_cast<uint64_t>(time / kClockTick); };
  out << " 0 -1 0 0 0 0 0 " << ticks(cpu_time) << " 0 " << ticks(process.children_cpu_time) << " 0 ";
  out << PRIO_MAX + thread.nice << (thread.nice < 0 ? " -" : " ") << std::abs(thread.nice);
  out << " " << process.threads.count() << " 0 " << ticks(born);
  constexpr int kCoreField = 39;
  for (int field = 23; field <= 47; ++field) out << " " << (field == kCoreField ? thread.core : 0);
  out << " " << process.arguments_begin << " " << process.arguments_end << " " << process.arguments_end;
  out << " " << process.environment_end << " 0\n";
}

void print_process_statistics(Printer& out, const Thread& thread) {
  print_statistics(out, thread, by_own_clock(cpu_time_of(*thread.process)), thread.process->born);
}
void print_thread_statistics(Printer& out, const Thread& thread) {
  print_statistics(out, thread, by_own_clock(cpu_time_of(thread)), thread.born);
}

// glibc reads this to find the main thread's stack.
void print_mappings(Printer& out, const Thread& thread) {
  const Process& process = *thread.process;
  using Hex = Printer::Hex;
  if (process.space == nullptr) return;
  for (const Mapping& mapping : process.space->mappings()) {
    const int protection = mapping.protection;
    out << Hex{mapping.begin, 8} << "-" << Hex{mapping.end, 8} << (protection & PROT_READ ? " r" : " -");
    out << (protection & PROT_WRITE ? "w" : "-") << (protection & PROT_EXEC ? "x" : "-")
        << (mapping.shared ? "s " : "p ");
    const Node* node = node_of(mapping.file);
    out << Hex{mapping.offset, 8} << " 00:00 " << (node != nullptr ? node->inode : 0) << " ";
    char path[kPathBytesMax];
    if (node != nullptr && !node->name.empty())
      out << as_told(*node, node->last_path(path), path) << (node->parent == nullptr ? " (deleted)" : "");
    if (mapping.end == layout::stack_top()) out << "[stack]";
    if (mapping.begin == layout::heap()) out << "[heap]";
    if (mapping.begin == layout::vdso()) out << "[vdso]";
    out << "\n";
  }
}

void print_last_pid(Printer& out) { out << this_host().last_pid << "\n"; }

long change_last_pid(Buffers& text, Thread&) {
  char digits[16];
  const size_t bytes = text.left();
  if (bytes > sizeof digits) return -EINVAL;
  if (!text.take(digits, bytes)) return -EFAULT;
  const int pid =
      parse_number({digits, static_cast<size_t>(std::find(digits, digits + bytes, '\n') - digits)});
  if (pid < 0 || pid > kPidsMax) return -EINVAL;
  this_host().last_pid = pid;
  return static_cast<long>(bytes);
}

constexpr Builtin process_file(std::string_view path, void (*describe)(Printer&, const Thread&)) {
  return {.path = path, .describe = describe};
}

constexpr Builtin kSelfFiles[] = {
    fixed_file("/proc/self/cgroup", "0::/\n"),
    process_file("/proc/self/cmdline", print_arguments),
    {.path = "/proc/self/comm", .describe = print_name, .change = change_name},
    process_file("/proc/self/environ", print_environment),
    process_file("/proc/self/maps", print_mappings),
    {.path = "/proc/self/stat",
     .describe = print_process_statistics,
     .describe_task = print_thread_statistics},
    fixed_file("/proc/self/statm", "0 0 0 0 0 0 0\n"),
    process_file("/proc/self/status", print_status),
    {.path = "/proc/sys/kernel/ns_last_pid", .print = print_last_pid, .change = change_last_pid},
};

}  // namespace

std::span<const Builtin> self_files() { return kSelfFiles; }

}  // namespace slowlight::runtime
