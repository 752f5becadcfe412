// The event loop of the bundled UDP transports. Each NIC that has flows gets a Transport of its own, with its
// own sockets, pacing and credit. They share the host's flows, so one may wait for another NIC's.
#pragma once

#include <poll.h>

#include <memory>

#include "common/inside_copies.hpp"
#include "common/reports.hpp"
#include "common/transport.hpp"

// No host sees when a ring is read, so such a program must say how much it read in the load's period.
#ifndef READS_RING
#define READS_RING false
#endif

namespace guest {

template <class Protocol>
class TransportLoop {
 public:
  // Each Protocol is made from its NIC's settings and these options.
  explicit TransportLoop(const Settings& settings, auto... options) : player_(settings) {
    const std::vector<uint32_t>& addresses = player_.list().own_addresses();
    by_nic_.resize(std::max<size_t>(addresses.size(), 1));
    for (uint32_t nic = 0; nic < by_nic_.size(); ++nic) {
      if (!addresses.empty() && addresses[nic] == 0) continue;
      by_nic_[nic] = std::make_unique<Nic>(
          settings.for_nic(nic, addresses.empty() ? 0 : addresses[nic], player_), options...);
      nics_.push_back(by_nic_[nic].get());
    }
    if (player_.list().has_inside()) copies_ = std::make_unique<InsideCopies>(player_);
    if (nics_.size() == 1 && !copies_)
      nics_[0]->protocol.socket().ports().wake_for(player_.starts_descriptor());
    report_at_the_end(settings, Endpoint::report_counters);
  }

  // Outside Slowlight it returns once all flows are finished, and the peers have had time to ask again for a
  // lost kDone.
  void run(bool spins = false) {
    const Nanos linger = nics_.empty() ? 0 : nics_.front()->protocol.linger();
    Nanos now = clock_now();
    for (Nanos last_heard = now; !player_.all_finished() || now < last_heard + linger;) {
      const Nanos next_send = send_due(now);
      const Nanos deadline = player_.all_finished() ? last_heard + linger : next_send;
      bool is_stale = false;
      for (Nic* nic : nics_) is_stale |= nic->protocol.socket().ports().has_waited();
      receive(spins || is_stale ? 0 : std::min(deadline - now, kWaitMax));
      const Nanos wanted = std::max(deadline, now);
      now = clock_now();
      for (Nic* nic : nics_) {
        if (!nic->received.empty()) last_heard = now;
        if constexpr (READS_RING) {
          for (const Datagram& each : nic->received)
            count_all_read(each.prefix.size() + sizeof each.header + each.body.size(), now);
        }
        nic->protocol.take(nic->received, now, now - wanted);
      }
      if (copies_ && polled_.back().revents != 0) copies_->receive(now);
    }
  }

 private:
  static constexpr Nanos kWaitMax = 86'400'000'000'000;

  struct Nic {
    explicit Nic(Settings own, auto... options) : settings(std::move(own)), protocol(settings, options...) {}

    std::span<const Datagram> received;
    const Settings settings;
    Protocol protocol;
  };

  Nanos send_due(Nanos now) {
    while (Flow* flow = player_.take_due(now))
      flow->is_inside() ? copies_->start(*flow) : by_nic_[flow->src_nic]->protocol.start(*flow, now);
    Nanos next = kNever;
    for (Nic* nic : nics_) next = std::min(next, nic->protocol.send_due(now));
    return std::min(next, player_.next_start());
  }

  void receive(Nanos timeout) {
    if (nics_.size() == 1 && !copies_) {
      nics_[0]->received = nics_[0]->protocol.socket().receive(timeout);
      return;
    }
    polled_.clear();
    for (Nic* nic : nics_) polled_.push_back({nic->protocol.socket().ports().descriptor(), POLLIN, 0});
    if (player_.awaits_starts()) polled_.push_back({player_.starts_descriptor(), POLLIN, 0});
    if (copies_) polled_.push_back({copies_->descriptor(), POLLIN, 0});
    const timespec limit = timespec_of(std::max<Nanos>(timeout, 0));
    ppoll(polled_.data(), polled_.size(), &limit, nullptr);
    for (size_t i = 0; i < nics_.size(); ++i)
      nics_[i]->received =
          polled_[i].revents != 0 ? nics_[i]->protocol.socket().receive(0) : std::span<const Datagram>();
  }

  FlowPlayer player_;
  std::vector<std::unique_ptr<Nic>> by_nic_;  // null for one without flows
  std::vector<Nic*> nics_;                    // the others
  std::unique_ptr<InsideCopies> copies_;
  std::vector<pollfd> polled_;
};

}  // namespace guest
