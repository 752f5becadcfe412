#include "replay/gdb_server.hpp"

#include <sys/syscall.h>

#include <csignal>

#include "base/error.hpp"
#include "experiment/units.hpp"
#include "replay/call_log.hpp"

namespace slowlight::replay {
namespace {

using Kind = contract::DebugEvent::Kind;

constexpr ByteView kBreakInstruction = "\xcc";
constexpr int kKernelTid = 2;  // as Linux's first kernel thread has

// gdb numbers signals its own way. By Linux's number, from 0.
int gdb_signal(int signal) {
  constexpr int kNumbers[] = {0,   1,  2,  3,  4,  5,  6,  10, 8,  9,  30, 11, 31, 13, 14, 15,
                              143, 20, 19, 17, 18, 21, 22, 16, 24, 25, 26, 27, 28, 23, 32, 12};
  constexpr int kUnknown = 143;
  return signal < std::ssize(kNumbers) ? kNumbers[signal] : kUnknown;
}

// Where one of gdb's registers lies; with no address, it reads as zeros.
struct Slot {
  uint64_t address;
  size_t bytes;
};

// A guest thread's registers in the order of gdb's default description of x86-64 Linux.
std::vector<Slot> slots_of(const GuestProcess::GuestThread& thread) {
  constexpr auto argument = [](contract::Registers::Argument which) {
    return offsetof(contract::Registers, arguments) + 8 * which;
  };
  constexpr size_t kGeneral[] = {offsetof(contract::Registers, rax),  offsetof(contract::Registers, rbx),
                                 offsetof(contract::Registers, rcx),  argument(contract::Registers::kRdx),
                                 argument(contract::Registers::kRsi), argument(contract::Registers::kRdi),
                                 offsetof(contract::Registers, rbp),  offsetof(contract::Registers, rsp),
                                 argument(contract::Registers::kR8),  argument(contract::Registers::kR9),
                                 argument(contract::Registers::kR10), offsetof(contract::Registers, r11),
                                 offsetof(contract::Registers, r12),  offsetof(contract::Registers, r13),
                                 offsetof(contract::Registers, r14),  offsetof(contract::Registers, r15),
                                 offsetof(contract::Registers, rip)};
  const uint64_t vectors =
      thread.resident + offsetof(contract::ResidentState, vectors) + offsetof(contract::VectorState, legacy);
  std::vector<Slot> slots;
  for (const size_t offset : kGeneral) slots.push_back({thread.registers + offset, 8});
  slots.push_back({thread.registers + offsetof(contract::Registers, flags), 4});
  slots.push_back({0, 6 * 4});  // cs, ss, ds, es, fs, gs
  for (size_t i = 0; i < 8; ++i) slots.push_back({vectors + offsetof(_libc_fpstate, _st) + 16 * i, 10});
  slots.push_back({0, 8 * 4});  // the x87 control words
  slots.push_back({vectors + offsetof(_libc_fpstate, _xmm), 16 * 16});
  slots.push_back({vectors + offsetof(_libc_fpstate, mxcsr), 4});
  slots.push_back({0, 8});  // orig_rax
  slots.push_back({thread.resident + offsetof(contract::ResidentState, fs_base), 8});
  slots.push_back({thread.resident + offsetof(contract::ResidentState, gs_base), 8});
  return slots;
}

Bytes read_registers(const GuestProcess& process, const GuestProcess::GuestThread& thread) {
  Bytes bytes;
  for (const Slot& slot : slots_of(thread)) {
    bytes += slot.address != 0 ? process.read(slot.address, slot.bytes) : Bytes(slot.bytes, '\0');
  }
  return bytes;
}

// Segment selectors and the x87 control words are left as they are.
void write_registers(const GuestProcess& process, const GuestProcess::GuestThread& thread, ByteView bytes) {
  for (const Slot& slot : slots_of(thread)) {
    if (bytes.size() < slot.bytes) return;
    if (slot.address != 0) process.write(slot.address, bytes.substr(0, slot.bytes));
    bytes.remove_prefix(slot.bytes);
  }
}

// Answers "OFFSET,LENGTH" at the end of a qXfer packet.
Bytes part_of(ByteView whole, ByteView packet) {
  packet.remove_prefix(packet.rfind(':') + 1);
  whole.remove_prefix(std::min(take_number(packet), whole.size()));
  const size_t length = take_number(packet) / 2;  // escaping may double it
  return (whole.size() > length ? "m" : "l") + Bytes(whole.substr(0, length));
}

}  // namespace

// The auxiliary vector tells gdb where the program and its loader lie. It follows argc, argv and envp.
void GdbServer::note_image(const Report& report) {
  if (report.kind != Kind::kStarted) {
    if (!images_.contains(report.pid)) images_[report.pid] = images_[report.parent_pid];
    return;
  }
  const GuestProcess& process = report.from;
  uint64_t start = process.load<contract::Registers>(report.registers).rsp;
  start += 8 * (process.load<uint64_t>(start) + 2);
  while (process.load<uint64_t>(start) != 0) start += 8;
  uint64_t end = start += 8;
  while (process.load<uint64_t>(end) != 0) end += 16;
  images_[report.pid] = {report.text, process.read(start, end + 16 - start)};
}

bool GdbServer::on_report(const Report& report) {
  now_ = report.time;
  if (report.kind == Kind::kKernelSection) symbols_.place_section(report.text, report.registers);
  if (report.kind == Kind::kKernelOops) {
    stop_in_kernel(report, report.number);
    say_exited(fmt::format("X{:02x}", gdb_signal(report.number)));
  }
  if (report.kind >= Kind::kKernelSection) return report.kind == Kind::kKernelTrap && on_trap(report);
  if (report.kind >= Kind::kHideBreakpoints)
    return show_breakpoints(report, report.kind == Kind::kShowBreakpoints);
  note_image(report);
  if (pid_ == 0) pid_ = report.pid;
  if (report.kind == Kind::kTrap) return on_trap(report);
  if (report.pid != pid_ || (gdb_ && !process_)) return false;
  last_ = report;
  if (!gdb_ || report.kind == Kind::kStarted) {
    process_.emplace(report.from.real_pid());
    stop(SIGTRAP, gdb_ ? fmt::format("exec:{};", to_hex(report.text)) : "");
  } else if (report.kind == Kind::kReturn && report.tid == stepping_tid_) {
    stop(SIGTRAP);
  } else if (report.kind == Kind::kFatalSignal) {
    stop(report.number);
    say_exited(fmt::format("X{:02x}", gdb_signal(report.number)));
  } else if (report.kind == Kind::kCall && report.number == SYS_exit_group) {
    say_exited(
        fmt::format("W{:02x}", report.from.load<contract::Registers>(report.registers).arguments[0] & 0xff));
  }
  return false;
}

bool GdbServer::show_breakpoints(const Report& report, bool shows) {
  for (const auto& [place, original] : breakpoints_) {
    if (shows ? hidden_.erase(place) == 0 : report.from.read(place, 1) != kBreakInstruction) continue;
    if (!shows) hidden_.insert(place);
    report.from.write(place, shows ? kBreakInstruction : original);
    report.from.store(report.changed, true);
  }
  return false;
}

bool GdbServer::on_trap(const Report& report) {
  auto registers = report.from.load<contract::Registers>(report.registers);
  const auto breakpoint =
      report.number == TRAP_TRACE ? breakpoints_.end() : breakpoints_.find(registers.rip - 1);
  const bool is_ours = breakpoint != breakpoints_.end();
  const bool is_in_kernel = report.kind == Kind::kKernelTrap;
  const bool is_shown = process_ && (is_in_kernel || report.from.real_pid() == process_->real_pid());
  const bool was_stepping = report.number == TRAP_TRACE;
  registers.rip -= is_ours ? 1 : 0;
  registers.flags &= ~contract::kTrapFlag;
  report.from.store(report.registers, registers);
  if (!is_shown) {  // a child, which has inherited the breakpoint
    if (is_ours) report.from.write(breakpoint->first, breakpoint->second);
    report.from.store(report.changed, true);
    return is_ours || was_stepping;
  }
  const std::string reason = is_ours ? "swbreak:;" : "";
  if (is_in_kernel) {
    stop_in_kernel(report, SIGTRAP, reason);
    return is_ours || was_stepping;
  }
  const bool was_abandoned = abandoned_steps_.erase(report.tid) != 0;
  if (was_stepping && was_abandoned && report.tid != stepping_tid_) return true;
  last_ = report;
  while (process_ && lone_step_from_ && report.tid != stepping_tid_) end_lone_step();
  last_.tid = report.tid;
  stop(SIGTRAP, reason);
  return true;
}

// gdb steps a thread over a breakpoint alone, and cannot be told of another's stop meanwhile. But others run
// if that thread blocks or pays. Should it not even have taken its step, a signal that gdb passes over in
// silence makes gdb resume them all.
void GdbServer::end_lone_step() {
  const std::optional<GuestThread> thread = find_thread(stepping_tid_);
  if (!thread) return lone_step_from_.reset();
  last_.tid = stepping_tid_;
  abandoned_steps_.insert(stepping_tid_);
  stop(place_of(*thread) == lone_step_from_ ? SIGURG : SIGTRAP);
}

uint64_t GdbServer::place_of(const GuestThread& thread) const {
  return process_->load<contract::Registers>(thread.registers).rip;
}

void GdbServer::stop_in_kernel(const Report& report, int signal, const std::string& reason) {
  kernel_registers_ = report.registers;
  stop(signal, reason);
  kernel_registers_ = 0;
}

void GdbServer::between_activations(VirtualTime time) {
  now_ = time;
  if (!process_) return;
  if (time >= break_time_) {
    break_time_ = kNever;
    stop(0);
  } else if (gdb_->is_interrupted()) {
    stop(SIGINT);
  }
}

void GdbServer::at_end(VirtualTime time) {
  if (!gdb_)
    throw InputError("no process {} ran before the replay ended. --strace shows each process's id.", pid_);
  if (!process_) return;
  now_ = time;
  gdb_->send("O" + to_hex(fmt::format("The replay ends here, at {} s.\n", format_instant(time))));
  stop(0);
  say_exited(fmt::format("X{:02x}", gdb_signal(SIGTERM)));
}

void GdbServer::stop(int signal, const std::string& reason) {
  if (!process_) return;
  const std::vector<GuestThread> all = threads();
  if (all.empty()) return say_exited("W00");
  process_->store(last_.changed, true);
  if (stepping_tid_ != 0 && stepping_tid_ != last_.tid) abandoned_steps_.insert(stepping_tid_);
  set_stepping(0);
  lone_step_from_.reset();
  selected_tid_ = kernel_registers_ != 0 ? kKernelTid : find_thread(last_.tid) ? last_.tid : all.front().tid;
  stop_reply_ = fmt::format("T{:02x}{}thread:{:x};", gdb_signal(signal), reason, selected_tid_);
  std::fflush(nullptr);
  if (gdb_) {
    gdb_->send(stop_reply_);
  } else {
    gdb_ = std::make_unique<GdbConnection>(files_, symbols_.commands(absolute(files_)));
  }
  serve();
}

void GdbServer::say_exited(const std::string& packet) {
  if (process_) gdb_->send(packet);
  process_.reset();
  break_time_ = kNever;
}

// Returns when the process is to go on. A signal that gdb asks for is not sent: that would change the run.
void GdbServer::serve() {
  while (const std::optional<Bytes> packet = gdb_->receive()) {
    if (packet->starts_with("vCont;")) {
      const bool steps = std::tolower((*packet)[6]) == 's';
      ByteView thread = ByteView(*packet).substr(std::min(packet->find(':'), packet->size() - 1) + 1);
      if (steps) set_stepping(thread.empty() ? selected_tid_ : static_cast<int>(take_number(thread)));
      if (const auto stepped = find_thread(stepping_tid_); stepped && std::ranges::count(*packet, ';') == 1)
        lone_step_from_ = place_of(*stepped);
      return;
    }
    if (*packet == "k") break;
    gdb_->send(answer(*packet));
    if (packet->starts_with("vKill")) break;
    if (packet->starts_with('D')) return say_exited("");
  }
  throw DebuggerLeft();
}

// An empty answer tells gdb that a packet is not supported.
Bytes GdbServer::answer(ByteView packet) {
  if (packet.empty()) return "";
  ByteView rest = packet.substr(1);
  const std::optional<GuestThread> thread = find_thread(selected_tid_);
  switch (packet[0]) {
    case '?':
      return stop_reply_;
    case 'D':
      return "OK";
    case 'g':
      return thread ? to_hex(read_registers(*process_, *thread)) : "E01";
    case 'G':
      if (thread) write_registers(*process_, *thread, from_hex(rest));
      return "OK";
    case 'H':
      rest.remove_prefix(std::min<size_t>(1, rest.size()));
      if (const int tid = static_cast<int>(take_number(rest)); find_thread(tid)) selected_tid_ = tid;
      return "OK";
    case 'T':
      return find_thread(static_cast<int>(take_number(rest))) ? "OK" : "E01";
    case 'm':
    case 'M': {
      const uint64_t address = take_number(rest);
      const uint64_t length = take_number(rest);
      if (packet[0] == 'M') return process_->write(address, from_hex(rest)) ? "OK" : "E01";
      Bytes bytes = process_->read(address, length);
      // gdb would take a breakpoint that it can see for the program's own, and jump over it.
      for (const auto& [place, original] : breakpoints_) {
        if (place - address < bytes.size() && bytes[place - address] == kBreakInstruction[0])
          bytes[place - address] = original[0];
      }
      return bytes.empty() ? "E01" : to_hex(bytes);
    }
    case 'Z':
    case 'z':
      return take_number(rest) == 0 ? change_breakpoint(packet[0] == 'Z', take_number(rest)) : "";
    default:
      return answer_query(packet);
  }
}

Bytes GdbServer::answer_query(ByteView packet) {
  if (packet.starts_with("qSupported")) {
    return "PacketSize=40000;qXfer:features:read+;qXfer:auxv:read+;qXfer:exec-file:read+;qXfer:threads:read+;"
           "swbreak+;exec-events+;vContSupported+";
  }
  if (packet.starts_with("qXfer:features:")) {
    return part_of("<target><architecture>i386:x86-64</architecture><osabi>GNU/Linux</osabi></target>",
                   packet);
  }
  if (packet.starts_with("qXfer:auxv:")) return part_of(images_[pid_].auxiliary_vector, packet);
  if (packet.starts_with("qXfer:exec-file:")) return part_of(images_[pid_].path, packet);
  if (packet.starts_with("qXfer:threads:")) {
    Bytes list = "<threads>";
    for (GuestThread& thread : threads()) {
      std::erase_if(thread.name, [](char letter) {
        return letter < ' ' || ByteView("<>&\"").find(letter) != ByteView::npos;
      });
      list += fmt::format(R"(<thread id="{:x}" name="{}"/>)", thread.tid, thread.name);
    }
    return part_of(list + "</threads>", packet);
  }
  if (packet.starts_with("qRcmd,")) return to_hex(run_command(from_hex(packet.substr(6))));
  if (packet == "vCont?") return "vCont;c;C;s;S";
  if (packet == "qC") return fmt::format("QC{:x}", selected_tid_);
  if (packet.starts_with("qAttached")) return "0";
  return packet.starts_with("vKill") ? "OK" : "";
}

Bytes GdbServer::run_command(const std::string& command) {
  if (command == "time") return format_instant(now_) + " s\n";
  if (!command.starts_with("break ")) {
    return "monitor time         shows the virtual time\nmonitor break TIME   stops at that virtual time, "
           "such as 37ms\n";
  }
  const std::optional<Duration> time = parse_duration(command.substr(6));
  if (!time) return "Give a time with its unit, such as 37ms.\n";
  break_time_ = kTimeZero + *time;
  return fmt::format("Will stop at {} s.\n", format_instant(break_time_));
}

Bytes GdbServer::change_breakpoint(bool insert, uint64_t address) {
  const Bytes present = process_->read(address, 1);
  if (present.empty()) return "E01";
  if (insert && present != kBreakInstruction) breakpoints_[address] = present;
  if (breakpoints_.contains(address))
    process_->write(address, insert ? kBreakInstruction : breakpoints_[address]);
  return "OK";
}

// Moves the trap flag to this thread; 0 for none.
void GdbServer::set_stepping(int tid) {
  abandoned_steps_.erase(tid);
  for (const int changed : {std::exchange(stepping_tid_, tid), tid}) {
    const std::optional<GuestThread> thread = find_thread(changed);
    if (!thread) continue;
    const uint64_t address = thread->registers + offsetof(contract::Registers, flags);
    const uint64_t flags = process_->load<uint64_t>(address) & ~contract::kTrapFlag;
    process_->store(address, flags | (changed == tid ? contract::kTrapFlag : 0));
  }
}

// The kernel has no vector registers of its own.
std::vector<GuestProcess::GuestThread> GdbServer::threads() const {
  std::vector<GuestThread> all = process_->threads(last_.threads);
  if (kernel_registers_ != 0 && !all.empty())
    all.push_back({kKernelTid, "kernel", kernel_registers_, all[0].resident});
  return all;
}

std::optional<GuestProcess::GuestThread> GdbServer::find_thread(int tid) const {
  for (const GuestThread& thread : threads()) {
    if (thread.tid == tid) return thread;
  }
  return std::nullopt;
}

}  // namespace slowlight::replay
