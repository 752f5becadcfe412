#include "netstack/nic_queues.hpp"

#include <algorithm>

namespace slowlight::netstack {
namespace {

// The same for both directions of a flow. As on a real card, fragments go by their addresses alone.
uint64_t flow_hash(uint64_t seed, const Inbound& packet) {
  const IpHeader& header = packet.ip();
  uint64_t from = uint64_t{header.source} << 16, to = uint64_t{header.destination} << 16;
  if ((header.protocol == kProtocolUdp || header.protocol == kProtocolTcp) && !header.is_fragment() &&
      packet.body_bytes() >= sizeof(UdpHeader)) {
    const auto& ports = header_at<UdpHeader>(packet.body());
    from |= ports.source_port;
    to |= ports.destination_port;
  }
  return mix(seed, std::min(from, to), std::max(from, to));
}

}  // namespace

void NicQueues::remove(NicQueue& queue) {
  queues_.erase(std::ranges::find(queues_, &queue) - queues_.begin());
}

int NicQueues::join(NicQueue& queue, NicQueue::Group group) {
  if (queue.group) return -EALREADY;
  if (queue.socket.ether_type == 0) return -EINVAL;
  for (const NicQueue* other : queues_) {
    const bool is_alike = other->group == group && other->socket.interface == queue.socket.interface &&
                          other->socket.ether_type == queue.socket.ether_type;
    if (other->group && other->group->id == group.id && !is_alike) return -EINVAL;
  }
  queue.group = group;
  return 0;
}

Verdict NicQueues::receive(const Inbound& packet, uint32_t index) {
  Verdict verdict = DropReason::kPortClosed;
  for (NicQueue* queue : queues_) {
    const uint16_t type = queue->socket.ether_type;
    if (queue->socket.interface != kEthernetIndex + static_cast<int>(index) ||
        (type != EthernetHeader::kEverything && type != ether_type_of(packet.ip())))
      continue;
    if (queue->group ? offer_to_group(*queue, packet) : offer(*queue, packet)) {
      verdict.reset();
    } else if (verdict) {
      verdict = DropReason::kSocketFull;
    }
  }
  return verdict;
}

bool NicQueues::offer(NicQueue& queue, const Inbound& packet) {
  if (queue.is_behind && queue.is_half_empty()) {
    queue.is_behind = false;
    ip_.nic().note_caught_up();
  }
  const bool is_taken = queue.take(packet);
  queue.is_behind |= !is_taken;
  return is_taken;
}

// Does nothing unless `queue` is the first of its group, so that each group has one turn.
bool NicQueues::offer_to_group(NicQueue& queue, const Inbound& packet) {
  members_.clear();
  for (NicQueue* other : queues_) {
    if (other->group != queue.group) continue;
    if (members_.empty() && other != &queue) return false;
    members_.push_back(other);
  }
  const size_t count = members_.size(), chosen = flow_hash(ip_.config().seed, packet) % count;
  for (size_t step = 0; queue.group->rolls_over && step < count; ++step) {
    if (NicQueue* member = members_[(chosen + step) % count]; member->has_room())
      return offer(*member, packet);
  }
  return offer(*members_[chosen], packet);
}

}  // namespace slowlight::netstack
