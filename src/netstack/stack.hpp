// The model's network stack. It does no I/O and keeps no globals: its only contact with the world is the
// host's NIC, and all else that happens to it (TCP's timeouts, delays, loopback) is a Timer.
//
//   Stack              checks each arrival and hands it to a protocol
//   Datagrams, Tcp     find its endpoint
//   Ip                 routes, fragments, and lends out the staging area
#pragma once

#include "netstack/datagrams.hpp"
#include "netstack/nic_driver.hpp"
#include "netstack/reassembly.hpp"
#include "netstack/tcp/tcp.hpp"

namespace slowlight::netstack {

class Stack {
 public:
  explicit Stack(nic::Nic& nic);

  // These four are as in runtime::NetworkStack.
  void begin_activation() { tcp_.prefetch(port_); }
  void receive(const Arrival& arrival) {
    if (diverts_arrivals_) [[unlikely]]
      return divert(arrival);
    receive({port_.bytes_of(arrival), arrival.bytes, Inbound::Origin::kStaging, port_.tail_of(arrival)},
            arrival);
  }
  void end_activation() {
    ip_.recall_loans();
    tcp_.end_activation();
  }
  void wipe();

  // For a host whose NICs a program owns. Until this is called, all that arrives is dropped.
  void set_driver(NicDriver& driver) { driver_ = &driver; }
  NicDriver* driver() const { return driver_; }

  Ip& ip() { return ip_; }
  tcp::Tcp& tcp() { return tcp_; }
  Datagrams& datagrams() { return datagrams_; }
  Reassembly& reassembly() { return reassembly_; }

  // The CPU time of each packet that a call sends or receives.
  bool costs_time() const { return costs_time_; }  // a packet or a byte does

  const nic::PacketTotals& looped_back() const { return looped_back_; }

 private:
  void divert(const Arrival& arrival);
  void give_to_driver(Inbound packet, const Arrival& arrival);
  template <Inbound::Origin kOrigin>
  static void take_delayed(void* stack, const DelayLine::Item& item);
  void receive(Inbound packet, const Arrival& arrival);
  void receive_joined(const Inbound& packet, const Arrival& arrival);
  void receive_unusual(const Inbound& packet, const Arrival& arrival);
  Outcome deliver(const Inbound& packet, const Arrival& arrival, Verdict as_raw);
  Verdict receive_other(const Inbound& packet, Verdict as_raw);
  Verdict receive_tcp(const Inbound& packet, const Arrival& arrival);
  void settle(const Inbound& packet, const Arrival& arrival, Outcome outcome);

  Port& port_;
  const bool diverts_arrivals_;  // to a delay, or to a driver
  const bool costs_time_;
  Datagrams datagrams_;
  Ip ip_;
  tcp::Tcp tcp_;
  DelayLine loopback_;
  DelayLine receive_delay_;
  Reassembly reassembly_;
  nic::PacketTotals looped_back_;
  NicDriver* driver_ = nullptr;
};

}  // namespace slowlight::netstack
