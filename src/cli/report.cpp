#include "report/report.hpp"
#include "base/terminal.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>

#include <map>
#include <memory>
#include <set>

#include "cli/command.hpp"
#include "files/secrets.hpp"
#include "report/figure_files.hpp"
#include "sweep/listing.hpp"

namespace slowlight::report_command {
namespace {

struct Arguments {
  std::vector<std::string> folders;
  std::string output = "report.html";
  std::optional<Path> figures;
  std::optional<int64_t> flow;
};

std::vector<MissingRun> missing_runs(const std::vector<std::string>& folders) {
  std::vector<MissingRun> missing;
  std::set<Path> seen;
  for (const Path folder : folders) {
    if (!was_made_by_sweep(folder) || !seen.insert(canonical(folder)).second) continue;
    for (const auto& [name, status, reason, digest, values] : table_of_sweep(folder)) {
      if (!exists(folder / name / "summary.json"))
        missing.push_back(
            {folder / name, status == "complete" ? "removed" : status, status == "aborted" ? reason : ""});
    }
  }
  return missing;
}

// A sweep stands for the runs of its table, in that order. Its folder may also hold those of earlier sweeps.
std::vector<Path> listed_runs(const std::vector<std::string>& folders) {
  std::vector<Path> all;
  for (const Path folder : folders) {
    if (!was_made_by_sweep(folder)) {
      all.push_back(folder);
      continue;
    }
    const size_t before = all.size();
    for (const std::string& name : runs_of_sweep(folder)) {
      if (exists(folder / name / "summary.json")) all.push_back(folder / name);
    }
    if (all.size() == before)
      throw InputError("{} holds no run that its {} lists. Complete the sweep, or name the folders of runs.",
                       folder.string(), kSweepTable);
  }
  return all;
}

// Gives each run its row in the table beside it, if it has one. Returns the keys that those sweeps vary.
template <class Run>
std::set<std::string> take_rows(std::vector<Run>& runs) {
  std::map<Path, std::map<std::string, Run*>> places;
  for (Run& run : runs) {
    const Path own = (fs::absolute(run.folder) / "").lexically_normal().parent_path();
    places[fs::proximate(own.parent_path())][own.filename()] = &run;
  }
  std::set<std::string> varied;
  for (const auto& [folder, by_name] : places) {
    if (!was_made_by_sweep(folder)) continue;
    const std::vector<std::string> keys = keys_of_sweep(folder);
    for (const ListedRun& listed : keys.empty() ? std::vector<ListedRun>() : table_of_sweep(folder)) {
      if (!by_name.contains(listed.name)) continue;
      by_name.at(listed.name)->take_row(folder, keys, listed.values);
      varied.insert(keys.begin(), keys.end());
    }
  }
  return varied;
}

// What is written there holds the runs' settings, so from now on files are no more open than those.
void keep_private(const std::vector<ReportedRun>& runs, const Path& folder) {
  mode_t mode = 0644;
  for (const ReportedRun& run : runs)
    mode &= mode_for_copy(canonical(run.folder / "experiment.yaml"), folder);
  const mode_t searchable = (mode & 0444) >> 2;
  if (mode != 0644) umask(umask(0) | (ACCESSPERMS & ~(mode | searchable)));
}

// Only a regular file is replaced. A link stays, and a device or a pipe is written to.
void write_page(const Path& path, ByteView page) {
  if (is_regular_file(path)) return replace_file(canonical(path), page);
  if (!exists(symlink_status(path))) return replace_file(path, page);
  Fd file = open_file(path, O_WRONLY | O_CREAT);
  write_all(file, page, path);
  close_written(std::move(file), path);
}

Action define(CLI::App& parser) {
  auto arguments = std::make_shared<Arguments>();
  parser.add_option("DIR", arguments->folders, "Output folders of runs or sweeps")->required();
  parser.add_option("-o,--output", arguments->output, "The page to write (report.html)")->type_name("FILE");
  parser.add_option("--figures", arguments->figures, "Also write every figure there, as SVG and CSV")
      ->type_name("DIR");
  parser.add_option("--flow", arguments->flow, "The flow whose story is drawn (each run's slowest)")
      ->type_name("N");
  return [arguments] {
    const auto& [folders, output, figures, flow] = *arguments;
    std::vector<MissingRun> damaged;
    std::vector<ReportedRun> runs = read_runs(listed_runs(folders), flow, damaged);
    std::vector<MissingRun> missing = missing_runs(folders);
    for (const MissingRun& run : damaged) {
      print_remark("{} is damaged: {}\n", run.folder.string(), run.reason);
      missing.push_back(run);
    }
    const std::set<std::string> varied = take_rows(runs);
    take_rows(missing);
    const bool has_damage = set_damaged_apart(runs, missing) || !damaged.empty();
    keep_private(runs,
                 (fs::is_regular_file(output) ? fs::canonical(output) : fs::absolute(output)).parent_path());
    if (figures) {
      Path existing = fs::absolute(*figures);
      while (!exists(existing)) existing = existing.parent_path();
      if (!is_directory(existing))
        throw InputError("--figures: {} is a file. Name a folder.", existing.string());
      check_figures_folder(*figures);
      keep_private(runs, existing);
    }
    const nlohmann::json data = report_data(std::move(runs), missing, varied);
    write_page(output, render_report(data));
    print_text("The report is in {}\n", output);
    if (figures) {
      const auto [count, kept] = write_figures(data, *figures);
      print_text("Its {} figures are in {}\n", count, figures->string());
      for (const Path& file : kept)
        print_remark("{} is of an earlier report. It stays, since it was changed.\n", file.string());
    }
    return has_damage ? kExitFailed : kExitComplete;
  };
}

const Subcommand command(
    {.name = "report",
     .summary = "Draw a run's results, or compare several, in one HTML file",
     .examples = "slowlight report out\nslowlight report dctcp-out my-out -o comparison.html\n"
                 "slowlight report loads --figures figures",
     .define = define});

}  // namespace
}  // namespace slowlight::report_command
