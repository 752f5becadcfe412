// What the operator has been shown, and what must become of it.
#include "cluster/protocol/resumer.hpp"
#include "cluster/simulated_cluster.hpp"
#include "cluster/store/ledger.hpp"
#include "cluster/store/stored.hpp"

namespace slowlight {
namespace {

using Status = Outcome::Status;

const RunRecord kRun{.id = SimulatedCluster::kRunId, .output = "/out", .launch_ns = 2, .inputs = "all"};
const RunRecord kAbandoned{.id = 3, .output = "/out", .launch_ns = 1, .inputs = "other"};

bool have_one_identity(const Manifest& a, const Manifest& b) { return a.identity() == b.identity(); }

}  // namespace

void SimulatedCluster::launch() {
  if (loses_sites) {
    workers_ = 2 - workers_ % 2;
    calm_at_ += 20s;
    machines_.resize(std::max<size_t>(machines_.size(), 1 + 2 * workers_));
    if (reruns_differ) {
      plan_differing_rerun();
    } else if (!is_gentle_ && !world_.one_in(3)) {
      plan_stale_return();
    }
  }
  if (flips_bits || has_audit_bug) {
    is_gentle_ = false;
    toys_.is_deterministic = true;
    toys_.flips_left = flips_ = flips_bits ? 1 + world_.random.below(2) : 0;
    if (has_audit_bug)
      toys_.audit_fails_at = kTimeZero + static_cast<int64_t>(world_.random.below(150)) * 1ns;
  }
  store_run(machines_[kHead].disk, kRun);
  for (MachineId id = kHead + 1; id < machines_.size(); ++id) {
    if (!world_.one_in(3)) continue;
    RunFolder(kAbandoned.id).make(machines_[id].disk);
    store_record(machines_[id].disk, RunFolder(kAbandoned.id).record(), kAbandoned);
  }
}

// The operator names the run if both are listed. If no disk has heard of it, the message shows that the one
// found is the abandoned one.
RunRecord SimulatedCluster::recognize(std::span<ReadableDisk* const> workers) {
  const KnownRuns known(workers, [](RunId, const std::string&) { return false; });
  const std::set<RunId> meant = known.candidates(kRun.output, nullptr);
  if (meant.contains(kRun.id) && known.record_of(kRun.id)) return *known.record_of(kRun.id);
  for (ReadableDisk* disk : meant == std::set{kAbandoned.id} ? workers : workers.first(0)) {
    for (const std::string& name : disk->list(RunFolder(kRun.id).places())) {
      require(!load_record<Tenancy>(*disk, RunFolder(kRun.id).places() + '/' + name) ||
                  NewFile::is_unfinished(name),
              "an abandoned run was taken for the one that had its name afterwards");
    }
  }
  throw Resumer::Lacking("no run");
}

// Read straight from the disks, apart from the code that rebuilds.
size_t SimulatedCluster::epochs_held(const std::vector<Manifest>& shown, std::span<const MachineId> holders) {
  const RunFolder folder(kRun.id);
  std::multimap<uint64_t, Manifest> manifests;
  std::map<std::string, std::set<uint64_t>> segments;
  bool has_record = false;
  for (const MachineId id : holders) {
    SimulatedEpochDisk disk = machines_[id].disk.clone();
    has_record |= load_record<RunRecord>(disk, folder.record()).has_value();
    for (const RunFolder::Listed& file : folder.manifest_files(disk)) {
      for (const auto& [manifest, model] : load_kept_manifests(disk, file))
        manifests.emplace(manifest.identity(), manifest);
    }
    for (const RunFolder::Listed& file : folder.segment_files(disk))
      segments[file.name].insert(checksum(disk.read_or_none(file.name)));
  }
  const auto is_whole = [&](const auto& entry) {
    const Manifest& manifest = entry.second;
    for (PartitionId part = 0; part < manifest.segments.size(); ++part) {
      if (manifest.segments[part].bytes > 0 &&
          !segments[folder.segment(manifest.epoch, manifest.incarnation, part)].contains(
              manifest.segments[part].checksum))
        return false;
    }
    return true;
  };
  size_t held = 0;
  for (; has_record && held < shown.size(); ++held) {
    const auto [first, last] = manifests.equal_range(shown[held].identity());
    if (std::none_of(first, last, is_whole)) break;
  }
  return held;
}

void SimulatedCluster::on_folder_lost(bool is_restored) {
  std::vector<MachineId> all;
  for (MachineId id = kHead + 1; id < machines_.size(); ++id) all.push_back(id);
  require(copies_are_damaged_ || epochs_held(published_, all) == published_.size(),
          "a published epoch was lost");
  if (!published_.empty()) lost_histories_.push_back(std::exchange(published_, {}));
  lost_nonces_ = nonces_;
  awaits_rebuild_ = true;
  copies_are_damaged_ |= is_restored;
}

// A single epoch that forks from the run's own history is compared with it, and not adopted.
void SimulatedCluster::check_nothing_is_left_behind(const History& history,
                                                    std::span<const MachineId> joined) {
  for (const std::vector<Manifest>& shown : lost_histories_) {
    const size_t held = epochs_held(shown, joined);
    const size_t fork = std::ranges::mismatch(shown, history.epochs, have_one_identity).in1 - shown.begin();
    require(held == 0 || shown[held - 1].end <= history.end() ||
                (held == fork + 1 && fork < history.epochs.size()),
            "a commit that was shown is lost, although disks that have joined hold it");
  }
}

void SimulatedCluster::check_dismissal(const std::optional<Coordinator>& coordinator,
                                       const WorkerPool& rest) {
  require(coordinator.has_value(), "a worker is let go before the folder has its history");
  if (!is_gentle_ || coordinator->phase() != Coordinator::Phase::kRunning) return;
  std::vector<MachineId> holders;
  for (const MachineInfo& machine : rest.machines()) holders.push_back(std::stoul(machine.address));
  require(epochs_held(published_, holders) == published_.size(),
          "a worker is let go with the second copy of a commit");
}

// At the end, or if the run was refused before it began.
void SimulatedCluster::on_copies_forgotten() {
  if (published_.empty()) return;
  copies_are_damaged_ = true;
  SimulatedEpochDisk ledger = machines_[kHead].disk.after_power_cut(published_.size());
  const auto history = load_history(ledger);
  require(history && history->end() >= published_.back().end && (history->is_complete() || has_audit_bug),
          "the copies go before the folder has the whole run for good");
}

void SimulatedCluster::check_ledger() {
  const auto history = awaits_rebuild_ || !unproven_.empty() ? load_manifests(machines_[kHead].disk)
                                                             : load_history(machines_[kHead].disk);
  require(published_.empty() || (history && history->end() >= published_.back().end),
          "a published epoch was lost");
}

// Only a longer history that a lost folder had held may take the place of what was published.
void SimulatedCluster::on_begun(const History& history) {
  SimulatedDisk& ledger = machines_[kHead].disk;
  note(fmt::format("a coordinator starts from epoch {}, with {} unproven", history.epochs.size(),
                   history.unproven.size()));
  require(history.run.inputs == kRun.inputs, "the run's record has lost its inputs");
  require(published_.empty() || history.end() >= published_.back().end, "a published epoch was lost");
  const auto was_lost = [this](const Manifest& epoch) {
    return lost_nonces_.contains(epoch.incarnation.nonce);
  };
  const auto [own, other] = std::ranges::mismatch(published_, history.epochs, have_one_identity);
  const bool is_continued = own == published_.end();
  require(is_continued || (other != history.epochs.end() && was_lost(*other)),
          "a published epoch was changed");
  for (const EpochNumber epoch : history.unproven) {
    require(history.epochs[epoch].is_stand_in() || was_lost(history.epochs[epoch]),
            "a committed epoch is damaged");
  }
  ledger.restart();
  ledger.sync("");  // as the coordinator does before it shows anything
  report_.imports += std::exchange(awaits_rebuild_, false) && !history.epochs.empty();
  report_.forks += !is_continued;
  if (!is_continued) {
    lost_histories_.push_back(std::exchange(published_, {}));
    lost_nonces_ = nonces_;
  }
  if (!history.unproven.empty() || !is_continued) copies_are_damaged_ = true;
  for (const Manifest& manifest : history.epochs) {
    if (history.unproven.contains(manifest.epoch)) break;
    on_published(manifest, load_epoch(ledger, manifest));
  }
  unproven_.clear();
  if (!history.unproven.empty()) std::ranges::copy(history.epochs, std::back_inserter(unproven_));
}

void SimulatedCluster::on_published(const Manifest& manifest, const Segment& epoch) {
  if (manifest.epoch == unproven_.size() && manifest.epoch > published_.size())
    published_ = std::exchange(unproven_, {});
  require(manifest.epoch <= published_.size() && epoch.end == manifest.end, "the epochs have a gap");
  if (manifest.epoch == published_.size()) published_.push_back(manifest);
  if (auto reached = milestones_.extract(published_.size()))
    world_.after({}, nullptr, std::move(reached.mapped()));
  require(have_one_identity(published_[manifest.epoch], manifest), "a published epoch was changed");
}

// With no copy left, the operator runs it afresh.
void SimulatedCluster::on_rebuild_failed(const Outcome& outcome) {
  note("the rebuild failed: " + outcome.reason);
  require(outcome.status != Status::kFailed || !toys_.is_deterministic, "two histories differed");
  require(!is_gentle_, "the run was aborted without a failure");
  is_over_ = outcome.status == Status::kFailed;
  SimulatedDisk& ledger = machines_[kHead].disk;
  if (is_over_) {
    report_.mismatches = 1;
    report_.refused_joints = outcome.reason.find("went on from another attempt") != std::string::npos;
    // Two histories that differ leave a lost folder empty.
    const bool is_rebuilt = load_run(ledger).has_value();
    require(is_rebuilt || (published_.empty() && outcome.reason.ends_with("the output folder has neither")),
            "the output folder is said to have a history that it lacks");
    report_.left_empty = !is_rebuilt;
    if (is_rebuilt) check_results();
  }
  if (outcome.reason == "no run") {
    ledger = SimulatedDisk();
    store_run(ledger, kRun);
  }
  crash(kHead, false);
}

void SimulatedCluster::on_ended(const Outcome& outcome, uint32_t recoveries) {
  note("the run ended: " + outcome.reason);
  // A resume is refused if a worker has no room for what it must restore.
  if (outcome.status == Status::kAborted ||
      (outcome.status == Status::kRefused && outcome.reason.ends_with("the disk is full"))) {
    require(!is_gentle_, "the run was aborted without a failure");
    require(world_.now() < calm_at_ || ++aborts_in_calm_ <= 2,
            "the run keeps aborting after the faults have ended");
    return crash(kHead, false);
  }
  // A second flip may strike the last attempt to be rid of the first.
  if (outcome.status == Status::kFailed && std::exchange(flips_, 0) - toys_.flips_left == 2) {
    require(outcome.reason.starts_with("the audit failed"), "two flips failed the run, and not by the audit");
    return crash(kHead, false);
  }
  report_.mismatches = outcome.status == Status::kFailed;
  require(has_audit_bug == outcome.reason.starts_with("the audit failed"), "a bug and a flip were confused");
  require(outcome.status == Status::kComplete || !toys_.is_deterministic || has_audit_bug,
          "a replay differed");
  require(!is_gentle_ || recoveries == 0, "slowness was taken for a failure");
  check_results();
  is_over_ = true;
}

void SimulatedCluster::check_results() {
  SimulatedDisk& ledger = machines_[kHead].disk;
  ledger.restart();
  ledger.lose_power(world_.random.next());
  check_ledger();
  const History history = load_history(ledger).value();
  ToyLog log;
  for (const Manifest& manifest : history.epochs) {
    const Segment epoch = load_epoch(ledger, manifest);
    on_published(manifest, epoch);
    log.add(epoch);
  }
  static const std::vector<uint64_t> expected = toy_result();
  require(report_.mismatches > 0 || log.reached == kToyStop, "the run ended early");
  require(!toys_.is_deterministic || has_audit_bug || log.hashes == expected,
          "the results differ from the undisturbed run's");
}

}  // namespace slowlight
