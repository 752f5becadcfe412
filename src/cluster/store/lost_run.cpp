#include "cluster/store/lost_run.hpp"

#include <fmt/chrono.h>

#include <algorithm>
#include <cereal/types/map.hpp>
#include <cereal/types/set.hpp>

#include "base/file.hpp"
#include "cluster/store/second_copy.hpp"
#include "cluster/store/stored.hpp"

namespace slowlight {
namespace {

using Disks = std::span<ReadableDisk* const>;

const std::string kEvidenceFile = "guessed";

struct Evidence {
  std::string path;
  RunId chosen = 0;
  int64_t chosen_ns = 0;
  std::map<RunId, RunRecord> records;  // without their inputs
  std::map<RunId, std::set<std::string>> paths;
  std::map<std::string, Tenancy> latest;

  void serialize(auto& archive) { archive(path, chosen, chosen_ns, records, paths, latest); }
};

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

}  // namespace

void note_tenancy(Disk& state, const Tenancy& tenancy) {
  add_tenancy(state, RunFolder(tenancy.run), tenancy);
  tell_namesakes(state, tenancy);
}

void tell_namesakes(Disk& state, const Tenancy& tenancy) {
  for (const RunId other : RunFolder::list(state)) {
    try {
      if (other != tenancy.run && is_namesake(state, RunFolder(other), tenancy.path))
        add_tenancy(state, RunFolder(other), tenancy);
    } catch (const Error&) {  // It is another user's, or is being removed.
    }
  }
}

std::vector<std::string> paths_of(Disks workers, RunId run) {
  std::set<std::pair<int64_t, std::string>, std::greater<>> all;
  for (ReadableDisk* disk : workers) {
    for (const Tenancy& tenancy : tenancies_in(*disk, RunFolder(run))) {
      if (tenancy.run == run) all.emplace(tenancy.since_ns, tenancy.path);
    }
  }
  std::vector<std::string> paths;
  for (const auto& [since_ns, path] : all) {
    if (std::ranges::count(paths, path) == 0) paths.push_back(path);
  }
  return paths;
}

std::string describe_run(const RunRecord& run) {
  return fmt::format("{}, launched on {:%F %T}", run.output, fmt::localtime(run.launch_ns / 1'000'000'000));
}

void RunFinder::store(Disk& ledger) const {
  Evidence evidence{lost_.path, chosen_.value(), chosen_ns_, {}, paths_, latest_};
  for (const auto& [id, record] : records_) evidence.records[id] = {id, record.output, record.launch_ns};
  mend_file(ledger, kEvidenceFile, seal(encode(evidence)));
}

std::optional<RunFinder> RunFinder::load(ReadableDisk& ledger, LostRun lost, RunId run) {
  auto evidence = load_record<Evidence>(ledger, kEvidenceFile);
  if (!evidence || evidence->path != lost.path || evidence->chosen != run) return std::nullopt;
  RunFinder finder(std::move(lost));
  finder.chosen_ = run;
  finder.chosen_ns_ = evidence->chosen_ns;
  finder.records_ = std::move(evidence->records);
  finder.paths_ = std::move(evidence->paths);
  finder.latest_ = std::move(evidence->latest);
  return finder;
}

// What has taken the path since the choice, the chosen run included, says nothing about it.
void RunFinder::add(const Tenancy& tenancy) {
  if (tenancy.since_ns > chosen_ns_) return;
  if (tenancy.run == chosen_ && tenancy.path == lost_.path && !paths_[tenancy.run].contains(tenancy.path))
    return;
  paths_[tenancy.run].insert(tenancy.path);
  Tenancy& known = latest_.try_emplace(tenancy.path, tenancy).first->second;
  if (tenancy.since_ns > known.since_ns) known = tenancy;
}

FoundRun RunFinder::ask(Disks workers) {
  for (ReadableDisk* disk : workers) {
    for (const RunId id : RunFolder::list(*disk)) {
      for (const Tenancy& tenancy : tenancies_in(*disk, RunFolder(id))) add(tenancy);
      if (records_.contains(id)) continue;
      auto record = load_record<RunRecord>(*disk, RunFolder(id).record());
      if (!record || record->id != id) continue;
      add({id, record->output, record->launch_ns});
      records_[id] = std::move(*record);
    }
  }
  FoundRun found = choose(workers);
  if (!chosen_ && found.record) {
    chosen_ = found.record->id;
    chosen_ns_ = std::chrono::nanoseconds(std::chrono::system_clock::now().time_since_epoch()).count();
  }
  return found;
}

FoundRun RunFinder::choose(Disks workers) {
  if (lost_.id) return {records_.contains(*lost_.id) ? std::optional(records_[*lost_.id]) : std::nullopt};

  const auto tenant = latest_.find(lost_.path);
  const auto is_tenant = [&](RunId id) { return tenant != latest_.end() && tenant->second.run == id; };
  FoundRun found;
  std::vector<const RunRecord*> fitting;
  for (const auto& entry : records_) {
    const RunRecord& run = entry.second;
    std::vector<std::string> paths(paths_[run.id].begin(), paths_[run.id].end());
    const auto has_name = [&](const std::string& path) { return have_one_name(path, lost_.path); };
    const auto has_kept = [&](const std::string& path) {
      return has_name(path) && latest_[path].run == run.id;
    };
    const auto home = std::ranges::find_if(paths, [&](const std::string& path) {
      return path != lost_.path && lost_.is_still_in(run.id, path);
    });
    if (lost_.fits ? !lost_.fits(all_attempts(workers, run)) : std::ranges::none_of(paths, has_name))
      continue;
    if (home != paths.end() && !is_tenant(run.id) && run.id != chosen_) {
      found.passed_over += fmt::format(" The run in {} is still there.", *home);
    } else if (lost_.fits || is_tenant(run.id) ||
               (tenant == latest_.end() && std::ranges::any_of(paths, has_kept))) {
      fitting.push_back(&run);
    } else {
      found.passed_over += fmt::format(" A later run has had the name since that of {}.", describe_run(run));
    }
  }
  if (fitting.size() > 1 && !lost_.fits) {
    for (const RunRecord* run : fitting)
      found.passed_over += fmt::format(" For the run of {}, give that path.", describe_run(*run));
  } else if (!fitting.empty()) {
    found.record = *std::ranges::max(
        fitting, {}, [&](const RunRecord* run) { return std::pair(is_tenant(run->id), run->launch_ns); });
  }
  return found;
}

}  // namespace slowlight
