#include "cluster/protocol/checkpoint_fetcher.hpp"

#include <algorithm>

namespace slowlight {

std::shared_ptr<FetchedCheckpoint> CheckpointFetcher::fetch(const RunFolder& folder, CheckpointId checkpoint,
                                                            std::span<const RestoreSource> sources,
                                                            const Room& room, const Reach& reach) {
  const auto wanted = std::pair(folder.root(), checkpoint);
  if (std::exchange(which_, wanted) != wanted || !fetched_ || !fetched_->check_again())
    fetched_ = std::make_shared<FetchedCheckpoint>(own_disk_, room.scratch, room.held_bytes_max);
  fetched_->free_unpacked_pages();
  const auto is_here = [this](ElementId element) { return fetched_->chunks().contains(element); };
  for (const RestoreSource& source : sources) {
    if (!std::ranges::all_of(source.elements, is_here))
      fetch_part(source, {folder, checkpoint, source.part}, reach);
  }
  return fetched_;
}

// From the first holder whose copy is sound. If one could not be asked, the checkpoint may yet be good.
void CheckpointFetcher::fetch_part(const RestoreSource& source, const PartName& name, const Reach& reach) {
  std::exception_ptr unreachable;
  std::string problem = name.file() + " is missing";
  for (const std::string& holder : source.holders) {
    try {
      if (holder == kOwnDisk) return fetched_->fetch(own_disk_, name, source.elements);
      return fetched_->fetch(*reach(holder), name, source.elements);
    } catch (const Unreachable&) {
      unreachable = std::current_exception();
    } catch (const Error& error) {
      if (fetched_->has_failed_to_write()) throw;
      problem = error.what();
    }
  }
  if (unreachable) std::rethrow_exception(unreachable);
  throw BadCheckpoint("the checkpoint {}", problem);
}

}  // namespace slowlight
