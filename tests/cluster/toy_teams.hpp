// Has the real Decider choose the simulation's teams, by what the workers' gauges say. Its shifts cost next
// to nothing, so that there are many.
#pragma once

#include "cluster/toy_session.hpp"
#include "placement/decider.hpp"

namespace slowlight {

class ToyTeams {
 public:
  placement::Placement start(std::span<const MachineInfo> machines) {
    all_.clear();
    for (const MachineInfo& machine : machines)
      all_.push_back({machine.address, 1, machine.robbed, 1e15, static_cast<uint32_t>(all_.size())});
    decider_.start(all_.size());
    return placement_ = by(decider_.first_shares(all_, std::span(&kGrain, 1), 1e-3));
  }

  std::optional<placement::Placement> review(std::span<const Partitioner::Losses> losses) {
    for (size_t id = 0; id < all_.size(); ++id) all_[id].robbed = losses[id].robbed;
    std::vector<EpochCosts> costs(all_.size(), {.wall_s = 1, .windows = 50});
    for (const PartitionId owner : placement_.owners)
      costs[owner].compute_s += costs[owner].element_s.emplace_back(0.8 / kToyElements);
    for (EpochCosts& part : costs) part.exchange_s = 1 - part.compute_s;
    const auto divide = [this](auto shares, auto) { return by(shares); };
    return decider_
        .observe(placement_, all_, 50 * kGrain.stride, costs,
                 {.shift_s = 1e-3, .move_s = 1, .left_s = 100, .units = kToyElements, .divide = divide})
        .shares;
  }

  // Returns whether any has joined.
  bool follow(const placement::Placement& placement) {
    return !std::ranges::includes(std::exchange(placement_, placement).team(), placement.team());
  }

 private:
  static constexpr placement::Decider::Grain kGrain{kToyElements, kToyLookahead};

  placement::Placement by(std::span<const double> shares) const {
    placement::Placement placement{.partitions = static_cast<uint32_t>(all_.size())};
    for (size_t turn = 0; placement.owners.size() < kToyElements; ++turn) {
      if (shares[turn % shares.size()] > 0) placement.owners.emplace_back(turn % shares.size());
    }
    return placement;
  }

  placement::Decider decider_{std::vector(kToyElements, 1e6 / kToyElements), /*picks_team=*/true};
  std::vector<placement::Candidate> all_;
  placement::Placement placement_;
};

}  // namespace slowlight
