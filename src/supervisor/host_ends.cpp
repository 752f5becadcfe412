// The part of Host that judges how its programs end.
#include <sys/wait.h>

#include <algorithm>

#include "supervisor/backtrace.hpp"
#include "supervisor/host.hpp"
#include "supervisor/process/ends.hpp"
#include "supervisor/process/machine.hpp"
#include "supervisor/process/raw.hpp"
#include "supervisor/watchdog.hpp"

namespace slowlight::supervisor {

bool Host::take_last_journal(contract::Trial trial, ByteView journal) {
  on_trial_ = trial == contract::Trial::kRunning;
  if (trial == contract::Trial::kNone) held_journal_.clear();
  held_journal_ += journal;
  return on_trial_ || take_journal(std::exchange(held_journal_, {}));
}

void Host::judge(contract::Pause pause, ByteView message) {
  const auto ending = from_bytes<contract::ProgramEnd>(message.substr(0, sizeof(contract::ProgramEnd)));
  const std::string_view lines = message.substr(sizeof ending, 4000);
  const std::string_view text = lines.substr(0, lines.find('\n'));  // a kernel adds its own backtrace
  if (pause == contract::Pause::kExhausted)
    throw_exhausted(fmt::format("{} for h{}", text, id_), ending.status);

  std::string reason;
  if (pause == contract::Pause::kFailed && watch.fired) {
    reason = spinning(id_, context_.experiment) + (text.empty() ? "" : fmt::format(". {}", text));
  } else if (pause == contract::Pause::kFailed) {
    reason = fmt::format("h{}: {}", id_, text);
  } else {
    const std::vector<Launch> programs = launch_for(context_.experiment, id_);
    if (pause != contract::Pause::kProgramEnded || ending.program >= programs.size())
      throw DecodeError("no such program");
    const ExpectedEnd& expected = programs[ending.program].expect;
    const int status = ending.status;
    const bool is_cut_off = status == contract::ProgramEnd::kCutOff;
    if (end_ != kNever && !is_crash(status) && !is_cut_off) return;
    if (WIFSIGNALED(status) ? expected.allows_signal(WTERMSIG(status))
                            : expected.allows_exit(WEXITSTATUS(status)))
      return;
    const std::string& program = programs[ending.program].argv[0];
    const std::string who = text.empty() ? program : fmt::format("{}, which {} started,", text, program);
    reason = is_cut_off ? fmt::format(
                              "h{}: {} did not finish its handler of the SIGTERM that ends the run, so its "
                              "output may lack its end. If it is whole, give the program `expect: SIGKILL`",
                              id_, who)
                        : fmt::format("h{}: {} {}{}", id_, who, describe_end(status),
                                      end_ != kNever ? " after the SIGTERM that ends the run" : "");
  }
  // As if it had been cut off before its trial. Not by the watchdog: results would follow the machine's
  // speed.
  if (on_trial_ && !(pause == contract::Pause::kFailed && watch.fired)) {
    output_.add(Refusal{Refusal::Kind::kCall, start_, fmt::format("a program{}", contract::kOutlasting)});
    return abandon();
  }
  std::string frames(lines.substr(std::min(text.size() + 1, lines.size())));
  for (const auto& [slot, pid] : processes()) {
    if (slot == ending.process && ending.has_registers) frames = backtrace(pid, ending, id_, context_);
  }
  const bool has_crashed =
      pause == contract::Pause::kFailed ? ending.has_registers && !watch.fired : WIFSIGNALED(ending.status);
  fail(has_crashed ? Fault::kCrash : Fault::kOther, std::move(reason), std::move(frames));
}

}  // namespace slowlight::supervisor
