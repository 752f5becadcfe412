#include "cluster/store/lost_run.hpp"

#include <fmt/chrono.h>

#include <algorithm>

#include "base/file.hpp"
#include "cluster/store/second_copy.hpp"
#include "cluster/store/stored.hpp"

namespace slowlight {
namespace {

using Disks = std::span<ReadableDisk* const>;

bool have_one_name(const Path& a, const Path& b) { return a.filename() == b.filename(); }

std::vector<Tenancy> tenancies_in(ReadableDisk& state, const RunFolder& folder) {
  std::vector<Tenancy> all;
  for (const std::string& name : state.list(folder.places())) {
    if (NewFile::is_unfinished(name)) continue;
    if (auto tenancy = load_record<Tenancy>(state, fmt::format("{}/{}", folder.places(), name)))
      all.push_back(std::move(*tenancy));
  }
  return all;
}

// A file for each, so that no crash can leave a folder with less than it had.
void add_tenancy(Disk& state, const RunFolder& folder, const Tenancy& tenancy) {
  const Bytes record = seal(encode(tenancy));
  const std::string name = fmt::format("{}/{:016x}", folder.places(), checksum(record));
  if (state.read_or_none(name) == record) return;
  make_durable_folder(state, folder.places());
  mend_file(state, name, record);
}

bool is_namesake(ReadableDisk& state, const RunFolder& folder, const std::string& path) {
  const std::vector<Tenancy> all = tenancies_in(state, folder);
  if (std::ranges::any_of(all, [&](const Tenancy& each) { return have_one_name(each.path, path); }))
    return true;
  const auto record = all.empty() ? load_record<RunRecord>(state, folder.record()) : std::nullopt;
  return record && have_one_name(record->output, path);
}

History all_attempts(Disks workers, const RunRecord& run) {
  History history{run};
  for (ReadableDisk* disk : workers) {
    for (const RunFolder::Listed& file : RunFolder(run.id).manifest_files(*disk)) {
      for (ManifestCopy& copy : load_kept_manifests(*disk, file))
        history.epochs.push_back(std::move(copy.manifest));
    }
  }
  return history;
}

// All that the disks say about runs and paths.
struct Register {
  explicit Register(Disks workers) {
    for (ReadableDisk* disk : workers) {
      for (const RunId id : RunFolder::list(*disk)) {
        for (const Tenancy& tenancy : tenancies_in(*disk, RunFolder(id))) add(tenancy);
        if (records.contains(id)) continue;
        auto record = load_record<RunRecord>(*disk, RunFolder(id).record());
        if (!record || record->id != id) continue;
        add({id, record->output, record->launch_ns});
        records[id] = std::move(*record);
      }
    }
  }

  void add(const Tenancy& tenancy) {
    paths[tenancy.run].insert(tenancy.path);
    Tenancy& known = latest.try_emplace(tenancy.path, tenancy).first->second;
    if (tenancy.since_ns > known.since_ns) known = tenancy;
  }

  std::map<RunId, RunRecord> records;
  std::map<RunId, std::set<std::string>> paths;
  std::map<std::string, Tenancy> latest;  // by path
};

}  // namespace

void note_tenancy(Disk& state, const Tenancy& tenancy) {
  add_tenancy(state, RunFolder(tenancy.run), tenancy);
  for (const RunId other : RunFolder::list(state)) {
    try {
      if (other != tenancy.run && is_namesake(state, RunFolder(other), tenancy.path))
        add_tenancy(state, RunFolder(other), tenancy);
    } catch (const Error&) {  // It is another user's, or is being removed.
    }
  }
}

std::set<std::string> paths_of(Disks workers, RunId run) {
  std::set<std::string> paths;
  for (ReadableDisk* disk : workers) {
    for (const Tenancy& tenancy : tenancies_in(*disk, RunFolder(run))) {
      if (tenancy.run == run) paths.insert(tenancy.path);
    }
  }
  return paths;
}

std::string describe_run(const RunRecord& run) {
  return fmt::format("{}, launched on {:%F %T}", run.output, fmt::localtime(run.launch_ns / 1'000'000'000));
}

FoundRun find_run(Disks workers, const LostRun& lost) {
  Register known(workers);
  if (lost.id)
    return {known.records.contains(*lost.id) ? std::optional(known.records[*lost.id]) : std::nullopt};

  const auto tenant = known.latest.find(lost.path);
  const auto is_tenant = [&](RunId id) { return tenant != known.latest.end() && tenant->second.run == id; };
  FoundRun found;
  std::vector<const RunRecord*> fitting;
  for (const auto& entry : known.records) {
    const RunRecord& run = entry.second;
    std::vector<std::string> paths(known.paths[run.id].begin(), known.paths[run.id].end());
    const auto has_name = [&](const std::string& path) { return have_one_name(path, lost.path); };
    const auto has_kept = [&](const std::string& path) {
      return has_name(path) && known.latest[path].run == run.id;
    };
    const auto home = std::ranges::find_if(
        paths, [&](const std::string& path) { return path != lost.path && lost.is_still_in(run.id, path); });
    if (lost.fits ? !lost.fits(all_attempts(workers, run)) : std::ranges::none_of(paths, has_name)) continue;
    if (home != paths.end() && !is_tenant(run.id)) {
      found.passed_over += fmt::format(" The run in {} is still there.", *home);
    } else if (lost.fits || is_tenant(run.id) ||
               (tenant == known.latest.end() && std::ranges::any_of(paths, has_kept))) {
      fitting.push_back(&run);
    } else {
      found.passed_over += fmt::format(" A later run has had the name since that of {}.", describe_run(run));
    }
  }
  if (fitting.size() > 1 && !lost.fits) {
    for (const RunRecord* run : fitting)
      found.passed_over += fmt::format(" For the run of {}, give that path.", describe_run(*run));
  } else if (!fitting.empty()) {
    found.record = *std::ranges::max(
        fitting, {}, [&](const RunRecord* run) { return std::pair(is_tenant(run->id), run->launch_ns); });
  }
  return found;
}

}  // namespace slowlight
