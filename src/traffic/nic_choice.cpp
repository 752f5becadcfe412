#include "traffic/nic_choice.hpp"

#include <algorithm>
#include <tuple>

#include "topology/topology.hpp"

namespace slowlight {

NicChoice::NicChoice(const Topology& topology) : host_nics_(topology.host_nics()) {
  if (host_nics_ == 1) return;
  __uint128_t sum = 0;
  for (uint32_t index = 0; index < host_nics_; ++index) {
    for (HostId host = 0; host < topology.hosts(); ++host)
      sum += topology.uplink(nic_of(host, index)).rate.bits_per_second;
    rate_sums_.push_back(sum / topology.hosts());
  }
  for (LinkId link = 0; !topology.fat_tree() && link < topology.first_switch_port(); ++link) {
    const NicId nic = topology.nic_on(link);
    attachments_.push_back({topology.rack_of(nic), topology.island_of(nic), topology.link(link).rate});
  }
}

NicChoice::Pairs NicChoice::best_pairs(HostId source, HostId destination) const {
  const auto merit = [&](uint32_t from, uint32_t to) {
    const Attachment &a = attachments_[source * host_nics_ + from],
                     &b = attachments_[destination * host_nics_ + to];
    return std::tuple(a.island == b.island, a.rack == b.rack, std::min(a.rate, b.rate), from == to);
  };
  Pairs best;
  for (uint32_t from = 0; from < host_nics_; ++from) {
    for (uint32_t to = 0; to < host_nics_; ++to) {
      const auto order = merit(from, to) <=> merit(best.indices[0].first, best.indices[0].second);
      if (order > 0) best.count = 0;
      if (order >= 0) best.indices[best.count++] = {from, to};
    }
  }
  return best;
}

std::pair<NicId, NicId> NicChoice::best_between(HostId source, HostId destination, uint64_t turn) const {
  if (!knows_pairs()) return {nic_of(source, 0), nic_of(destination, 0)};
  const Pairs best = best_pairs(source, destination);
  const auto [from, to] = best.indices[(turn + source + destination) % best.count];
  return {nic_of(source, from), nic_of(destination, to)};
}

NicChoice NicChoice::among(std::span<const HostId> hosts) const {
  NicChoice some;
  some.host_nics_ = host_nics_;
  some.rate_sums_ = rate_sums_;
  if (hosts.empty() || attachments_.empty()) return some;  // a tree's hosts are alike
  __uint128_t sum = 0;
  for (uint32_t index = 0; index < host_nics_; ++index) {
    for (const HostId host : hosts) sum += attachments_[host * host_nics_ + index].rate.bits_per_second;
    some.rate_sums_[index] = sum / hosts.size();
  }
  return some;
}

uint32_t NicChoice::draw_index(Random& random) const {
  if (host_nics_ == 1) return 0;
  const auto drawn = static_cast<uint64_t>(__uint128_t{random.next()} * rate_sums_.back() >> 64);
  return std::ranges::upper_bound(rate_sums_, drawn) - rate_sums_.begin();
}

}  // namespace slowlight
