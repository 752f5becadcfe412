// The `switch` section, resolved for each tier, each override and each port rate that the network has.
#pragma once

#include <array>
#include <map>
#include <optional>
#include <vector>

#include "experiment/setting.hpp"
#include "rdma/own_code.hpp"
#include "topology/topology.hpp"

namespace slowlight {

inline constexpr uint32_t kPriorities = 8;

// From the hosts upward.
inline constexpr std::array<std::string_view, 3> kSwitchTierKeys = {"tor", "aggregation", "core"};

enum class BufferScope : uint8_t { kPort, kPriority };
enum class Routing : uint8_t { kEcmp, kSpray, kFlowlet, kAdaptive, kOwn };

struct EcnSettings {
  enum class Moment : uint8_t { kEnqueue, kDequeue };

  uint64_t bytes_min = 0;
  uint64_t bytes_max = 0;
  double probability = 1;  // of a mark at bytes_max
  Moment at = Moment::kEnqueue;

  void serialize(auto& archive) { archive(bytes_min, bytes_max, probability, at); }
};

struct TrimSettings {
  uint32_t bytes = 64;  // the IP length of a trimmed packet
  uint32_t priority = 7;
  uint64_t header_buffer_bytes = 0;  // that priority's own buffer, at each port
  bool returns = false;              // a header that finds no room goes back to its sender

  void serialize(auto& archive) { archive(bytes, priority, header_buffer_bytes, returns); }
};

struct PortSettings {
  Rate rate;                  // of the ports that these are for
  uint64_t buffer_bytes = 0;  // unused with a shared buffer
  BufferScope buffer_scope = BufferScope::kPriority;
  std::optional<EcnSettings> ecn;  // where priorities differ, the one with the lowest minimum
  std::vector<std::optional<EcnSettings>> ecn_by_priority;  // empty unless they do; all have the same `at`
  std::optional<TrimSettings> trim;
  std::array<uint8_t, kPriorities> weights{};  // packets a turn; 0 for a strict priority
  bool telemetry = false;
  std::array<uint32_t, kPriorities>
      quantum_bytes{};  // a turn, if the weights are sizes; they are then 0 or 1

  const std::optional<EcnSettings>& ecn_at(uint32_t priority) const {
    return ecn_by_priority.empty() ? ecn : ecn_by_priority[priority];
  }
  bool weighs_bytes() const { return quantum_bytes != decltype(quantum_bytes){}; }
  bool weighted() const { return weights != decltype(weights){}; }
  void serialize(auto& archive) {
    archive(rate, buffer_bytes, buffer_scope, ecn, ecn_by_priority, trim, weights, telemetry, quantum_bytes);
  }
};

struct SharedBufferSettings {
  uint64_t bytes = 0;  // PFC's headroom included
  double alpha = 0;    // a queue may hold this much of what is free

  void serialize(auto& archive) { archive(bytes, alpha); }
};

struct PfcSettings {
  uint8_t priorities = 0;                  // a bit for each lossless one
  std::optional<uint64_t> headroom_bytes;  // for each link and lossless priority; empty: computed
  uint64_t resume_offset_bytes = 0;

  void serialize(auto& archive) { archive(priorities, headroom_bytes, resume_offset_bytes); }
};

struct OwnSwitchSettings {
  std::string file;  // a key of SwitchSettings::codes
  std::map<std::string, double> parameters;
  bool is_in_racks = false;

  // What its `hooks` say, for those who do not load it.
  bool marks = false, manages_buffer = false, tags = false, reads_head = false, sends = false,
       any_port = false;
  bool receives = false, has_timers = false;

  void serialize(auto& archive) {
    archive(file, parameters, is_in_racks, marks, manages_buffer, tags, reads_head, sends, any_port, receives,
            has_timers);
  }
};

struct TierSettings {
  std::vector<PortSettings> ports;
  std::optional<SharedBufferSettings> shared_buffer;
  std::optional<PfcSettings> pfc;  // only with a shared buffer
  Routing routing = Routing::kEcmp;
  Duration flowlet_gap{};
  Duration latency{};
  std::optional<OwnSwitchSettings> own;

  // `rate` is that of a port in this tier.
  const PortSettings& port(Rate rate) const;

  // In bytes, while no other queue holds any, and so much of a shared buffer is set aside.
  uint64_t longest_queue(const PortSettings& port, uint64_t headroom = 0) const;

  void serialize(auto& archive) { archive(ports, shared_buffer, pfc, routing, flowlet_gap, latency, own); }
};

struct SwitchSettings {
  static constexpr size_t kTiers = 4;

  // First by Tier, where the hosts' entry stays empty. Then one for each override and each tier that it
  // names.
  std::vector<TierSettings> tiers = std::vector<TierSettings>(kTiers);
  std::map<NodeId, uint32_t> overridden;       // places among those
  std::map<std::string, rdma::OwnCode> codes;  // by file
  std::optional<NodeId> debugged;              // runs the native build, under gdb. It is not stored.

  bool has_timers() const;

  const TierSettings& of(const Topology& topology, NodeId node) const {
    const auto own = overridden.find(node);
    return own != overridden.end() ? tiers[own->second] : of(topology.node(node).tier);
  }

  // Only its routing, flowlet gap and latency hold for every switch of the tier.
  const TierSettings& of(Tier tier) const { return tiers[static_cast<size_t>(tier)]; }

  // What a switch of this tier adds to every packet.
  Duration latency_of(Tier tier) const { return of(tier).latency; }

  // A bit for each priority at which both ends of a link have PFC. A NIC has it at all.
  uint8_t lossless_on(const Topology& topology, LinkId input) const;

  // The most that can arrive on a link at one priority once its receiver has decided to pause that priority.
  uint64_t headroom_needed(const Topology& topology, LinkId input) const;

  // What the link's receiver, which has PFC, sets aside for each lossless priority of it.
  uint64_t headroom(const Topology& topology, LinkId input) const;

  // All of that, over a switch's links and their lossless priorities. 0 without PFC.
  uint64_t headroom_total(const Topology& topology, NodeId node) const;

  void serialize(auto& archive) { archive(tiers, overridden, codes); }
};

SwitchSettings read_switch_settings(const Setting& section, const Topology& topology);

// Ports for which the section says nothing of `ecn` then mark as DCQCN expects.
void mark_by_default(const Setting& section, const Topology& topology, SwitchSettings& settings);

}  // namespace slowlight
