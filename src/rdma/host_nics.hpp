// A host's RDMA NICs, and the rule by which they and the host take turns. See journal/rdma-nic.md.
//
// Whatever one side does reaches the other a bus delay later. So the NICs can run until a delay after the
// host is next due, and the host until a delay after where the NICs have got. Neither passes the horizon, and
// the host runs only if it is due.
//
// On the general path, all the NICs' work is done in the order of time. Five shortcuts give the same results
// (journal/nics-run-apart.md): between two commands each NIC runs alone, usual packets are brief, an idle
// law's hooks are left out, zeros are placed in runs, and a sleeping host is not woken to fetch sealed zeros.
#pragma once

#include <functional>

#include "rdma/bus.hpp"

namespace slowlight::rdma {

class Nic;

class HostNics {
 public:
  // One NIC for each rate. The host's packets are numbered from `first_sequence` on.
  HostNics(Common& common, Observer& observer, HostId host, std::span<const Rate> rates, bool takes_shortcuts,
           uint32_t first_sequence = 0);
  ~HostNics();

  // Runs the NICs as far as they can go, taking arrivals off the cables. `host_wake` is when the host is due
  // for other reasons than theirs. Returns the horizon to which the host must run before the next call, or
  // nothing if both have reached this one. Throws TransportError, and is then good only to be destroyed.
  std::optional<VirtualTime> advance(Cables& cables, VirtualTime horizon, VirtualTime host_wake);

  // The next work of theirs, or that they have for the host.
  VirtualTime wake();
  VirtualTime last_activity() const;
  VirtualTime time_of_error() const { return std::min(failed_at_, last_activity()); }

  // ---- For the host's run.

  Events& events() { return bus_.events; }
  const Events& events() const { return bus_.events; }
  Queue<Pause>& pauses() { return bus_.pauses; }

  // False if they make no sense.
  bool take_commands(ByteView list);
  void forget_seals() { bus_.commands.forget_seals(); }

  // A packet of its sockets, which it began to send at `start`. False if that lies outside its turn.
  bool take_packet(VirtualTime start, Outgoing packet, ByteView bytes);

  uint32_t count() const { return count_; }
  Rate rate(uint32_t nic) const;
  uint64_t digest() const { return bus_.digest; }
  const contract::TransportCounts& counts(uint32_t nic) const { return bus_.counts[nic]; }
  uint64_t exhausted_pairs() const { return bus_.exhausted_pairs; }
  VirtualTime first_passed_inside() const { return first_passed_inside_; }
  uint64_t retransmissions(uint32_t nic = 0) const { return counts(nic).retransmissions; }

  // Nearly all that a run touches is cold. Each step starts the misses that the one before has shown the way
  // to.
  static constexpr int kPrefetchSteps = 6;
  void prefetch(int step, std::span<const Addressee> addressees = {}, VirtualTime horizon = {});

  void serialize(Encoder& archive);
  void serialize(Decoder& archive);

 private:
  void prefetch_for(std::span<const Command> commands);
  void run_nics(VirtualTime horizon, VirtualTime host_wake);
  void run_apart(VirtualTime from, VirtualTime until);
  [[gnu::noinline]] void run_in_order(VirtualTime time);
  VirtualTime due_for_listed(VirtualTime host_wake) const;
  VirtualTime host_due(VirtualTime host_wake) const;
  VirtualTime next_of_sockets() const { return of_sockets_.empty() ? kNever : of_sockets_.front().first; }
  void serialize(auto& archive, const std::function<void(Outgoing&)>& serialize_body);
  [[gnu::noinline]] void pass_inside(VirtualTime time, const Outgoing& packet);

  std::vector<Nic> nics_;
  Queue<std::pair<VirtualTime, Outgoing>> of_sockets_;  // on the bus since these times
  Period host_turn_;
  VirtualTime in_order_at_ = kNever;  // a picosecond that has begun in order ends so
  VirtualTime failed_at_ = kNever;    // of a NIC that ran apart
  VirtualTime first_passed_inside_ = kNever;
  HostId host_;
  uint32_t count_;
  Bus bus_;
};

}  // namespace slowlight::rdma
