// A host's RDMA NICs as the worker runs them: between the host's port on one side, and its cables on the
// other.
//
// All that such a host sends leaves through them, so they number and count its packets. Of what arrives they
// take pause frames and other NICs' packets, and pass the rest on to its sockets.
#pragma once

#include "rdma/host_nics.hpp"
#include "supervisor/host_goodput.hpp"
#include "supervisor/host_packets.hpp"

namespace slowlight::supervisor {

class HostRdma final : private rdma::Observer {
 public:
  // What is left of one run to a horizon. A thread reuses these.
  struct Run {
    VirtualTime horizon;
    rdma::Cables cables;
    std::vector<Delivery> for_sockets;
    std::span<const Delivery> sockets_left;
    std::vector<Delivery> for_host;  // in its next turn
  };

  HostRdma(Context& context, HostId id, const Block& block, HostGoodput& goodput);

  // ---- Towards the cables.

  void prefetch() {
    prefetch_bytes(this, 2 * kCacheLineBytes);
    nics_.prefetch(0);
  }
  void begin(const Activation& activation, Run& run);
  void prefetch(int step) { nics_.prefetch(step, run_->cables.addressees, run_->horizon); }

  // Runs the NICs until the host must have a turn, which it returns, or to the horizon.
  std::optional<Activation> advance(VirtualTime host_wake, bool host_has_failed);

  // Returns the run's departures.
  std::span<const Sent> end();

  VirtualTime wake() { return is_broken_ ? kNever : nics_.wake(); }
  VirtualTime last_activity() const { return nics_.last_activity(); }

  // ---- Towards the port.

  // Lists the events of an activation.
  void stage(const Interval& interval, Staging& staging);

  // After a pause: takes the commands, and all of the sockets' departures. False if they make no sense.
  bool take_lists(const Interval& interval, std::vector<Sent>& departures);
  void end_activation();

  VirtualTime first_passed_inside() const { return nics_.first_passed_inside(); }
  uint64_t payload_placed_by(VirtualTime time) const { return nics_.events().placed_by(time, staged_); }

  // ---- Between runs.

  // Makes the totals of the host's sockets those of the whole host.
  void close_epoch(HostTotals& totals, Segment& segment);

  void serialize(auto& archive) { archive(nics_, sent_, delivered_, bytes_delivered_); }

 private:
  void drop(const rdma::Arrival& arrival, DropReason reason) override;
  void count_goodput(const rdma::Arrival& arrival, uint32_t bytes, bool is_datagram) override;
  void log(VirtualTime time, uint8_t nic, std::string_view name, double value) override;
  Period summed_period(VirtualTime horizon) const;
  void choose_for_host(VirtualTime horizon);

  Context& context_;
  Run* run_ = nullptr;
  HostGoodput& goodput_;
  HostId id_;
  uint64_t sent_ = 0, delivered_ = 0, bytes_delivered_ = 0;
  bool is_broken_ = false;  // by their transport
  contract::GoodputWatch goodput_watch_;
  Duration packet_time_max_;  // on any of its cables
  rdma::HostNics nics_;

  const Block& block_;
  contract::rdma::RdmaPort& port_;
  ByteView staged_;
  std::vector<Drop> drops_;  // these two are the epoch's
  Bytes series_;
};

}  // namespace slowlight::supervisor
