#include "cluster/protocol/committer.hpp"

#include <algorithm>

#include "base/check.hpp"
#include "base/side_by_side.hpp"
#include "cluster/store/ledger.hpp"
#include "cluster/store/stored.hpp"
#include "results/segment.hpp"

namespace slowlight {
namespace {

constexpr size_t kUnpublishedMax = 3;
constexpr const char* kOtherTotals = "a host sent, received or wrote something else";

std::optional<std::string> reason_for(Ending ending) {
  switch (ending) {
    case Ending::kStop:
      return "reached the stop time";
    case Ending::kFlowsReported:
      return "every flow finished";
    case Ending::kProgramsExited:
      return "every program exited";
    default:
      return std::nullopt;
  }
}

}  // namespace

Committer::Committer(History history, Disk& ledger, Executor& executor, const RunServices& services,
                     Listener& listener)
    : history_(std::move(history)),
      ledger_(ledger),
      executor_(executor),
      services_(services),
      listener_(listener) {}

void Committer::in_queue(JobQueue queue, std::function<void()> work, std::function<void()> then) {
  bool& is_broken = queue == JobQueue::kCommit ? commits_are_broken_ : results_are_broken_;
  auto guarded = [&is_broken, work = std::move(work)] {
    if (std::exchange(is_broken, true)) throw Error("an earlier step of the commit failed");
    work();
    is_broken = false;
  };
  executor_.run(queue, std::move(guarded), [this, then = std::move(then)](const JobResult& result) {
    result.error ? listener_.end({Outcome::Status::kAborted, describe_own(result.error)}) : then();
  });
}

void Committer::in_background(pacing::Holdup::Kind kind, std::function<void()> work,
                              std::function<void()> then) {
  jobs_.push_back(kind);
  in_queue(JobQueue::kCommit, std::move(work), [this, incarnation = incarnation_, then = std::move(then)] {
    jobs_.pop_front();
    if (incarnation == incarnation_) then();
  });
}

bool Committer::is_full() const { return epochs_.size() >= kUnsettledMax || unpublished_ >= kUnpublishedMax; }

pacing::Holdup Committer::holdup() const {
  if (unpublished_ >= kUnpublishedMax) return {pacing::Holdup::kResults};
  if (!epochs_.empty()) {
    const Epoch& epoch = *epochs_.front();
    if (!epoch.missing.empty()) return {pacing::Holdup::kWorkerDisk, *epoch.missing.begin()};
    if (!epoch.keepers_left.empty()) return {pacing::Holdup::kWorkerDisk, *epoch.keepers_left.begin()};
    if (epoch.awaits_standby) return {pacing::Holdup::kStandby};
  }
  return {jobs_.empty() ? pacing::Holdup::kResults : jobs_.front()};
}

std::optional<PartitionId> Committer::sole_holdup() const {
  const pacing::Holdup late = holdup();
  if (late.kind != pacing::Holdup::kWorkerDisk) return std::nullopt;
  const Epoch& epoch = *epochs_.front();
  return epoch.missing.size() + epoch.keepers_left.size() == 1 && partitions_ > 1
             ? std::optional(late.partition)
             : std::nullopt;
}

void Committer::abandon() {
  incarnation_ = {};
  epochs_.clear();
}

void Committer::start(Incarnation incarnation, EpochNumber first, uint32_t partitions,
                      std::set<PartitionId> keepers) {
  CHECK(epochs_.empty() && first <= history_.epochs.size());
  CHECK(incarnation.number > history_.incarnations);  // so the names of its files are new on every disk
  CHECK(!keepers.empty() && *keepers.rbegin() < partitions);
  incarnation_ = incarnation;
  first_ = first;
  partitions_ = partitions;
  keepers_ = std::move(keepers);
  keepers_with_record_.clear();
  seam_ = Seam{};
  if (reruns_.contains(first - 1)) {
    seam_ = reruns_.at(first - 1);
  } else if (first > 0) {
    const std::optional<Seams>& before = history_.epochs[first - 1].seams;
    seam_ = before ? std::optional(before->end) : std::nullopt;
  }

  in_background(
      pacing::Holdup::kOutputDisk, [this, incarnation] { store_incarnation(ledger_, incarnation.number); },
      [] {});
}

void Committer::check_ledger(std::function<void(bool)> then) {
  auto is_whole = std::make_shared<bool>();
  const auto check = [this, is_whole, epochs = history_.epochs.size()] {
    const History stored = load_history(ledger_).value_or(History{});
    require_stored(ledger_, stored.pins());
    *is_whole = stored.epochs.size() >= epochs;
  };
  executor_.run(JobQueue::kCommit, check,
                [is_whole, then = std::move(then)](const JobResult&) { then(*is_whole); });
}

void Committer::send_to_keeper(PartitionId keeper, Epoch& epoch) {
  epoch.keepers_left.insert(keeper);
  message::Keep keep{epoch.manifest};
  if (keepers_with_record_.insert(keeper).second) {
    if (sealed_record_.empty()) sealed_record_ = seal(encode(history_.run));
    keep.record = sealed_record_;
    keep.earlier = history_.pins();
  }
  listener_.send_to(keeper, {incarnation_, std::move(keep)});
}

void Committer::replace_keepers(std::set<PartitionId> keepers) {
  const std::set<PartitionId> before = std::exchange(keepers_, std::move(keepers));
  if (epochs_.empty() || epochs_.front()->keepers_left.empty()) return;
  for (const PartitionId keeper : keepers_) {
    if (!before.contains(keeper)) send_to_keeper(keeper, *epochs_.front());
  }
  const EpochNumber number = first_;
  for (const PartitionId keeper : before) {
    if (!keepers_.contains(keeper)) on_kept(keeper, number);
  }
}

bool Committer::depends_on(PartitionId partition) const {
  return std::ranges::any_of(epochs_, [partition](const auto& epoch) {
    return epoch->missing.contains(partition) || !epoch->segments[partition].empty();
  });
}

void Committer::expect(EpochNumber epoch, const placement::Team& team) {
  CHECK(epoch == first_ + epochs_.size() && epochs_.size() < kUnsettledMax);
  epochs_.push_back(
      std::make_shared<Epoch>(Epoch{std::vector<Bytes>(partitions_), {team.begin(), team.end()}}));
}

void Committer::on_report(Report report) {
  CHECK(!epochs_.empty() && !epochs_.back()->report);
  epochs_.back()->report = std::move(report);
  advance();
}

void Committer::on_segment(PartitionId partition, message::SegmentStored stored) {
  if (stored.epoch - first_ >= epochs_.size() || stored.segment.empty()) return;
  Epoch& epoch = *epochs_[stored.epoch - first_];
  if (epoch.missing.erase(partition) == 0) return;
  epoch.segments[partition] = std::move(stored.segment);
  epoch.balance += stored.balance;
  advance();
}

void Committer::advance() {
  if (epochs_.empty()) return;
  const std::shared_ptr<Epoch> epoch = epochs_.front();
  if (!epoch->missing.empty() || !epoch->report || std::exchange(epoch->begun, true)) return;
  const auto& failure = epoch->report->failure;
  if (!failure && !audit(*epoch)) return;
  if (first_ < history_.epochs.size()) return compare(epoch);
  if (failure) return on_failure(epoch);
  prepare(epoch);
}

bool Committer::audit(Epoch& epoch) {
  const VirtualTime end = epoch.report->end;
  epoch.seams = {seam_ ? *seam_ : epoch.balance.start_at(history_.epochs[first_ - 1].end),
                 epoch.balance.end_at(end)};
  seam_ = epoch.seams.end;
  const auto objection = epoch.balance.objection(epoch.seams.start);
  if (objection) listener_.on_failed_audit(end, *objection);
  return !objection;
}

std::optional<std::string> Committer::difference_from(const Manifest& manifest, bool is_unproven,
                                                      const Epoch& epoch) {
  const Report& report = *epoch.report;
  if (report.failure) return report.failure->reason;
  // The epoch before may have taken a stand-in's end.
  const bool starts_alike = !manifest.seams || manifest.seams->start.time == epoch.seams.start.time;
  if (!is_unproven || (starts_alike && load_segments(ledger_, manifest))) {
    // Side by side, so that this keeps up with the workers as the results did the first time.
    auto replayed = on_thread_or_later([&epoch] { return merge_packed(epoch.segments); });
    const Segment committed = load_epoch(ledger_, manifest);
    if (auto difference = first_difference(committed, replayed.get())) return difference;
  }
  if (report.end != manifest.end || reason_for(report.ending) != manifest.ending)
    return "the run ends at another time";
  if (!is_unproven && manifest.seams && manifest.seams->end != epoch.seams.end) return kOtherTotals;
  return std::nullopt;
}

void Committer::compare(const std::shared_ptr<Epoch>& epoch) {
  auto difference = std::make_shared<std::optional<std::string>>();
  const bool proves_all = !history_.unproven.empty() && first_ + 1 == history_.epochs.size();
  const bool is_unproven = history_.unproven.contains(first_);
  // A lost epoch may come out otherwise than it did, but only in one way, since checkpoints follow from it.
  if (is_unproven && !epoch->report->failure &&
      reruns_.try_emplace(first_, epoch->seams.end).first->second != epoch->seams.end)
    *difference = kOtherTotals;
  auto work = [this, epoch, difference, proves_all, is_unproven, incarnation = incarnation_,
               manifest = history_.epochs[first_], damaged = history_.damaged_records,
               may_be_refused = history_.is_of_another_model] {
    if (*difference || (*difference = difference_from(manifest, is_unproven, *epoch))) return;
    if (is_unproven)
      replacements_.add(ledger_, manifest, incarnation, epoch->report->timing, epoch->seams, epoch->segments);
    if (is_unproven && !may_be_refused) ledger_.join_before(segments_file(manifest));
    if (proves_all)
      epoch->replacements = replacements_.commit(ledger_, incarnation, uncommitted_pins(), damaged);
  };
  in_background(pacing::Holdup::kResults, std::move(work), [this, epoch, difference, proves_all] {
    if (*difference && history_.is_of_another_model)
      return listener_.end({Outcome::Status::kRefused, fmt::format("in epoch {}, {}", first_, **difference)});
    if (*difference && failed_) {
      services_.log.notify(fmt::format("a program is not deterministic, so the results end at {} ns: {}",
                                       to_ns(history_.end()), **difference));
      return record_crash(failed_);
    }
    if (*difference) {
      return listener_.end(
          {Outcome::Status::kFailed,
           fmt::format("the replay of epoch {} differs from what was committed: {}. A program "
                       "is not deterministic (a bare rdrand, say), so this run cannot be "
                       "continued after a failure.",
                       first_, **difference),
           /*keeps_state=*/true});
    }
    if (proves_all) {
      history_.take_replacements(epoch->replacements);
      reruns_.clear();
      listener_.on_proven();
    }
    if (epoch->report->checkpoint) checkpoints_.push_back(*epoch->report->checkpoint);
    settle(true);
  });
}

// A failure that comes at another time in each attempt must not send the run back for ever.
void Committer::on_failure(const std::shared_ptr<Epoch>& epoch) {
  const VirtualTime before = std::chrono::floor<std::chrono::nanoseconds>(epoch->report->end - Duration{1});
  const bool has_gone_back = before_failure_ && history_.end() <= *before_failure_;
  if (before <= history_.end() || has_gone_back) return record_crash(epoch);
  before_failure_ = before;
  failed_ = epoch;
  const supervisor::HostFailure& failure = *epoch->report->failure;
  services_.log.notify(fmt::format("at {}, {}. Going back to keep all that came before",
                                   show_instant(failure.time), failure.reason));
  listener_.go_back();
}

void Committer::record_crash(const std::shared_ptr<Epoch>& epoch) {
  const auto record = [this, epoch] {
    services_.results.record_crash(*epoch->report->failure, merge_packed(epoch->segments),
                                   epoch->manifest.pins);
  };
  const auto end = [this, epoch, incarnation = incarnation_] {
    check_ledger([this, epoch, incarnation](bool is_whole) {  // before the workers' copies go
      if (incarnation != incarnation_) return;
      if (!is_whole) {
        services_.log.notify(fmt::format(
            "{}/ was damaged during the run, so the workers keep their copies. `slowlight resume` mends it",
            kLedgerFolder));
      }
      listener_.end({Outcome::Status::kFailed, epoch->report->failure->reason, /*keeps_state=*/!is_whole});
    });
  };
  in_background(
      pacing::Holdup::kOutputDisk, [this, epoch] { epoch->manifest.pins = uncommitted_pins(); },
      [this, record, end] { in_queue(JobQueue::kResults, record, end); });
}

const Pins& Committer::uncommitted_pins() {
  for (Pin& pin : services_.inputs.take_new_pins()) pins_.push_back(std::move(pin));
  return pins_;
}

void Committer::prepare(const std::shared_ptr<Epoch>& epoch) {
  const Report& report = *epoch->report;
  epoch->manifest = {.epoch = first_,
                     .incarnation = incarnation_,
                     .previous = history_.head(),
                     .end = report.end,
                     .ending = reason_for(report.ending),
                     .checkpoints = checkpoints_,
                     .timing = report.timing,
                     .spent = report.spent,
                     .seams = epoch->seams};
  if (report.checkpoint) epoch->manifest.checkpoints.push_back(*report.checkpoint);
  auto work = [this, epoch] {
    for (const Bytes& segment : epoch->segments) {
      epoch->manifest.segments.push_back({segment.size(), checksum(segment)});
    }
    epoch->manifest.pins = uncommitted_pins();
  };
  in_background(pacing::Holdup::kOutputDisk, std::move(work), [this, epoch] {
    for (const PartitionId keeper : keepers_) send_to_keeper(keeper, *epoch);
  });
}

void Committer::on_kept(PartitionId partition, EpochNumber number) {
  if (epochs_.empty() || number != first_) return;
  const std::shared_ptr<Epoch> epoch = epochs_.front();
  if (epoch->keepers_left.erase(partition) == 0 || !epoch->keepers_left.empty()) return;
  epoch->awaits_standby = true;
  listener_.pass_on(epoch->manifest, epoch->segments, [this, epoch] {
    if (epoch->manifest.incarnation == incarnation_) commit(epoch);
  });
}

void Committer::commit(const std::shared_ptr<Epoch>& epoch) {
  const Manifest& manifest = epoch->manifest;
  // It continues a history that is proven and has not ended.
  CHECK(manifest.epoch == history_.epochs.size() && manifest.previous == history_.head());
  CHECK(history_.unproven.empty() && !history_.is_complete());
  // The present incarnation made it, and the workers hold all of it.
  CHECK(manifest.incarnation == incarnation_ && manifest.segments.size() == partitions_);
  CHECK(epoch->missing.empty() && epoch->keepers_left.empty());
  history_.epochs.push_back(manifest);
  checkpoints_.clear();
  failed_.reset();
  jobs_.push_back(pacing::Holdup::kOutputDisk);
  const auto store = [this, epoch, run = history_.run.id] {
    commit_epoch(ledger_, epoch->manifest, epoch->segments);
    pins_.clear();
    store_spare(ledger_, run, epoch->manifest);
  };
  in_queue(JobQueue::kCommit, store, [this, epoch] {
    jobs_.pop_front();
    stored_recoveries_ = epoch->manifest.timing.recoveries;
    listener_.on_durable(epoch->manifest);
    publish(epoch);
  });
  // Before the workers' copies go, and beside the last results.
  if (manifest.ending)
    in_queue(
        JobQueue::kCommit, [this] { require_whole(ledger_); }, [] {});
  settle(false);
}

void Committer::publish(const std::shared_ptr<Epoch>& epoch) {
  ++unpublished_;
  in_queue(
      JobQueue::kResults,
      [this, epoch] { services_.results.publish(epoch->manifest, std::exchange(epoch->segments, {})); },
      [this] {
        --unpublished_;
        listener_.on_published();
      });
}

void Committer::settle(bool replay) {
  const std::shared_ptr<Epoch> epoch = std::move(epochs_.front());
  epochs_.pop_front();
  ++first_;
  listener_.on_settled(replay, epoch->report->checkpoint);
  advance();
}

}  // namespace slowlight
