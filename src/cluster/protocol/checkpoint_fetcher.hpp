// Gets a worker its elements of a checkpoint, and keeps them until the run has got further. So if another
// machine is lost during the restore or the replay, only what is new to this worker crosses the network
// again. Its calls block.
#pragma once

#include "cluster/protocol/messages.hpp"
#include "cluster/store/fetched_checkpoint.hpp"

namespace slowlight {

// Nothing gets through to another worker.
class Unreachable : public Error {
 public:
  Unreachable(std::string address, std::string_view cause)
      : Error("cannot reach {}: {}", address, cause), address(std::move(address)) {}
  std::string address;
};

// No machine could restore it.
class BadCheckpoint : public Error {
 public:
  using Error::Error;
};

class CheckpointFetcher {
 public:
  using Reach = std::function<std::unique_ptr<ReadableDisk>(const std::string& holder)>;
  struct Room {  // as FetchedCheckpoint takes it
    std::string scratch;
    size_t held_bytes_max = 0;
  };

  explicit CheckpointFetcher(Disk& own_disk) : own_disk_(own_disk) {}

  // The last result is no longer in use. Throws Unreachable, BadCheckpoint, or Error if this disk fails.
  std::shared_ptr<FetchedCheckpoint> fetch(const RunFolder& folder, CheckpointId checkpoint,
                                           std::span<const RestoreSource> sources, const Room& room,
                                           const Reach& reach);
  void forget() { fetched_.reset(); }

 private:
  void fetch_part(const RestoreSource& source, const PartName& name, const Reach& reach);

  Disk& own_disk_;
  std::pair<std::string, CheckpointId> which_;  // with its run's folder
  std::shared_ptr<FetchedCheckpoint> fetched_;
};

}  // namespace slowlight
