// The compact description of a network that is shipped to workers. Each builds its own Topology from it.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/ids.hpp"
#include "base/rate.hpp"
#include "base/time.hpp"

namespace slowlight {

// What both directions of a cable have in common.
struct Medium {
  Rate rate;
  Duration latency{};  // propagation only; may be zero

  void serialize(auto& archive) { archive(rate, latency); }
};

// Where the NICs of a host go, if it has several.
enum class Wiring : uint8_t {
  kRack,    // all to its rack's switch
  kRails,   // a rack has a switch for each NIC, and all of those go to the same aggregation switches
  kPlanes,  // each NIC has a tree of its own, and nothing joins the trees
};

// A Clos of two or three tiers. Aggregation switch i of every pod, and the cores above them, form plane i.
struct FatTree {
  uint32_t pods = 1;
  uint32_t racks_per_pod = 1;
  uint32_t hosts_per_rack = 1;
  uint32_t rack_uplinks = 0;  // of a ToR; also a tree's aggregation switches in a pod; 0 only for a lone rack
  uint32_t pod_uplinks = 0;   // also a tree's cores; a multiple of rack_uplinks, and 0 only for a lone pod
  Medium host, aggregation, core;
  uint32_t host_nics = 1;
  Wiring wiring = Wiring::kRack;

  uint32_t trees() const { return wiring == Wiring::kPlanes ? host_nics : 1; }
  uint32_t planes() const { return trees() * rack_uplinks; }
  uint32_t rack_switches() const { return wiring == Wiring::kRack ? 1 : host_nics; }
  uint32_t tor_down_links() const { return hosts_per_rack * host_nics / rack_switches(); }
  uint32_t aggregation_down_links() const { return racks_per_pod * rack_switches() / trees(); }

  void serialize(auto& archive) {
    archive(pods, racks_per_pod, hosts_per_rack, rack_uplinks, pod_uplinks, host, aggregation, core);
    archive(host_nics, wiring);
  }
};

struct Cable {
  NodeId a = 0, b = 0;
  Medium medium;
  double loss = 0;  // as a topology file gave it; the experiment turns it into a fault

  void serialize(auto& archive) { archive(a, b, medium, loss); }
};

// Any network in which each host has a cable to a switch for each of its NICs. Cables may be parallel. Hosts
// forward nothing, so the switches may form several islands that only hosts join.
struct Graph {
  uint32_t hosts = 0;
  std::vector<std::string> switches;  // switch i is node hosts + i
  std::vector<Cable> cables;          // the NICs', host by host; then those between switches
  std::vector<uint32_t> host_labels;  // each host's number in the file it was imported from; or empty
  uint32_t host_nics = 1;

  void serialize(auto& archive) { archive(hosts, switches, cables, host_labels, host_nics); }
};

// The same tree, spelled out.
Graph graph_of(const FatTree& tree);

struct TopologySettings {
  std::optional<FatTree> fat_tree;
  Graph graph;                            // used without fat_tree
  uint32_t mtu = 1500;                    // the largest IP packet
  Rate internal_rate{3'600'000'000'000};  // at which each NIC sends to the others of its host

  uint32_t hosts() const {
    return fat_tree ? fat_tree->pods * fat_tree->racks_per_pod * fat_tree->hosts_per_rack : graph.hosts;
  }

  uint32_t host_nics() const { return fat_tree ? fat_tree->host_nics : graph.host_nics; }

  Rate nic_rate(NicId nic) const {
    return (fat_tree ? fat_tree->host : graph.cables[host_of(nic) * host_nics() + index_of(nic)].medium).rate;
  }
  Rate host_rate(HostId host) const { return nic_rate(nic_of(host)); }  // of its first NIC

  void serialize(auto& archive) { archive(fat_tree, graph, mtu, internal_rate); }
};

}  // namespace slowlight
