// What a worker keeps for others: parts of checkpoints, manifests and segments.
#include "base/model.hpp"
#include "cluster/protocol/worker.hpp"

namespace slowlight {

void Worker::on(message::CopyPart& copy) {
  store_part_by(copy.checkpoint, copy.part,
                [this, holder = copy.holder, name = PartName{folder_, copy.checkpoint, copy.part}] {
                  copy_part(*machine_.reach(holder, stopping_), state_, name);
                });
}

void Worker::on(message::Keep& keep) {
  const EpochNumber epoch = keep.manifest.epoch;
  auto store = [this, keep = std::move(keep), folder = folder_] {
    session_->keep_files(keep.earlier);
    session_->keep_files(keep.manifest.pins);
    if (!keep.record.empty()) keep_record(state_, folder, keep.record);
    keep_manifests(state_, folder, std::array{ManifestCopy{keep.manifest, kModel}});
  };
  in_background(JobQueue::kFiles, std::move(store), [this, epoch] { reply(message::Kept{epoch}); });
}

void Worker::on(message::ListHoldings& list) {
  auto holdings = std::make_shared<message::Holdings>();
  in_background(
      JobQueue::kCopies,
      [this, holdings, list, folder = folder_] {
        *holdings = list.checks ? check_holdings(state_, folder, stopping_) : list_holdings(state_, folder);
      },
      [this, holdings] { reply(std::move(*holdings)); });
}

void Worker::on(message::Hold& hold) {
  auto store = [this, hold = std::move(hold), folder = folder_] {
    session_->keep_files(hold.pins);
    if (!hold.record.empty()) keep_record(state_, folder, hold.record);
    for (const auto& [id, partition, bytes] : hold.segments)
      keep_segment(state_, folder.segment(id.epoch, id.incarnation, partition), bytes);
    keep_manifests(state_, folder, hold.manifests);
  };
  in_background(JobQueue::kCopies, std::move(store), [this] { reply(message::Held{}); });
}

// What cannot be removed now is tried again at the next checkpoint.
void Worker::on(message::Prune& prune) {
  forget_fetched();
  executor_.run(
      JobQueue::kBulk,
      [this, prune, folder = RunFolder(prune.run)] {
        prune_checkpoints(state_, folder, prune.newest, prune.kept);
      },
      [](const JobResult&) {});
}

}  // namespace slowlight
