#include "cluster/protocol/commit_copier.hpp"

#include <algorithm>

#include "base/check.hpp"
#include "base/model.hpp"
#include "cluster/store/ledger.hpp"
#include "cluster/store/stored.hpp"

namespace slowlight {
namespace {

// A batch shares the commits' queue, and the connection with the orders, so it must not take long.
constexpr uint64_t kBatchBytes = 8 << 20;
constexpr size_t kBatchEpochs = 32;

// `missing` ascends, and still does afterwards.
void subtract(std::vector<Stretch>& missing, const Stretch& held) {
  std::vector<Stretch> left;
  for (const Stretch& each : missing) {
    if (each.incarnation != held.incarnation || each.end <= held.first || held.end <= each.first) {
      left.push_back(each);
      continue;
    }
    if (each.first < held.first) left.push_back({each.incarnation, each.first, held.first});
    if (held.end < each.end) left.push_back({each.incarnation, held.end, each.end});
  }
  missing = std::move(left);
}

EpochNumber earliest_of(const auto& missing) {
  EpochNumber earliest = UINT32_MAX;
  for (const auto& [partition, stretches] : missing) {
    if (!stretches.empty()) earliest = std::min(earliest, stretches.front().first);
  }
  return earliest;
}

// Of the earliest epoch.
std::set<PartitionId> take_missing(auto& missing, EpochNumber epoch) {
  std::set<PartitionId> taken;
  for (auto& [partition, stretches] : missing) {
    if (stretches.empty() || stretches.front().first != epoch) continue;
    taken.insert(partition);
    if (++stretches.front().first == stretches.front().end) stretches.erase(stretches.begin());
  }
  return taken;
}

}  // namespace

void CommitCopier::start(Incarnation incarnation, const RunWorkers& workers) {
  CHECK(history_.unproven.empty());  // or it could put a damaged epoch in the place of a sound copy
  incarnation_ = incarnation;
  partitions_ = workers.assigned().size();
  awaited_ = wanted_ = refilled_ = 0;
  segments_.clear();
  manifests_.clear();
  keepers_without_record_.clear();
  checking_.clear();
  is_done_ = history_.epochs.empty();
  if (is_done_) return;
  std::vector<Stretch> committed;
  for (const Epochs::Outline& some : history_.epochs.outline())
    extend(committed, {some.incarnation, some.first, some.end});
  for (const Stretch& stretch : committed) {
    for (PartitionId part = 0; part < history_.epochs[stretch.first].segments.size(); ++part)
      segments_[part].push_back(stretch);
  }
  for (const PartitionId keeper : workers.keepers()) manifests_[keeper] = committed;
  std::set<DiskId> disks;
  for (PartitionId partition = 0; partition < partitions_; ++partition) {
    if (!disks.insert(workers.assigned_machines()[partition].disk).second && !manifests_.contains(partition))
      continue;
    const WorkerId worker = workers.assigned()[partition];
    if (!checked_.contains(worker)) checking_.insert(worker);
    send_(partition, {incarnation_, message::ListHoldings{checking_.contains(worker)}});
    ++awaited_;
  }
}

void CommitCopier::on_holdings(PartitionId partition, const message::Holdings& holdings) {
  auto segments = holdings.segments;
  for (const auto& [id, part, sum] : holdings.sums) {
    if (id.epoch >= history_.epochs.size()) continue;
    const Manifest& manifest = history_.epochs[id.epoch];
    if (part < manifest.segments.size() && manifest.segments[part].checksum == sum)
      extend(segments[part], {id.incarnation, id.epoch, id.epoch + 1});
  }
  for (const auto& [part, stretches] : segments) {
    for (const Stretch& held : stretches) subtract(segments_[part], held);
  }
  if (const auto keeper = manifests_.find(partition); keeper != manifests_.end()) {
    for (const Stretch& held : holdings.manifests) subtract(keeper->second, held);
    if (!holdings.has_record || !keeper->second.empty() || !holdings.sums.empty())
      keepers_without_record_.insert(partition);
  }
  on_held();
}

void CommitCopier::on_held() {
  if (awaited_ > 0 && --awaited_ == 0) keepers_without_record_.empty() ? send_batch() : send_records();
}

// First, since the other copies are of no use without.
void CommitCopier::send_records() {
  const Message message{incarnation_,
                        message::Hold{.record = seal(encode(history_.run)), .pins = history_.pins()}};
  awaited_ = keepers_without_record_.size();
  for (const PartitionId keeper : std::exchange(keepers_without_record_, {})) send_(keeper, message);
}

void CommitCopier::send_batch() {
  auto holds = std::make_shared<std::map<PartitionId, message::Hold>>();
  std::vector<std::pair<Manifest, std::set<PartitionId>>> batch;
  for (uint64_t bytes = 0; bytes < kBatchBytes && batch.size() < kBatchEpochs;) {
    const EpochNumber epoch = std::min(earliest_of(segments_), earliest_of(manifests_));
    if (epoch >= history_.epochs.size()) break;
    const auto& [manifest, parts] =
        batch.emplace_back(history_.epochs[epoch], take_missing(segments_, epoch));
    wanted_ += parts.size();
    for (const PartitionId part : parts) bytes += manifest.segments.at(part).bytes;
    for (const PartitionId keeper : take_missing(manifests_, epoch))
      (*holds)[keeper].manifests.push_back({manifest, kModel});
  }
  if (batch.empty()) {
    is_done_ = refilled_ == wanted_;
    has_met_damage_ = !is_done_;
    checked_.merge(checking_);
    if (refilled_ > 0) on_done_(refilled_);
    return;
  }
  auto load = [this, holds, batch = std::move(batch), partitions = partitions_] {
    for (const auto& [manifest, parts] : batch) {
      for (auto& [part, segment] : load_some_segments(ledger_, manifest, parts)) {
        (*holds)[PartitionId(part % partitions)].segments.push_back(
            {{manifest.epoch, manifest.incarnation}, part, std::move(segment)});
      }
    }
  };
  // What cannot be read here is run again by `resume`.
  auto send = [this, holds, incarnation = incarnation_](const JobResult&) {
    if (incarnation != incarnation_) return;
    awaited_ = holds->size() + 1;
    for (auto& [partition, hold] : *holds) {
      refilled_ += hold.segments.size();
      send_(partition, {incarnation_, std::move(hold)});
    }
    on_held();
  };
  executor_.run(JobQueue::kCommit, std::move(load), std::move(send));
}

}  // namespace slowlight
