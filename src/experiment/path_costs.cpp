#include "experiment/path_costs.hpp"

#include <algorithm>

namespace slowlight {
namespace {

// Of paths with the same slowest link, keeps those that no other beats at every size of packet.
void keep_quickest(std::vector<PathCost>& paths, PathCost path) {
  const auto beats = [](const PathCost& a, const PathCost& b) {
    return a.slowest == b.slowest && a.latency <= b.latency && a.seconds_per_bit <= b.seconds_per_bit;
  };
  if (std::ranges::any_of(paths, [&](const PathCost& other) { return beats(other, path); })) return;
  std::erase_if(paths, [&](const PathCost& other) { return beats(path, other); });
  paths.push_back(std::move(path));
}

PathCost after(const PathKinds::Branch& link, PathCost path) {
  path.latency += link.latency;
  const auto known = std::ranges::find(path.rates, link.rate, &std::pair<Rate, uint32_t>::first);
  ++(known != path.rates.end() ? *known : path.rates.emplace_back(link.rate, 0)).second;
  path.backward.push_back(link.rate);
  path.seconds_per_bit += 1 / static_cast<double>(link.rate.bits_per_second);
  path.slowest = std::min(path.slowest, link.rate);
  return path;
}

}  // namespace

Duration PathCost::crossing(uint32_t ip_bytes) const {
  Duration time = latency;
  for (const auto& [rate, links] : rates) time += links * rate.serialization(ip_bytes);
  return time;
}

PathKinds::PathKinds() { kind_of({.rate_max = Paths::kAnyRate, .quickest = {PathCost{}}}); }

PathKinds::Kind PathKinds::kind_of(Paths paths) {
  const auto [entry, is_new] = kinds_.try_emplace(std::move(paths), paths_.size());
  if (is_new) paths_.push_back(&entry->first);
  return entry->second;
}

PathKinds::Kind PathKinds::join(const std::vector<Branch>& branches, bool spreads) {
  const auto [entry, is_new] = joined_[spreads].try_emplace(branches);
  if (!is_new) return entry->second;
  Paths all{.spread = spreads};
  for (const Branch& branch : branches) {
    const Paths& onward = (*this)[branch.onward];
    for (const PathCost& path : onward.quickest) keep_quickest(all.quickest, after(branch, path));
    all.spread |= onward.spread;
    all.latency_max = std::max(all.latency_max, branch.latency + onward.latency_max);
    const uint64_t rate = std::min(branch.rate.bits_per_second, onward.rate_max);
    all.rate_max = spreads ? std::min(all.rate_max + branch.links * rate, Paths::kAnyRate)
                           : std::max(all.rate_max, rate);
  }
  return entry->second = kind_of(std::move(all));
}

}  // namespace slowlight
