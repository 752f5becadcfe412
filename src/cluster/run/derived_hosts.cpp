// The part of DerivedResults that looks after the hosts' files, in hosts/ and in crash/.
#include <fcntl.h>
#include <unistd.h>

#include <cstdio>

#include "cluster/run/copy_tree.hpp"
#include "cluster/run/derived_results.hpp"
#include "cluster/run/old_results.hpp"
#include "results/segment.hpp"

namespace slowlight {
namespace {

constexpr const char* kCrashDraft = "crash.tmp";

void move_entries(const Path& from, const Path& to) {
  RoomWait::make_folders(to);
  for (const Path& entry : std::vector<Path>(fs::directory_iterator(from), {})) {
    const Path moved = to / entry.filename();
    RoomWait::change(moved, [&](std::error_code& error) { fs::rename(entry, moved, error); });
  }
  fs::remove(from);
}

}  // namespace

// Of the history that they were last written from, and of the next.
WrittenNames DerivedResults::written_names(const History& next, const std::function<void()>& before_each) {
  if (!fs::exists(path_ / "hosts")) return {};
  return names_written_by(ledger(), {&history_, &next}, before_each);
}

void DerivedResults::clear_host_folders(const History& next, const WrittenNames& written) {
  if (!fs::exists(path_ / "hosts")) return;
  folder_.check_in_place();
  if (fs::exists(path_ / "summary.json")) restate_summary(path_, RunState::Status::kRunning, "");
  const bool is_at_end =
      history_.epochs.empty() && !run_.shown().is_running && run_.shown().virtual_ns == to_ns(next.end());
  std::vector<std::string> foreign = written.remove_from(path_ / "hosts", is_at_end);
  std::ranges::move(reports_in(path_ / "hosts"), std::back_inserter(foreign));
  if (std::exchange(may_hold_leftovers_, false)) foreign = host_folders_in(path_ / "hosts");
  if (const Path aside = set_aside(path_ / "hosts", foreign); !aside.empty())
    notify_(
        fmt::format("hosts/ held files that no committed epoch wrote. They are now in {}", aside.string()));
}

void DerivedResults::clear_hosts_of_crash(const Path& crash, const History& history) {
  if (const Path aside = remove_hosts_of_crash(crash, ledger(), history); !aside.empty())
    notify_(fmt::format("crash/ held files that the run did not write. They are now in {}", aside.string()));
}

void DerivedResults::clear_crash(const Path& crash, const History& history) {
  if (!fs::is_directory(crash)) return;
  clear_hosts_of_crash(crash, history);
  for (const char* name : {"report.txt", "segment", "pins"}) {
    remove_drafts_of(crash / name);
    fs::remove(crash / name);
  }
  rmdir(crash.c_str());
}

void DerivedResults::remove_old_crash(const History& history) {
  if (std::exchange(holds_old_crash_, false)) clear_crash(path_ / "crash", history);
}

// It holds a part of the new report, or all of the old one, and then perhaps files of the user's.
void DerivedResults::remove_crash_draft(const History& history) {
  clear_crash(path_ / kCrashDraft, history);
  if (fs::is_directory(path_ / kCrashDraft)) move_entries(path_ / kCrashDraft, path_ / "crash");
}

// So that a kill leaves one of the two whole. Without exchanges, as on NFS, that holds for each file alone.
void DerivedResults::put_crash_draft_in_place() {
  const Path crash = path_ / "crash", draft = path_ / kCrashDraft;
  if (fs::is_symlink(crash) ||
      renameat2(AT_FDCWD, draft.c_str(), AT_FDCWD, crash.c_str(), RENAME_EXCHANGE) != 0) {
    clear_hosts_of_crash(crash, history_);
    std::error_code no_modes;
    fs::permissions(crash, fs::status(draft).permissions(), no_modes);
    move_entries(draft, crash);
  }
  remove_crash_draft(history_);
}

void DerivedResults::record_crash(const supervisor::HostFailure& failure, const Segment& epoch,
                                  const Pins& pins) {
  needs_all_epochs_ = true;
  if (!has_begun_) derive(tidy_ledger(), 0);
  make_whole();
  const bool replaces = std::exchange(holds_old_crash_, false) && fs::is_directory(path_ / "crash");
  const Path crash = path_ / (replaces ? kCrashDraft : "crash");
  const std::string host = fmt::format("h{}", failure.host);
  RoomWait::make_folders(crash);
  if (std::error_code no_modes; replaces)
    fs::permissions(crash, fs::status(path_ / "crash").permissions(), no_modes);
  const Bytes segment = pack_segment(epoch);  // this and the pins are for `replay`
  if (is_private_segment(segment)) fs::permissions(crash, fs::perms::owner_all);
  replace_file_durably(crash / "segment", segment);
  replace_file_durably(crash / "pins", encode(pins));
  // After the SIGTERM that ends a run, the others have run to their ends on any placement.
  const bool is_at_end = epoch.measurements.contains(Segment::kFailedAtEnd);
  std::span<const FileOp> ops = epoch.file_ops;
  if (!is_at_end) {
    ops = {std::ranges::lower_bound(ops, failure.host, {}, &FileOp::host),
           std::ranges::upper_bound(ops, failure.host, {}, &FileOp::host)};
  }
  std::set<std::string> kept = {host};
  for (const FileOp& op : ops) kept.insert(fmt::format("h{}", op.host));
  for (const std::string& name : kept) {
    if (fs::exists(path_ / "hosts" / name)) copy_tree(path_ / "hosts" / name, crash / name);
  }
  apply_file_ops(crash, ops);

  const Topology topology(run_.inputs().experiment.topology);
  const bool is_host = failure.host < topology.hosts();
  std::string report = fmt::format("{}\n\n{}: {}\nvirtual_ns: {}\ncommitted_ns: {}\n\n", failure.reason,
                                   is_host ? "host" : "switch", topology.name(node_of(failure.host)),
                                   to_ns(failure.time), to_ns(epoch.start));
  if (is_host) report += host + "/ holds this host's files as they were at the failure. ";
  report += "What follows committed_ns is uncommitted, and is in none of the results.\n";
  if (kept.size() > 1) report += "The other folders are of the hosts that wrote at the end of the run.\n";
  writer_->add_failed_epoch(epoch, failure.time);
  file_asks_.add_epoch(epoch);
  failure_ = failure.time;
  failed_pins_ = pins;
  identity_is_stale_ = true;
  if (const std::string remarks = writer_->remarks(); !remarks.empty()) report += '\n' + remarks;
  if (!failure.backtrace.empty()) report += "\nbacktrace:\n" + failure.backtrace;
  replace_file_durably(crash / "report.txt", report);
  sync_tree(crash);
  if (replaces) put_crash_draft_in_place();
}

}  // namespace slowlight
