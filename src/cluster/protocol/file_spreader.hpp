// Tells each worker where to get a file's content, so that the coordinator sends it a few times however many
// want it. Whoever has a copy serves a few others at once, and the copies multiply from round to round.
//
// It only advises. A worker checks what it gets against the hash, and failing that asks the coordinator.
#pragma once

#include <deque>
#include <functional>
#include <set>

#include "cluster/protocol/messages.hpp"

namespace slowlight {

// For one incarnation.
class FileSpreader {
 public:
  using Send = std::function<void(PartitionId, message::FileAnswer)>;

  // `machines` is by partition.
  FileSpreader(std::vector<MachineInfo> machines, Send send)
      : machines_(std::move(machines)), send_(std::move(send)) {}

  void on_wanted(PartitionId partition, const message::WantFile& wanted);
  void on_fetched(PartitionId partition, const message::FileFetched& fetched);
  void on_vacated(PartitionId partition);

 private:
  using Source = std::optional<PartitionId>;  // or the coordinator
  struct Asker {
    PartitionId partition = 0;
    uint64_t request = 0;
  };
  struct Disk {
    std::deque<Asker> askers;      // the first fetches it for all
    std::optional<Source> source;  // once that one has been told
    bool has_it = false;
  };
  struct File {
    File();
    std::map<DiskId, Disk> disks;
    std::deque<DiskId> waiting;  // for a source
    std::deque<Source> free;     // once for each more that it may serve now
  };

  void serve(File& file);

  std::vector<MachineInfo> machines_;
  Send send_;
  std::map<BlobId, File> files_;
  std::set<PartitionId> vacant_;
};

}  // namespace slowlight
