#include "supervisor/host_ends.hpp"

#include <sys/wait.h>

#include <algorithm>

#include "contract/waits.hpp"
#include "supervisor/process/ends.hpp"
#include "supervisor/process/machine.hpp"
#include "supervisor/process/raw.hpp"
#include "supervisor/watchdog.hpp"

namespace slowlight::supervisor {

std::optional<BadEnd> judge_end(const Experiment& experiment, HostId host, contract::Pause pause,
                                ByteView message, EndCircumstances circumstances) {
  const auto ending = from_bytes<contract::ProgramEnd>(message.substr(0, sizeof(contract::ProgramEnd)));
  const std::string_view lines = message.substr(sizeof ending, 4000);
  const std::string_view text = lines.substr(0, lines.find('\n'));  // a kernel adds its own backtrace
  if (pause == contract::Pause::kExhausted)
    throw_exhausted(fmt::format("{} for h{}", text, host), ending.status);

  std::string reason;
  if (pause == contract::Pause::kFailed && circumstances.is_overdue) {
    reason = spinning(host, experiment) + (text.empty() ? "" : fmt::format(". {}", text));
  } else if (pause == contract::Pause::kFailed) {
    reason = fmt::format("h{}: {}", host, text);
  } else {
    const std::vector<Launch> programs = launch_for(experiment, host);
    if (pause != contract::Pause::kProgramEnded || ending.program >= programs.size())
      throw DecodeError("no such program");
    const ExpectedEnd& expected = programs[ending.program].expect;
    const int status = ending.status;
    const bool is_cut_off = status == contract::ProgramEnd::kCutOff;
    if (circumstances.is_after_end && !is_crash(status) && !is_cut_off) return std::nullopt;
    if (WIFSIGNALED(status) ? expected.allows_signal(WTERMSIG(status))
                            : expected.allows_exit(WEXITSTATUS(status)))
      return std::nullopt;
    const std::string& program = programs[ending.program].argv[0];
    const std::string who = text.empty() ? program : fmt::format("{}, which {} started,", text, program);
    reason = is_cut_off
                 ? fmt::format(
                       "h{}: {} was still working when it met the bound on work or time after the SIGTERM "
                       "that ends "
                       "the run, so its output may lack its end. Make it exit at that signal, or give it "
                       "`expect: SIGKILL`",
                       host, who)
                 : fmt::format("h{}: {} {}{}", host, who, describe_end(status),
                               circumstances.is_after_end ? " after the SIGTERM that ends the run" : "");
    if (ending.ignores_starts) reason += fmt::format(". It {}", contract::kIgnoredStartsComplaint);
  }
  return BadEnd{ending, std::move(reason),
                std::string(lines.substr(std::min(text.size() + 1, lines.size())))};
}

}  // namespace slowlight::supervisor
