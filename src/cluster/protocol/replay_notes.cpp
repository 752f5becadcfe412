#include "cluster/protocol/replay_notes.hpp"

#include "base/room_wait.hpp"
#include "cluster/store/stored.hpp"

namespace slowlight {

void ReplayNotes::load(std::function<void(const std::vector<Checkpoint>&)> take) {
  is_loading_ = true;
  auto note = std::make_shared<Note>();
  auto read = [this, note, name = name()] { *note = load_record<Note>(disk_, name).value_or(Note{}); };
  executor_.run(JobQueue::kDepot, std::move(read), [this, note, take = std::move(take)](const JobResult&) {
    is_loading_ = false;
    const size_t proven = history_.unproven.empty() ? history_.epochs.size() : *history_.unproven.begin();
    std::vector<Checkpoint> own;
    for (const auto& [checkpoint, identity] : *note) {
      const EpochNumber before = checkpoint.id.epoch - 1;
      if (before < proven && history_.epochs[before].identity() == identity) own.push_back(checkpoint);
    }
    take(own);
  });
}

void ReplayNotes::store(const std::vector<Checkpoint>& checkpoints) {
  if (!history_.unproven.empty()) return;
  Note note;
  for (const Checkpoint& checkpoint : checkpoints)
    note.emplace_back(checkpoint, history_.epochs[checkpoint.id.epoch - 1].identity());
  auto write = [this, bytes = seal(encode(note)), name = name(), folder = RunFolder(history_.run.id)] {
    const RoomWait::Optional optional;
    folder.make(disk_);
    mend_file(disk_, name, bytes);
  };
  executor_.run(JobQueue::kDepot, std::move(write), [](const JobResult&) {});
}

}  // namespace slowlight
