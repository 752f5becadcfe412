// The policy that is a researcher's code (slowlight_switch.h). It asks the hooks, checks their answers, and
// keeps what they have asked for. Router, Admission and the switch then act on that. See policies.hpp.
#pragma once

#include <set>
#include <unordered_map>

#include "fabric/admission.hpp"
#include "fabric/own_queues.hpp"

namespace slowlight {

class OwnPolicy final : SwitchView, CodedSwitch {
 public:
  // One global can tie all ports together, at any time. In a ToR, that concerns no other switch.
  static uint32_t coupling(const TierSettings& tier, PortKinds = {}) {
    if (!tier.own) return 0;
    return kMoreThanQueues | kComparesPorts | kSharesBuffer | tier.own->sends * kMakesPackets |
           (!tier.own->is_in_racks || tier.own->any_port) * kTurnsBack;
  }

  OwnPolicy(const SwitchView& view, Network& network, const Admission& admission);

  // ---- The hooks, in the order of time. If one breaks a rule, the run ends at that time, and keeps nothing
  // that comes after. Until all know, the switch goes on without the code.

  // `links` begin the shortest paths.
  bool routes(const Packet& packet, std::span<const LinkId> links) const;
  uint32_t route(Packet& packet, std::span<const LinkId> links, Workspace& workspace);

  // Unless the verdict turns the packet away, it then comes to note_queued() or note_turned_away().
  switch_verdict admit(Packet& packet, uint32_t port, Workspace& workspace);
  bool is_beside_arrival(uint32_t place) const { return lanes_.queue_at(place) == passed_.value().queue; }
  void note_turned_away(Packet& packet, uint32_t port, Workspace& workspace);

  // The packet has left its queue. True if it is to be marked.
  bool depart(Packet& packet, uint32_t port, VirtualTime now, Workspace& workspace);
  void lose(Packet& packet, uint32_t port, VirtualTime arrived, Workspace& workspace);

  void receive(Packet& message, Workspace& workspace);

  VirtualTime next_timer() const { return timers_.empty() ? kNever : timers_.begin()->first; }
  void fire_timer(Workspace& workspace);

  // ---- Its queues, which must hear of every packet of the QueueStore.

  // True if it is to be marked.
  bool note_queued(uint32_t port, uint32_t place);
  uint32_t next_to_leave(uint32_t port, uint32_t priority) { return lanes_.next(port, priority); }
  void note_leaving(uint32_t port, uint32_t place, bool is_sent);  // then depart() or lose()

  void show_port(uint32_t port);

  void close_epoch(Segment& records) const;
  void save(Encoder& encoder);
  void load(Decoder& decoder);

  // What the hooks have left for the switch to do, which empties these.
  std::vector<std::pair<Packet, uint32_t>> messages;  // each with its port, or kNoPort
  std::vector<uint32_t> released_ports;

 private:
  // A packet that has passed `admit`, and is in no queue yet.
  struct Passed {
    bool is(const Packet& packet) const { return packet.id() == id && packet.flags == flags; }

    uint64_t id = 0;
    uint16_t flags = 0;  // which tell it from its own header
    uint16_t queue = 0;
    bool gets_mark = false;
  };

  uint32_t answer(uint32_t what, uint32_t first, int64_t second) override;
  void log(std::string_view name, double value) override;
  std::span<const LinkId> links_toward(NicId nic) override;

  bool has(uint32_t hook) const { return !has_failed_ && code_.has(hook); }
  uint32_t ask(uint32_t hook, uint32_t subject, VirtualTime now, Workspace& workspace);
  uint32_t ask_about(Packet& packet, uint32_t hook, uint32_t port, uint32_t queue, VirtualTime now,
                     Workspace& workspace);
  void show_rates();
  switch_verdict check_verdict(uint32_t verdict, uint32_t hook, const Packet& packet, uint32_t port) const;
  bool may_take(uint32_t port, std::span<const LinkId> shortest) const;
  void fail(const rdma::TransportError& error);
  void set_timer(uint32_t number, VirtualTime at);
  void make_message(uint32_t how, uint32_t to, uint32_t port);
  void note_ready(uint32_t port) { extras_[port].withheld = ~lanes_.ready(port); }

  Network& shared_;
  const Admission& admission_;
  OwnQueues lanes_;
  std::set<std::pair<VirtualTime, uint32_t>> timers_;
  std::unordered_map<uint32_t, VirtualTime> timer_times_;  // by number
  uint64_t sent_ = 0, received_ = 0;                       // messages, since time zero
  bool has_failed_ = false;
  VirtualTime rates_until_ = kTimeZero;  // those that the code is shown

  // These last for one step of the switch.
  Workspace* workspace_ = nullptr;  // null in `start`
  std::optional<Passed> passed_;
  OwnQueues::Note leaving_;
  std::vector<LinkId> offered_;
  uint64_t sent_before_hook_ = 0;
};

}  // namespace slowlight
