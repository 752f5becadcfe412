#include "experiment/host_outages.hpp"

#include <algorithm>

#include "experiment/experiment.hpp"

namespace slowlight {
namespace {

std::vector<Period> periods_struck(const Experiment& experiment, HostId host, Fault::Kind kind) {
  std::vector<Period> all, joined;
  for (const Fault& fault : experiment.faults) {
    if (fault.kind == kind && std::ranges::binary_search(fault.hosts, host))
      all.push_back({fault.from, fault.until});
  }
  std::ranges::sort(all, {}, &Period::from);
  for (const Period period : all) {
    if (joined.empty() || period.from > joined.back().to) joined.push_back(period);
    joined.back().to = std::max(joined.back().to, period.to);
  }
  return joined;
}

}  // namespace

HostOutages::HostOutages(const Experiment& experiment, HostId host)
    : crashes(periods_struck(experiment, host, Fault::Kind::kLinkDown)) {
  for (Period& crash : crashes) {
    if (crash.to >= experiment.stop) crash.to = kNever;
  }
  for (Period pause : periods_struck(experiment, host, Fault::Kind::kPause)) {
    pause.to = std::min(pause.to, experiment.stop);
    auto crash = std::ranges::upper_bound(crashes, pause.from, {}, &Period::to);
    for (; crash != crashes.end() && crash->from < pause.to; pause.from = crash++->to) {
      if (pause.from < crash->from) pauses.push_back({pause.from, crash->from});
    }
    if (!pause.is_empty()) pauses.push_back(pause);
  }
}

}  // namespace slowlight
