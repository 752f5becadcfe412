#include "replay/call_log.hpp"

#include <fmt/core.h>

#include <cstring>

#include "replay/call_format.hpp"

namespace slowlight::replay {

std::string format_instant(VirtualTime time) {
  return fmt::format("{}.{:09}", to_ns(time) / 1'000'000'000, to_ns(time) % 1'000'000'000);
}

void CallLog::add(const Report& report) {
  using Kind = contract::DebugEvent::Kind;
  print_arrivals(report.time);
  if (report.kind == Kind::kTrap || report.kind >= Kind::kHideBreakpoints) return;
  if (report.kind == Kind::kReturn) return print_return(report);
  begin_line(report);
  if (report.kind == Kind::kCall) {
    const Call& call = calls_[report.tid] = {report.text, report.time,
                                             report.from.load<contract::Registers>(report.registers)};
    fmt::print(out_, "{}({})", call.name, format_arguments(call.name, call.registers.arguments, report.from));
    open_line_ = report.tid;
  } else if (report.kind == Kind::kStarted) {
    calls_.erase(report.tid);
    fmt::print(out_, "+++ started {} +++\n", report.text);
  } else {
    const char* name = sigabbrev_np(report.number);
    fmt::print(out_, "--- SIG{}{} ---\n", name != nullptr ? name : std::to_string(report.number),
               report.kind == Kind::kFatalSignal ? ", which kills it" : "");
  }
}

void CallLog::break_line() {
  if (!open_line_) return;
  const bool returns = !calls_[*open_line_].name.starts_with("exit");
  fmt::print(out_, "{}\n", returns ? " <unfinished ...>" : " = ?");
  open_line_.reset();
}

void CallLog::begin_line(const Report& report) {
  break_line();
  fmt::print(out_, "{} [{}{}] ", format_instant(report.time), report.pid,
             report.tid != report.pid ? fmt::format(".{}", report.tid) : "");
}

void CallLog::print_return(const Report& report) {
  const auto found = calls_.find(report.tid);
  if (found == calls_.end()) return;  // rdtsc
  const Call& call = found->second;
  if (open_line_ != report.tid) {
    begin_line(report);
    fmt::print(out_, "<... {} resumed>", call.name);
  }
  const auto result = static_cast<int64_t>(report.from.load<contract::Registers>(report.registers).rax);
  fmt::print(out_, " = {} <{}>\n", format_result(call.name, call.registers.arguments, result, report.from),
             format_instant(kTimeZero + (report.time - call.start)));
  open_line_.reset();
  calls_.erase(found);
}

void CallLog::print_arrivals(VirtualTime until) {
  for (; !arrivals_.empty() && arrivals_.front().time <= until; arrivals_ = arrivals_.subspan(1)) {
    const supervisor::Delivery& packet = arrivals_.front();
    break_line();
    fmt::print(out_, "{} <<< {}\n", format_instant(packet.time),
               packet.body.head == nullptr
                   ? fmt::format("pause frame for priorities {:#010b}", packet.tos)
                   : fmt::format("packet {} of h{}, {} bytes, TOS {:#x}", packet.sequence,
                                 host_of(packet.source), packet.bytes, packet.tos));
  }
}

}  // namespace slowlight::replay
