#include "cluster/protocol/file_spreader.hpp"

#include <algorithm>

namespace slowlight {
namespace {

// A small cluster gets its files in one round, and a thousand machines in five.
constexpr size_t kServedAtOnce = 4;

}  // namespace

FileSpreader::File::File() : free(kServedAtOnce) {}

void FileSpreader::on_wanted(PartitionId partition, const message::WantFile& wanted) {
  File& file = files_[wanted.blob];
  const DiskId id = machines_.at(partition).disk;
  Disk& disk = file.disks[id];
  if (disk.has_it) return send_(partition, {wanted.request, kOwnDisk});
  disk.askers.push_back({partition, wanted.request});
  if (disk.askers.size() == 1) file.waiting.push_back(id);
  serve(file);
}

void FileSpreader::on_fetched(PartitionId partition, const message::FileFetched& fetched) {
  File& file = files_[fetched.blob];
  const DiskId id = machines_.at(partition).disk;
  Disk& disk = file.disks[id];
  if (!disk.source || disk.askers.front().partition != partition) return;
  const Source source = *std::exchange(disk.source, std::nullopt);
  disk.askers.pop_front();
  if (source || !fetched.has_it) file.free.push_back(source);
  if (fetched.has_it) {
    disk.has_it = true;
    file.free.insert(file.free.end(), kServedAtOnce, partition);
    for (const Asker& asker : std::exchange(disk.askers, {}))
      send_(asker.partition, {asker.request, kOwnDisk});
  } else if (!disk.askers.empty()) {
    file.waiting.push_back(id);
  }
  serve(file);
}

void FileSpreader::on_vacated(PartitionId partition) {
  vacant_.insert(partition);
  const DiskId id = machines_.at(partition).disk;
  for (auto& [blob, file] : files_) {
    Disk& disk = file.disks[id];
    const auto untold = disk.askers.begin() + (disk.source ? 1 : 0);
    const auto is_lost = [partition](const Asker& asker) { return asker.partition == partition; };
    disk.askers.erase(std::remove_if(untold, disk.askers.end(), is_lost), disk.askers.end());
    if (disk.askers.empty()) std::erase(file.waiting, id);
    on_fetched(partition, {blob, /*has_it=*/false});
  }
}

void FileSpreader::serve(File& file) {
  for (; !file.waiting.empty() && !file.free.empty(); file.waiting.pop_front(), file.free.pop_front()) {
    Disk& disk = file.disks.at(file.waiting.front());
    const Source source = disk.source.emplace(file.free.front());
    const Asker& asker = disk.askers.front();
    send_(asker.partition, {asker.request, source && !vacant_.contains(*source) ? machines_[*source].address
                                                                                : kCoordinatorsDisk});
  }
}

}  // namespace slowlight
