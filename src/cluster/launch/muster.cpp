#include "cluster/launch/muster.hpp"

#include <algorithm>

#include "base/error.hpp"
#include "cluster/net/event_loop.hpp"

namespace slowlight {
namespace {

// Once none has joined for this long, the others are no longer waited for, though they are still welcome.
constexpr WallDuration kListedPatience = 20s;
constexpr WallDuration kUnlistedPatience = 1s;

}  // namespace

Muster::Muster(const ClusterOptions& options, const WorkerPool& pool) : options_(options), pool_(pool) {
  if (options.machines.empty()) return;
  listed_ = read_machines(options.machines);
  if (options.workers > listed_.size()) {
    throw InputError("--workers is {}, but {} lists {} machines.", options.workers, options.machines.string(),
                     listed_.size());
  }
}

transport::NetAddress Muster::address() const {
  const bool has_far_standby = !options_.standby.empty() && !is_loopback(standby_machine(options_.standby));
  const bool stays_here = std::ranges::all_of(listed_, is_loopback) && !has_far_standby;
  if (options_.listen.empty()) return {stays_here ? "127.0.0.1" : transport::kEveryAddress, 0};
  transport::NetAddress address = transport::NetAddress::parse(options_.listen);
  // The workers then join the address that ssh came from, which may be of either family.
  if (address.is_wildcard() && !listed_.empty()) address.host = transport::kEveryAddress;
  return address;
}

bool Muster::are_coming(WallDuration patience) const {
  return pool_.size() == 0 || wall_now() < last_join_ + std::min(patience, options_.policy.join_timeout / 2);
}

uint32_t Muster::size() const {
  if (is_local()) return std::max(options_.local, 1U);
  if (takes_any()) return pool_.size() + are_coming(kUnlistedPatience);
  return options_.workers > 0 ? options_.workers : listed_.size();
}

uint32_t Muster::machines() const {
  if (!takes_any()) return listed_.empty() ? size() : listed_.size();
  std::set<uint64_t> families;
  for (const MachineInfo& worker : pool_.machines()) families.insert(worker.family);
  return std::max<size_t>(families.size(), 1);
}

uint32_t Muster::expected(size_t hopeless) const {
  if (takes_any()) return size();
  return are_coming(kListedPatience) ? std::max<size_t>(size() - hopeless, 1) : pool_.size();
}

void Muster::on_joined(const std::string& name) {
  last_join_ = wall_now();
  if (!name.empty()) joined_.insert(name);
}

}  // namespace slowlight
