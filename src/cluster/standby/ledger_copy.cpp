#include "cluster/standby/ledger_copy.hpp"

#include <algorithm>

#include "cluster/inputs/reserve.hpp"
#include "cluster/inputs/stored_inputs.hpp"
#include "cluster/store/ledger.hpp"
#include "cluster/store/stored_blob.hpp"
#include "files/content_hashes.hpp"

namespace slowlight {
namespace {

// A heartbeat may have to wait behind a batch, and each file costs two syncs.
constexpr size_t kBatchBytesMax = 1 << 20;
constexpr size_t kBatchFilesMax = 32;

// Two histories of one run may differ in these.
bool is_chain_record(const std::string& name) {
  return name.ends_with(".manifest") || name.ends_with(".replaced");
}

std::optional<EpochNumber> epoch_of_manifest(const std::string& name) {
  if (!name.ends_with(".manifest")) return std::nullopt;
  return std::strtoul(name.c_str(), nullptr, 10);
}

// Each after what it refers to, except that the run's record first says whose they are.
std::vector<std::string> copied_files(ReadableDisk& ledger) {
  std::vector<std::string> names = ledger.list("");
  std::ranges::sort(names);
  std::vector<std::string> files;
  const auto add = [&](std::string_view ending) {
    std::ranges::copy_if(names, std::back_inserter(files),
                         [&](const std::string& name) { return name.ends_with(ending); });
  };
  for (const char* name : {kRunFile, kElsewhereFile, kAnswersFile}) add(name);
  for (const std::string& name : ledger.list(kBlobFolder)) {
    if (blob_named(name) || name.starts_with(kPrivateHashesPrefix))
      files.push_back(fmt::format("{}/{}", kBlobFolder, name));
  }
  for (const char* ending : {kUnreadFile, ".incarnation", ".segments", ".replaced", ".manifest"}) add(ending);
  return files;
}

void leave_out_unused(ReadableDisk& ledger, const std::optional<History>& history,
                      std::vector<std::string>& files) {
  if (!history) throw Error("{}/{} is damaged", kLedgerFolder, kRunFile);
  std::set<std::string> used;
  for (const Manifest& manifest : history->epochs) {
    used.insert(segments_file(manifest));
    used.insert(
        segments_file(load_manifest(ledger, manifest.epoch).value_or(manifest)));  // if it was replaced
  }
  for (const BlobId blob : blobs_of(history->pins())) used.insert(blob_file(blob));
  std::erase_if(files, [&](const std::string& name) {
    const bool may_be_unused =
        name.starts_with(kBlobFolder) || name.ends_with(".segments") || name.ends_with(kUnreadFile);
    return may_be_unused && !used.contains(name);
  });
}

bool proves_itself(const std::string& name, ByteView bytes) {
  return !is_chain_record(name) && !name.ends_with(".segments") && unseal(bytes);
}

}  // namespace

// Of several, the history's. Segments that it does not name cannot be checked, so they replace none.
std::optional<Bytes> LedgerSender::sound_copy(const std::string& name) {
  const auto epoch = static_cast<EpochNumber>(std::strtoul(name.c_str(), nullptr, 10));
  const auto own = epoch < epochs_.size() ? std::optional(epochs_[epoch]) : std::nullopt;
  std::optional<Bytes> sound;
  if (is_chain_record(name)) {
    ledger_.read_accepted(name, [&](ByteView copy) {
      const auto manifest = epoch_of_manifest(name) ? parse_record<Manifest>(copy) : std::nullopt;
      const bool is_own = own && manifest && manifest->identity() == own->identity();
      if (is_own || (!sound && unseal(copy))) sound = copy;
      return is_own;
    });
  } else if (!own || segments_file(*own) != name) {
    if (!differing_.contains(name)) sound = ledger_.read_or_none(name);
  } else if (const auto segments = load_segments(ledger_, *own)) {
    sound.emplace();
    for (const Bytes& segment : *segments) *sound += segment;
  }
  return sound;
}

void LedgerSender::add_missing() {
  has_looked_ = true;
  const auto history = load_manifests(ledger_);
  epochs_ = history ? history->epochs : Epochs();
  std::vector<std::string> files = copied_files(ledger_);
  const std::set<std::string> listed(files.begin(), files.end());
  // Theirs is the same, or may be the only sound one.
  const auto is_as_good = [&](const std::string& name, uint64_t sum) {
    const auto own = is_chain_record(name) ? sound_copy(name) : ledger_.read_or_none(name);
    return own ? checksum(*own) == sum : listed.contains(name);
  };
  for (const auto& [name, sum] : theirs_) {
    if (sum == note::Holds::kProven || is_as_good(name, sum)) {
      given_.insert(name);
    } else if (is_chain_record(name)) {
      set_aside_.push_back(name);
    } else {
      differing_.insert(name);
    }
  }
  theirs_.clear();
  std::ranges::reverse(set_aside_);  // so that no gap arises
  if (is_complete_) leave_out_unused(ledger_, history, files);
  for (const std::string& name : files) {
    if (given_.insert(name).second) queue_.push_back({name});
  }
}

void LedgerSender::add_epoch(const Manifest& manifest, Bytes segments) {
  if (std::exchange(has_looked_, false))
    std::erase_if(given_, [](const std::string& name) { return !name.starts_with(kBlobFolder); });
  for (const BlobId blob : blobs_of(manifest.pins)) {
    if (given_.insert(blob_file(blob)).second) queue_.push_back({blob_file(blob)});
  }
  queue_.push_back({segments_file(manifest), std::move(segments)});
  queue_.push_back({manifest_file(manifest.epoch), seal(encode(manifest))});
}

note::Files LedgerSender::take_batch() {
  note::Files batch{std::exchange(set_aside_, {})};
  const bool was_in_doubt = doubt_ != Doubt::kEnded;
  const bool is_in_doubt = was_in_doubt && !is_complete_ && ledger_.read(kMayLackCommitsFile, 0, 1);
  if (is_in_doubt && std::exchange(doubt_, Doubt::kSent) == Doubt::kUnsent)
    batch.pieces.push_back({kMayLackCommitsFile, "", true});
  for (size_t room = kBatchBytesMax; room > 0 && batch.pieces.size() < kBatchFilesMax && has_more();) {
    File& file = queue_.front();
    // A power cut may have torn one that no commit names. It is stored again, and sent, if an epoch reads it.
    if (const auto blob = file.sent == 0 ? blob_named(Path(file.name).filename()) : std::nullopt;
        blob && !holds_blob(ledger_, *blob) && ledger_.read(file.name, 0, 1)) {
      given_.erase(file.name);
      queue_.pop_front();
      continue;
    }
    const bool is_of_epoch = is_chain_record(file.name) || file.name.ends_with(".segments");
    if (is_of_epoch && !file.bytes && !(file.bytes = sound_copy(file.name))) {
      queue_.pop_front();
      continue;
    }
    auto bytes = file.bytes ? file.bytes->substr(file.sent, room) : ledger_.read(file.name, file.sent, room);
    if (!bytes) throw Error("{}/{} has gone", kLedgerFolder, file.name);
    const bool is_last = bytes->size() < room;
    file.sent += bytes->size();
    room -= bytes->size();
    batch.pieces.push_back({file.name, std::move(*bytes), is_last});
    if (is_last) queue_.pop_front();
  }
  batch.ends_doubt = was_in_doubt && !is_in_doubt && !has_more();
  if (batch.ends_doubt) doubt_ = Doubt::kEnded;
  return batch;
}

note::Holds LedgerReceiver::begin() {
  file_.reset();
  // An earlier process may have died between a rename and its sync.
  make_durable_folder(ledger_, kBlobFolder);
  ledger_.sync(kBlobFolder);
  note::Holds holds;
  const History history = survey_history(ledger_).value_or(History{});
  for (const Manifest& manifest : history.epochs) {
    if (!history.unproven.contains(manifest.epoch))
      holds.files[segments_file(manifest)] = note::Holds::kProven;
  }
  epochs_ = history.epochs;
  if (!history.unproven.empty()) epochs_.keep_first(*history.unproven.begin());
  for (const std::string& name : ledger_.list(kBlobFolder)) {  // A damaged one counts as missing.
    if (const auto blob = blob_named(name); blob && holds_blob(ledger_, *blob))
      holds.files[blob_file(*blob)] = note::Holds::kProven;
  }
  for (const std::string& name : copied_files(ledger_)) {
    if (holds.files.contains(name) || name.starts_with(kBlobFolder)) continue;
    const Bytes bytes = ledger_.read_or_none(name);
    holds.files[name] = proves_itself(name, bytes) ? note::Holds::kProven : checksum(bytes);
  }
  return holds;
}

void LedgerReceiver::set_aside(const std::string& name) {
  epochs_.keep_first(epoch_of_manifest(name).value_or(0));
  set_record_aside(ledger_, name);
}

// It also takes up again those that lay beyond one that has now been mended.
void LedgerReceiver::note_manifests_up_to(EpochNumber last) {
  while (epochs_.size() <= last) {
    auto next = load_manifest(ledger_, epochs_.size());
    if (!next ||
        (!epochs_.empty() && (next->previous != epochs_.back().identity() || !epochs_.back().joins(*next))))
      return;
    epochs_.push_back(std::move(*next));
  }
}

void LedgerReceiver::store(const note::Files& files) {
  for (const std::string& name : files.set_aside) set_aside(name);
  for (const auto& [name, bytes, is_last] : files.pieces) {
    if (name.starts_with('/') || name.find("..") != name.npos) throw Error("{} is no file of a run", name);
    if (!file_) file_.emplace(ledger_, name);
    file_->append(bytes);
    if (!is_last) continue;
    if (is_chain_record(name)) set_aside(name);  // of an epoch that the coordinator gave up
    if (!file_->finish()) file_->replace();      // a damaged one
    file_.reset();
    if (const auto epoch = epoch_of_manifest(name)) note_manifests_up_to(*epoch);
    ledger_.join_before(name);
  }
  if (files.ends_doubt) ledger_.remove(kMayLackCommitsFile);
}

}  // namespace slowlight
