// The messages by which a driver sets the card up. On real hardware another driver, in the kernel, answers
// them.
#include "netstack/vf/card.hpp"

namespace slowlight::netstack::vf {
namespace {

// Real counters are read some time after the question, and the driver sleeps for 1 ms before it looks for the
// answer. So a program that asks just after its last burst is told of what was still in its ring too.
constexpr Duration kCountsDelay = 900us;

// Takes it from the front of the message.
bool take(std::span<const uint8_t>& message, auto& value) {
  if (message.size() < sizeof value) return false;
  std::memcpy(&value, message.data(), sizeof value);
  message = message.subspan(sizeof value);
  return true;
}

Status status_of(bool is_sound) { return is_sound ? Status::kSuccess : Status::kBadParameter; }

Status take_list(std::span<const uint8_t> message, auto& list) {
  ListHead head;
  return status_of(take(message, head) && head.count == list.size() && take(message, list));
}

}  // namespace

Card::Ring Card::mail_ring(const MailRegisters& names) const {
  const uint32_t length = register_at(names.length), entries = length & MailRegisters::kEntriesMask;
  const uint32_t head = register_at(names.head), tail = register_at(names.tail);
  return {uint64_t{register_at(names.address_high)} << 32 | register_at(names.address_low), entries, head,
          (length & MailRegisters::kEnabled) && head < entries && tail < entries && head != tail};
}

void Card::read_mail() {
  for (Ring ring = mail_ring(kFromDriver); ring.is_enabled; ring = mail_ring(kFromDriver)) {
    const uint64_t place = ring.address + ring.head * sizeof(MailDescriptor);
    MailDescriptor mail;
    if (!load_bytes(place, &mail, sizeof mail)) return;
    outgoing_.resize(mail.flags & MailDescriptor::kHasBuffer ? mail.bytes : 0);
    if (!load_bytes(mail.address(), outgoing_.data(), outgoing_.size())) return;
    mail.flags |= MailDescriptor::kDone;
    store_bytes(place, &mail, sizeof mail);
    register_at(kFromDriver.head) = ring.after(ring.head);
    if (mail.opcode == MailDescriptor::kFromDriver) answer(Operation{mail.operation}, outgoing_);
  }
}

void Card::post(Operation operation, Status status, const void* body, size_t bytes) {
  const Ring ring = mail_ring(kToDriver);
  const uint64_t place = ring.address + ring.head * sizeof(MailDescriptor);
  MailDescriptor mail;
  if (!ring.is_enabled || !load_bytes(place, &mail, sizeof mail)) return;
  mail.flags |= MailDescriptor::kDone;
  mail.opcode = MailDescriptor::kToDriver;
  mail.bytes = std::min<size_t>(bytes, mail.bytes);
  mail.operation = static_cast<uint32_t>(operation);
  mail.status = static_cast<int32_t>(status);
  if (!store_bytes(mail.address(), body, mail.bytes) || !store_bytes(place, &mail, sizeof mail)) return;
  register_at(kToDriver.head) = ring.after(ring.head);
  raise(0);
}

void Card::post_counts(VirtualTime) {
  post(Operation::kGetCounts, Status::kSuccess, &counts_, sizeof counts_);
}

void Card::answer(Operation operation, Message message) {
  const auto reply = [&](const auto& body) { post(operation, Status::kSuccess, &body, sizeof body); };
  switch (operation) {
    case Operation::kVersion:
      return reply(Version{});
    case Operation::kReset:
      return reset();
    case Operation::kGetResources: {
      reply(Resources{.mtu = static_cast<uint16_t>(ip_.link_mtu()), .mac = mac_of(ip_.address(index_))});
      const uint32_t megabits = ip_.config().link_rates[index_].bits_per_second / 1'000'000;
      const LinkEvent link{.megabits_per_second = megabits};
      return post(Operation::kEvent, Status::kSuccess, &link, sizeof link);
    }
    case Operation::kConfigureQueues:
      return post(operation, configure_queues(message));
    case Operation::kMapVectors:
      return post(operation, map_vectors(message));
    case Operation::kEnableQueues:
    case Operation::kDisableQueues:
      return post(operation, switch_queues(message, operation == Operation::kEnableQueues));
    case Operation::kGetCounts:
      return ip_.timers().arm(counts_timer_, ip_.now() + kCountsDelay);
    case Operation::kSetKey:
      return post(operation, take_list(message, rss_.key));
    case Operation::kSetTable:
      return post(operation, take_list(message, rss_.table));
    case Operation::kGetHashableKinds:
      return reply(kHashableKinds);
    case Operation::kSetHashedKinds:
      return post(operation, status_of(take(message, rss_.hashed_kinds)));
    // A link brings only its host's own packets, and none has a tag. So filters have nothing to decide.
    case Operation::kAddAddress:
    case Operation::kRemoveAddress:
    case Operation::kSetPromiscuous:
    case Operation::kAddVlan:
    case Operation::kRemoveVlan:
    case Operation::kStripVlans:
    case Operation::kKeepVlans:
      return post(operation, Status::kSuccess);
    default:
      bus_.refuse("DPDK's port: virtchnl operation", static_cast<uint32_t>(operation));
      return post(operation, Status::kNotSupported);
  }
}

Status Card::configure_queues(Message message) {
  ListHead head;
  uint32_t padding = 0;
  if (!take(message, head) || !take(message, padding)) return Status::kBadParameter;
  for (QueuePair pair; head.count != 0; --head.count) {
    const auto& [transmit, receive] = pair;
    if (!take(message, pair) || std::max(transmit.queue, receive.queue) >= kQueues ||
        std::max<uint32_t>(transmit.entries, receive.entries) > kRingEntriesMax ||
        (receive.entries != 0 && receive.buffer_bytes == 0))
      return Status::kBadParameter;
    transmit_queues_[transmit.queue].ring = {transmit.address, transmit.entries};
    register_at(kTransmitTails + transmit.queue * sizeof(uint32_t)) = 0;
    ReceiveQueue& queue = receive_queues_[receive.queue];
    queue = {{receive.address, receive.entries}, receive.buffer_bytes, receive.frame_bytes_max, queue.vector};
  }
  return Status::kSuccess;
}

Status Card::map_vectors(Message message) {
  uint16_t count = 0;
  if (!take(message, count)) return Status::kBadParameter;
  for (VectorMap map; count != 0; --count) {
    if (!take(message, map) || map.vector >= kVectors) return Status::kBadParameter;
    for (uint32_t queue = 0; queue < kQueues; ++queue) {
      if (map.receive_queues >> queue & 1) receive_queues_[queue].vector = map.vector;
    }
  }
  return Status::kSuccess;
}

// A queue that has been stopped begins again at its first descriptor.
Status Card::switch_queues(Message message, bool on) {
  QueueChoice choice;
  if (!take(message, choice) || (choice.receive | choice.transmit) >> kQueues != 0)
    return Status::kBadParameter;
  const auto switch_ring = [&](Ring& ring) {
    ring.is_enabled = on && ring.entries != 0;
    if (!on) ring.head = 0;
  };
  for (uint32_t queue = 0; queue < kQueues; ++queue) {
    if (choice.receive >> queue & 1) switch_ring(receive_queues_[queue].ring);
    if (!(choice.transmit >> queue & 1)) continue;
    switch_ring(transmit_queues_[queue].ring);
    if (!on) register_at(kTransmitTails + queue * sizeof(uint32_t)) = 0;
  }
  return Status::kSuccess;
}

}  // namespace slowlight::netstack::vf
