// One host's packets: it stages and hashes what arrives, and checks what the host says it sent and dropped.
#pragma once

#include <span>
#include <utility>
#include <vector>

#include "supervisor/arrival_hash.hpp"
#include "supervisor/context.hpp"
#include "supervisor/output.hpp"
#include "supervisor/process/block.hpp"

namespace slowlight::supervisor {

// What is left of a thread's staging area.
struct Staging {
  // The most that one activation takes, unless a single instant brings more: a packet at each NIC.
  static constexpr uint32_t kHostBytesMax = 320 << 10;
  static constexpr uint32_t kInstantBytesMax = kHostNicsMax * staged_bytes(UINT16_MAX);

  char* all;  // the areas of all threads
  uint32_t offset;
  std::span<const Delivery> upcoming;  // for the host that is staged next
};

// The virtual time that one activation covers.
struct Interval {
  VirtualTime start;  // the horizon before
  VirtualTime horizon;
  VirtualTime end = kNever;  // of the run, once that has come

  bool is_after_end() const { return end != kNever; }
};

class HostPackets {
 public:
  // Drops are recorded in `output`.
  HostPackets(Context& context, HostId id, const Block& block, HostOutput& output);

  void prefetch_arrivals(std::span<const Delivery> arrivals) const;
  void prefetch_departures() const;

  // Whether a fault ever slows what its sockets send. An RDMA NIC looks after that itself.
  bool is_slowed() const { return is_slowed_; }

  // Gives its NICs the rates that they have at a time. Returns when the next of them changes.
  VirtualTime follow_rates(VirtualTime time);

  // After an activation. A packet that lasts beyond such a change ends at another time than its NIC has
  // reckoned. The host learns that in its next activation, which must come by this time.
  VirtualTime take_first_corrected_end() { return std::exchange(first_corrected_, kNever); }

  // Takes off the front as many as come before the horizon and fit one activation. False if there are none.
  // The port lists `held` already.
  bool choose(std::span<const Delivery>& arrivals, VirtualTime horizon, uint32_t held);

  // Lists the chosen ones in the port after those, and copies them. Returns the offset after the last.
  uint32_t stage(uint32_t held, const Interval& interval, const Staging& staging) {
    return list(staged_, held, interval, staging);
  }
  uint32_t list(std::span<const Delivery> arrivals, uint32_t held, const Interval& interval,
                const Staging& staging);

  // For a packet that the first NIC sends while its host dozes. The second is false if it makes no sense.
  VirtualTime start_of(const contract::Departure& planned) const;
  bool take_planned(const contract::Departure& planned, const Interval& interval,
                    std::vector<Sent>& departures);

  // Empties the lists of departures and drops. Returns the name of one that makes no sense, or null.
  const char* take_lists(const Interval& interval, std::vector<Sent>& departures);

  // The IP payload that the host has taken in by a time in the present activation.
  uint64_t payload_delivered_by(VirtualTime time) const;

  uint64_t digest() const { return arrivals_hash_.value(); }
  uint64_t sent() const { return sent_; }
  uint64_t delivered() const { return delivered_; }
  uint64_t bytes_delivered() const { return bytes_delivered_; }
  uint64_t handled() const { return sent_ + delivered_; }

  void serialize(auto& archive) {
    archive(arrivals_hash_, first_cable_, further_cables_, sent_, delivered_, bytes_delivered_);
  }

 private:
  struct Cable {
    Rate rate;
    uint32_t address = 0;
    VirtualTime free;        // when its last packet had left
    VirtualTime rate_until;  // with faults

    void serialize(auto& archive) { archive(rate, address, free, rate_until); }
  };

  Cable& cable_of(uint32_t index) { return index == 0 ? first_cable_ : further_cables_[index - 1]; }
  bool take(const contract::Departure& departure, const Interval& interval, std::vector<Sent>& departures);
  void correct_end(const contract::Departure& departure, VirtualTime start);
  bool take(const contract::HostDrop& drop, const Interval& interval);

  ArrivalHash arrivals_hash_;
  Context& context_;
  const Block& block_;
  contract::Port& port_;
  HostOutput& output_;
  HostId id_;
  uint32_t first_seq_;
  bool is_slowed_ = false;
  VirtualTime first_corrected_ = kNever;
  Cable first_cable_;
  std::vector<Cable> further_cables_;
  uint64_t sent_ = 0;
  uint64_t delivered_ = 0;
  uint64_t bytes_delivered_ = 0;
  std::span<const Delivery> staged_;  // for the activation in progress
};

}  // namespace slowlight::supervisor
