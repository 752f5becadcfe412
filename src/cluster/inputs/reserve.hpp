// Answers about the experiment's files that no guest has asked for yet, for a standby that will not see those
// files. They enter the history, and the run's identity, only when a guest asks.
#pragma once

#include "cluster/store/local_disk.hpp"
#include "cluster/store/manifest.hpp"
#include "files/policy.hpp"

namespace slowlight {

// In the ledger.
inline constexpr const char* kUnreadFile = "unread";        // the reserve's pins
inline constexpr const char* kElsewhereFile = "elsewhere";  // empty; this is not the launching machine

// Unless there is one. It covers the experiment's folder and what `show` lists, within limits.
void store_reserve(LocalDisk& ledger, const FilePolicy& policy);

// All that a FileStore is to go by.
Pins pins_with_reserve(ReadableDisk& ledger, const History& history);

// With the copies that no guest has read.
void remove_reserve(Disk& ledger);

}  // namespace slowlight
