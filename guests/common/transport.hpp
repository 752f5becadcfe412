// A reliable UDP transport on one NIC, which TransportLoop runs. A subclass adds congestion control: who may
// send what, and when.
//
// Every timer is the sender's. It probes when a flow has been unable to send for a while, and the answer
// tells it what was lost, brings any credit that went missing, or says that the flow is done.
//
// An overloaded host has thousands of flows open, so nothing here or in a subclass goes through them all.
#pragma once

#include <map>
#include <utility>

#include "common/detours.hpp"
#include "common/endpoint.hpp"

namespace guest {

// `Out` and `In` extend Outbound and Inbound with the subclass's own state.
template <class Out, class In>
class Transport {
 public:
  explicit Transport(const Settings& settings, WireForm form = {})
      : settings_(settings), endpoint_(settings, form) {}
  virtual ~Transport() = default;

  // After the last flow: how long the peers may need to ask again for a lost kDone.
  Nanos linger() const {
    if (settings_.is_ended_by_the_run()) return kNever / 2;
    return std::max(kLingerMin,
                    kLingerProbes * longest_wait(settings_.longest_round_trip() + detours_.longest()));
  }

  BatchSocket& socket() { return endpoint_.socket(); }

  void start(Flow& flow, Nanos now) {
    Out& out = outbound_.emplace(flow.id, Out{endpoint_.open_outbound(flow)}).first->second;
    out.turn = ++turns_;
    follow_path(out, out.round_trip, now);
    on_start(out, now);
    line_up(out);
  }

  // Returns when there is next something to send.
  Nanos send_due(Nanos now) {
    while (now >= next_probe()) probe_if_due(probes_.first(), now);
    const Nanos next_service = service(now);
    endpoint_.socket().flush();
    return std::min(next_service, next_probe());
  }

  void take(std::span<const Datagram> datagrams, Nanos now, Nanos late) {
    late_ = std::clamp<Nanos>(late, 0, late_max_);
    for (const Datagram& datagram : datagrams) dispatch(datagram, now);
  }

 protected:
  virtual void on_start(Out& out, Nanos now) = 0;

  // A kAck or a kNack, which the scoreboard has already seen.
  virtual void on_feedback(Out& out, const Datagram& datagram, Nanos now) = 0;

  // Data or a probe, after which the flow is still incomplete. If it needs_ack(), one must be sent.
  virtual void on_arrival(In& in, const Datagram& datagram, Nanos now) = 0;

  // Its path's round trip has changed, perhaps before its first arrival. An outbound flow's may have at any
  // on_feedback().
  virtual void on_reroute(In& /*in*/) {}

  // A datagram without a whole header.
  virtual void on_garbled() {}

  // The flow is about to leave inbound_.
  virtual void on_received(In& /*in*/) {}

  // Sends what is due, and returns when to be called next. It is also called after every event.
  virtual Nanos service(Nanos now) = 0;

  // Of the flows that can send, the one of lowest rank goes first, and equals take turns. It is asked anew
  // after on_start(), on_feedback() and every send.
  virtual int64_t rank(const Out& /*out*/) const { return 0; }

  // Null if no flow can send.
  Out* next_to_send() const { return senders_.empty() ? nullptr : &senders_.first(); }

  void send_data(Out& out, uint32_t count, Nanos now) {
    endpoint_.send_data(out, count, now);
    out.turn = ++turns_;
    out.probes = 0;
    out.sent_at = endpoint_.link_free_at();
    line_up(out);
    look_again_by(out, probe_time(out));
  }

  // How much later than it asked for service() is called, because the loop's own calls take time. On a fast
  // link that is the time of several packets.
  Nanos late() const { return late_; }

  // Sends a packet at a time, keeping the NIC's queue short. A flow's rank is the time from which it may
  // send, and `on_send(out)` hears that it is about to. Returns when there will be more to send.
  Nanos send_in_turn(Nanos now, auto on_send) {
    constexpr int kBacklogPackets = 4;
    const auto backlog = static_cast<Nanos>(kBacklogPackets * endpoint_.packet_time()) + late_;
    while (Out* out = next_to_send()) {
      const Nanos due = std::max(senders_.first_key().first, endpoint_.link_free_at() - backlog);
      if (now < due) return due;
      on_send(*out);
      send_data(*out, 1, now);
    }
    return kNever;
  }

  const Settings& settings_;
  const Detours detours_{settings_};
  Endpoint endpoint_;
  std::map<uint32_t, Out> outbound_;  // by flow id
  std::map<uint32_t, In> inbound_;

 private:
  static constexpr int kLatePacketsMax = 64;

  // The longest wait for a probe, in round trips and in the times that a probe takes on the link: a thousand
  // flows that wait for one link then fill a hundredth of it.
  static constexpr Nanos kLongestWaitTrips = 64;
  static constexpr int kLongestWaitProbes = 100'000;
  static constexpr uint8_t kDoublingsMax = 20;

  // A sender whose receiver has left probes for ever, so that takes the loss of so many probes in a row.
  static constexpr Nanos kLingerProbes = 32;
  static constexpr Nanos kLingerMin = 1'000'000'000;

  // Returns whether the round trip has changed.
  bool follow_path(auto& end, Nanos& round_trip, Nanos now) const {
    if (now < end.path_until) return false;
    const auto [time, until] = detours_.round_trip(*end.flow, now);
    end.path_until = until;
    return std::exchange(round_trip, time) != time;
  }

  void line_up(Out& out) { out.can_send() ? senders_.put(out, {rank(out), out.turn}) : senders_.remove(out); }

  Nanos next_probe() const { return probes_.empty() ? kNever : probes_.first_key(); }

