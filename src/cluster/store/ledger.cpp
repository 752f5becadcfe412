#include "cluster/store/ledger.hpp"

#include <algorithm>
#include <map>
#include <set>

#include "base/model.hpp"
#include "base/seconds.hpp"
#include "cluster/store/stored.hpp"
#include "cluster/store/stored_blob.hpp"
#include "earlier/segments.hpp"
#include "results/measurements.hpp"

namespace slowlight {
namespace {

const std::string kReplacedSuffix = ".replaced";
const std::string kAsideSuffix = ".aside";

struct ReplacedRecord {
  uint32_t model = kModel;
  std::vector<std::pair<Manifest, uint64_t>> manifests;  // each with its stands_for

  void serialize(auto& archive) { archive(model, manifests); }
};

// The numbers that begin these files' names, with the names, ascending.
std::vector<std::pair<uint32_t, std::string>> numbered(std::span<const std::string> names,
                                                       std::string_view suffix) {
  std::vector<std::pair<uint32_t, std::string>> files;
  for (const std::string& name : names) {
    if (name.ends_with(suffix)) files.emplace_back(std::strtoul(name.c_str(), nullptr, 10), name);
  }
  std::ranges::sort(files);
  return files;
}

uint32_t last_incarnation_among(std::span<const std::string> names) {
  const auto used = numbered(names, ".incarnation");
  return used.empty() ? 0 : used.back().first;
}

struct Candidate {
  Manifest manifest;
  std::optional<uint32_t> model;  // of the record of replacements that lists it
  uint32_t record = 0;
};

// The replacements of each epoch, with the latest first. Returns the number of the latest record of them that
// is damaged, which puts all before it in doubt.
std::optional<uint32_t> read_candidates(ReadableDisk& ledger, std::span<const std::string> names,
                                        History& history,
                                        std::map<EpochNumber, std::vector<Candidate>>& candidates) {
  std::optional<uint32_t> damaged;
  for (const auto& [number, name] : numbered(names, kReplacedSuffix)) {
    history.incarnations = std::max(history.incarnations, number);
    auto record = load_record<ReplacedRecord>(ledger, name);
    if (!record) {
      damaged = number;
      history.damaged_records.push_back(name);
      continue;
    }
    if (record->manifests.empty()) history.model = record->model;
    for (auto& [manifest, stands_for] : record->manifests) {
      manifest.stands_for = stands_for;
      auto& rivals = candidates[manifest.epoch];
      rivals.insert(rivals.begin(), {std::move(manifest), record->model, number});
    }
  }
  return damaged;
}

// Every sound copy. A backup may have mixed in those of another run.
void add_originals(ReadableDisk& ledger, EpochNumber epoch, std::vector<Candidate>& rivals) {
  ledger.read_accepted(manifest_file(epoch), [&](ByteView copy) {
    if (auto manifest = parse_record<Manifest>(copy); manifest && manifest->epoch == epoch)
      rivals.push_back({std::move(*manifest)});
    return false;
  });
}

// Whether lost manifests may lie between the history and `next`. If not, it is another run's, which a backup
// has mixed in: such a one has passed through the history's own epochs under its own name.
bool may_follow_gap(ReadableDisk& ledger, const History& history, const Manifest& next) {
  const auto lost = static_cast<int64_t>(next.epoch - history.epochs.size());
  const auto start = start_of(ledger, next);
  if (start.value_or(next.end - 1ns) < history.end() + lost * 1ns) return false;
  const auto nonce = [](const Manifest& manifest) { return manifest.incarnation.nonce; };
  if (std::ranges::count(history.epochs, nonce(next), nonce) > 0) return true;
  const std::string suffix = fmt::format("-{:08x}.segments", nonce(next));
  const auto passed = numbered(ledger.list(""), suffix);
  return passed.empty() || passed.begin()->first >= history.epochs.size() ||
         history.epochs[passed.begin()->first].is_stand_in();
}

// Stands in for the lost manifests before `next`. Only the last of them need end where it did, and each ends
// at a whole nanosecond, as a real epoch does.
void bridge_gap(ReadableDisk& ledger, History& history, const Manifest& next) {
  const auto start = start_of(ledger, next);
  const VirtualTime known = start.value_or(next.end);
  while (history.epochs.size() < next.epoch) {
    const auto epoch = static_cast<EpochNumber>(history.epochs.size());
    const int64_t steps = next.epoch - epoch + (start ? 0 : 1);
    history.epochs.push_back(
        {.epoch = epoch,
         .previous = history.head(),
         .end = history.end() + std::chrono::floor<std::chrono::nanoseconds>((known - history.end()) / steps),
         .timing = next.timing,
         .spent = next.spent});
    history.unproven.insert(epoch);
  }
  history.epochs.back().stands_for = next.previous;
}

History read_history(ReadableDisk& ledger, RunRecord run, bool reads_segments) {
  History history{.run = std::move(run)};
  std::map<EpochNumber, std::vector<Candidate>> candidates;
  const std::vector<std::string> names = ledger.list("");
  const auto damaged_record = read_candidates(ledger, names, history, candidates);
  std::set<uint64_t> strays;  // by identity
  uint32_t latest_record = 0;
  std::vector<EpochNumber> epochs;
  for (const std::string& name : names) {
    if (name.ends_with(".manifest")) epochs.push_back(std::strtoul(name.c_str(), nullptr, 10));
  }
  for (const auto& [epoch, rivals] : candidates) epochs.push_back(epoch);
  std::ranges::sort(epochs);
  epochs.erase(std::unique(epochs.begin(), epochs.end()), epochs.end());
  for (const EpochNumber epoch : epochs) {
    if (!history.epochs.empty() && history.epochs.back().ending) break;
    std::vector<Candidate> rivals = std::move(candidates[epoch]);
    candidates.erase(epoch);
    add_originals(ledger, epoch, rivals);
    const bool after_gap = epoch > history.epochs.size();
    const auto next = std::ranges::find_if(rivals, [&](const Candidate& each) {
      if (!after_gap) return each.manifest.previous == history.head();
      return !strays.contains(each.manifest.previous) && may_follow_gap(ledger, history, each.manifest);
    });
    for (auto other = rivals.begin(); other != rivals.end(); ++other) {
      if (other != next) strays.insert(other->manifest.identity());
    }
    if (next == rivals.end()) continue;
    if (after_gap) bridge_gap(ledger, history, next->manifest);
    const bool is_spliced = epoch > 0 && !history.epochs.back().joins(next->manifest);
    if (is_spliced || (damaged_record && next->record <= *damaged_record)) history.unproven.insert(epoch);
    if (next->model && next->record >= latest_record) {
      latest_record = next->record;
      history.model = *next->model;
    }
    history.incarnations = std::max(history.incarnations, next->manifest.incarnation.number);
    if (reads_segments && !has_sound_segments(ledger, next->manifest)) history.unproven.insert(epoch);
    history.epochs.push_back(std::move(next->manifest));
    if (!strays.empty()) strays.erase(history.head());
  }
  history.incarnations = std::max(history.incarnations, last_incarnation_among(names));
  return history;
}

}  // namespace

void set_record_aside(Disk& ledger, const std::string& name) {
  bool has_any = false;
  ledger.read_accepted(name, [&](ByteView copy) {
    if (!unseal(copy)) return false;  // What takes its place outranks it.
    mend_file(ledger, fmt::format("{}.{:x}{}", name, checksum(copy), kAsideSuffix), copy);
    has_any = true;
    return false;
  });
  if (!has_any && !name.ends_with(kReplacedSuffix)) return;
  ledger.remove(name);
  ledger.sync("");
}

std::vector<Manifest> load_manifests_set_aside(ReadableDisk& ledger) {
  std::vector<Manifest> manifests;
  for (const std::string& name : ledger.list_others("")) {
    if (!name.ends_with(kAsideSuffix)) continue;
    if (name.find(kReplacedSuffix) == name.npos) {
      if (auto manifest = load_record<Manifest>(ledger, name)) manifests.push_back(std::move(*manifest));
    } else if (const auto record = load_record<ReplacedRecord>(ledger, name)) {
      for (const auto& [manifest, stands_for] : record->manifests)
        manifests.emplace_back(manifest).stands_for = stands_for;
    }
  }
  return manifests;
}

bool has_branch_set_aside(ReadableDisk& ledger, size_t epochs) {
  const std::vector<Manifest> aside = load_manifests_set_aside(ledger);
  return std::ranges::any_of(aside, [&](const Manifest& each) {
    return each.epoch >= epochs || std::ranges::count(aside, each.previous, &Manifest::identity) > 0;
  });
}

std::string manifest_file(EpochNumber epoch) { return fmt::format("{:06}.manifest", epoch); }

std::optional<VirtualTime> start_of(ReadableDisk& ledger, const Manifest& manifest) try {
  if (manifest.seams) return manifest.seams->start.time;
  const auto segments = load_segments(ledger, manifest);
  return segments ? std::optional(merge_packed(*segments).start) : std::nullopt;
} catch (const Error&) {
  return std::nullopt;
}

bool carries_private_file(const Pin& pin) {
  return is_note(pin) && (pin.path == kPrivateAnswersPinName || pin.path == kPrivateHashesPinName);
}

void store_run(Disk& ledger, const RunRecord& run) {
  NewFile file(ledger, kRunFile);
  if (std::ranges::any_of(run.pins, carries_private_file)) file.close_to_others();
  file.append(seal(encode(run)));
  if (!file.finish()) file.replace();  // a damaged one
}

std::optional<RunRecord> load_run(ReadableDisk& ledger) { return load_record<RunRecord>(ledger, kRunFile); }

void store_incarnation(Disk& ledger, uint32_t number) {
  store_file(ledger, fmt::format("{}.incarnation", number), "");
}

void restore_manifest(Disk& ledger, const Manifest& manifest) {
  mend_file(ledger, manifest_file(manifest.epoch), seal(encode(manifest)));
}

void commit_epoch(Disk& ledger, const Manifest& manifest, std::span<const Bytes> segments) {
  store_segments(ledger, manifest, segments);
  if (!store_record(ledger, manifest_file(manifest.epoch), manifest)) {
    std::vector<Candidate> rivals;
    add_originals(ledger, manifest.epoch, rivals);
    const auto is_committed = [&](const Candidate& rival) {
      return rival.manifest.previous == manifest.previous;
    };
    if (std::ranges::any_of(rivals, is_committed))
      throw Error("another coordinator has committed epoch {} to this folder", manifest.epoch);
    restore_manifest(ledger, manifest);
  }
  ledger.join_before(segments_file(manifest));
  ledger.join_before(manifest_file(manifest.epoch));
}

void store_replacements(Disk& ledger, uint32_t number, std::span<const Manifest> manifests, uint32_t model) {
  ReplacedRecord record{model};
  for (const Manifest& manifest : manifests) record.manifests.emplace_back(manifest, manifest.stands_for);
  mend_file(ledger, fmt::format("{}{}", number, kReplacedSuffix), seal(encode(record)));
}

void commit_replacements(Disk& ledger, uint32_t incarnation, std::span<const Manifest> replacements,
                         std::span<const std::string> damaged) {
  store_replacements(ledger, incarnation, replacements, kModel);
  for (const std::string& name : damaged) {
    if (name != fmt::format("{}{}", incarnation, kReplacedSuffix)) ledger.remove(name);
  }
  ledger.sync("");
}

History load_manifests(ReadableDisk& ledger, RunRecord run) {
  return read_history(ledger, std::move(run), /*reads_segments=*/false);
}

std::optional<History> load_manifests(ReadableDisk& ledger) {
  auto run = load_run(ledger);
  return run ? std::optional(load_manifests(ledger, std::move(*run))) : std::nullopt;
}

History survey_history(ReadableDisk& ledger, RunRecord run) {
  return read_history(ledger, std::move(run), /*reads_segments=*/true);
}

std::optional<History> survey_history(ReadableDisk& ledger) {
  auto run = load_run(ledger);
  return run ? std::optional(survey_history(ledger, std::move(*run))) : std::nullopt;
}

std::optional<History> recall_history(ReadableDisk& ledger, RunRecord run, Epochs noted) {
  if (noted.empty() || noted[0].previous != run.id) return std::nullopt;
  const Manifest& last = noted.back();
  const std::vector<std::string> names = ledger.list_others("");
  if (load_manifest(ledger, last.epoch).value_or(last).identity() != last.identity() ||
      load_manifest(ledger, last.epoch + 1) || !numbered(names, kReplacedSuffix).empty())
    return std::nullopt;
  const uint32_t incarnations = std::max(last.incarnation.number, last_incarnation_among(names));
  return History{std::move(run), std::move(noted), incarnations};
}

void require_whole(ReadableDisk& ledger) {
  const auto history = survey_history(ledger);
  if (!history || !history->is_complete()) throw Error("{}/ was damaged during the run", kLedgerFolder);
  require_stored(ledger, history->pins());
}

void require_stored(ReadableDisk& ledger, const Pins& pins) {
  std::set<BlobId> seen;
  for (const Pin& pin : pins) {
    if (!pin.blob || !seen.insert(pin.blob).second) continue;
    if (!holds_blob(ledger, pin.blob))
      throw Error("the copy of {} in {}/ was damaged during the run", pin.path, kLedgerFolder);
  }
}

std::optional<History> load_history(ReadableDisk& ledger) {
  auto history = survey_history(ledger);
  if (history && !history->unproven.empty())
    history->epochs.keep_first(*std::exchange(history->unproven, {}).begin());
  return history;
}

std::optional<std::chrono::system_clock::time_point> date_of(ReadableDisk& ledger, const Manifest& manifest) {
  const auto dated = std::ranges::find_if(manifest.segments, &SegmentRef::bytes);
  const auto first = load_some_segments(ledger, manifest, {PartitionId(dated - manifest.segments.begin())});
  if (first.empty()) return std::nullopt;
  const auto origins = measurements_of<WallOrigin>(earlier::unpack_any_segment(first.begin()->second));
  if (origins.empty()) return std::nullopt;
  return origins.front().time + from_seconds(manifest.spent.wall_s);
}

std::string newest_file(const History& history) {
  return history.epochs.empty() ? kRunFile : manifest_file(history.epochs.back().epoch);
}

std::optional<Manifest> load_manifest(ReadableDisk& ledger, EpochNumber epoch) {
  auto manifest = load_record<Manifest>(ledger, manifest_file(epoch));
  return manifest && manifest->epoch == epoch ? manifest : std::nullopt;
}

std::optional<Manifest> load_newest_manifest(ReadableDisk& ledger, VirtualTime known, bool is_under_way) {
  const std::vector<std::string> all = ledger.list("");
  const auto names = numbered(all, ".manifest");
  const bool has_replacements = !numbered(all, kReplacedSuffix).empty();
  if (names.empty() && !has_replacements) return std::nullopt;
  std::optional<Manifest> newest, later;
  for (auto name = names.rbegin(); name != names.rend() && !has_replacements; ++name) {
    auto manifest = load_manifest(ledger, name->first);
    if (!manifest) continue;
    if (!later && manifest->end <= known) return manifest;
    if (!later) newest = manifest;
    if (!is_under_way || (later && later->previous != manifest->identity()) || manifest->end < known) break;
    if (manifest->end == known || manifest->epoch == 0) return newest;
    later = std::move(manifest);
  }
  // Some may be another run's, which a backup has mixed in.
  const auto history = load_manifests(ledger);
  if (!history) return newest;
  return history->epochs.empty() ? std::nullopt : std::optional(history->epochs.back());
}

void remove_strays(Disk& ledger, const History& history) {
  std::set<std::string> committed;
  for (const Manifest& manifest : history.is_complete() ? history.epochs : Epochs()) {
    committed.insert(segments_file(manifest));
    if (manifest.stands_for == 0) continue;
    if (const auto original = load_manifest(ledger, manifest.epoch))
      committed.insert(segments_file(*original));
  }
  for (const std::string& name : ledger.list_others("")) {
    const bool is_unused = history.is_complete() && name.ends_with(".segments") && !committed.contains(name);
    if (is_unused || NewFile::is_unfinished(name)) ledger.remove(name);
  }
  // Also makes the newest manifest durable, if its writer was killed just after the rename.
  ledger.sync("");
}

}  // namespace slowlight
