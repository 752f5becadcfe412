// A sender's knowledge of one flow: what is acknowledged, what is lost, and what to send next.
//
// Sprayed packets arrive in any order, so loss is judged by time, as in RACK: a packet is lost once one that
// was sent a reordering window later has arrived. At a flow's tail that later packet is a probe. It must have
// had the same priority, since one of another may overtake it by any time.
#pragma once

#include <deque>
#include <forward_list>
#include <span>

#include "common/packet_set.hpp"
#include "common/settings.hpp"

namespace guest {

class Scoreboard {
 public:
  // Consecutive packets that were sent together.
  struct Burst {
    uint32_t first, count;
    Nanos time;
  };

  // What was sent at one priority, from the first packet whose fate is unknown.
  struct Lane {
    uint8_t priority = 0;
    Nanos probed_at = 0;
    std::deque<Burst> bursts;  // in order of time; may be empty
  };

  explicit Scoreboard(uint32_t packets) : packets_(packets) {}

  uint32_t packets() const { return packets_; }
  uint32_t sent() const { return sent_; }  // repeats included
  uint32_t unsent() const { return packets_ - next_new_ + lost_.size(); }
  bool has_given_up() const { return has_given_up_; }  // on any packet
  bool has_lost() const { return !lost_.empty(); }     // so that the next is a repeat
  bool has_next() const { return !lost_.empty() || next_new_ < packets_; }
  std::forward_list<Lane>& lanes() { return lanes_; }

  // Takes the packet to send at `time`: a lost one if any. Needs has_next().
  uint32_t take_next(Nanos time, uint8_t priority);

  // `words` are the bytes of some of the receiver's PacketSet::Words.
  void on_ack(uint32_t base, std::span<const char> words);

  // What was sent at this priority before `time`, and is not acknowledged, is lost.
  void give_up_before(Nanos time, uint8_t priority);

  // The network itself said that the packet sent at `time` was lost.
  void on_nack(uint32_t packet, Nanos time, uint8_t priority);

 private:
  std::deque<Burst>& bursts_at(uint8_t priority);
  void skip_found();

  uint32_t packets_;
  uint32_t next_new_ = 0;
  uint32_t sent_ = 0;
  bool has_given_up_ = false;
  PacketSet acked_;
  std::forward_list<Lane> lanes_;
  std::deque<uint32_t> lost_;  // all but the first may have been acknowledged since
};

}  // namespace guest
