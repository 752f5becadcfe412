#include "cluster/run/capacities.hpp"

#include <map>

#include "base/median.hpp"

namespace slowlight {
namespace {

constexpr double kSpeedNoise = 1.25;

}  // namespace

std::vector<double> capacities_of(std::span<const MachineInfo> machines) {
  std::map<std::string, std::vector<double>> readings;  // workers on one machine have measured the same thing
  for (const MachineInfo& machine : machines) readings[machine.boot_id].push_back(machine.speed);
  std::map<std::string, double> speeds;
  std::vector<double> all;
  all.reserve(readings.size());
  for (const auto& [id, each] : readings) all.push_back(speeds[id] = median(each));
  const double usual = median(all);

  std::vector<double> capacities;
  for (const MachineInfo& machine : machines) {
    const double ratio = speeds[machine.boot_id] / usual;
    capacities.push_back(machine.threads * (ratio > kSpeedNoise || ratio < 1 / kSpeedNoise ? ratio : 1));
  }
  return capacities;
}

bool are_alike(double a, double b) { return std::max(a, b) < kSpeedNoise * std::min(a, b); }

}  // namespace slowlight
