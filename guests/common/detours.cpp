#include "common/detours.hpp"

#include <cstdlib>

#include "common/rows.hpp"

namespace guest {

Detours::Detours(const Settings& settings) : settings_(settings) {
  const char* file = getenv("SLOWLIGHT_DETOURS");
  std::string_view rows = file != nullptr ? map_file(file) : "";
  for (take_row(rows); !rows.empty();) {
    std::string_view row = take_row(rows);
    if (row.empty()) continue;
    uint8_t nic = 0, peer_nic = 0;
    uint32_t first = 0, last = 0;
    Nanos from = 0, longer = 0;
    if (!take_number(row, nic) || !take_number(row, peer_nic) || !take_number(row, first) ||
        !take_number(row, last) || !take_number(row, from) || !take_number(row, longer) || longer < 0)
      die("the rows of %s are not nic,peer_nic,first_host,last_host,from_ns,longer_ns", file);
    Peers& peers = peers_[{nic, peer_nic, last}];
    peers.first_host = first;
    peers.longer_from[from] = longer;
    longest_ = std::max(longest_, longer);
  }
}

Detours::RoundTrip Detours::round_trip(const Flow& flow, Nanos now) const {
  const Nanos usual = path_of(settings_, flow).round_trip;
  const auto [nic, peer_nic, peer] = flow.src == settings_.index
                                         ? std::tuple(flow.src_nic, flow.dst_nic, flow.dst)
                                         : std::tuple(flow.dst_nic, flow.src_nic, flow.src);
  const auto found = peers_.lower_bound({nic, peer_nic, peer});
  if (found == peers_.end() || std::get<0>(found->first) != nic || std::get<1>(found->first) != peer_nic ||
      found->second.first_host > peer)
    return {usual, kNever};
  const std::map<Nanos, Nanos>& changes = found->second.longer_from;
  const auto next = changes.upper_bound(now);
  return {usual + (next == changes.begin() ? 0 : std::prev(next)->second),
          next == changes.end() ? kNever : next->first};
}

}  // namespace guest
