// Round trips from NIC to NIC on an empty network, by the slowest of the paths of fewest hops.
#pragma once

#include <functional>
#include <optional>

#include "experiment/switch_settings.hpp"
#include "topology/topology.hpp"

namespace slowlight {

// The IP lengths of a packet and of its reply.
struct RoundTripBytes {
  uint32_t out, back;
};

// The links by which a packet may leave a switch. They are of paths of fewest hops, and last until the next
// call.
using NextLinks = std::function<std::span<const LinkId>(NodeId at)>;

// The usual ones. A tree's are all alike, so there the first stands for them.
std::span<const LinkId> unlike_next_links(const Topology& topology, NodeId at, NicId to);

struct Crossings {
  Duration quickest = Duration::max(), slowest{};
};

// Of one packet, over the paths that those links give. Nothing if there is none.
std::optional<Crossings> one_way_crossings(const Topology& topology, const SwitchSettings& switches,
                                           NicId from, uint32_t ip_bytes, const NextLinks& next_links);

// The NICs are connected. It looks only at the links of their paths.
Duration slowest_round_trip(const Topology& topology, const SwitchSettings& switches, NicId from, NicId to,
                            RoundTripBytes bytes);

// One end of the longest round trip between two hosts. It takes a pass over the links for each rack.
NicId remotest_nic(const Topology& topology, const SwitchSettings& switches, RoundTripBytes bytes);

// By island: the rate of its slowest NIC.
std::vector<Rate> slowest_nics(const Topology& topology);

}  // namespace slowlight
