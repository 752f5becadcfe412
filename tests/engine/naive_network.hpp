// The naive simulator's switches: what each decides, given the state of the whole network now.
#pragma once

#include <map>

#include "engine/scenario.hpp"
#include "fabric/draws.hpp"

namespace slowlight {

struct NaivePacket {
  HostId source = 0;
  uint32_t sequence = 0;
  Bytes bytes;
  LinkId input = 0;  // that it came by, or is on
  VirtualTime came;  // to its queue
  bool is_header = false, is_returned = false;
  std::optional<uint8_t> pause;  // if it is a pause frame

  contract::IpHeader& ip() { return ip_of(bytes); }
  HostId destination() { return host_of(nic_of_address(ip().destination)); }
  uint32_t flow();
  int priority() const { return static_cast<uint8_t>(bytes[1]) >> 5; }
  uint64_t id() const { return packet_id(nic_of(source), sequence); }
};

struct NaivePort {
  struct State {
    VirtualTime since, busy_until;
    uint64_t bytes;
    bool paused;
  };

  std::array<std::deque<NaivePacket>, 8> queues;
  bool busy = false;
  VirtualTime busy_until;
  uint8_t paused = 0;
  int robin = 0, robin_left = 0;
  std::array<size_t, 8> deficits{};
  uint32_t wire_bytes_sent = 0;

  // PFC's account of the link that comes in where this port goes out.
  std::array<uint64_t, 8> shared{}, headroom{};
  uint8_t to_pause = 0, advertised = 0;
  bool is_cut = false;

  uint8_t to_advertise() const { return is_cut ? 0 : to_pause; }

  std::vector<State> history;
  std::map<VirtualTime, PortSample> samples;

  // Of the priorities in the mask.
  uint64_t bytes(uint32_t mask = 255) const;
};

class NaiveNetwork {
 protected:
  explicit NaiveNetwork(const Scenario& scenario)
      : experiment_(scenario.experiment), topology_(scenario.topology), ports_(topology_.links().size()) {}

  const TierSettings& tier_of(NodeId node) const { return experiment_.switches.of(topology_, node); }

  std::optional<DropReason> loss(const NaivePacket& packet, VirtualTime arrival) const;
  Rate rate_at(LinkId link, VirtualTime time) const;
  VirtualTime last_bit(LinkId link, uint32_t ip_bytes) const;  // of a packet that begins now
  std::optional<LinkId> route(NaivePacket& packet, NodeId node);
  bool admit(const NaivePacket& packet, LinkId link);
  bool find_room(NaivePacket& packet, LinkId link);
  void release(const NaivePacket& packet);
  uint64_t threshold(NodeId node) const;
  std::optional<NaivePacket> trimmed(NaivePacket packet, LinkId link) const;
  std::optional<NaivePacket> returned(NaivePacket header, LinkId link) const;
  void mark(NaivePacket& packet, LinkId link, EcnSettings::Moment moment);
  std::optional<int> choose_priority(LinkId link);
  void stamp(NaivePacket& packet, LinkId link);

  // For measurement: the port has changed; and its counters for the present interval.
  void note(LinkId link);
  PortSample& counters(LinkId link);

  const Experiment& experiment_;
  const Topology& topology_;
  std::vector<NaivePort> ports_;  // by link
  std::vector<NodeTotals> totals_ = std::vector<NodeTotals>(topology_.nodes().size());
  std::deque<std::pair<NaivePacket, LinkId>> pushed_out_;
  VirtualTime now_;

 private:
  const PortSettings& settings_of(LinkId link) const;
  bool is_avoided(LinkId link) const;
  std::vector<LinkId> shortest_ways(NodeId node, HostId destination) const;
  uint32_t lossless(NodeId node) const;
  bool is_lossless(const NaivePacket& packet) const;
  uint64_t unpausable_bytes(LinkId link, uint32_t mask) const;
  uint32_t lossy(LinkId link) const;
  std::pair<LinkId, uint32_t> longest_queue(NodeId node, uint32_t mask) const;
  uint64_t push_out(LinkId link, NaivePacket packet);
  std::vector<NaivePacket*> latest_first(LinkId link, uint32_t mask);
  bool draw(NaivePacket& packet, int64_t missing, LinkId link, uint32_t mask);
  uint64_t free_bytes(NodeId node) const;
  uint64_t visible_queue(const NaivePacket& packet, LinkId link, uint32_t mask) const;

  std::map<std::pair<LinkId, uint32_t>, std::pair<VirtualTime, LinkId>> flowlets_;
};

}  // namespace slowlight
