// The committed history in an output folder's `committed/`: the run's record and, for each epoch, one file of
// segments and one manifest. Renaming the manifest into place commits the epoch, and no rename replaces one.
// Segments share a file so that an epoch costs four syncs, however many workers there are.
//
// No sound epoch is ever changed or removed. Epochs that are run again, because they were damaged or because
// an earlier model made them, get new segment files, and one record then puts all of those in their place. So
// does a longer history that the workers held (history_import.hpp). A manifest that does not continue the
// chain is ignored.
#pragma once

#include <map>
#include <optional>
#include <span>
#include <vector>

#include "cluster/store/disk.hpp"
#include "cluster/store/manifest.hpp"
#include "results/records.hpp"

namespace slowlight {

// In the output folder.
inline constexpr const char* kLedgerFolder = "committed";
inline constexpr const char* kStartingFile = ".starting";  // until a new run's record is stored
inline constexpr const char* kBlobFolder = "files";  // in the ledger, and in a worker's folder for a run
inline constexpr const char* kRunFile = "run";       // in the ledger
// In a ledger that was lost, from before its record is stored again until no disk with more of it can join.
inline constexpr const char* kMayLackCommitsFile = "may-lack-commits";

// Copies of the folder's closed files travel in the record. One that is stored with them is closed too.
inline constexpr const char* kPrivateAnswersPinName = "private answers";
inline constexpr const char* kPrivateHashesPinName = "private hashes";
bool carries_private_file(const Pin& pin);

void store_run(Disk& ledger, const RunRecord& run);
std::optional<RunRecord> load_run(ReadableDisk& ledger);

// Before the incarnation makes its first manifest, so that a later coordinator counts on from here.
void store_incarnation(Disk& ledger, uint32_t number);

// The segments are durable before the manifest is. Throws Error if the epoch has a sound manifest already.
void commit_epoch(Disk& ledger, const Manifest& manifest, std::span<const Bytes> segments);

// For one that was committed elsewhere. Whatever has its name gives way.
void restore_manifest(Disk& ledger, const Manifest& manifest);

// A second copy of each committed manifest, which alone names the files that its epoch read. Not durable.
void store_spare(Disk& ledger, RunId run, const Manifest& manifest);
std::vector<Manifest> load_spares(ReadableDisk& ledger, RunId run);

// A standby takes out of its chain the manifests and records of replacements that its coordinator lacks. They
// stay, to be compared with what takes their place.
void set_record_aside(Disk& ledger, const std::string& name);
std::vector<Manifest> load_manifests_set_aside(ReadableDisk& ledger);
// Whether those may be more than single attempts, which were given up, at some of its first `epochs`.
bool has_branch_set_aside(ReadableDisk& ledger, size_t epochs);

std::string manifest_file(EpochNumber epoch);
std::string segments_file(const Manifest& manifest);

// They count for nothing until a manifest names them.
void store_segments(Disk& ledger, const Manifest& manifest, std::span<const Bytes> segments);

// All or none, and from then on the history is today's model's. `incarnation` is later than any that replaced
// before. `damaged` are the History's damaged_records, which this one makes needless.
void commit_replacements(Disk& ledger, uint32_t incarnation, std::span<const Manifest> replacements,
                         std::span<const std::string> damaged = {});

// The same for manifests from elsewhere, which leave the history `model`'s and prove nothing else.
void store_replacements(Disk& ledger, uint32_t number, std::span<const Manifest> manifests, uint32_t model);

// Up to the last sound manifest. Epochs that are damaged, or do not join the one before, are among the
// unproven, and a lost manifest has a stand-in without segments. Nothing if the run's own record is missing
// or damaged.
std::optional<History> survey_history(ReadableDisk& ledger);
History survey_history(ReadableDisk& ledger, RunRecord run);

// What survey_history() would give if no epoch is damaged, from the epochs that a standby has noted
// as it stored them. It reads only the last. Nothing if the ledger ends otherwise, or has replacements.
std::optional<History> recall_history(ReadableDisk& ledger, RunRecord run, Epochs noted);

// Reads all of it, with the stored files. Throws Error unless that is a complete run with no damage.
void require_whole(ReadableDisk& ledger);
// Reads the copies of these files. Throws Error unless all are sound.
void require_stored(ReadableDisk& ledger, const Pins& pins);

// The same without checking the segments, which is quick.
std::optional<History> load_manifests(ReadableDisk& ledger);
History load_manifests(ReadableDisk& ledger, RunRecord run);

// Up to the first epoch that is missing or damaged. Nothing if the run's own record is.
std::optional<History> load_history(ReadableDisk& ledger);

// When the epoch ended, by its coordinator's calendar. Nothing if it is damaged, or does not say.
std::optional<std::chrono::system_clock::time_point> date_of(ReadableDisk& ledger, const Manifest& manifest);

// The name of the record that was committed last.
std::string newest_file(const History& history);

// As it was first committed. Nothing if it is missing or damaged.
std::optional<Manifest> load_manifest(ReadableDisk& ledger, EpochNumber epoch);

// Of the chain, or else one that ends no later than `known`. Nothing if there is none. It seldom reads those
// before `known` if a run `is_under_way`, which is asked often.
std::optional<Manifest> load_newest_manifest(ReadableDisk& ledger, VirtualTime known,
                                             bool is_under_way = true);

// Nothing if only its segments could tell, and they are damaged.
std::optional<VirtualTime> start_of(ReadableDisk& ledger, const Manifest& manifest);

// Removes files that a crash left half written and, once the run is complete, uncommitted segments.
void remove_strays(Disk& ledger, const History& history);

// A committed epoch's segments, by partition. Nothing if they are damaged.
std::optional<std::vector<Bytes>> load_segments(ReadableDisk& ledger, const Manifest& manifest);

// Whether that would give any, which is several times as quick to tell.
bool has_sound_segments(ReadableDisk& ledger, const Manifest& manifest);

// Only those of `parts`, and of those the sound ones. It reads nothing else.
std::map<PartitionId, Bytes> load_some_segments(ReadableDisk& ledger, const Manifest& manifest,
                                                const std::set<PartitionId>& parts);

// All of them, merged. Throws Error if they are damaged.
Segment load_epoch(ReadableDisk& ledger, const Manifest& manifest);

// Unpacks and merges.
Segment merge_packed(std::span<const Bytes> segments);

bool matches(const SegmentRef& reference, ByteView segment);

}  // namespace slowlight
