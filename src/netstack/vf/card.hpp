// One NIC as the PCI device that a program drives: an Intel Adaptive Virtual Function, for which DPDK has the
// driver `iavf`. See journal/dpdk.md.
//
// The driver reads the registers as memory, and each of its stores to them comes here. The card works at
// once: it answers the mailbox during the store, fetches packets as the link takes them, and writes each
// arrival to its ring. Nothing that the driver has written is trusted.
#pragma once

#include <span>
#include <string_view>

#include "netstack/nic_driver.hpp"
#include "netstack/vf/rss.hpp"

namespace slowlight::netstack::vf {

// The rest of the host, as a card sees it.
class Bus {
 public:
  // From that address on, as far as the memory lies together. Empty if the card may not use it so.
  virtual std::span<uint8_t> reach(uint64_t address, bool writes) = 0;
  virtual void interrupt(uint32_t vector) = 0;
  // Tells the user of something that the card has not done. A driver mostly would not.
  virtual void refuse(std::string_view what, long number = -1) = 0;

 protected:
  ~Bus() = default;
};

class Card {
 public:
  // `registers` has kRegisterBytes. Frames whose TOS names no priority get `priority`.
  Card(Ip& ip, uint32_t index, Bus& bus, uint32_t* registers, uint8_t priority = 0);
  ~Card();

  void reset();
  void store(uint32_t offset, uint32_t value);  // to a register
  Verdict receive(const Inbound& packet);

 private:
  struct Ring {
    uint32_t after(uint32_t place) const { return place + 1 == entries ? 0 : place + 1; }

    uint64_t address = 0;
    uint32_t entries = 0;
    uint32_t head = 0;  // the next descriptor that the card will use
    bool is_enabled = false;
  };

  // Each has its own turn on the link.
  struct TransmitQueue final : nic::Sender {
    void on_room() override { card->ip_.timers().arm(timer, card->ip_.now()); }
    void fetch(VirtualTime) { card->transmit(*this); }

    Card* card = nullptr;
    Ring ring;
    nic::Backlog by_priority[nic::kNicPriorities];
    Timer timer = Timer::calling<&TransmitQueue::fetch>(this, Timer::InPause::kGoesOn);
  };

  struct ReceiveQueue {
    Ring ring;
    uint32_t buffer_bytes = 0, frame_bytes_max = 0;
    uint32_t vector = 0;
    bool is_behind = false;  // it has overflowed, and not been half empty since
  };

  // What the descriptors ask for a frame.
  struct Offloads {
    uint32_t command = 0;
    bool segments = false;
    uint32_t segment_bytes = 0;
    std::string_view lacking;  // why it cannot be sent
  };

  // ---- card.cpp
  uint32_t& register_at(uint32_t offset) const { return registers_[offset / sizeof(uint32_t)]; }
  bool load_bytes(uint64_t address, void* to, size_t bytes);
  bool store_bytes(uint64_t address, const void* from, size_t bytes);
  void raise(uint32_t vector);

  // ---- mailbox.cpp
  using Message = std::span<const uint8_t>;
  Ring mail_ring(const MailRegisters& names) const;
  void read_mail();
  void answer(Operation operation, Message message);
  void post(Operation operation, Status status, const void* body = nullptr, size_t bytes = 0);
  void post_counts(VirtualTime);
  Status configure_queues(Message message);
  Status map_vectors(Message message);
  Status switch_queues(Message message, bool on);

  // ---- transmit.cpp
  void transmit(TransmitQueue& queue);
  bool gather(TransmitQueue& queue, Offloads& offloads);
  std::string_view send_frame(TransmitQueue& queue, const Offloads& offloads);
  std::string_view send_ip(TransmitQueue& queue, std::span<uint8_t> packet, bool is_ipv6,
                           const Offloads& offloads);
  std::string_view send_segments(TransmitQueue& queue, std::span<uint8_t> packet, const Offloads& offloads);
  std::string_view send_packet(TransmitQueue& queue, std::span<uint8_t> packet, uint32_t command);

  // ---- receive.cpp
  void receive_arp(const ArpPacket& reply);
  uint8_t* begin_frame(const EthernetHeader& header, uint32_t body_bytes);
  Verdict deliver(uint32_t queue_number, uint64_t status, uint32_t hash);

  Ip& ip_;
  const uint32_t index_;
  const uint8_t priority_;
  Bus& bus_;
  uint32_t* const registers_;
  TransmitQueue transmit_queues_[kQueues];
  ReceiveQueue receive_queues_[kQueues];
  Rss rss_;
  Counts counts_{};
  Timer counts_timer_ = Timer::calling<&Card::post_counts>(this);
  uint32_t pending_vectors_ = 0;         // a bit for each that has news, and waits to be enabled
  Vector<uint8_t> outgoing_, incoming_;  // the frame at hand
};

}  // namespace slowlight::netstack::vf
