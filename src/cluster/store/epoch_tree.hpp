// Every attempt at a run's epochs of which the output folder or a worker has a manifest.
//
// They form a tree, since a run that goes on from a backup, or from too few disks, forks. The run is
// deterministic, so each path through it is a right answer, and the best is the one that reaches furthest.
#pragma once

#include <map>
#include <span>

#include "cluster/store/state_folder.hpp"

namespace slowlight {

// A worker's state folder.
struct Holder {
  std::string name;
  ReadableDisk* disk = nullptr;
};

class EpochTree {
 public:
  struct Attempt {
    Manifest manifest;
    uint32_t model = 0;
    const Holder* holder = nullptr;  // none if the ledger has it, perhaps only as a spare
    bool is_own = false;             // it is in the ledger's history
    bool is_sound = false;           // with its segments
    bool is_set_aside = false;       // by a standby, which like a worker stores a manifest before its commit
  };
  // By epoch, with none for a manifest that nobody has.
  using Chain = std::vector<const Attempt*>;

  // The references outlive it. What `running` commits after `history` is left out.
  EpochTree(std::span<const Holder> holders, ReadableDisk& ledger, const History& history,
            std::optional<uint32_t> running);

  // Those that may be a history's last, the furthest first. In a tie the ledger's own wins.
  std::vector<const Attempt*> tips() const;
  Chain chain_to(const Attempt& tip) const;

  // The manifest that one of the ledger's replacements stands for, if it is known.
  const Attempt* original_of(const Manifest& replacement) const;
  // Whether its epoch is known to have been run again under its name.
  bool has_namesake(const Manifest& manifest) const {
    return manifest.stands_for != 0 || attempts_.count(manifest.identity()) > 1;
  }

  // The partitions whose segments no file's name promises.
  std::vector<PartitionId> lacking_parts(const Manifest& manifest) const;

  // Checked. `used` gets the names of the holders that gave any.
  std::optional<std::vector<Bytes>> segments(const Manifest& manifest, std::set<std::string>& used) const;

  bool is_in_ledger(const std::string& name) const { return in_ledger_.contains(name); }

  // A worker's segments show that an epoch was committed of which no manifest is known.
  bool lacks_manifests() const { return epochs_proven_ > epochs_known_; }
  // The end of each disk's last record of a committed epoch, if that is not one of the ledger's own.
  std::map<const ReadableDisk*, VirtualTime> reaches() const;
  uint32_t highest_incarnation() const { return highest_incarnation_; }

 private:
  void add(Attempt attempt);
  void read(const Holder& holder);
  bool is_known(EpochId id) const { return ids_.contains(id) || id.incarnation.nonce == running_; }
  const Attempt* best_named(uint64_t identity, const Attempt* next) const;
  const Attempt* last_before_gap(const Attempt& next) const;
  std::optional<VirtualTime> start_of(const Manifest& manifest) const;

  ReadableDisk& ledger_;
  RunId run_;
  std::optional<uint32_t> running_;
  std::multimap<uint64_t, Attempt> attempts_;  // by identity
  std::set<EpochId> ids_;
  std::set<EpochId> sound_;  // in the ledger
  std::set<std::string> in_ledger_;
  std::multimap<std::pair<EpochId, PartitionId>, const Holder*> segment_holders_;
  EpochNumber epochs_known_ = 0;
  EpochNumber epochs_proven_ = 0;
  uint32_t highest_incarnation_ = 0;
};

}  // namespace slowlight
