#include "cluster/inputs/reserve.hpp"

#include <unistd.h>

#include <algorithm>

#include "cluster/inputs/stored_inputs.hpp"
#include "cluster/store/ledger.hpp"
#include "cluster/store/stored.hpp"
#include "files/file_store.hpp"

namespace slowlight {
namespace {

constexpr uint64_t kReservedBytesMax = 256 << 20;
constexpr uint64_t kSharesOfRoom = 4;  // the results get the others

constexpr const char* kViewPinName = "view";

// A backup may mix in another run's.
std::string reserve_file(RunId run) { return fmt::format("run-{:016x}.{}", run, kUnreadFile); }

}  // namespace

std::vector<std::string> store_reserve(LocalDisk& ledger, const FilePolicy& policy, bool may_lack) {
  const auto history = load_manifests(ledger);
  if (!history || ledger.status_of(reserve_file(history->run.id))) return {};
  FileStore files(policy, ledger.path() / kBlobFolder, pins_to_go_by(ledger, *history, std::nullopt));
  auto failures =
      files.pin_reserve(names_given_to(policy.shown, ledger, history->run),
                        std::min(kReservedBytesMax, fs::space(ledger.path()).available / kSharesOfRoom));
  if (!failures.empty() && !may_lack) return failures;
  LocalDisk closed(ledger.path(), 0, 0600);  // it names what private folders hold
  store_record(closed, reserve_file(history->run.id), files.take_new_pins());
  return failures;
}

Pins load_reserve(LocalDisk& ledger, RunId run) {
  if (access((ledger.path() / reserve_file(run)).c_str(), R_OK) != 0) return {};
  return load_record<Pins>(ledger, reserve_file(run)).value_or(Pins{});
}

void remove_reserve(Disk& ledger) {
  std::vector<std::string> reserves = ledger.list("");
  std::erase_if(reserves, [](const std::string& name) { return !name.ends_with(kUnreadFile); });
  for (const std::string& name : ledger.list(kBlobFolder)) {
    if (name.starts_with(kPrivateHashesPrefix)) reserves.push_back(fmt::format("{}/{}", kBlobFolder, name));
  }
  const auto history = reserves.empty() ? std::nullopt : load_manifests(ledger);
  if (!history || !history->is_complete()) return;
  const std::vector<BlobId> read = blobs_of(history->pins());
  const std::set<BlobId> kept(read.begin(), read.end());
  for (const std::string& name : ledger.list(kBlobFolder)) {
    if (const auto blob = blob_named(name); blob && !kept.contains(*blob))
      ledger.remove(fmt::format("{}/{}", kBlobFolder, name));
  }
  for (const std::string& name : reserves) ledger.remove(name);
  ledger.sync("");
}

Pin view_pin(std::string view) { return note_pin(kViewPinName, std::move(view)); }

Pins pins_to_go_by(ReadableDisk& ledger, const History& history,
                   const std::optional<std::string>& standbys_view) {
  Pins pins = history.pins();
  const auto launch =
      std::ranges::find_if(pins, [](const Pin& pin) { return is_note(pin) && pin.path == kViewPinName; });
  // Up to model 7, the record did not say where its run was launched.
  const bool is_elsewhere = launch == pins.end() ? ledger.read_whole(kElsewhereFile).has_value()
                                                 : standbys_view && *standbys_view != launch->link_target;
  if (is_elsewhere) pins.push_back(Survey::elsewhere_pin());
  return pins;
}

}  // namespace slowlight
