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
const std::string kNextEvidenceFile = "guessed-next";  // while that is being replaced

struct Evidence {
  std::string path;
  RunId chosen = 0;
  int64_t chosen_ns = 0;
  std::map<RunId, RunRecord> records;  // without their inputs
  std::set<Tenancy> tenancies;
  std::set<RunId> at_home;

  void serialize(auto& archive) { archive(path, chosen, chosen_ns, records, tenancies, at_home); }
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
  Evidence evidence{lost_.path, chosen_.value(), chosen_ns_, {}, tenancies_, at_home_};
  for (const auto& [id, record] : records_) evidence.records[id] = {id, record.output, record.launch_ns};
  const Bytes bytes = seal(encode(evidence));
  const Bytes before = ledger.read_or_none(kEvidenceFile);
  if (before == bytes) return;
  if (!before.empty()) mend_file(ledger, kNextEvidenceFile, bytes);
  mend_file(ledger, kEvidenceFile, bytes);
  ledger.remove(kNextEvidenceFile);
}

std::optional<RunFinder> RunFinder::load(ReadableDisk& ledger, LostRun lost, RunId run) {
  auto evidence = load_record<Evidence>(ledger, kNextEvidenceFile);
  if (!evidence) evidence = load_record<Evidence>(ledger, kEvidenceFile);
  if (!evidence || evidence->chosen != run) return std::nullopt;
  lost.path = evidence->path;
  RunFinder finder(std::move(lost));
  finder.chosen_ = run;
  finder.chosen_ns_ = evidence->chosen_ns;
  finder.records_ = std::move(evidence->records);
  finder.tenancies_ = std::move(evidence->tenancies);
  finder.at_home_ = std::move(evidence->at_home);
  return finder;
}

// What has taken the path since the choice, the chosen run included, says nothing about it.
void RunFinder::add(const Tenancy& tenancy) {
  if (tenancy.since_ns <= chosen_ns_ && tenancy.guessed_ns != chosen_ns_) tenancies_.insert(tenancy);
}

// A guess must not outrank a run that had the path before it. It does outrank one that came in between.
std::optional<RunId> RunFinder::tenant_of(const std::string& path) const {
  std::optional<std::pair<int64_t, RunId>> latest;
  for (const Tenancy& claim : tenancies_) {
    if (claim.path != path) continue;
    const auto came_between = [&](const Tenancy& other) {
      return other.path == path && other.run != claim.run && other.since_ns > claim.guessed_ns &&
             other.since_ns < claim.since_ns;
    };
    const bool counts = claim.guessed_ns == 0 || std::ranges::any_of(tenancies_, came_between);
    latest = std::max(latest, std::optional(std::pair(counts ? claim.since_ns : 0, claim.run)));
  }
  return latest ? std::optional(latest->second) : std::nullopt;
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

  const std::optional<RunId> tenant = tenant_of(lost_.path);
  const auto is_tenant = [&](RunId id) { return tenant == id; };
  FoundRun found;
  std::vector<const RunRecord*> fitting;
  for (const auto& entry : records_) {
    const RunRecord& run = entry.second;
    std::set<std::string> paths;
    for (const Tenancy& tenancy : tenancies_) {
      if (tenancy.run == run.id) paths.insert(tenancy.path);
    }
    const auto has_name = [&](const std::string& path) { return have_one_name(path, lost_.path); };
    const auto has_kept = [&](const std::string& path) {
      return has_name(path) && tenant_of(path) == run.id;
    };
    const auto home = std::ranges::find_if(paths, [&](const std::string& path) {
      return path != lost_.path && lost_.is_still_in(run.id, path);
    });
    if (lost_.fits ? !lost_.fits(all_attempts(workers, run)) : std::ranges::none_of(paths, has_name))
      continue;
    if (home != paths.end()) at_home_.insert(run.id);
    if (at_home_.contains(run.id) && !is_tenant(run.id) && run.id != chosen_) {
      if (home != paths.end()) found.passed_over += fmt::format(" The run in {} is still there.", *home);
    } else if (lost_.fits || is_tenant(run.id) || (!tenant && std::ranges::any_of(paths, has_kept))) {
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
