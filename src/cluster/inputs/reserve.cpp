#include "cluster/inputs/reserve.hpp"

#include <deque>

#include "base/guest_paths.hpp"
#include "cluster/store/ledger.hpp"
#include "cluster/store/stored.hpp"
#include "files/file_store.hpp"
#include "files/mounts.hpp"

namespace slowlight {
namespace {

// The experiment may lie in a home folder.
constexpr size_t kReservedEntriesMax = 10'000;
constexpr uint64_t kReservedBytesMax = 256 << 20;

// What has changed since the launch stays unpinned, and so is refused to a guest here or there.
Pin try_to_pin(FileStore& files, FileQuestion question, const std::string& path) try {
  return files.ask(question, path);
} catch (const Error&) {
  return {};
}

// Returns the files that it has met, by their sizes.
std::multimap<uint64_t, std::string> pin_folders(FileStore& files, const BlobFolder& blobs,
                                                 std::deque<Path> paths) {
  const Mounts mounts;
  std::multimap<uint64_t, std::string> met;
  for (size_t count = 0; count < kReservedEntriesMax && !paths.empty(); ++count, paths.pop_front()) {
    const Path real = files.real_path(paths.front());
    if (mounts.is_silent(real)) continue;
    const Pin entry = try_to_pin(files, FileQuestion::kEntry, paths.front());
    if (is_file(entry)) met.emplace(entry.size, entry.path);
    if (entry.kind != EntryKind::kFolder || mounts.holds_silent(real)) continue;
    const Bytes listing = blobs.read(try_to_pin(files, FileQuestion::kContent, entry.path).blob).value_or("");
    contract::for_each_listed(listing,
                              [&](EntryKind, ByteView name) { paths.push_back(paths.front() / name); });
  }
  return met;
}

}  // namespace

void store_reserve(LocalDisk& ledger, const FilePolicy& policy) {
  if (ledger.status_of(kUnreadFile)) return;
  const auto history = load_manifests(ledger);
  if (!history) return;
  const BlobFolder blobs(ledger.path() / kBlobFolder);
  FileStore files(policy, blobs.folder(), pins_with_reserve(ledger, *history));
  std::deque<Path> tops(policy.shown.begin(), policy.shown.end());
  tops.emplace_front(kWorkingFolder);
  uint64_t bytes = 0;
  for (const auto& [size, path] : pin_folders(files, blobs, std::move(tops))) {
    if ((bytes += size) <= kReservedBytesMax) try_to_pin(files, FileQuestion::kContent, path);
  }
  store_record(ledger, kUnreadFile, files.take_new_pins());
}

Pins pins_with_reserve(ReadableDisk& ledger, const History& history) {
  Pins pins = load_record<Pins>(ledger, kUnreadFile).value_or(Pins{});
  if (ledger.read_whole(kElsewhereFile)) pins.push_back(Survey::elsewhere_pin());
  for (Pin& pin : history.pins()) pins.push_back(std::move(pin));  // of two, the later holds
  return pins;
}

void remove_reserve(Disk& ledger) {
  const auto reserve = load_record<Pins>(ledger, kUnreadFile);
  const auto history = reserve ? load_manifests(ledger) : std::nullopt;
  if (!reserve || !history || !history->is_complete()) return;
  ledger.remove(kUnreadFile);
  ledger.sync("");
  const std::vector<BlobId> read = blobs_of(history->pins());
  const std::set<BlobId> kept(read.begin(), read.end());
  for (const BlobId blob : blobs_of(*reserve)) {
    if (!kept.contains(blob)) ledger.remove(fmt::format("{}/{}", kBlobFolder, blob.name().data()));
  }
}

}  // namespace slowlight
