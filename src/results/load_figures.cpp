#include "results/load_figures.hpp"

#include "base/prefetch.hpp"
#include "experiment/ideal_time.hpp"

namespace slowlight {

LoadFigures::Offer LoadFigures::offer(const Flow& flow, VirtualTime time) {
  const Period& period = period_.measured;
  const Rate rate = context_.topology.uplink(flow.src).rate;
  if (period_.is_burst() && time >= period.from) {
    const Duration sending = std::chrono::ceil<std::chrono::nanoseconds>(transfer_time(rate, flow.bytes));
    last_offer_ = std::max(last_offer_, time < period.to ? time + sending : period.to);
  }
  if (flow.start >= period.to) return {};
  uint64_t bytes = period.covers(time) ? flow.bytes : 0, sendable = bytes;
  if (period.to != kNever || flow.is_endless()) {
    const __uint128_t ns = to_ns(period.within({time}).length());
    const __uint128_t bytes_max = ns * rate.bits_per_second / 8'000'000'000;
    if (flow.is_endless()) bytes = bytes_max;
    sendable = std::min<__uint128_t>(bytes, bytes_max);
  }
  offers_[context_.topology.link_of(flow.src)].from += bytes;
  offers_[context_.topology.link_of(flow.dst)].to += bytes;
  return {bytes, sendable};
}

void LoadFigures::prefetch_for(const Flow& flow) const {
  for (const NicId nic : {flow.src, flow.dst}) prefetch_line(&offers_[context_.topology.link_of(nic)]);
}

uint64_t LoadFigures::offered_to(HostId host) const {
  uint64_t bytes = 0;
  for (const LinkId link : context_.topology.links_of(node_of(host))) bytes += offers_[link].to;
  return bytes;
}

Load LoadFigures::load_of(Period period, const std::function<uint64_t(HostId)>& bytes_of) const {
  if (period.is_empty()) return {{period.from, period.from}};
  double bits = 0, capacity_bps = 0;
  for (HostId host = 0; host < context_.topology.hosts(); ++host)
    bits += 8 * static_cast<double>(bytes_of(host));
  for (LinkId link = 0; link < offers_.size(); ++link)
    capacity_bps += static_cast<double>(context_.topology.link(link).rate.bits_per_second);
  return {period, bits / capacity_bps / std::chrono::duration<double>(period.length()).count()};
}

VirtualTime LoadFigures::busiest_done() const {
  Duration busiest{};
  for (LinkId link = 0; link < offers_.size(); ++link) {
    const uint64_t bytes = std::max(offers_[link].from, offers_[link].to);
    busiest = std::max(busiest, transfer_time(context_.topology.link(link).rate, bytes));
  }
  return period_.measured.from + std::chrono::ceil<std::chrono::nanoseconds>(busiest);
}

Load LoadFigures::offered_until(VirtualTime end) const {
  const Period& measured = period_.measured;
  Load load = is_beyond_reckoning(end)
                  ? Load{{measured.from, kNever}}
                  : load_of({measured.from, end}, [this](HostId host) { return offered_to(host); });
  load.period.to = std::min(load.period.to, std::max(measured.to, measured.from));
  return load;
}

}  // namespace slowlight
