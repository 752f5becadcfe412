// What a worker's state folder holds of a run's committed history, for when the output folder is lost.
#pragma once

#include <atomic>
#include <span>

#include "cluster/store/state_folder.hpp"

namespace slowlight {

// `copies` ascend. Like the next two, it replaces a file that is damaged.
void keep_manifests(Disk& state, const RunFolder& folder, std::span<const ManifestCopy> copies);
void keep_segment(Disk& state, const std::string& name, ByteView segment);
void keep_record(Disk& state, const RunFolder& folder, ByteView sealed);

// One file's. None if it is damaged.
std::vector<ManifestCopy> load_kept_manifests(ReadableDisk& state, const RunFolder::Listed& file);

struct Holdings {
  struct Sum {
    using Plain = void;
    EpochId id;
    PartitionId part = 0;
    uint64_t checksum = 0;
  };

  std::map<PartitionId, std::vector<Stretch>> segments;
  std::vector<Stretch> manifests;
  bool has_record = false;
  std::vector<Sum> sums;  // in place of `segments`, if the files were read

  void serialize(auto& archive) { archive(segments, manifests, has_record, sums); }
};

// By the names of the files.
Holdings list_holdings(ReadableDisk& state, const RunFolder& folder);

// By their content, as far as it gets before `cancelled` is set.
Holdings check_holdings(ReadableDisk& state, const RunFolder& folder, const std::atomic<bool>& cancelled);

}  // namespace slowlight
