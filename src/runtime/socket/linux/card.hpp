// What a real card does for Linux's driver, in front of the host's NIC: segmentation, checksums,
// completions and moderated interrupts. Arrivals go straight into the kernel's buffers, as by DMA.
//
// An interrupt comes `interrupt_delay` after the first packet that arrived, or left, since the last. Under a
// counted CPU it also waits for the work of the last, and meanwhile the card drops what its ring cannot hold.
#pragma once

#include "contract/doze.hpp"
#include "runtime/socket/linux/fates.hpp"
#include "runtime/socket/linux/noted_pages.hpp"

namespace slowlight::runtime {

class Cores;

class Card {
 public:
  Card(nic::Nic& nic, Library& library, Duration interrupt_delay);
  ~Card();

  // False if the network cannot carry it.
  bool transmit(const library_frame& frame);
  void receive(const Arrival& arrival);

  // Round each activation. See contract/doze.hpp.
  void begin_activation();
  void offer_to_doze();

  // Round each run of the kernel. A driver that polls sees packets without waiting for their interrupt.
  void before_run();
  void after_run();

  nic::Nic& nic() const { return nic_; }

  Fates fates;
  NotedPages noted;

 private:
  // Hears of the last packet of each frame.
  struct Queue final : nic::Sender {
    void on_room() override {}
    void on_departure(TransmitPool::Buffer) override;

    Card* card;
  };

  class Gatherer;

  TransmitPool::Buffer gather(Gatherer& rest, uint32_t skipped, uint32_t bytes, const library_frame& frame);
  bool is_for_another_host(uint32_t ip) const;
  void send(TransmitPool::Buffer buffer, uint32_t bytes, const library_frame& frame, bool is_last);
  void interrupt_for(VirtualTime event);
  VirtualTime turn_of_interrupt(const Cores& cores);
  void interrupt(VirtualTime now);

  nic::Nic& nic_;
  Library& library_;
  const Duration interrupt_delay_;
  const Duration rx_delay_;
  const bool is_irregular_ = nic_.draws() || nic_.context().port.config.outages;
  // What the host's earlier kernels have counted.
  const uint64_t dropped_before_ = nic_.context().port.dropped_unsent;
  const contract::TransportCounts tcp_before_ = nic_.context().port.tcp_counts;
  const uint32_t mtu_;
  const uint32_t hosts_, nics_;
  const HostId host_;
  Doze* const doze_;          // null unless that is allowed
  bool has_waited_ = false;   // the interrupt that is due
  VirtualTime behind_since_;  // the last interrupt that did not have to
  Timer timer_ = Timer::calling<&Card::interrupt>(this);
  Queue* const queues_;  // NIC by NIC
};

}  // namespace slowlight::runtime
