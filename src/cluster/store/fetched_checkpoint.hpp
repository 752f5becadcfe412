// One partition's elements from a checkpoint, fetched from any disks and checked, so that restoring them
// needs no other machine. Pages on this one's disk stay there, and beyond a limit the others are put there.
// It outlasts an incarnation, so a restore that starts again fetches only what it still lacks.
#pragma once

#include "cluster/store/checkpoint_file.hpp"

namespace slowlight {

class FetchedCheckpoint {
 public:
  // `scratch` names a file on `own_disk` that nobody else uses. It goes with this object.
  FetchedCheckpoint(Disk& own_disk, std::string scratch, size_t held_bytes_max)
      : own_disk_(own_disk), scratch_(std::move(scratch)), room_(held_bytes_max) {
    free_unpacked_pages();
  }
  FetchedCheckpoint(const FetchedCheckpoint&) = delete;
  ~FetchedCheckpoint();

  // Those that it lacks. Throws as load_chunks() does, after which another disk may be tried.
  void fetch(ReadableDisk& disk, const PartName& name, std::span<const ElementId> elements);

  // Whether the last fetch() threw because this machine's disk could not be written.
  bool has_failed_to_write() const { return is_writing_; }

  // Before another restore: reads what it has left on the disk, and says whether that is unchanged.
  bool check_again();

  const Chunks& chunks() const { return chunks_; }
  PageReader& pages() { return *pages_; }
  void free_unpacked_pages() { pages_.emplace(std::bind_front(&FetchedCheckpoint::load, this)); }

 private:
  struct Place {
    std::string file;
    uint64_t offset = 0;
    uint64_t bytes = 0;
    uint64_t checksum = 0;
  };

  void write_spilled();
  Bytes load(BundleId id) const;

  Disk& own_disk_;
  std::string scratch_;
  size_t room_;  // for held_
  Chunks chunks_;
  std::map<BundleId, Bytes> held_;
  std::map<BundleId, Place> places_;  // of the rest
  Bytes spilled_;                     // on its way to the scratch file
  uint64_t scratch_bytes_ = 0;        // with those
  bool is_writing_ = false;
  std::optional<PageReader> pages_;
};

}  // namespace slowlight
