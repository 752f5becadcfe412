// The collectives in the `traffic` section: each key has one, or a list.
#pragma once

#include <array>

#include "experiment/experiment.hpp"
#include "experiment/setting.hpp"

namespace slowlight {

struct CollectiveKey {
  std::string_view key, default_name;
  CollectiveShape shape;
};

// Collectives that start together have their flows in this order.
inline constexpr auto kCollectiveKeys = std::to_array<CollectiveKey>({
    {"permutation", "permutation", CollectiveShape::kPermutation},
    {"all_to_all", "all_to_all", CollectiveShape::kAllToAll},
    {"ring_all_reduce", "all_reduce", CollectiveShape::kRingAllReduce},
    {"all_gather", "all_gather", CollectiveShape::kAllGather},
    {"reduce_scatter", "reduce_scatter", CollectiveShape::kReduceScatter},
    {"tree_all_reduce", "tree_all_reduce", CollectiveShape::kTreeAllReduce},
    {"halving_doubling_all_reduce", "halving_doubling_all_reduce", CollectiveShape::kHalvingDoubling},
    {"training_step", "training_step", CollectiveShape::kPhased},
});

// Gives each of the collective's hosts a rank on each NIC that `setting` names.
void put_ranks_on_nics(const Setting& setting, const Topology& topology, CollectiveSettings& collective);

// Adds them and their classes to `traffic`, whose start is their default.
void read_collectives(const Setting& section, const Experiment& experiment, const Topology& topology,
                      TrafficSettings& traffic);

}  // namespace slowlight
