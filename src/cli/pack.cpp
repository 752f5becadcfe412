// `slowlight pack`.
#include "sweep/pack.hpp"
#include "base/terminal.hpp"

#include <fmt/core.h>

#include "base/shell_word.hpp"
#include "cli/command.hpp"

namespace slowlight::pack_command {
namespace {

struct Arguments {
  Path sweep, output = "artifact";
};

Action define(CLI::App& parser) {
  auto arguments = std::make_shared<Arguments>();
  parser.add_option("DIR", arguments->sweep, "The folder of a complete sweep")->required();
  parser.add_option("-o,--output", arguments->output, "The new folder to write (artifact)")->type_name("DIR");
  return [arguments] {
    pack_sweep(arguments->sweep, arguments->output);
    print_text("Packed. To run it again and compare its digests:\n  slowlight sweep {}\n",
               shell_word(arguments->output));
    return kExitComplete;
  };
}

const Subcommand command(
    {.name = "pack",
     .summary = "Make a small copy of a sweep, without your paths, that others can run again",
     .examples = "slowlight pack loads -o artifact",
     .define = define});

}  // namespace
}  // namespace slowlight::pack_command
