// The keeper of bodies that have left their sender's transmit pool before delivery: because the destination
// is in another partition, because the descriptor went through one, or because of a restore.
//
// Calls come from all of the engine's threads at once, each with its own `thread`. They may block, and what
// they throw comes out of the Engine's call. Each packet's `body` is the handle last returned for it.
#pragma once

#include <span>

#include "fabric/packet.hpp"
#include "supervisor/host_pool.hpp"

namespace slowlight {

class ForeignBodies {
 public:
  virtual ~ForeignBodies() = default;

  // A hint: these hosts' departures for other partitions are about to be adopted.
  virtual void expect_departures(std::span<const supervisor::Activation> /*batch*/) {}

  // Takes a copy of a body, whose destination may be in any partition, this one too. Returns its handle.
  virtual uint32_t adopt(unsigned thread, const Packet& packet, supervisor::Body body) = 0;

  // In place of that, may leave the body in `pool`, and release it there when it is done with it. That is for
  // a descriptor that will come back. If it does, it gives the packet its handle.
  virtual bool borrow(Packet& /*packet*/, supervisor::HostPool& /*pool*/) { return false; }

  // adopt() on thread 0, for a body from a checkpoint.
  virtual uint32_t adopt_restored(const Packet& packet, ByteView body) {
    return adopt(0, packet, {body.data()});
  }

  // Ends a run of this thread's calls of adopt(). Only then do their packets go on.
  virtual void end_adoptions(unsigned /*thread*/) {}

  // A hint: these packets are about to be delivered. Not all of them need be foreign.
  virtual void expect(unsigned /*thread*/, std::span<const Packet> /*packets*/) {}

  // The packet is delivered here. The bytes stay valid until this thread's next call of release_fetched().
  virtual supervisor::Body fetch(unsigned thread, const Packet& packet) = 0;

  // This thread has finished with every body that it fetched.
  virtual void release_fetched(unsigned thread) = 0;

  // A switch of this partition dropped the packet.
  virtual void dropped(unsigned thread, const Packet& packet) = 0;

  // The packet was accepted into the last queue before its destination, here.
  virtual void approaching(unsigned /*thread*/, const Packet& /*packet*/) {}

  // The packet's descriptor was restored, and its body was already foreign when it was saved. Returns the
  // handle to use from now on.
  virtual uint32_t rebind(unsigned /*thread*/, const Packet& packet) { return packet.body; }
};

}  // namespace slowlight
