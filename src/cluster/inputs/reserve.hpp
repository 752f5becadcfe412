// Answers about the experiment's files that no guest has asked for yet, for a standby that will not see those
// files. They enter the history, and the run's identity, only when a guest asks.
#pragma once

#include "cluster/store/local_disk.hpp"
#include "cluster/store/manifest.hpp"
#include "files/policy.hpp"

namespace slowlight {

// In the ledger.
inline constexpr const char* kUnreadFile = "unread";        // after the run's id: the reserve's pins
inline constexpr const char* kElsewhereFile = "elsewhere";  // empty; a standby on another machine was here

// Unless there is one. It covers the experiment's folder and what `show` lists, within limits. Returns why
// any file could not be read, and then stores it only if it `may_lack` those.
std::vector<std::string> store_reserve(LocalDisk& ledger, const FilePolicy& policy, bool may_lack);

Pins load_reserve(LocalDisk& ledger, RunId run);

// Of a complete run, with the copies that no guest has read, and the hashes of private files.
void remove_reserve(Disk& ledger);

// For the run's record. `view` is the same for processes that find the same file under each path.
Pin view_pin(std::string view);

// What a FileStore is to go by. A standby that takes over gives its view: it may be a clone of the launching
// machine, so it trusts no date unless that is the launch's.
Pins pins_to_go_by(ReadableDisk& ledger, const History& history,
                   const std::optional<std::string>& standbys_view);

}  // namespace slowlight
