#include "sync/cost_meter.hpp"

#include <unistd.h>

#include <fstream>
#include <utility>

#include "base/seconds.hpp"

namespace slowlight {
namespace {

// Of this process, less what it shares: its hosts' blocks count with them.
uint64_t resident_bytes() {
  uint64_t mapped = 0, resident = 0, shared = 0;
  std::ifstream("/proc/self/statm") >> mapped >> resident >> shared;
  return (resident - shared) * getpagesize();
}

}  // namespace

CostMeter::CostMeter(const PartitionPlan& plan, transport::Carrier& carrier, const Engine& engine,
                     const supervisor::HostPool& hosts)
    : plan_(plan),
      carrier_(carrier),
      engine_(engine),
      hosts_(hosts),
      work_ns_(plan.elements.size()),
      busy_time_(engine.busy_time()) {
  carrier.frames_sent = carrier.bytes_sent = carrier.bytes_received = 0;  // they were no epoch's
}

void CostMeter::end_epoch(const Segment& segment, EpochCosts& costs) {
  const auto now = transport::WallClock::now();
  costs.wall_s = to_seconds(now - std::exchange(epoch_start_, now));
  const std::chrono::nanoseconds busy = engine_.busy_time();
  costs.busy =
      to_seconds(busy - std::exchange(busy_time_, busy)) / engine_.threads() / std::max(costs.wall_s, 1e-9);
  costs.frames_sent = carrier_.frames_sent.exchange(0);
  costs.bytes_sent = carrier_.bytes_sent.exchange(0);
  costs.bytes_received = carrier_.bytes_received.exchange(0);
  for (const LinkAudit& audit : segment.links) {
    const Link& link = plan_.topology.link(LinkId(audit.link));
    if (link.from < plan_.topology.hosts()) costs.packets += audit.sent.packets;
    if (link.to < plan_.topology.hosts()) costs.packets += audit.received.packets;
  }
  costs.memory_bytes = resident_bytes() + hosts_.memory_bytes();
  costs.forks = hosts_.forks();
  const auto work_ns = engine_.work_ns();
  for (size_t i = 0; i < plan_.elements.size(); ++i) {
    const uint64_t total_ns = work_ns[plan_.elements[i]];
    costs.element_s.push_back((total_ns - std::exchange(work_ns_[i], total_ns)) * 1e-9);
  }
}

}  // namespace slowlight
