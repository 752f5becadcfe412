// Parses the command line, runs one command, and turns errors into exit statuses.
#include <fmt/core.h>

#include <algorithm>
#include <csignal>
#include <map>
#include <string_view>

#include "base/error.hpp"
#include "base/terminal.hpp"
#include "cli/command.hpp"
#include "cluster/protocol/executor.hpp"

namespace slowlight {
namespace {

constexpr const char* kDescription =
    "Slowlight runs unmodified Linux programs on a large emulated network, in virtual time.";
constexpr const char* kFooter =
    "Start with:\n"
    "  slowlight run examples/first.yaml\n\n"
    "`slowlight COMMAND --help` gives a command's options, with examples.\n"
    "Exit status: 0 complete, 1 aborted or failed, 2 bad input.";

std::string indented(const std::string& lines) {
  return "  " + CLI::detail::find_and_replace(CLI::detail::trim_copy(lines), "\n", "\n  ");
}

int dispatch(int argc, char** argv) {
  CLI::App parser(kDescription, "slowlight");
  parser.set_version_flag("--version", "slowlight " SLOWLIGHT_VERSION);
  parser.require_subcommand(0, 1);
  parser.get_formatter()->column_width(34);

  auto commands = Subcommand::all();
  std::ranges::sort(commands, {}, [](const SubcommandSpec& spec) { return std::string_view(spec.name); });
  std::map<const CLI::App*, Action> actions;
  for (const SubcommandSpec& spec : commands) {
    CLI::App* command = parser.add_subcommand(spec.name, spec.summary);
    command->footer("Examples:\n" + indented(spec.examples));
    actions[command] = spec.define(*command);
  }
  parser.footer(kFooter);

  try {
    parser.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return parser.exit(error) == 0 ? kExitComplete : kExitBadInput;
  }
  if (parser.get_subcommands().empty()) {
    fmt::print(stderr, "{}", parser.help());
    return kExitBadInput;
  }
  return actions.at(parser.get_subcommands().front())();
}

// Output that is still buffered at exit would be lost in silence. A reader that has left, or never was, wants
// none.
int once_printed(int status) {
  if (std::fflush(stdout) != 0 && errno != EPIPE && errno != EBADF) or_throw(-1, "write to standard output");
  return status;
}

}  // namespace
}  // namespace slowlight

int main(int argc, char** argv) {
  // A closed connection or a file size limit is an error to handle where it happens.
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);
  try {
    return slowlight::once_printed(slowlight::dispatch(argc, argv));
  } catch (const std::exception& error) {
    slowlight::print_remark("slowlight: {}\n", slowlight::describe(std::current_exception()));
    const bool is_unfit =
        dynamic_cast<const slowlight::InputError*>(&error) || slowlight::is_lack_of_threads(error);
    return is_unfit ? slowlight::kExitBadInput : slowlight::kExitFailed;
  }
}
