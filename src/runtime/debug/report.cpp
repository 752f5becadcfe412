#include "runtime/debug/report.hpp"

#include "runtime/fs/node.hpp"
#include "runtime/link/link.hpp"
#include "runtime/sched/cores.hpp"

namespace slowlight::runtime::debug {
namespace {

constexpr size_t kTextBytesMax = 1024;

DebugEvent::Threads layout_of(Thread& thread) {
  const auto* link = reinterpret_cast<const char*>(static_cast<ListNode<SiblingsTag>*>(&thread));
  const auto from_link = [&](const void* part) { return static_cast<const char*>(part) - link; };
  return {reinterpret_cast<uint64_t>(&thread.process->threads), from_link(&thread.registers),
          from_link(&thread.resident), from_link(&thread.tid), from_link(thread.name)};
}

bool ask(const DebugEvent& event, std::string_view text) {
  struct {
    DebugEvent event;
    char text[kTextBytesMax];
  } message;
  message.event = event;
  message.event.changed = reinterpret_cast<uint64_t>(&has_changed_code);
  const size_t text_bytes = text.copy(message.text, kTextBytesMax);
  return !link::ask_debugger({reinterpret_cast<char*>(&message), sizeof(DebugEvent) + text_bytes}).empty();
}

}  // namespace

constinit bool has_changed_code = false;

[[gnu::cold, gnu::noinline]] bool report(DebugEvent::Kind kind, int number, std::string_view text) {
  Thread& thread = this_thread();
  const Process& process = *thread.process;
  const VirtualTime time = std::max(now(), time_reached(thread));
  const DebugEvent event{
      link::this_process(), kind,   process.pid, process.parent ? process.parent->pid : 0,
      thread.tid,           number, time,        reinterpret_cast<uint64_t>(&thread.registers),
      layout_of(thread)};
  thread.resident.save();
  const bool handled = ask(event, text);
  thread.resident.load();
  return handled;
}

bool report_of_kernel(DebugEvent::Kind kind, int number, uint64_t address, std::string_view text) {
  return ask(
      {.process = link::this_process(), .kind = kind, .number = number, .time = now(), .registers = address},
      text);
}

void report_started() {
  char path[kTextBytesMax];
  report(DebugEvent::Kind::kStarted, 0, current.process->files->program->path(path));
}

}  // namespace slowlight::runtime::debug
