#include "replay/replay.hpp"

#include <memory>

#include "base/error.hpp"
#include "cli/command.hpp"
#include "cli/options.hpp"
#include "experiment/units.hpp"

namespace slowlight::replay_command {
namespace {

VirtualTime parse_until(const std::string& text) {
  const std::optional<Duration> time = parse_duration(text);
  if (!time) throw InputError("--until {} is no time. Give a number and a unit, such as 37ms.", text);
  return kTimeZero + *time;
}

Action define(CLI::App& parser) {
  auto options = std::make_shared<replay::Options>();
  parser.add_option("DIR", options->run, "The run's output folder")->required();
  CLI::Option* host = parser.add_option("--host", options->host, "The host's number")->type_name("N");
  const auto set_until = [options](const std::string& text) { options->until = parse_until(text); };
  parser.add_option_function<std::string>("--until", set_until, "Stop at this virtual time")
      ->type_name("TIME");
  CLI::Option* strace = parser.add_flag("--strace", options->strace,
                                        "Log each system call, signal and arrival to standard error");
  CLI::Option* gdb = parser.add_flag("--gdb", options->gdb,
                                     "Debug the host's own RDMA transport, or else its first program");
  CLI::Option* pid =
      parser.add_option("--pid", options->pid, "Debug this process instead, as --strace numbers it")
          ->needs(gdb)
          ->type_name("N");
  CLI::Option* program =
      parser.add_option("--program", options->program, "Run this rebuilt program in place of the original")
          ->type_name("FILE");
  CLI::Option* own_switch =
      parser
          .add_option("--switch", options->switch_name, "Debug your code in this switch, in place of a host")
          ->needs(gdb)
          ->excludes(host, strace, pid, program)
          ->type_name("NAME");
  parser
      .add_option("-o,--output", options->output,
                  "For the recording and the host's files (default: DIR/replay)")
      ->type_name("DIR");
  add_placement_options(parser, options->placement);
  return [=] {
    if (!*host && !*own_switch) throw InputError("--host is required, or --switch.");
    return (*host ? replay::replay_host : replay::replay_switch)(*options) ? kExitComplete : kExitFailed;
  };
}

const Subcommand command({.name = "replay",
                          .summary = "Run one host of an earlier run again, alone, to debug it",
                          .examples = "slowlight replay out --host 17 --until 37ms --strace\n"
                                      "slowlight replay out --host 17 --gdb\n"
                                      "slowlight replay out --switch tor0 --gdb\n"
                                      "slowlight replay out --host 17 --program ./my-transport",
                          .define = define});

}  // namespace
}  // namespace slowlight::replay_command
