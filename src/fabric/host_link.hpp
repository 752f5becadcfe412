// The fabric's side of one NIC's cable. The NIC does the queueing and the timing; this makes packets
// into descriptors and back, and audits and measures them.
#pragma once

#include <memory>

#include "contract/telemetry.hpp"
#include "fabric/header_flow.hpp"
#include "fabric/link_ends.hpp"
#include "fabric/network.hpp"
#include "fabric/workspace.hpp"

namespace slowlight {

class HostLink {
 public:
  HostLink(Network& network, NicId nic);

  // If this is true or the packet is timed, it goes through inspect() before send().
  bool reads_body() const { return trims_ || extends_ || captured_; }

  // If this is false of a packet's first bytes, which hold its headers, inspect() needs no more.
  bool reads_beyond(ByteView head) const;

  // The NIC began the packet at `start`, and its last bit leaves at `end`. The caller has filled in its
  // addresses, identity, length, TOS, TTL, flow and body.
  void inspect(Packet& packet, ByteView body, VirtualTime start, Workspace& workspace);
  void send(Packet& packet, VirtualTime start, VirtualTime end, Workspace& workspace);

  // For a packet that needs no inspect(), and is not traced: see Transmitter::reserve().
  bool is_plain(uint64_t id, bool is_udp) const {
    return (is_udp ? is_plain_for_udp_ : is_plain_) && !is_sampled(id);
  }
  bool may_trim_udp(uint8_t tos) const {
    return trims_ && (tos & (contract::kTosMayTrim | contract::kTosTrimmed)) == contract::kTosMayTrim;
  }
  [[gnu::always_inline]] Packet& reserve(uint64_t id, NicId destination, VirtualTime end, Outbox& outbox) {
    return transmitter_.reserve(id, destination, end, network_.layout.places(), outbox);
  }

  // draws::flow() of a packet that it sends. Data and acknowledgements take turns, so it keeps one of each.
  uint32_t flow_of(NicId destination, uint8_t protocol, uint16_t source_port, uint16_t destination_port,
                   bool is_short) {
    static_assert(kNicBits < 24);
    const uint64_t tuple = uint64_t{destination.number} << 40 | uint64_t{protocol} << 32 |
                           uint32_t{source_port} << 16 | destination_port;
    if (std::exchange(last_tuples_[is_short], tuple) != tuple) {
      last_flows_[is_short] = protocol == kFlowInPorts
                                  ? static_cast<uint32_t>(tuple)
                                  : draws::flow(nic_, destination, protocol, source_port, destination_port);
    }
    return last_flows_[is_short];
  }

  // Counts an arrival, which is no pause frame. False if it is dropped: a fault lost it, or it is for
  // a NIC in another plane.
  bool receive(const Packet& packet, Workspace& workspace) {
    received_.add(packet.id(), packet.time);
    if (packet.has(Packet::kTraced)) [[unlikely]] {
      trace_arrival(network_, workspace, packet, packet.time, arrivals_);
    }
    if (faulty_ && is_lost(packet, workspace)) {
      arrivals_ += packet.destination != nic_;  // only on a link with faults may two share a number
      return false;
    }
    ++arrivals_;
    return true;
  }

  void count_pause(const Packet& frame) {
    counts_.obey_pause(std::exchange(paused_, frame.tos), frame.tos, frame.time);
  }

  // Whether the host's RDMA NICs may be given brief packets, and each its own in order.
  bool takes_brief() const { return takes_brief_; }

  // If it captures, each packet that receive() has let through must be given to capture_arrival().
  bool captures() const { return captured_; }
  void capture_arrival(const Packet& packet, ByteView body, Workspace& workspace);

  void close_epoch(Segment& segment);

  // As for a SwitchElement, with all the links of one host.
  static Bytes save(std::span<const std::unique_ptr<HostLink>> links);
  static void load(std::span<const std::unique_ptr<HostLink>> links, ByteView state);

 private:
  void extend(Packet& packet, ByteView body, VirtualTime start, Workspace& workspace) const;
  bool is_lost(const Packet& packet, Workspace& workspace) const;

  Network& network_;
  Transmitter transmitter_;
  Tally received_;
  NicId nic_;
  uint32_t returned_bytes_ = 0;  // the most of a packet that some switch may send back
  bool traced_ = false;          // all that it sends
  bool traces_by_destination_ = false;
  bool trims_ = false;                      // some switch does
  bool extends_ = false;                    // some switch needs extensions
  bool telemetry_ = false;                  // some switch adds it
  bool tags_ = false, shows_head_ = false;  // some switch's own code needs that
  bool faulty_ = false;                     // or in one of several planes
  bool captured_ = false;
  bool takes_brief_ = false;
  bool is_plain_ = false, is_plain_for_udp_ = false;
  uint8_t paused_ = 0;  // the priorities that the switch holds
  uint64_t arrivals_;   // handed to the host, counted from host.first_seq
  uint64_t last_tuples_[2] = {UINT64_MAX, UINT64_MAX};
  uint32_t last_flows_[2] = {};
  NodeCounts counts_;
};

}  // namespace slowlight
