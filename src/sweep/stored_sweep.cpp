#include "sweep/stored_sweep.hpp"

#include "base/error.hpp"
#include "base/terminal.hpp"
#include "experiment/overrides.hpp"

namespace slowlight {

StoredSweep::StoredSweep(const Path& folder) : folder_(holds_sweep(folder) ? folder : folder / kPackedRuns) {
  if (holds_sweep(folder_)) runs_ = table_of_sweep(folder_);
  if (runs_.empty()) throw InputError("{} holds no sweep. Name the folder of one.", folder.string());
  for (const ListedRun& run : runs_) {
    const bool is_plain = !run.name.starts_with('.') && run.name.find('/') == std::string::npos;
    if (is_plain && is_regular_file(folder_ / run.name / "experiment.yaml")) continue;
    throw InputError(
        "{} lacks its run {}. Complete it with the command that made it, or take that run's rows out of {}.",
        folder.string(), run.name, kSweepTable);
  }
}

Combinations StoredSweep::combinations(const std::vector<std::string>& overrides) const {
  Combinations all{.overrides = overrides, .keys = keys_of_sweep(folder_), .count = runs_.size()};
  for (const std::string& each : overrides) {
    for (const std::string& key : all.keys) {
      if (!keys_overlap(each, key)) continue;
      throw InputError("--set {}: each run keeps `{}` as it was, since the sweep varied that.", each, key);
    }
  }
  for (const ListedRun& run : runs_)
    all.stored.push_back({run.name, run.values, overrides, folder_ / run.name / "experiment.yaml"});
  return all;
}

bool StoredSweep::compare_with(const Path& output) const {
  const std::vector<ListedRun> again = table_of_sweep(output);
  auto old_figures = figures_of_sweep(folder_), new_figures = figures_of_sweep(output);
  size_t same = 0, different = 0;
  for (size_t index = 0; index < runs_.size(); ++index) {
    const ListedRun &then = runs_[index], &now = again.at(index);
    if (then.status != "complete" || now.status != "complete") continue;
    ++(then.digest == now.digest ? same : different);
    if (then.digest != now.digest)
      print_text("{} differs: its digest was {}, and is now {}\n", now.name, then.digest, now.digest);
    // A digest leaves out what a model derives, such as the ideal times.
    for (const auto& [name, value] : old_figures[then.name]) {
      const auto today = new_figures[now.name].find(name);
      if (then.digest != now.digest || value.empty() || today == new_figures[now.name].end() ||
          today->second == value)
        continue;
      print_text("{} differs: its {} was {}, and is now {}\n", now.name, name, value,
                 today->second.empty() ? "unknown" : today->second);
      ++different;
      break;
    }
  }
  fmt::print("{} of {} runs have the digests that they had.\n", same, runs_.size());
  return different == 0;
}

}  // namespace slowlight
