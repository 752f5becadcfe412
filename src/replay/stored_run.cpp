#include "replay/stored_run.hpp"

#include <algorithm>
#include <fstream>
#include <nlohmann/json.hpp>
#include <random>

#include "cluster/cluster.hpp"
#include "cluster/inputs/stored_transport.hpp"
#include "cluster/store/ledger.hpp"
#include "cluster/store/local_disk.hpp"
#include "earlier/segments.hpp"

namespace slowlight::replay {
namespace {

History history_in(const Path& folder) {
  // First, since a run that is under way commits before it shows.
  const auto summary = nlohmann::json::parse(std::ifstream(folder / "summary.json"), nullptr, false);
  std::optional<History> history;
  if (fs::is_directory(folder / kLedgerFolder)) {
    EpochDisk ledger(folder / kLedgerFolder);
    history = survey_history(ledger);
  }
  if (!history) {
    throw InputError("{} holds no run. Name an output folder of `slowlight run`, with its {}/ folder.",
                     folder.string(), kLedgerFolder);
  }
  const int64_t shown_ns = summary.is_object() ? summary.value("virtual_ns", int64_t{0}) : -1;
  // A `resume` may have learnt of later epochs, and been stopped before it had run them again.
  if (const EpochNumber sound = history->unproven.empty() ? 0 : *history->unproven.begin();
      sound > 0 && shown_ns > 0 && to_ns(history->epochs[sound - 1].end) >= shown_ns) {
    history->epochs.keep_first(sound);
    history->unproven.clear();
  }
  const bool is_cut_short = shown_ns > to_ns(history->end());
  if (!history->unproven.empty() || is_cut_short) {
    throw InputError(
        "epoch {1} in {0}/{2} is missing or damaged. `slowlight resume {0}` mends it.", folder.string(),
        history->unproven.empty() ? history->epochs.size() : *history->unproven.begin(), kLedgerFolder);
  }
  return *history;
}

}  // namespace

StoredRun::StoredRun(Path folder)
    : folder_(std::move(folder)),
      history_(history_in(folder_)),
      inputs_(decode_inputs(history_.run.inputs)),
      pins_(usable_pins(history_, folder_ / kLedgerFolder / kBlobFolder)) {
  require_own_code(inputs_.experiment, folder_, history_.run);
  if (history_.is_complete() || !fs::exists(folder_ / "crash/segment")) return;
  Segment crash = earlier::unpack_any_segment(read_file(folder_ / "crash/segment"));
  if (crash.start != history_.end()) return;
  crash_ = std::move(crash);
  for (Pin& pin : decode<Pins>(read_file(folder_ / "crash/pins"))) pins_.push_back(std::move(pin));
}

Segment StoredRun::segment(size_t index) const {
  if (index == history_.epochs.size() && crash_) return *crash_;
  EpochDisk ledger(folder_ / kLedgerFolder);
  return load_epoch(ledger, history_.epochs[index]);
}

bool StoredRun::has_failed_at_end() const {
  return crash_ && crash_->measurements.contains(Segment::kFailedAtEnd);
}

std::optional<HostTotals> StoredRun::totals(HostId host) const {
  for (size_t index = segment_count(); index-- > 0;) {
    for (const HostTotals& totals : segment(index).hosts) {
      if (totals.host == host) return totals;
    }
  }
  return std::nullopt;
}

// Failing runs end at different times after the failure, depending on their placement.
bool StoredRun::has_recorded(HostId host, VirtualTime until) const {
  return model() == kModel && std::ranges::binary_search(inputs_.experiment.trace.arrivals, host) &&
         (end() >= until || crash_);
}

void StoredRun::provide_blobs(FileStore& store) const {
  const BlobFolder blobs(folder_ / kLedgerFolder / kBlobFolder);
  store.recover_blobs([&](BlobId blob) { return blobs.read(blob); });
}

// The new run is laid out as one that was interrupted before its first epoch, and is then resumed. If
// another model made this one, it gets copies of the epochs up to `until`, which it must first reproduce.
StoredRun StoredRun::record(HostId host, VirtualTime until, const Path& output,
                            const ClusterOptions& placement) const {
  RunInputs inputs = inputs_;
  Experiment& experiment = inputs.experiment;
  experiment.dilation.reset();
  experiment.trace = {};
  experiment.trace.arrivals = {host};
  inputs.model = model();
  std::vector<Manifest> compared;
  for (const Manifest& manifest : history_.epochs) {
    if (model() != kModel && (compared.empty() || compared.back().end < until)) compared.push_back(manifest);
  }
  const bool compares_all = !compared.empty() && compared.back().ending;
  const bool is_cut = !compares_all && (until < end() || (!is_complete() && !crash_));
  const VirtualTime cut = compared.empty() ? until : std::max(until, compared.back().end + 1ns);

  fs::remove_all(output);
  fs::create_directories(output / kLedgerFolder);
  {
    FileStore store(inputs.policy, output / kLedgerFolder / kBlobFolder, pins_);
    provide_blobs(store);
    EpochDisk original(folder_ / kLedgerFolder);
    EpochDisk ledger(output / kLedgerFolder);
    std::random_device random;
    const RunId id = RunId{random()} << 32 | random();
    store_run(ledger, {id, fs::absolute(output), history_.run.launch_ns, encode_inputs(inputs), pins_});
    History copy{.run = {.id = id}};
    for (Manifest manifest : compared) {
      const std::vector<Bytes> segments = load_segments(original, manifest).value();
      manifest.previous = copy.head();
      manifest.stands_for = 0;
      commit_epoch(ledger, copy.epochs.emplace_back(std::move(manifest)), segments);
    }
  }
  const Outcome outcome = Cluster(placement, output / "state")
                              .run({.output = output,
                                    .resumes = true,
                                    .repeats = folder_,
                                    .cut = is_cut ? cut : kNever,
                                    .quiet = isatty(STDOUT_FILENO) == 0});
  if (outcome.status == Outcome::Status::kRefused) {
    fs::remove_all(output);
    throw InputError("{}", outcome.reason);
  }
  StoredRun recording(output);
  if (!recording.has_recorded(host, until)) throw Error("the run could not be repeated: {}", outcome.reason);
  return recording;
}

}  // namespace slowlight::replay
