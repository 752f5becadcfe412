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
  holders_ = workers.occupied();
  awaited_.clear();
  wanted_ = refilled_ = 0;
  is_loading_ = is_outdated_ = false;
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
  for (const PartitionId partition : holders_) {
    if (!disks.insert(workers.assigned_machines()[partition].disk).second && !manifests_.contains(partition))
      continue;
    const WorkerId worker = workers.assigned()[partition];
    if (!checked_.contains(worker)) checking_.insert(worker);
    send_(partition, {incarnation_, message::ListHoldings{checking_.contains(worker)}});
    awaited_.insert(partition);
  }
}

void CommitCopier::on_vacated(PartitionId partition) {
  awaited_.erase(partition);
  is_done_ = false;
  is_outdated_ = incarnation_ != Incarnation{};
}

void CommitCopier::follow(const RunWorkers& workers) {
  if (is_outdated_ && awaited_.empty() && !is_loading_) start(incarnation_, workers);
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
  on_held(partition);
}

void CommitCopier::on_held(PartitionId partition) {
  if (awaited_.erase(partition) > 0) go_on();
}

void CommitCopier::go_on() {
  if (awaited_.empty() && !is_outdated_) keepers_without_record_.empty() ? send_batch() : send_records();
}

// First, since the other copies are of no use without.
void CommitCopier::send_records() {
  const Message message{incarnation_,
                        message::Hold{.record = seal(encode(history_.run)), .pins = history_.pins()}};
  awaited_ = std::exchange(keepers_without_record_, {});
  for (const PartitionId keeper : awaited_) send_(keeper, message);
}

void CommitCopier::send_batch() {
  auto holds = std::make_shared<std::map<PartitionId, message::Hold>>();
  std::vector<std::pair<Manifest, std::set<PartitionId>>> batch;
  for (uint64_t bytes = 0; bytes < kBatchBytes && batch.size() < kBatchEpochs;) {
    const EpochNumber epoch = std::min(earliest_of(segments_), earliest_of(manifests_));
    if (epoch >= history_.epochs.size()) break;
    auto& [manifest, parts] = batch.emplace_back(history_.epochs[epoch], take_missing(segments_, epoch));
    std::erase_if(parts, [&all = manifest.segments](PartitionId part) { return all.at(part).bytes == 0; });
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
  auto load = [this, holds, batch = std::move(batch), holders = holders_] {
    for (const auto& [manifest, parts] : batch) {
      for (auto& [part, segment] : load_some_segments(ledger_, manifest, parts)) {
        (*holds)[holders[part % holders.size()]].segments.push_back(
            {{manifest.epoch, manifest.incarnation}, part, std::move(segment)});
      }
    }
  };
  // What cannot be read here is run again by `resume`.
  auto send = [this, holds, incarnation = incarnation_](const JobResult&) {
    if (incarnation != incarnation_) return;
    is_loading_ = false;
    if (is_outdated_) return;
    for (auto& [partition, hold] : *holds) {
      awaited_.insert(partition);
      refilled_ += hold.segments.size();
      send_(partition, {incarnation_, std::move(hold)});
    }
    go_on();
  };
  is_loading_ = true;
  executor_.run(JobQueue::kCommit, std::move(load), std::move(send));
}

}  // namespace slowlight
