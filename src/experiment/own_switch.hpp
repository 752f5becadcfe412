// `switch.own`: a researcher's code in some switches.
#pragma once

#include "experiment/switch_settings.hpp"
#include "rdma/switch_instance.hpp"

namespace slowlight {

// The loaded code of all switches. Threads share it. The arguments outlive it.
class SwitchCodes {
 public:
  SwitchCodes(const SwitchSettings& settings, const Topology& topology, uint64_t seed);

  // Of a switch that has code, before its `start`.
  rdma::SwitchInstance instance_for(NodeId node) const;

 private:
  const SwitchSettings& settings_;
  const Topology& topology_;
  uint64_t seed_;
  std::map<std::string, std::unique_ptr<rdma::Transport>> loaded_;  // by file
  std::unique_ptr<rdma::Transport> debugged_;
};

// A switch with its code, as far as that needs no packets. By itself it serves `start`, and does none of what
// that asks for. All may throw rdma::TransportError.
class CodedSwitch : public rdma::SwitchServices {
 public:
  CodedSwitch(const SwitchCodes& codes, const Topology& topology, NodeId node)
      : code_(codes.instance_for(node)), graph_(topology), self_(node) {}
  virtual ~CodedSwitch() = default;

  rdma::AskedParameters start(const rdma::Parameters& parameters);

 protected:
  uint32_t answer(uint32_t what, uint32_t first, int64_t second) override;
  void log(std::string_view name, double value) override;
  virtual std::span<const LinkId> links_toward(NicId nic) { return graph_.next_links(self_, nic); }

  // These check a number that the code has given.
  LinkId link_of_port(uint32_t port) const;
  NicId nic_in_rack(uint32_t rack) const;
  NicId nic_of_host(uint32_t host, int64_t index) const;
  uint32_t checked_queue(int64_t queue) const;

  rdma::SwitchInstance code_;
  const Topology& graph_;
  const NodeId self_;
  VirtualTime now_ = time_from_ps(-1);  // of the last hook; before zero in `start`
};

void read_own_switches(const Setting& section, const Topology& topology, const Path& folder, uint64_t seed,
                       SwitchSettings& settings);

// Leaves of each file only what decides results.
void forget_switch_files(SwitchSettings& settings);

}  // namespace slowlight
