#include "netstack/vf/card.hpp"

namespace slowlight::netstack::vf {
namespace {

uint32_t control_of(uint32_t vector) {
  return vector == 0 ? kFirstVectorControl : kFurtherVectorControls + (vector - 1) * sizeof(uint32_t);
}

// Gives `copy` each part of a range, and the number of bytes before it.
bool for_each_part(Bus& bus, uint64_t address, size_t bytes, bool writes, const auto& copy) {
  for (size_t done = 0; done < bytes;) {
    const std::span<uint8_t> part = bus.reach(address + done, writes);
    if (part.empty()) {
      bus.refuse("DPDK's port: memory that was not mapped for DMA");
      return false;
    }
    const size_t size = std::min(part.size(), bytes - done);
    copy(part.first(size), done);
    done += size;
  }
  return true;
}

}  // namespace

Card::Card(Ip& ip, uint32_t index, Bus& bus, uint32_t* registers, uint8_t priority)
    : ip_(ip),
      index_(index),
      priority_(priority),
      bus_(bus),
      registers_(registers),
      outgoing_(ip.arena()),
      incoming_(ip.arena()) {
  for (TransmitQueue& queue : transmit_queues_) {
    queue.card = this;
    queue.backlogs = queue.by_priority;
    queue.egress = index;
  }
  reset();
}

Card::~Card() {
  ip_.timers().cancel(counts_timer_);
  for (TransmitQueue& queue : transmit_queues_) {
    ip_.timers().cancel(queue.timer);
    ip_.nic().forget(queue);
  }
}

// What has been fetched still leaves.
void Card::reset() {
  std::memset(registers_, 0, kRegisterBytes);
  register_at(kResetState) = kActive;
  for (TransmitQueue& queue : transmit_queues_) queue.ring = {};
  for (ReceiveQueue& queue : receive_queues_) queue = {};
  rss_ = {};
  ip_.timers().cancel(counts_timer_);
  pending_vectors_ = 0;
}

void Card::store(uint32_t offset, uint32_t value) {
  register_at(offset) = value;
  if (const uint32_t queue = (offset - kTransmitTails) / sizeof value; queue < kQueues)
    return transmit(transmit_queues_[queue]);
  if (offset == kFromDriver.tail) return read_mail();
  for (uint32_t left = pending_vectors_; left != 0; left &= left - 1) raise(std::countr_zero(left));
}

// An interrupt disables its vector, until the driver asks for another.
void Card::raise(uint32_t vector) {
  uint32_t& control = register_at(control_of(vector));
  pending_vectors_ |= 1U << vector;
  if (!(control & kVectorEnabled)) return;
  control &= ~kVectorEnabled;
  pending_vectors_ &= ~(1U << vector);
  bus_.interrupt(vector);
}

bool Card::load_bytes(uint64_t address, void* to, size_t bytes) {
  return for_each_part(bus_, address, bytes, false, [&](std::span<uint8_t> part, size_t done) {
    std::memcpy(static_cast<uint8_t*>(to) + done, part.data(), part.size());
  });
}

bool Card::store_bytes(uint64_t address, const void* from, size_t bytes) {
  return for_each_part(bus_, address, bytes, true, [&](std::span<uint8_t> part, size_t done) {
    std::memcpy(part.data(), static_cast<const uint8_t*>(from) + done, part.size());
  });
}

}  // namespace slowlight::netstack::vf
