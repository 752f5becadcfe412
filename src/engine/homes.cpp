#include "engine/homes.hpp"

#include <algorithm>

namespace slowlight {

void find_homes(std::span<GroupLoad> groups, size_t threads) {
  const auto weight = [](const GroupLoad& group) { return group.recent_ns + 1; };  // so that idle ones spread
  std::vector<uint64_t> old_ns(std::ranges::max(groups, {}, &GroupLoad::home).home + 1), new_ns(threads);
  std::vector<uint16_t> homes;
  uint64_t moves_ns = 0, sum_ns = 0;
  for (auto first = groups.begin(), end = first; first != groups.end(); first = end) {
    for (; end != groups.end() && end->stage == first->stage; ++end) sum_ns += weight(*end);
    uint16_t home = 0;
    uint64_t given_ns = new_ns[0];  // to the threads up to that one
    for (const GroupLoad& group : std::span(first, end)) {
      while (home + 1U < threads && given_ns + weight(group) / 2 > sum_ns * (home + 1) / threads)
        given_ns += new_ns[++home];
      given_ns += weight(group);
      new_ns[homes.emplace_back(home)] += weight(group);
      old_ns[group.home] += weight(group);
      if (group.home != home && group.recent_ns != 0) moves_ns += group.move_ns;
    }
  }
  const bool saves_time = std::ranges::max(new_ns) + moves_ns / threads < std::ranges::max(old_ns);
  if (!saves_time && old_ns.size() <= 2 * threads) return;
  for (size_t i = 0; i < groups.size(); ++i) groups[i].home = homes[i];
}

}  // namespace slowlight
