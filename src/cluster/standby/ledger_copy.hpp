// Copies a ledger to a standby's, file by file. The calls block.
#pragma once

#include <deque>

#include "cluster/standby/notes.hpp"
#include "cluster/store/stored.hpp"

namespace slowlight {

class LedgerSender {
 public:
  // Of a run that `is_complete` it leaves out what no epoch has used, which is being removed.
  LedgerSender(ReadableDisk& ledger, note::Holds theirs, bool is_complete = false)
      : ledger_(ledger), theirs_(std::move(theirs.files)), is_complete_(is_complete) {}

  // Queues all that the other lacks. No commit may be under way.
  void add_missing();
  // Queues an epoch that is yet to be committed here. No add_missing() follows.
  void add_epoch(const Manifest& manifest, Bytes segments);

  bool has_more() const { return !queue_.empty(); }
  note::Files take_batch();

 private:
  struct File {
    std::string name;
    std::optional<Bytes> bytes;  // if they are not on the disk
    uint64_t sent = 0;
  };

  // The other gets kMayLackCommitsFile before all else, and loses it after all else.
  enum class Doubt : uint8_t { kUnsent, kSent, kEnded };

  // Nothing if it is damaged.
  std::optional<Bytes> sound_copy(const std::string& name);

  ReadableDisk& ledger_;
  Epochs epochs_;                           // at the last look
  std::set<std::string> differing_;         // files that it has, with other bytes
  std::map<std::string, uint64_t> theirs_;  // until they have been compared
  bool is_complete_;
  Doubt doubt_ = Doubt::kUnsent;
  bool has_looked_ = false;      // since the last epoch
  std::set<std::string> given_;  // that it had, or that were queued; once epochs are added, only stored files
  std::vector<std::string> set_aside_;
  std::deque<File> queue_;
};

class LedgerReceiver {
 public:
  explicit LedgerReceiver(Disk& ledger) : ledger_(ledger) {}

  // Drops a file that has come in part, and reads all others.
  note::Holds begin();
  // Each file whose last piece is among them is durable on return.
  void store(const note::Files& files);

  // Those that it has read or stored, up to the first that was damaged or did not follow the one before.
  const Epochs& epochs() const { return epochs_; }

 private:
  void set_aside(const std::string& name);
  void note_manifests_up_to(EpochNumber last);

  Disk& ledger_;
  Epochs epochs_;
  std::optional<NewFile> file_;
};

}  // namespace slowlight
