// `slowlight worker`.
#include "base/build.hpp"
#include "base/huge_heap.hpp"
#include "cli/command.hpp"
#include "cli/options.hpp"
#include "cluster/worker/worker_process.hpp"

namespace slowlight::worker_command {
namespace {

Action define(CLI::App& parser) {
  auto options = std::make_shared<WorkerOptions>();
  parser.option_defaults()->take_last();  // a line of the machines file overrules the launcher
  parser.add_option("--join", options->join, "Where the coordinator listens")
      ->required()
      ->type_name("ADDR:PORT");
  parser.add_option("--or-join", options->or_join, "Where its standby listens, in case that has taken over")
      ->type_name("ADDR:PORT");
  parser
      .add_option("--listen", options->listen,
                  "Where other workers connect (a free port, on the address that faces the coordinator)")
      ->type_name("ADDR:PORT");
  parser
      .add_option("--advertise", options->advertise,
                  "The name, or NAME:PORT, by which they reach this machine")
      ->type_name("NAME");
  parser
      .add_option("--state", options->state,
                  "For checkpoints and copies of the results (/var/tmp/slowlight-UID)")
      ->type_name("DIR");
  add_threads_option(parser, options->threads);
  add_token_option(parser, options->token_file);
  add_wall_option(parser, "--join-timeout", options->join_timeout, 1s,
                  "How long to keep trying without a coordinator (600s)");
  parser.add_flag("--fail-after-notice", options->fails_after_notice,
                  "Exit with 1 after handing on its work at SIGTERM, so that it is replaced");
  parser.add_flag("--launched", options->launched)->group("");
  parser.add_option("--name", options->name)->group("");
  parser.add_option("--family", options->family)->group("");
  parser.add_option("--shipped", options->shipped)->group("");
  parser.add_option_function<uint64_t>("--build", inherit_build_hash)->group("");
  return [options] {
    const std::jthread collapser = keep_heap_in_huge_pages();
    return run_worker(*options) ? kExitComplete : kExitFailed;
  };
}

const Subcommand command({.name = "worker",
                          .summary = "Lend this machine to a coordinator that was started with --listen",
                          .examples = "SLOWLIGHT_TOKEN=... slowlight worker --join head:7000\n"
                                      "slowlight worker --join head:7000 --token-file token --listen "
                                      "0.0.0.0:7001 --state /scratch/slowlight",
                          .define = define});

}  // namespace
}  // namespace slowlight::worker_command
