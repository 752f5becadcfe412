// Telling what an earlier attempt left in an output folder from what the user has put there.
#pragma once

#include <initializer_list>

#include "cluster/store/ledger.hpp"
#include "results/host_folders.hpp"

namespace slowlight {

// As far as their epochs are sound. It unpacks them all, unless `before_each` throws.
WrittenNames names_written_by(
    ReadableDisk& ledger, std::initializer_list<const History*> histories,
    const std::function<void()>& before_each = [] {});

// Whether it was finished, and tells of a failure that `history` has not got past.
bool crash_report_stands(const Path& crash, const History& history);

// Returns where their other files were set aside. Empty if there were none.
Path remove_hosts_of_crash(const Path& crash, ReadableDisk& ledger, const History& history);

}  // namespace slowlight
