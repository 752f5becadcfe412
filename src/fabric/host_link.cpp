#include "fabric/host_link.hpp"

#include <algorithm>
#include <utility>

#include "base/codec.hpp"
#include "fabric/own_packets.hpp"
#include "fabric/wire_form.hpp"
#include "rdma/wire.hpp"

namespace slowlight {

HostLink::HostLink(Network& network, NicId nic)
    : network_(network),
      transmitter_(network.layout, network.topology.link_of(nic)),
      nic_(nic),
      arrivals_(network.experiment.host.first_seq) {
  const Experiment& experiment = network.experiment;
  const HostId host = host_of(nic);
  traces_by_destination_ = experiment.trace.packets == PacketTrace::kHosts;
  traced_ = experiment.trace.packets == PacketTrace::kAll ||
            (traces_by_destination_ && std::ranges::binary_search(experiment.trace.hosts, host));
  for (const TierSettings& tier : experiment.switches.tiers) {
    tags_ |= tier.own && tier.own->tags;
    shows_head_ |= tier.own && tier.own->reads_head;
    for (const PortSettings& port : tier.ports) {
      trims_ |= port.trim.has_value();
      if (port.trim && network.turns_back) {
        returned_bytes_ = std::max({returned_bytes_, port.trim->bytes, kUdpHeadersBytesMax});
      }
      telemetry_ |= port.telemetry;
    }
  }
  extends_ =
      telemetry_ || tags_ || shows_head_ || returned_bytes_ != 0 || !experiment.measure.pcap_ports.empty();
  faulty_ = network.faults.touches(network.topology.uplink(nic).reverse) || network.topology.islands() > 1;
  captured_ = std::ranges::binary_search(experiment.measure.pcap_hosts, host);
  is_plain_for_udp_ = !extends_ && !captured_ && !traced_ && !traces_by_destination_;
  is_plain_ = is_plain_for_udp_ && !trims_;
  takes_brief_ =
      experiment.host.rdma && !captured_ && std::ranges::count(experiment.trace.arrivals, host) == 0;
}

void HostLink::send(Packet& packet, VirtualTime start, VirtualTime end, Workspace& workspace) {
  if (traced_ || is_sampled(packet.id()) ||
      (traces_by_destination_ &&
       std::ranges::binary_search(network_.experiment.trace.hosts, host_of(packet.destination)))) {
    packet.flags |= Packet::kTraced;
    trace_transmit(network_, workspace, packet, network_.topology.link_of(nic_), start, end);
  }
  transmitter_.send(packet, end, network_.layout.places(), workspace.outbox);
}

bool HostLink::reads_beyond(ByteView head) const {
  if (captured_ || returned_bytes_ > head.size() || !network_.experiment.measure.pcap_ports.empty())
    return true;
  const ByteView block = telemetry_ ? telemetry_block(head) : ByteView{};
  return block.data() + block.size() == head.data() + head.size();
}

void HostLink::inspect(Packet& packet, ByteView body, VirtualTime start, Workspace& workspace) {
  if (may_trim_udp(packet.tos) && udp_header(body) != nullptr) packet.flags |= Packet::kTrimmable;
  if (captured_)
    capture(network_, workspace, packet, body, {.time = start, .port = network_.topology.link_of(nic_)});
  if (extends_ || packet.has(Packet::kTimed)) extend(packet, body, start, workspace);
}

void HostLink::extend(Packet& packet, ByteView body, VirtualTime start, Workspace& workspace) const {
  const MeasureSettings& measure = network_.experiment.measure;
  const ByteView block = telemetry_ ? telemetry_block(body) : ByteView{};
  const size_t offset = block.empty() ? 0 : block.data() - body.data();
  const size_t snap = measure.pcap_ports.empty() || start >= measure.to ? 0 : measure.snap_bytes;
  const size_t returned = packet.has(Packet::kTrimmable) ? returned_bytes_ : 0;
  const size_t timed = packet.has(Packet::kTimed) ? rdma::bytes_through_waits(body) : 0;
  const size_t shown = shows_head_ ? bytes_shown_of(body) : 0;
  const size_t bytes = std::max({snap, returned, timed, offset + block.size(), shown});
  ByteView head = body.substr(0, bytes);
  if (tags_) {
    thread_local Bytes tagged;
    head = tagged.assign(head).append(kTagBytes, '\0');
    packet.flags |= Packet::kTagged;
  }
  if (!head.empty()) network_.extensions.attach(packet, head, offset, workspace.spare_extensions);
}

bool HostLink::is_lost(const Packet& packet, Workspace& workspace) const {
  const auto reason =
      packet.destination != nic_
          ? DropReason::kNoRoute
          : network_.faults.loses(network_.topology.uplink(nic_).reverse, packet.id(), packet.time);
  if (reason) workspace.drop(network_.topology, packet, node_of(host_of(nic_)), *reason);
  return reason.has_value();
}

void HostLink::capture_arrival(const Packet& packet, ByteView body, Workspace& workspace) {
  capture(network_, workspace, packet, body,
          {.time = packet.time, .port = network_.topology.link_of(nic_), .inbound = 1});
}

void HostLink::close_epoch(Segment& segment) {
  transmitter_.close_epoch(network_.topology.link_of(nic_), segment);
  counts_.close_epoch(node_of(host_of(nic_)), segment, index_of(nic_));
  if (received_.packets == 0) return;
  segment.links.push_back(
      {.link = network_.topology.uplink(nic_).reverse, .received = std::exchange(received_, {})});
}

Bytes HostLink::save(std::span<const std::unique_ptr<HostLink>> links) {
  const auto is_fresh = [](const auto& link) {
    return link->arrivals_ == link->network_.experiment.host.first_seq && link->paused_ == 0;
  };
  Bytes state;
  if (std::ranges::all_of(links, is_fresh)) return state;
  for (const auto& link : links) Encoder{state}(link->arrivals_, link->paused_);
  return state;
}

void HostLink::load(std::span<const std::unique_ptr<HostLink>> links, ByteView state) {
  if (state.empty()) return;
  Decoder decoder(state);
  for (const auto& link : links) decoder(link->arrivals_, link->paused_);
  if (decoder.remaining() != 0) throw DecodeError("a link's checkpoint does not fit the link");
}

}  // namespace slowlight
