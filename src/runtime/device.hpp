// A host's network card, with whatever takes its arrivals. The scheduler knows of a device only when it next
// has an event, and runs that in its turn among the timers and the other devices' events.
#pragma once

#include "nic/nic.hpp"

namespace slowlight::runtime {

class Receiver {
 public:
  // The worker has handed over a batch of arrivals, none of which has been received yet.
  virtual void begin_activation() = 0;

  // A packet from the NIC, with the clock at its time. This may wake waiters, and never blocks.
  virtual void receive(const contract::Arrival& arrival) = 0;

  // Every arrival has been received, and their bytes are about to go.
  virtual void end_activation() = 0;

  // Once no program is left: whether it may yet send something of theirs.
  virtual bool holds_unsent() = 0;

 protected:
  ~Receiver() = default;
};

struct Device {
  void begin_activation() {
    nic.begin_activation();
    receiver->begin_activation();
  }
  void end_activation() const { receiver->end_activation(); }

  VirtualTime next_event() const { return nic.next_event(); }
  [[gnu::always_inline]] void run_event() { nic.run_event(*receiver); }

  bool holds_unsent() const { return nic.holds_unsent() || receiver->holds_unsent(); }

  Receiver* receiver;
  nic::Nic nic;
};

}  // namespace slowlight::runtime
