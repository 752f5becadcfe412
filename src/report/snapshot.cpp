#include "report/snapshot.hpp"

#include <zstd.h>

#include <cstdlib>
#include <set>

#include "base/error.hpp"
#include "cluster/store/ledger.hpp"
#include "cluster/store/local_disk.hpp"
#include "experiment/host_clocks.hpp"
#include "results/fabric_tables.hpp"
#include "results/host_folders.hpp"
#include "results/jobs.hpp"
#include "topology/topology.hpp"

namespace slowlight {
namespace {

size_t whole_frames(ByteView bytes) {
  for (size_t whole = 0;;) {
    const size_t frame = ZSTD_findFrameCompressedSize(bytes.data() + whole, bytes.size() - whole);
    if (ZSTD_isError(frame)) return whole;
    whole += frame;
  }
}

void copy_whole(const Path& from, const Path& to) {
  if (!is_regular_file(symlink_status(from))) return;
  const Bytes bytes = read_file(from);
  create_directories(to.parent_path());
  replace_file(
      to, ByteView(bytes).substr(0, to.extension() == ".zst" ? whole_frames(bytes) : bytes.rfind('\n') + 1));
}

// Those that a report reads, and that such a run has before its end. Any other is of an earlier end or run.
std::vector<const char*> tables_of(const std::optional<Experiment>& run) {
  std::vector names{"experiment.yaml", "epochs.csv", "flows.csv", "drops.csv.zst"};
  if (!run || !run->measure.ports.empty() || run->measure.busiest != 0) names.push_back("ports.csv");
  if (!run || !run->measure.goodput_hosts.empty())
    names.insert(names.end(), {kGoodputTableName, kGoodputDraftName});
  if (!run || !run->measure.tcp_hosts.empty()) names.push_back("tcp.csv");
  if (!run || (run->traffic && run->traffic->has_jobs())) names.push_back(kJobFlowsName);
  if (!run || !clocks_of(*run, Topology(run->topology).hosts()).empty()) names.push_back("host_clocks.csv");
  return names;
}

std::set<Path> series_in(const Path& run) {
  std::set<Path> names;
  if (!is_directory(run / "hosts")) return names;
  for (const auto& host : fs::directory_iterator(run / "hosts")) {
    for (const char* file : kSeriesFiles) {
      if (is_regular_file(symlink_status(host.path() / file))) names.insert(host.path().filename() / file);
    }
  }
  return names;
}

// Those of the series that no epoch has written by `end_ns`. None, if the epochs cannot tell. A sound
// folder's are read only until each series has begun.
std::set<Path> unwritten(std::set<Path> series, const Path& run, int64_t end_ns) try {
  if (series.empty() || !is_directory(run / kLedgerFolder)) return {};
  EpochDisk ledger(run / kLedgerFolder);
  const std::optional<History> history = load_manifests(ledger);
  if (!history) return {};
  for (const Manifest& manifest : history->epochs) {
    if (series.empty() || to_ns(manifest.end) > end_ns) break;
    for (const FileOp& op : load_epoch(ledger, manifest).file_ops) {
      if (const char* file = series_begun_by(op)) series.erase(fmt::format("h{}/{}", op.host, file));
    }
  }
  return series;
} catch (const Error&) {
  return {};
}

}  // namespace

Snapshot::Snapshot() {
  std::string name = fs::temp_directory_path() / "slowlight-report.XXXXXX";
  or_throw(mkdtemp(name.data()) ? 0 : -1, "make the folder " + name);
  folder_ = name;
}

Snapshot::Snapshot(const Path& run, const std::optional<Experiment>& experiment, int64_t end_ns)
    : Snapshot() {
  for (const char* name : tables_of(experiment)) copy_whole(run / name, folder_ / name);
  const std::set<Path> series = series_in(run), foreign = unwritten(series, run, end_ns);
  for (const Path& name : series) {
    if (!foreign.contains(name)) copy_whole(run / "hosts" / name, folder_ / "hosts" / name);
  }
}

Snapshot::~Snapshot() {
  std::error_code ignored;
  remove_all(folder_, ignored);
}

}  // namespace slowlight
