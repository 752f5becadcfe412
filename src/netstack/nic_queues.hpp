// host.nic_owner: af_packet. The receive rings of packet sockets are the NICs' queues. See journal/dpdk.md.
#pragma once

#include <optional>

#include "netstack/datagram_endpoint.hpp"
#include "netstack/nic_driver.hpp"

namespace slowlight::netstack {

class NicQueue {
 public:
  // The queues of one group share its packets by flow. One without a group gets them all.
  struct Group {
    uint16_t id;
    bool rolls_over;  // a packet whose queue is full goes to the next that has room

    bool operator==(const Group&) const = default;
  };

  explicit NicQueue(const DatagramEndpoint& socket) : socket(socket) {}

  virtual bool has_room() const = 0;
  virtual bool is_half_empty() const = 0;
  // False if there was no room, which the queue counts.
  virtual bool take(const Inbound& packet) = 0;

  const DatagramEndpoint& socket;  // names the interface and the Ethernet type
  std::optional<Group> group;
  bool is_behind = false;  // it has overflowed, and not been half empty since

 protected:
  ~NicQueue() = default;
};

class NicQueues final : public NicDriver {
 public:
  explicit NicQueues(Ip& ip) : ip_(ip), queues_(ip.arena()), members_(ip.arena()) {}

  void add(NicQueue& queue) { queues_.push_back(&queue); }
  void remove(NicQueue& queue);

  // As PACKET_FANOUT. Returns 0 or an error.
  int join(NicQueue& queue, NicQueue::Group group);

  // Gives kPortClosed if no program drives the packet's NIC, and kSocketFull if none had room.
  Verdict receive(const Inbound& packet, uint32_t index) override;

 private:
  bool offer(NicQueue& queue, const Inbound& packet);
  bool offer_to_group(NicQueue& queue, const Inbound& packet);

  Ip& ip_;
  Vector<NicQueue*> queues_;
  Vector<NicQueue*> members_;  // scratch, of one group
};

}  // namespace slowlight::netstack
