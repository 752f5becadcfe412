// What a worker keeps on its disk:
//
//   id                              tells disks apart, so that copies go to different ones
//   run-ID/run                      the run's record         } on the two workers that keep them
//   run-ID/manifests/EPOCH-...-N    N manifests from there   }
//   run-ID/term                     the highest that it has seen, if the run has had a standby
//   run-ID/places/                  the output folders that it has had, and other runs that have had them
//   run-ID/segments/EPOCH-...-N     what partition N did in an epoch
//   run-ID/checkpoints/EPOCH-...-N  part N of a checkpoint: its own, or a neighbour's
//   run-ID/pages/EPOCH-...-N        the pages that were new in that part
//   run-ID/files/                   the files that guests read
//   run-ID/flows/                   pieces of a list of flows
//
// No other file changes, and names hold their incarnation. So workers may share one folder, and a machine
// that comes back with an old disk has nothing that could be mistaken for the present.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "cluster/store/disk.hpp"
#include "cluster/store/manifest.hpp"

namespace slowlight {

using DiskId = uint64_t;

// The parts of checkpoints that a disk holds.
using Inventory = std::map<EpochId, std::vector<PartitionId>>;

// The epochs from `first` to before `end`, as one incarnation ran them.
struct Stretch {
  using Plain = void;
  Incarnation incarnation;
  EpochNumber first = 0;
  EpochNumber end = 0;
};

// Joins it to the last if it can. It begins no earlier.
void extend(std::vector<Stretch>& stretches, Stretch next);

// Takes `proposal` if the folder has no id yet. The file `name` is ours to replace.
DiskId identify(Disk& state, DiskId proposal, const std::string& name = "id");

// The names of one run's files.
class RunFolder {
 public:
  explicit RunFolder(RunId run);

  // The run whose root() that is.
  static std::optional<RunId> named(const std::string& name);

  // Every run that has a folder here.
  static std::vector<RunId> list(ReadableDisk& state);

  // A folder of the user's may have a name of the same form.
  bool is_ours(ReadableDisk& state) const;

  const std::string& root() const { return root_; }
  std::string record() const { return root_ + "/run"; }
  std::string term() const { return root_ + "/term"; }
  std::string blobs() const;
  std::string flows() const { return root_ + "/flows"; }
  std::string manifests() const { return root_ + "/manifests"; }
  std::string manifests(Stretch batch) const;
  std::string places() const { return root_ + "/places"; }
  std::string segments() const { return root_ + "/segments"; }
  std::string segment(EpochNumber epoch, Incarnation incarnation, PartitionId partition) const;
  std::string part(CheckpointId checkpoint, PartitionId part) const;
  std::string pages(CheckpointId checkpoint, PartitionId part) const;

  void make(Disk& state) const;
  Inventory list_parts(ReadableDisk& state) const;
  std::map<PartitionId, std::vector<Stretch>> list_segments(ReadableDisk& state) const;
  std::vector<Stretch> list_manifests(ReadableDisk& state) const;

  // With the unfinished ones.
  struct Listed {
    std::string name;
    EpochId id;
    PartitionId part = 0;
  };
  std::vector<Listed> part_files(ReadableDisk& state) const;
  std::vector<Listed> page_files(ReadableDisk& state) const;

  // Without them, by incarnation and epoch. A batch of manifests has its length for `part`.
  std::vector<Listed> segment_files(ReadableDisk& state) const;
  std::vector<Listed> manifest_files(ReadableDisk& state) const;

 private:
  std::string checkpoints() const { return root_ + "/checkpoints"; }
  std::string pages() const { return root_ + "/pages"; }

  std::string root_;
};

}  // namespace slowlight
