// Has the real Selector choose the simulation's teams, by what the workers' gauges say. Its shifts cost next
// to nothing, so that there are many.
#pragma once

#include "cluster/toy_session.hpp"
#include "placement/selector.hpp"

namespace slowlight {

class ToyTeams {
 public:
  placement::Placement start(std::span<const MachineInfo> machines) {
    all_.clear();
    for (const MachineInfo& machine : machines)
      all_.push_back({.robbed = machine.robbed, .machine = static_cast<uint32_t>(all_.size())});
    selector_.start(all_.size());
    team_ = placement::Selector::first_team(all_, std::span(&kGrain, 1), 1e6, 1e-3);
    return on(team_);
  }

  std::optional<placement::Placement> review(std::span<const double> robbed) {
    for (size_t id = 0; id < all_.size(); ++id) all_[id].robbed = robbed[id];
    const std::vector<EpochCosts> costs(team_.size(),
                                        {.wall_s = 1, .compute_s = 0.4, .exchange_s = 0.6, .windows = 50});
    const auto team = selector_.observe(all_, team_, 50 * kGrain.stride, costs, {1e-3, 100, kGrain});
    return team ? std::optional(on(*team)) : std::nullopt;
  }

  // Returns whether any has joined.
  bool follow(const placement::Placement& placement) {
    const placement::Team before = std::exchange(team_, placement.team());
    return !std::ranges::includes(before, team_);
  }

 private:
  static constexpr placement::Selector::Grain kGrain{kToyElements, kToyLookahead};

  placement::Placement on(const placement::Team& team) const {
    placement::Placement placement{.partitions = static_cast<uint32_t>(all_.size())};
    for (size_t element = 0; element < kToyElements; ++element)
      placement.owners.push_back(team[element % team.size()]);
    return placement;
  }

  placement::Selector selector_;
  std::vector<placement::Selector::Candidate> all_;
  placement::Team team_;
};

}  // namespace slowlight
