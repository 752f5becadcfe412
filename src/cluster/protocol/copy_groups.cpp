#include "cluster/protocol/copy_groups.hpp"

#include <algorithm>

namespace slowlight {
namespace {

// Ascending. The larger groups take their places first, and the rest are dealt those that are left.
std::vector<size_t> members_of_group(size_t own, size_t partitions) {
  const size_t size = copies_among(partitions), larger = partitions % size;
  std::vector<size_t> members;
  if (partitions < 2 * size) {
    while (members.size() < partitions) members.push_back(members.size());
    return members;
  }
  std::vector<size_t> taken;
  for (size_t place = 0; place < (size + 1) * larger; ++place)
    taken.push_back(place / larger * partitions / (size + 1) + place % larger);
  const size_t below = std::ranges::lower_bound(taken, own) - taken.begin();
  if (below < taken.size() && taken[below] == own) {
    for (size_t place = below % larger; place < taken.size(); place += larger)
      members.push_back(taken[place]);
    return members;
  }
  const size_t groups = partitions / size - larger;
  for (size_t rank = (own - below) % groups; members.size() < size; rank += groups) {
    size_t& member = members.emplace_back(rank);
    for (const size_t skipped : taken) member += skipped <= member;
  }
  return members;
}

}  // namespace

std::vector<PartitionId> copy_group(PartitionId partition, size_t partitions) {
  if (partitions == 0) return {};
  const std::vector<size_t> members = members_of_group(partition % partitions, partitions);
  const size_t own = std::ranges::find(members, partition % partitions) - members.begin();
  std::vector<PartitionId> group;
  for (size_t step = 0; step < members.size(); ++step)
    group.emplace_back(members[(own + step) % members.size()]);
  if (const auto furthest = group.begin() + std::ssize(group) / 2; group.size() > 1)
    std::rotate(group.begin() + 1, furthest, furthest + 1);
  return group;
}

}  // namespace slowlight
