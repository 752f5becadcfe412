// Writes one partition's parts of successive checkpoints, each with only the pages that the last one lacked.
//
// While the run pauses, new bundles wait in memory, and finish() writes them while it goes on. Beyond a limit
// they are handed to the file system at once, so a large checkpoint costs time and not memory.
//
// Where no other disk has a copy, one damaged file must not spoil both kept checkpoints. They then *stand
// apart*: each uses the files of the last but one, and copies the bundles that only the last one has.
#pragma once

#include "cluster/store/checkpoint_file.hpp"
#include "cluster/store/stored.hpp"

namespace slowlight {

// One thread at a time may call it. Only finish(), abandon() and the store's Writers use the disk.
class PartWriter {
 public:
  PartWriter(Disk& disk, RunFolder folder, PartitionId part, size_t held_bytes_max)
      : disk_(disk), name_{std::move(folder), {}, part}, held_bytes_max_(held_bytes_max) {}

  // The last one has been finished or abandoned. The new one builds on it only if that is `base`, whose files
  // must then stay until this one's fate is known, as must those of its own base. The store lasts until the
  // next call.
  PageStore& begin(CheckpointId checkpoint, const std::optional<CheckpointId>& base,
                   bool stands_apart = false);

  // The part is durable on return. If it throws, it has been abandoned.
  void finish(const Chunks& chunks);
  void abandon();

 private:
  struct StoredBundle : PartIndex::Bundle {
    uint64_t plain_bytes = 0;
  };
  struct PageFile {
    PartIndex::PageFile whole;
    std::vector<StoredBundle> bundles;
    uint64_t plain_bytes = 0;
    uint32_t age = 0;  // in checkpoints
  };
  struct Bundle {
    uint32_t number = 0;
    uint64_t plain_bytes = 0;
    uint64_t checksum = 0;
    Bytes bytes;
  };
  struct NewPages {
    PageFile file;
    std::vector<Bundle> held;
    size_t held_bytes = 0;
    RunningChecksum checksum;
    std::optional<NewFile> written;
    std::exception_ptr error;
  };

  void keep(BundleId id, size_t plain_bytes, Bytes bytes);
  void write(const Bundle& bundle);
  void copy_from_last(const PageStore::Usage& usage);
  void finish_page_file();
  PartIndex index_of_live(const PageStore::Usage& usage);
  void retire_page_files(const PageStore::Usage& usage);

  Disk& disk_;
  PartName name_;  // of the latest that was begun
  size_t held_bytes_max_;
  std::unique_ptr<PageStore> store_;  // none unless that is finished or under way
  std::vector<PageFile> files_;       // that the latest may use
  std::vector<PageFile> last_files_;  // of the one before, if it stands apart from that

  std::mutex mutex_;  // guards new_ while there are Writers
  std::unique_ptr<NewPages> new_;
};

}  // namespace slowlight
