// The up ports or the down ports of a fat tree's switch, with a buffer each, strict priorities, ECN, and ECMP
// or spraying. No port looks at another, so a batch is dealt out to the ports, and each then runs by itself.
#pragma once

#include "fabric/router.hpp"
#include "fabric/switch_element.hpp"

namespace slowlight {

class PlainSwitch final : public SwitchElement {
 public:
  // Whether the element needs nothing more.
  static bool suffices(const Network& network, ElementId id);

  PlainSwitch(Network& network, ElementId id);

  VirtualTime run(std::span<Packet> arrivals, VirtualTime horizon, Workspace& workspace) override;
  void prefetch(size_t arrivals) const override;
  Bytes save(VirtualTime now) override;
  VirtualTime load(ByteView state) override;
  Bytes save_port(uint32_t port) override;
  void adopt_port(uint32_t port, ByteView state) override;
  VirtualTime end_adoptions() override;

 private:
  // Does all of one port's work before `horizon`, packet by packet.
  void run_port(SwitchPort& port, PortArrivals arrivals, VirtualTime horizon, Workspace& workspace);

  void accept(Packet& packet, SwitchPort& port, Workspace& workspace);

  // For a packet that does not fit. Drops others if it wins their place.
  bool make_room(const Packet& packet, SwitchPort& port, Workspace& workspace);

  // Starts every queued packet whose turn comes before `horizon`.
  void drain(SwitchPort& port, VirtualTime horizon, Workspace& workspace);

  TreeRoute tree_;
  PortRules rules_;  // the ports are all alike
  bool sprays_;
};

}  // namespace slowlight
