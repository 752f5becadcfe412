#include "replay/whole_network.hpp"

#include <algorithm>
#include <numeric>

#include "base/terminal.hpp"
#include "engine/engine.hpp"
#include "replay/call_log.hpp"
#include "replay/host_inputs.hpp"

namespace slowlight::replay {
namespace {

// With one partition and no restore, every body stays in its sender's pool.
class NoForeignBodies final : public ForeignBodies {
  uint32_t adopt(unsigned, const Packet&, supervisor::Body) override { std::abort(); }
  supervisor::Body fetch(unsigned, const Packet&) override { std::abort(); }
  void release_fetched(unsigned) override {}
  void dropped(unsigned, const Packet&) override {}
};

std::optional<uint64_t> first_differing_host(const Segment& recorded, const Segment& replayed) {
  for (const HostTotals& totals : recorded.hosts) {
    const auto own = std::ranges::lower_bound(replayed.hosts, totals.host, {}, &HostTotals::host);
    if (own == replayed.hosts.end() || *own != totals) return totals.host;
  }
  return std::nullopt;
}

}  // namespace

bool replay_network(const StoredRun& run, const Experiment& experiment, FileStore& store, const Path& folder,
                    VirtualTime until) {
  constexpr Duration kWindow = 20us;  // it bounds the work after a failure
  std::vector<HostId> all(experiment.topology.hosts());
  std::iota(all.begin(), all.end(), HostId{0});
  HostInputs inputs(experiment, store, folder, std::move(all));
  const auto hosts = inputs.start_hosts({.passed_until = run.end() - 1ns});
  const Layout layout(experiment, inputs.topology());
  NoForeignBodies bodies;
  Engine engine(experiment, layout, *hosts, bodies, {.pin = false});
  engine.start_switches();
  for (size_t epoch = 0; epoch < run.segment_count(); ++epoch) {
    const Segment recorded = run.segment(epoch);
    Segment replayed{.start = recorded.start, .end = std::min(recorded.end, until)};
    for (VirtualTime next; (next = engine.next()) < replayed.end && !hosts->failure();)
      engine.advance(std::min(next + kWindow, replayed.end), next);
    if (const auto failure = hosts->failure()) {
      print_remark("At {} s, {}\n{}", format_instant(failure->time), failure->reason, failure->backtrace);
      return false;
    }
    if (replayed.end < recorded.end) break;
    engine.close_epoch(replayed);
    if (run.is_complete() && replayed.end == run.end()) hosts->finish(replayed.end);
    hosts->close_epoch(replayed);
    if (const auto host = first_differing_host(recorded, replayed)) {
      fmt::print(stderr, "By {} s, h{} has got or sent other packets than in the run.\n",
                 format_instant(replayed.end), *host);
      return false;
    }
  }
  fmt::print(stderr, "Replayed to {} s. At the end of each epoch, the hosts were as in the run.\n",
             format_instant(until));
  return true;
}

}  // namespace slowlight::replay
