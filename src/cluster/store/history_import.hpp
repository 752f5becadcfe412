// Gives a ledger whatever it lacks of the best history that the workers' disks hold (epoch_tree.hpp): all of
// it if the folder was lost, the rest if it is a backup, or a damaged epoch.
//
// An epoch whose manifest is found, but not all its segments, is taken as unproven, and so run again. Where
// the history forks, both branches are compared, whichever wins. Neighbours whose seams differ are never
// joined. The newest manifest may be one whose commit was cut short. That is harmless, since it was complete.
#pragma once

#include "cluster/store/epoch_tree.hpp"

namespace slowlight {

struct Findings {
  bool can_gain = false;           // by import_history(); from that, it has gained
  std::string missing;             // what was committed, and is not to be had from these disks
  std::string conflict;            // between two committed histories; neither has been changed
  std::vector<std::string> notes;  // for the user
  // How far each disk's records of committed epochs reach, if the ledger did not have them.
  std::map<const ReadableDisk*, VirtualTime> reaches;
};

// Beside the coordinator with the nonce `running`, whose history this was. It changes no epoch.
Findings look_through(std::span<const Holder> holders, Disk& ledger, const History& history,
                      uint32_t running);

// `history` is the ledger's, which need not have the run's record. That is written last, and any step may be
// the last before a crash. If something is missing and `may_wait`, it only stores segments, which count for
// nothing. What it stores may name private files, so it first bars other users from the ledger.
Findings import_history(std::span<const Holder> holders, Disk& ledger, const History& history, bool is_lost,
                        bool may_wait);

}  // namespace slowlight