  // Every send puts a flow's probe off. It is cheaper to look too early now and then than to move the timer.
  void look_again_by(Out& out, Nanos time) {
    if (!probes_.contains(out) || time < probes_.key_of(out)) probes_.put(out, time);
  }

  // With many flows open it is a round trip for each, so that a host's probes do not grow with its backlog.
  Nanos longest_wait(Nanos round_trip) const {
    return std::max(std::max<Nanos>(kLongestWaitTrips, outbound_.size()) * round_trip, probes_time_);
  }

  // Each probe doubles the wait, and credit may rightly take as long as the receiver's other flows do. The
  // last round trip is no guide: the queue that made it long may be gone, and the link idle.
  Nanos probe_time(const Out& out) const {
    const Nanos wait = std::min(2 * out.round_trip << out.probes, longest_wait(out.round_trip));
    return out.sent_at + std::max(wait, 4 * out.turn_time);
  }

  void probe_if_due(Out& out, Nanos now) {
    if (probe_time(out) <= now && !out.can_send()) probe(out, now);
    probe_time(out) > now ? probes_.put(out, probe_time(out)) : probes_.remove(out);
  }

  void probe(Out& out, Nanos now) {
    bool has_probed = false;
    for (Scoreboard::Lane& lane : out.board.lanes()) {
      if (lane.bursts.empty()) continue;
      endpoint_.send_probe(out, lane.priority, lane.probed_at = now);
      has_probed = true;
    }
    if (!has_probed) endpoint_.send_probe(out, priority_of(out.tos), now);
    out.probes += out.probes < kDoublingsMax;
    out.sent_at = endpoint_.link_free_at();
  }

  // No data follows what the flow sent at a priority that it has left, so only a probe can show it lost.
  void probe_former_priorities(Out& out, Nanos now) {
    for (Scoreboard::Lane& lane : out.board.lanes()) {
      if (lane.bursts.empty() || lane.priority == priority_of(out.tos)) continue;
      const Nanos last_sent = lane.bursts.back().time;
      if (now - last_sent >= 2 * std::max(out.last_trip, lane.probed_at - last_sent))
        endpoint_.send_probe(out, lane.priority, lane.probed_at = now);
    }
  }

  // The reordering window is a round trip as it now is, queues included, and a quarter more than the worst
  // lateness that was seen: a path gets later by degrees, and each packet that it delivers tells of that.
  // A new flow has seen none, so it may repeat a packet that was only sprayed into a longer queue.
  void take_ack(Out& out, const Datagram& ack, Nanos now) const {
    const Header& header = ack.header;
    if (header.time > out.echoed) {
      out.echoed = header.time;
      out.last_trip = std::max(out.round_trip, now - header.time);
    }
    out.board.on_ack(header.packet, ack.body);
    const Nanos window = std::max(out.last_trip + header.lateness.nanos() * 5 / 4, out.timeout);
    out.board.give_up_before(header.time - window, header.priority);
  }

  void dispatch(const Datagram& datagram, Nanos now) {
    const Header& header = datagram.header;
    if (header.version != Header::kVersion) return on_garbled();
    if (header.kind == Kind::kData || header.kind == Kind::kProbe) return receive(datagram, now);
    const auto found = outbound_.find(header.flow);
    if (found == outbound_.end()) return;
    Out& out = found->second;
    if (header.kind == Kind::kDone) {
      endpoint_.player().finish(*out.flow, now);
      senders_.remove(out);
      probes_.remove(out);
      outbound_.erase(found);
      return;
    }
    follow_path(out, out.round_trip, now);
    if (header.kind == Kind::kAck) take_ack(out, datagram, now);
    if (header.kind == Kind::kNack) out.board.on_nack(header.packet, header.time, header.priority);
    out.turn_time = header.turn_time();
    on_feedback(out, datagram, now);
    if (out.can_send()) probe_former_priorities(out, now);
    line_up(out);
    look_again_by(out, probe_time(out));
  }

  // A switch that sends a header back says what the receiver would have said.
  void take_returned(Datagram datagram, Nanos now) {
    datagram.header.kind = Kind::kNack;
    datagram.header.demand = 0;
    dispatch(datagram, now);
  }

  void receive(const Datagram& datagram, Nanos now) {
    const uint32_t id = datagram.header.flow;
    auto found = inbound_.find(id);
    if (found == inbound_.end()) {
      Flow* flow = endpoint_.player().find_incoming(id);
      if (flow == nullptr) {
        if (endpoint_.player().has_received(id)) endpoint_.send_done({datagram.from}, id);
        if (datagram.header.kind == Kind::kData && outbound_.contains(id)) take_returned(datagram, now);
        return;
      }
      found = inbound_.emplace(id, In{endpoint_.open_inbound(*flow, datagram.from)}).first;
    }
    In& in = found->second;
    if (follow_path(in, in.path.round_trip, now)) on_reroute(in);
    endpoint_.accept(in, datagram, now);
    if (in.missing() != 0) return on_arrival(in, datagram, now);
    on_received(in);
    endpoint_.close_inbound(in, now);
    inbound_.erase(found);
  }

  const Nanos probes_time_ = static_cast<Nanos>(kLongestWaitProbes * settings_.wire_time(sizeof(Header)));
  const Nanos late_max_ = static_cast<Nanos>(kLatePacketsMax * endpoint_.packet_time());
  Nanos late_ = 0;
  uint64_t turns_ = 0;
  Ranking<Out, std::pair<int64_t, uint64_t>, &Out::send_place> senders_;  // that can send, by rank and turn
  Ranking<Out, Nanos, &Out::probe_place> probes_;
};

}  // namespace guest
