#include "cluster/run/bearing.hpp"

#include <algorithm>
#include <numeric>

#include "cluster/run/capacities.hpp"
#include "supervisor/machine_needs.hpp"

namespace slowlight {
namespace {

using placement::Placement;

constexpr double kIdleHostWeight = 0.01;
constexpr double kSuspicion = 4;

// Shares of `total` in proportion to `capacities`, but none above its `most`.
std::vector<double> capped(std::span<const double> capacities, std::span<const double> most, double total) {
  std::vector<size_t> order(capacities.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, {}, [&](size_t id) { return most[id] / capacities[id]; });
  double capacity = std::reduce(capacities.begin(), capacities.end());
  std::vector<double> shares(capacities.size());
  for (const size_t id : order) {
    shares[id] = std::min(most[id], total * capacities[id] / capacity);
    total -= shares[id];
    capacity -= capacities[id];
  }
  return shares;
}

// Workers on one machine share what it has. Machines that differ little count as equal.
std::vector<double> room_of(Bearing::Machines machines, Spreading way) {
  std::vector<double> even(machines.size(), 1), room;
  if (way == Spreading::kEvenly) return even;
  std::map<std::string_view, size_t> workers;
  for (const MachineInfo& machine : machines) ++workers[machine.boot_id];
  for (const MachineInfo& machine : machines) {
    const uint64_t has = way == Spreading::kByProcessIds ? machine.limits[supervisor::Resource::kProcessIds]
                                                         : machine.memory_bytes;
    room.push_back(std::clamp<double>(has, 1, 1e15) / workers[machine.boot_id]);
  }
  return are_alike(std::ranges::min(room), std::ranges::max(room)) ? even : room;
}

}  // namespace

Bearing::Bearing(const Experiment& experiment, const Layout& layout)
    : experiment_(experiment),
      layout_(layout),
      weights_(layout.elements().size()),
      uses_(layout.topology().hosts()) {
  for (HostId host = 0; host < uses_.size(); ++host) hosts_.push_back(host);
  std::fill_n(weights_.begin(), hosts_.size(), kIdleHostWeight);
  for (const ProgramSettings& program : experiment.programs) {
    for (const HostId host : program.hosts) weights_[host] = 1;
  }
  suspected_ = weights_;
}

std::vector<std::vector<HostId>> Bearing::shares_of(const Placement& placement) const {
  std::vector<std::vector<HostId>> shares(placement.partitions);
  for (const HostId host : hosts_) shares[placement.owners[element_of(host)]].push_back(host);
  return shares;
}

void Bearing::note_use(const Placement& placement, std::span<const EpochCosts> costs) {
  const auto shares = shares_of(placement);
  for (size_t id = 0; id < shares.size(); ++id) {
    const auto count = static_cast<double>(shares[id].size());
    for (const HostId host : shares[id])
      uses_[host] = {costs[id].memory_bytes / count, costs[id].forks / count};
  }
}

Bearing::Use Bearing::use_of(std::span<const HostId> hosts) const {
  Use use;
  for (const HostId host : hosts) use = {use.bytes + uses_[host].bytes, use.forks + uses_[host].forks};
  return use;
}

bool Bearing::holds(const MachineInfo& machine, supervisor::MachineNeeds needs, Use use, double margin) {
  needs.processes = std::max<uint64_t>(needs.processes, needs.packs + std::llround(margin * use.forks));
  return margin * use.bytes <= machine.memory_bytes && supervisor::is_within(needs, machine.limits);
}

bool Bearing::holds(Machines machines, PartitionId id, std::span<const HostId> hosts, Use use,
                    double margin) const {
  const auto needs =
      supervisor::needs_of(experiment_, layout_.topology(), hosts, machines[id].threads, machines.size() - 1);
  return holds(machines[id], needs, use, margin);
}

bool Bearing::fits(const Placement& placement, Machines machines, double margin) const {
  const auto shares = shares_of(placement);
  for (PartitionId id = 0; id < shares.size(); ++id) {
    if (!holds(machines, id, shares[id], use_of(shares[id]), margin)) return false;
  }
  return true;
}

// What a machine takes lies in its memory twice: in the hosts, and packed.
bool Bearing::allows_shift(const Placement& from, const Placement& to, Machines machines) const {
  const auto before = shares_of(from), after = shares_of(to);
  for (PartitionId id = 0; id < after.size(); ++id) {
    std::vector<HostId> both;
    std::ranges::set_union(before[id], after[id], back_inserter(both));
    const Use use{use_of(both).bytes, use_of(after[id]).forks};
    const double taken_bytes = use.bytes - use_of(before[id]).bytes;
    if (taken_bytes > 1 && use.bytes + taken_bytes > machines[id].memory_bytes) return false;
    if (both.size() > before[id].size() && !holds(machines, id, after[id], use, placement::kRoomToEnter))
      return false;
  }
  return true;
}

bool Bearing::is_tight(const Placement& placement, PartitionId id, const MachineInfo& machine) const {
  return placement::kRoomToEnter * use_of(placement.hosts_of(id, hosts_.size())).bytes > machine.memory_bytes;
}

// Of usual hosts.
std::vector<double> Bearing::hosts_max(Machines machines, double margin) {
  const Use all = use_of(hosts_);
  std::vector<double> most;
  for (const MachineInfo& machine : machines) {
    const auto holds_so_many = [&](size_t count) {
      const auto [known, is_new] = needs_.try_emplace({count, machine.threads});
      if (is_new)
        known->second = supervisor::needs_of(experiment_, layout_.topology(), std::span(hosts_).first(count),
                                             machine.threads, 0);
      known->second.peers = machines.size() - 1;
      const double part = 1.0 * count / hosts_.size();
      return holds(machine, known->second, {part * all.bytes, part * all.forks}, margin);
    };
    const auto first_too_many =
        holds_so_many(hosts_.size())
            ? hosts_.end()
            : std::ranges::partition_point(hosts_, [&](HostId last) { return holds_so_many(last + 1); });
    most.push_back(first_too_many - hosts_.begin());
  }
  return most;
}

bool Bearing::can_hold(Machines machines, double margin) {
  const std::vector<double> most = hosts_max(machines, margin);
  return std::reduce(most.begin(), most.end()) >= hosts_.size();
}

// What was measured is an estimate, so it gives way if nothing else fits. A machine that can hold no host at
// all is left to say so.
std::optional<Placement> Bearing::fitted(Machines machines, std::span<const double> capacities,
                                         std::span<const double> loads, placement::Aim aim) {
  std::vector<double> counts(weights_.size());
  std::fill_n(counts.begin(), hosts_.size(), 1);
  for (const double margin : {1, 0}) {
    const std::vector<double> most = hosts_max(machines, margin);
    if (std::ranges::min(most) == 0 || std::reduce(most.begin(), most.end()) < hosts_.size()) continue;
    const std::vector<double> shares = capped(capacities, most, hosts_.size());
    const std::pair<std::span<const double>, std::span<const double>> tries[] = {
        {shares, loads}, {shares, counts}, {most, counts}};
    const auto suits = [&](const Placement& placement) { return fits(placement, machines, margin); };
    for (const auto& [wanted, by] : tries) {
      if (auto placed = placement::place_if(layout_, wanted, by, experiment_.sync, aim, suits)) return placed;
    }
  }
  return std::nullopt;
}

std::optional<Placement> Bearing::fastest(Machines machines, std::span<const double> capacities,
                                          std::span<const double> loads) {
  return fitted(machines, capacities, loads, placement::Aim::kSpeed);
}

std::optional<Placement> Bearing::spread(Machines machines, Spreading way) {
  if (way != Spreading::kApart || machines.size() == 1)
    return fitted(machines, room_of(machines, way), weights_, placement::Aim::kEvenness);
  return placement::place_apart(layout_, room_of(machines, way), suspected_, hosts_max(machines, 0),
                                experiment_.sync);
}

// A host that is in every failed share soon outweighs all others, and so has the largest machine to itself.
bool Bearing::suspect(const Placement& placement, PartitionId id) {
  const std::vector<HostId> hosts = placement.hosts_of(id, hosts_.size());
  for (const HostId host : hosts) suspected_[host] *= kSuspicion;
  return !hosts.empty();
}

double Bearing::weight_of(const Placement& placement, PartitionId id) const {
  double weight = 0;
  for (const HostId host : placement.hosts_of(id, hosts_.size())) weight += weights_[host];
  return weight;
}

}  // namespace slowlight
