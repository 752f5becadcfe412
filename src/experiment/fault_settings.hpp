// The `faults` section: what happens to links, switches and hosts, at given virtual times.
#pragma once

#include <vector>

#include "base/period.hpp"
#include "experiment/setting.hpp"
#include "topology/topology.hpp"

namespace slowlight {

struct Fault {
  enum class Kind : uint8_t { kLinkDown, kSwitchDown, kSlow, kLoss, kPause };

  Kind kind{};
  VirtualTime from;
  VirtualTime until = kNever;
  std::vector<LinkId> links;         // for a switch, all of its links, both ways
  NodeId node = 0;                   // kSwitchDown
  Rate rate;                         // kSlow
  double loss = 0;                   // kLoss: the chance of each packet
  Duration reroute{};                // when down: how long routing takes to notice either change
  std::optional<uint32_t> drawn_by;  // the place of its FaultRule in the section, which keys the draws
  std::vector<HostId> hosts;         // ascending: those that pause, or that crash as their links go down

  bool covers(VirtualTime time) const { return from <= time && time < until; }
  bool is_down() const { return kind == Kind::kLinkDown || kind == Kind::kSwitchDown; }
  bool is_crash() const { return is_down() && !hosts.empty(); }
  bool reroutes() const { return is_down() && kTimeZero + reroute < kNever; }
  void serialize(auto& archive) {
    archive(kind, from, until, links, node, rate, loss, reroute, drawn_by, hosts);
  }
};

// Reads an entry's time and effect, and its `link`, `switch` or `host` unless `fault` has links already.
void read_fault(const Setting& entry, const Topology& topology, VirtualTime stop, Fault& fault);

// "A>B" is every link from A to B, "A<>B" those both ways, and "A>B#2" the second of several parallel ones.
std::vector<LinkId> read_links(const Setting& name, const Topology& topology);

// Sets `hosts`, and for a crash their links, both ways.
void strike_hosts(std::vector<HostId> hosts, const Topology& topology, Fault& fault);

// When the routes change, ascending.
std::vector<VirtualTime> routing_changes(const std::vector<Fault>& faults);

enum class LinkEnd : uint8_t { kSwitch, kHost };

// The links from a switch to such an end that routes avoid at a time, ascending.
std::vector<LinkId> links_avoided(const std::vector<Fault>& faults, const Topology& topology,
                                  VirtualTime time, LinkEnd end = LinkEnd::kSwitch);

// The most switches on a path between two hosts, on any detour too.
uint32_t most_switches_ever(const std::vector<Fault>& faults, const Topology& topology);

// The lowest that a link has `during` a period.
Rate slowest_rate(const std::vector<Fault>& faults, const Topology& topology, LinkId link,
                  Period during = {});

}  // namespace slowlight
