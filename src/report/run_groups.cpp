#include "report/run_groups.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <map>
#include <set>

#include "base/error.hpp"

namespace slowlight {
namespace {

// Runs that differ in nothing but their seed.
struct Pool {
  Identity identity;                        // with all that any of them read
  std::map<uint64_t, std::string> digests;  // by seed; empty unless the run is complete
  RunSettings settings;                     // the first's
  Path folder;                              // likewise
  std::optional<Path> sweep;                // likewise
  RunSettings row;                          // likewise
  bool is_aborted;                          // it is then one run

  // The same seed twice is one sample, not two. Unless its results are the same, such a run stands apart.
  bool takes(const Pool& run) const {
    const auto& [seed, digest] = *run.digests.begin();
    const bool is_same = !digests.contains(seed) || (!digest.empty() && digests.at(seed) == digest);
    return !is_aborted && !run.is_aborted && identity.has_settings_of(run.identity) &&
           !identity.first_conflict(run.identity) && is_same && (sweep != run.sweep || row == run.row) &&
           settings.at("variant") == run.settings.at("variant") &&
           settings.at("scenario") == run.settings.at("scenario") &&
           settings.at(kStatusKey) == run.settings.at(kStatusKey);
  }

  void add(const Pool& run) {
    identity.read.insert(run.identity.read.begin(), run.identity.read.end());
    digests.insert(*run.digests.begin());
  }
};

std::string name_of(const Path& folder) { return canonical(folder).filename().string(); }

std::vector<std::string> files_that_differ(const ReportedRun& a, const ReportedRun& b) {
  std::vector<std::string> files;
  for (const auto& [file, version] : a.versions) {
    if (b.versions.contains(file) && b.versions.at(file) != version) files.push_back(file);
  }
  return files;
}

// Where the written settings are the same, what was read differs, or the run was made twice. Such pools go by
// their folders' names, or by their paths if the names are the same too. Between two sweeps, a file's version
// tells more.
std::vector<RunSettings> settings_that_tell(const std::vector<Pool>& pools,
                                            const std::vector<RunGroup>& groups) {
  const auto written = [](RunSettings settings) {
    std::erase_if(settings, [](const auto& entry) { return entry.first.starts_with("program_hashes."); });
    return settings;
  };
  const auto first_run = [&](const Pool& pool) -> auto& { return groups[&pool - pools.data()].runs.front(); };
  std::vector<RunSettings> all, each_written;
  for (const Pool& pool : pools) each_written.push_back(written(pool.settings));
  for (const Pool& pool : pools) {
    RunSettings& settings = all.emplace_back(pool.settings);
    for (const Pool& other : pools) {
      if (pool.is_aborted || other.is_aborted) continue;
      if (&other == &pool || each_written[&other - pools.data()] != each_written[all.size() - 1]) continue;
      const bool are_of_two_sweeps = pool.sweep && other.sweep && pool.sweep != other.sweep;
      const std::vector<std::string> edited = files_that_differ(first_run(pool), first_run(other));
      if (!are_of_two_sweeps || edited.empty()) {
        if (name_of(other.folder) == name_of(pool.folder)) settings[kRunKey] = pool.folder;
        settings.emplace(kRunKey, name_of(pool.folder));
      }
      if (other.identity.settings != pool.identity.settings) {
        settings["inputs"] = edited.empty()
                                 ? "the files that the settings of " + name_of(pool.folder) + " name"
                                 : fmt::format("{} as in {}", fmt::join(edited, ", "), name_of(pool.folder));
      } else if (const auto file = pool.identity.first_conflict(other.identity)) {
        settings["inputs"] = fmt::format("{} as in {}", *file, name_of(pool.folder));
      }
    }
  }
  return all;
}

void check_one_completion_rule(const std::vector<RunGroup>& groups) {
  std::map<std::string, std::string> examples;  // by rule
  for (const RunGroup& group : groups) {
    const ReportedRun& run = group.runs.front();
    if (!run.is_aborted() && !run.summary.at("flows").is_null())
      examples.emplace(run.summary["flows"].at("completion"), run.folder);
  }
  if (examples.size() < 2) return;
  throw InputError(
      "{} times flows at the receiver and {} at the sender, so their figures cannot be compared.\n"
      "Report them apart, or run both with the same traffic.completion.",
      examples["receiver"], examples["sender"]);
}

Path source_of(const ReportedRun& run) { return run.sweep.value_or(run.folder); }

// Where groups read a file differently, each version goes by the first sweep or run that has it: by the
// shortest name of that which no other version has.
void name_versions(const std::vector<RunGroup>& groups, std::vector<GroupSettings>& all) {
  std::map<std::string, std::map<std::string, std::string>> places;  // by file and hash
  for (const RunGroup& group : groups) {
    for (const ReportedRun& run : group.runs) {
      for (const auto& [file, hash] : run.versions) {
        auto& known = places[file];
        if (known.contains(hash)) continue;
        std::string place;
        for (const std::string& name :
             {run.folder.string(), source_of(run).string(), name_of(source_of(run))}) {
          if (std::ranges::none_of(known, [&](const auto& entry) { return entry.second == name; }))
            place = name;
        }
        known.emplace(hash, place);
      }
    }
  }
  for (size_t group = 0; group < groups.size(); ++group) {
    for (const ReportedRun& run : groups[group].runs) {
      for (const auto& [file, hash] : run.versions) {
        if (places[file].size() > 1)
          all[group].settings[version_key(file)] = fmt::format("{} as in {}", file, places[file][hash]);
      }
    }
  }
}

void label(std::vector<RunGroup>& groups, const std::vector<RunSettings>& settings,
           const std::set<std::string>& varied) {
  std::vector<GroupSettings> all;
  for (size_t i = 0; i < groups.size(); ++i) {
    const ReportedRun& run = groups[i].runs.front();
    all.push_back({settings[i], run.pieces, source_of(run)});
  }
  name_versions(groups, all);
  for (size_t i = 0; i < groups.size(); ++i) {  // a group that sweeps share counts in each
    std::set<Path> sweeps;
    for (const auto* runs : {&groups[i].runs, &groups[i].repeats}) {
      for (const ReportedRun& run : *runs) {
        if (run.sweep && *run.sweep != all[i].source) sweeps.insert(*run.sweep);
      }
    }
    for (const Path& sweep : sweeps) all.push_back({all[i].settings, all[i].pieces, sweep});
  }
  const auto labels = labels_of(std::move(all), varied);
  for (size_t i = 0; i < groups.size(); ++i) {
    groups[i].label = labels[i];
    groups[i].settings = settings[i];
    const ReportedRun& run = groups[i].runs.front();
    if (run.is_aborted()) {
      std::erase_if(groups[i].label,
                    [](const LabelPart& part) { return part.key == kStatusKey || part.key == kRunKey; });
      groups[i].label.push_back(
          {kStatusKey, fmt::format("{} ({})", name_of(run.folder), run.summary.value("status", ""))});
    } else if (run.is_partial() && std::ranges::count(labels[i], kStatusKey, &LabelPart::key) == 0) {
      groups[i].label.push_back({kStatusKey, "partial"});
    }
  }
}

}  // namespace

std::vector<RunGroup> group_runs(std::vector<ReportedRun> runs, const std::set<std::string>& varied) {
  std::vector<RunGroup> groups;
  std::vector<Pool> pools;
  std::stable_partition(runs.begin(), runs.end(), std::not_fn(&ReportedRun::is_aborted));
  for (ReportedRun& run : runs) {
    const bool is_complete = !run.is_partial() && !run.is_aborted();
    const Pool own{run.identity,    {{run.identity.seed, is_complete ? run.summary.value("digest", "") : ""}},
                   run.settings,    run.folder,
                   run.sweep,       run.row,
                   run.is_aborted()};
    const auto pool = std::ranges::find_if(pools, [&](const Pool& each) { return each.takes(own); });
    if (pool == pools.end()) {
      groups.emplace_back().runs.push_back(std::move(run));
      pools.push_back(own);
    } else {
      RunGroup& group = groups[pool - pools.begin()];
      (pool->digests.contains(run.identity.seed) ? group.repeats : group.runs).push_back(std::move(run));
      pool->add(own);
    }
  }
  check_one_completion_rule(groups);
  label(groups, settings_that_tell(pools, groups), varied);
  return groups;
}

}  // namespace slowlight
