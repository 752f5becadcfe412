#include "earlier/verify.hpp"
#include "base/terminal.hpp"

#include <fmt/core.h>

#include <memory>

#include "base/error.hpp"
#include "cli/command.hpp"
#include "report/audit.hpp"
#include "sweep/listing.hpp"
#include "sweep/table.hpp"

namespace slowlight::verify_command {
namespace {

std::vector<verify::Finding> findings_of(const Path& folder) {
  return earlier::verify_any_folder(folder, plan_of(recorded_experiment(folder)));
}

int print_findings(const Path& folder) {
  int status = kExitComplete;
  for (const verify::Finding& finding : findings_of(folder)) {
    print_text("{:<41}{}: {}\n", finding.promise, name_of(finding.verdict), finding.detail);
    if (finding.fails()) status = kExitFailed;
  }
  return status;
}

// Only what is wrong is spelled out.
int check_sweep(const Path& folder) {
  const std::vector<std::string> runs = runs_of_sweep(folder);
  size_t sound = 0;
  for (const std::string& run : runs) {
    std::string faults;
    try {
      if (read_summary(folder / run).value("status", "") != "complete") throw Error("it is not complete");
      for (const verify::Finding& finding : findings_of(folder / run)) {
        if (finding.fails())
          faults +=
              fmt::format("{}: {}: {}: {}\n", run, finding.promise, name_of(finding.verdict), finding.detail);
      }
    } catch (const Error& error) {
      faults = fmt::format("{}: {}\n", run, error.what());
    }
    sound += faults.empty();
    print_text("{}", faults);
  }
  fmt::print("{} of {} runs are complete and break no promise\n", sound, runs.size());
  if (sound < runs.size() || sound == 0) return kExitFailed;
  const std::vector<std::string> wrong = wrong_tables(folder);
  for (const std::string& table : wrong)
    print_text("{} is not what the runs give. Run the sweep again to write it afresh.\n", table);
  return wrong.empty() ? kExitComplete : kExitFailed;
}

Action define(CLI::App& parser) {
  auto folder = std::make_shared<std::string>();
  parser.add_option("DIR", *folder, "The output folder of a run that has ended, or of a sweep")->required();
  return [folder] { return (holds_sweep(*folder) ? check_sweep : print_findings)(*folder); };
}

const Subcommand command({.name = "verify",
                          .summary = "Check the five promises and the summary against a run's records",
                          .examples = "slowlight verify out",
                          .define = define});

}  // namespace
}  // namespace slowlight::verify_command
