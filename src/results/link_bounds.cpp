#include "results/link_bounds.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace slowlight {

LinkBounds::LinkBounds(const OutputContext& context)
    : may_copy_(!context.experiment.switches.codes.empty()),
      rates_(context.topology.hosts(), Rate{0}),
      bursts_(2 * rates_.size()) {
  const Topology& topology = context.topology;
  for (LinkId link = 0; link < topology.first_switch_port(); ++link)
    rates_[host_of(topology.nic_on(link))].bits_per_second += topology.link(link).rate.bits_per_second;
}

void LinkBounds::add(const Flow& flow, VirtualTime start, VirtualTime done) {
  if (!flow.is_in_job() || flow.is_inside() || start == kNever) return;
  if (!may_copy_) add_at(host_of(flow.src), true, flow, start, done);
  add_at(host_of(flow.dst), false, flow, start, done);
}

void LinkBounds::add_at(HostId host, bool is_sender, const Flow& flow, VirtualTime start, VirtualTime done) {
  if (false_report_) return;
  Burst& burst = bursts_[size_t{2} * host + (is_sender ? 0 : 1)];
  if (start >= burst.carried) burst = {.first = flow.id, .start = start};
  burst.bytes += flow.bytes;
  burst.start = std::min(burst.start, start);
  burst.done = std::max(burst.done, done);
  burst.carried = burst.start + transfer_time(rates_[host], burst.bytes);
  if (burst.carried <= burst.done + 1ns) return;  // reports are in whole nanoseconds
  false_report_ = fmt::format(
      "h{} cannot have {} its flows among {} to {} by {} ns, as reported: they were to begin at {} ns or "
      "later, "
      "and its links need until {} ns for their {} bytes. Begin each flow at its start_ns, or else at the "
      "time that the "
      "file of SLOWLIGHT_STARTS gives",
      host, is_sender ? "sent" : "received", burst.first, flow.id, to_ns(burst.done), to_ns(burst.start),
      to_ns(burst.carried), burst.bytes);
}

}  // namespace slowlight
