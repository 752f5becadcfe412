#include "runtime/socket/linux/library.hpp"

#include <algorithm>

#include "runtime/debug/report.hpp"
#include "runtime/link/link.hpp"
#include "runtime/link/window.hpp"
#include "runtime/sched/counting.hpp"
#include "runtime/sched/scheduler.hpp"
#include "runtime/signal/async_io.hpp"
#include "runtime/signal/signals.hpp"
#include "runtime/socket/linux/card.hpp"
#include "runtime/syscall_table.hpp"
#include "runtime/text.hpp"

namespace slowlight::runtime {
namespace {

constexpr uint64_t kKernelRandomStream = 0x6775'6573'7404;

// Linux's own codes for a call that a signal cut short, which restarts only if no handler runs.
constexpr long kRestartWithoutHandler = -514;
constexpr long kRestartBlock = -516;

struct ThreadCall : library_call {
  OwnMemory own;
  Thread* thread = current.thread;  // null while booting
  AddressSpace* space = current.space;
  bool wants_memory = false;
  bool polls = false;
  bool was_stopped = false;
};

// No thread closes a descriptor and waits, except to linger.
constexpr int kInBackground = 2;

// The task of a blocked call may be woken while another of the host's processes runs. Under a counted
// CPU it waits for its own thread, whose core must do the work.
library_reach reach(library_call* asking, const void* address, unsigned long bytes, int writes) {
  if (asking->awaited == kInBackground) return LIBRARY_REACHED;
  auto& call = static_cast<ThreadCall&>(*asking);
  if (!call.thread) return LIBRARY_REACHED;  // the runtime's own
  if (call.space != current.space || (this_host().is_counted && !is_acting(call.thread))) [[unlikely]] {
    call.wants_memory = true;
    wake(*call.thread, Wake::kReady);
    return LIBRARY_LATER;
  }
  const GuestPtr<void> guest(reinterpret_cast<uintptr_t>(address));
  for (const Region& part : call.own) {
    if (guest.address() - part.offset < part.bytes) return LIBRARY_REACHED;
  }
  // The right to StandIns is that of the call's thread, which need not be the current one.
  const Region state = link::window::own_state;
  if (bytes != 0 && guest.address() - state.offset < state.bytes)
    return call.thread->stand_ins != 0 ? LIBRARY_REACHED : LIBRARY_FAULT;
  return (writes ? may_write(guest, bytes) : may_read(guest, bytes)) ? LIBRARY_REACHED : LIBRARY_FAULT;
}

// A thread that pays nothing would keep the clock still.
int resume_when_paid(library_call* asking) {
  if (asking->awaited == kInBackground) return 0;
  auto& call = static_cast<ThreadCall&>(*asking);
  if (!call.thread || call.thread->process->start_up.lasts || this_host().is_dying) return 0;
  call.polls = true;
  wake(*call.thread, Wake::kReady);
  return 1;
}

void finish(library_call* call) {
  if (call->awaited == kInBackground) return arena().destroy(static_cast<KernelDescriptor*>(call));
  wake(*static_cast<ThreadCall*>(call)->thread, Wake::kReady);
}

void notify(void* descriptor, unsigned events) {
  if (File* file = static_cast<KernelDescriptor*>(descriptor)->file) file->notify(events & 0xffff);
}

void send_to_owner(void* descriptor, int band) {
  File* file = static_cast<KernelDescriptor*>(descriptor)->file;
  if (file) band == POLL_PRI ? signal_urgent_data(*file) : signal_owner(*file, band);
}

void place_section(const char* module, const char* section, unsigned long address) {
  if (this_host().debugged)
    debug::report_of_kernel(DebugEvent::Kind::kKernelSection, 0, address,
                            (Text() << module << " " << section).view());
}

}  // namespace

Library::Library(const KernelConfig& config, Card& card)
    : kernel_(load_kernel(config.image, shared_bytes_)),
      card_(card),
      host_{.reach = reach,
            .finish = finish,
            .notify = notify,
            .signal = send_to_owner,
            .judge = [](unsigned packet, library_fate fate,
                        unsigned other) { library().card_.fates.judge(packet, fate, other); },
            .split = [](unsigned packet) { return library().card_.fates.split(packet); },
            .take = [](const library_data* data) { library().card_.fates.take(*data); },
            .deliver = [](unsigned long long stream,
                          long long to) { library().card_.fates.streams.deliver(stream, to); },
            .forget = [](unsigned long long stream) { library().card_.fates.streams.forget(stream); },
            .transmit = [](const library_frame* frame) -> int { return library().card_.transmit(*frame); },
            .count_sent =
                [](unsigned index, library_totals* totals) {
                  const nic::PacketTotals sent = this_host().devices[0].nic.sent(index);
                  *totals = {sent.packets, sent.bytes};
                },
            .discard = [](void* pages, unsigned long bytes) { library().boot_pages.discard(pages, bytes); },
            .copy_noted =
                [](void* to, const void* from, unsigned long bytes) {
                  library().card_.noted.copy(static_cast<uint8_t*>(to), static_cast<const uint8_t*>(from),
                                             bytes);
                },
            .forget_noted =
                [](const void* pages, unsigned long bytes) {
                  library().card_.noted.forget(static_cast<const uint8_t*>(pages), bytes);
                },
            .print =
                [](const char* text, unsigned bytes) {
                  library().print({text, bytes});
                },
            .place_section = place_section,
            .miss_module =
                [](const char* name) {
                  if (!library().booting_) note_unsupported((Text() << "kernel module " << name).view());
                },
            .panic = [](const char* reason,
                        const char* backtrace) { library().fail("kernel panic: ", reason, backtrace); },
            .resume_when_paid = resume_when_paid} {
  const HostConfig& host = link::port().config;
  kernel_.host = &host_;
  kernel_.parameters = config.built_in_parameters;
  kernel_.now = to_ns(since_boot() - KernelConfig::kBootTime);
  kernel_.realtime = realtime_start_ns() + to_ns(own_time()) - to_ns(KernelConfig::kBootTime);
  kernel_.seed = mix(host.seed, host.id, kKernelRandomStream + to_ps(now()));  // anew after a crash
  static_assert(LIBRARY_NICS_MAX == kHostNicsMax);
  kernel_.nics = host.nics;
  for (uint32_t index = 0; index < host.nics; ++index)
    kernel_.link_bits_per_second[index] = host.link_rates[index].bits_per_second;
  kernel_.mtu = host.mtu;
  kernel_.queue_bytes = host.net.nic_queue_bytes;
  kernel_.segmentation_offload = config.segmentation_offload;
  kernel_.receive_offload = config.receive_offload;
}

void Library::boot() {
  for (run(); !kernel_.booted;) skip_to_deadline();
}

void Library::skip_to_deadline() {
  if (kernel_.deadline > static_cast<uint64_t>(to_ns(since_boot())))
    fail_host("its kernel and modules take more than 1s of virtual time to start. See its dmesg");
  kernel_.now = std::max(kernel_.now, kernel_.deadline);
  run();
}

void Library::finish_booting() {
  while (kernel_.deadline < static_cast<uint64_t>(to_ns(since_boot()))) skip_to_deadline();
  booting_ = false;
  run();
  if (link::port().config.kernel->packs_boot_pages) boot_pages.pack(shared_bytes_);
}

[[gnu::noinline]] void Library::take_count() {
  const auto instructions = static_cast<int64_t>(std::exchange(*kernel_.instructions, 0));
  if (instructions != 0 && this_host().cores && !booting_ && !is_free_) owe_for_kernel(instructions);
}

bool Library::ask(int (*library_kernel::*question)()) {
  return enter([&](library_kernel& kernel) {
    const bool answer = (kernel.*question)() != 0;
    if (is_counted_) *kernel.instructions = 0;
    return answer;
  });
}

void Library::run() {
  card_.before_run();
  enter([](library_kernel& kernel) { kernel.run(); });
  card_.after_run();
  if (booting_) return;
  const uint64_t ahead = kernel_.deadline - std::min(kernel_.deadline, kernel_.now);
  const VirtualTime due =
      ahead < static_cast<uint64_t>(to_ns(kNever))
          ? current.host->clock.time_after((to_ns(own_time()) + static_cast<int64_t>(ahead)) * 1ns)
          : kNever;
  if (due != timer_.when()) timers().arm(timer_, due);
  if (has_stopped_a_caller_) [[unlikely]]
    interrupt_stopped();
}

// Their own threads will not run to do it.
[[gnu::noinline]] void Library::interrupt_stopped() {
  has_stopped_a_caller_ = false;
  for (Process& process : this_host().processes) {
    for (Thread& thread : process.threads) {
      if (thread.linux_call && process.state == Process::State::kStopped)
        interrupt(*static_cast<library_call*>(thread.linux_call));
    }
  }
}

long Library::call_for_guest(long number, const CallWords& words, OwnMemory own, int nonblocking, uint8_t tos,
                             VirtualTime* locked_until) {
  ThreadCall call{{.number = number, .nonblocking = nonblocking, .tos = tos}, own};
  std::ranges::copy(words, call.arguments);
  const auto run_after = [&](void (*library_kernel::*function)(library_call*)) {
    // The lock may be for this thread's own last piece of a sendfile, which sleeping would not pay for.
    if (locked_until && now() < *locked_until) pay_until(time_reached(*call.thread));
    while (locked_until && now() < *locked_until && !this_host().is_dying)
      sleep_with(call.thread->timeout, *locked_until);
    enter([&](library_kernel& kernel) { (kernel.*function)(&call); });
    run();
    // Not time_reached(): writers that share the core now will sleep, and leave it to this one.
    if (locked_until) *locked_until = now() + call.thread->owed;
  };
  for (run_after(&library_kernel::submit); !call.done;) {
    call.awaited = !booting_;
    if (!booting_) call.thread->linux_call = static_cast<library_call*>(&call);
    if (booting_) {
      skip_to_deadline();
    } else if (call.thread->owed > Duration{}) {
      pay_until(time_reached(*call.thread));
    } else if (call.wants_memory || call.polls) {
      if (call.polls && call.thread->attention && is_interrupted(*call.thread)) interrupt(call);
      call.wants_memory = call.polls = false;
      if (!call.done) run_after(&library_kernel::resume);
    } else if (call.interrupted) {  // it is in a wait that no signal ends
      sleep_with(call.thread->timeout, kNever);
    } else if (block_thread() == Wake::kSignal) {
      interrupt(call);
    }
  }
  if (call.awaited) call.thread->linux_call = nullptr;
  if (call.broke_pipe) raise_signal(SIGPIPE);
  if (call.result == -EINTR && call.was_stopped) return kNeverRestart;
  return call.result == kRestartWithoutHandler || call.result == kRestartBlock ? -EINTR : call.result;
}

Thread* Library::caller_of(library_call& call) {
  return call.awaited == kInBackground ? nullptr : static_cast<ThreadCall&>(call).thread;
}

void Library::interrupt(library_call& call) {
  if (call.done || call.interrupted) return;
  auto& own = static_cast<ThreadCall&>(call);
  own.was_stopped |= own.thread->process->state == Process::State::kStopped;
  if (current.host->in_kernel) {
    has_stopped_a_caller_ |= own.was_stopped;
    return wake(*own.thread, Wake::kSignal);
  }
  enter([&](library_kernel& kernel) { kernel.interrupt(&call); });
  run();
}

void Library::close_in_background(KernelDescriptor& descriptor) {
  descriptor.file = nullptr;
  descriptor.number = __NR_close;
  descriptor.arguments[0] = descriptor.fd;
  descriptor.nonblocking = kNoDescriptor;
  descriptor.awaited = kInBackground;
  enter([&](library_kernel& kernel) { kernel.submit(&descriptor); });
  run();
}

void Library::print(std::string_view text) {
  link::journal(JournalRecord::Kind::kAppend, kKernelLogFile, this_host().kernel_log_bytes, text);
  this_host().kernel_log_bytes += text.size();
}

void Library::fail(std::string_view what, std::string_view detail, std::string_view backtrace) {
  Vector<char> text(arena());
  detail.remove_suffix(detail.ends_with('\n'));
  for (const std::string_view part : {what, detail, std::string_view("\n"), backtrace})
    text.append(part.data(), part.size());
  print({text.data(), text.size()});
  fail_host({text.data(), text.size()});
}

}  // namespace slowlight::runtime
