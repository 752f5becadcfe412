// A transport in the manner of NDP (Handley et al., SIGCOMM 2017), for switches that spray and trim.
//
// A sender sends a first window at line rate, and then one packet for each pull. A full queue trims a packet
// to its header, so the receiver learns of every loss at once and says so. It spaces its pulls at its link's
// rate and deals them out in turn, so after the first round trip nothing queues for it.
//
// The order of arrivals tells it nothing. A packet of which not even the header comes is repeated after a
// timeout, which outlasts the queues of switches that trim. But a receiver whose own socket has just
// overflowed says so, and its senders then take what was overtaken for lost.
#include <deque>
#include <utility>

#include "common/transport_loop.hpp"

namespace guest {
namespace {

// The bit of TOS by which a packet lets switches trim it.
constexpr uint8_t kMayTrim = 0x04;

// In place of an acknowledgement's next_priority.
constexpr uint8_t kHasDropped = 1;

struct Pulled : Inbound {
  uint32_t credit = 0;
  uint32_t demand = 0;
  uint32_t window = 0;
  uint32_t trimmed = 0;
  bool in_line = false;
};

class Ndp : public Transport<Outbound, Pulled> {
 public:
  Ndp(const Settings& settings, uint32_t window, uint32_t timeout_us)
      : Transport(settings, {.trimmable = true}), window_(window), timeout_(Nanos{timeout_us} * 1000) {
    socket().watch_drops();
  }

 private:
  uint32_t window_for(Nanos round_trip) const {
    return window_ != 0 ? window_ : endpoint_.packets_per(round_trip) + 2;
  }

  void on_start(Outbound& out, Nanos /*now*/) override {
    out.credit = std::min(out.board.packets(), window_for(out.round_trip));
    out.tos = tos_of(settings_.priority.value_or(0)) | kMayTrim;
    out.timeout = timeout_;
  }

  void on_feedback(Outbound& out, const Datagram& datagram, Nanos /*now*/) override {
    out.credit = std::max(out.credit, datagram.header.credit);
    if (datagram.header.kind == Kind::kAck)
      out.timeout = datagram.header.next_priority == kHasDropped ? 0 : timeout_;
    // Until a packet is lost, switches that trim would have done nothing else.
    const bool lacks_trimming = settings_.trimming == Extent::kNone || settings_.trimming == Extent::kSome;
    if (lacks_trimming && out.board.has_given_up())
      die("a packet of flow %u timed out, and NDP needs every switch to trim; set switch.trim: {}",
          out.flow->id);
  }

  void on_garbled() override {
    if (settings_.trimming == Extent::kSome || settings_.trimming == Extent::kAll)
      die("a packet came without NDP's whole header; set switch.trim.size to at least %zuB",
          kIpAndUdpBytes + sizeof(Header));
  }

  void on_reroute(Pulled& in) override { in.window = window_for(in.path.round_trip); }

  void on_arrival(Pulled& in, const Datagram& datagram, Nanos now) override {
    const Header& header = datagram.header;
    if (std::exchange(drops_, socket().drops()) != socket().drops()) has_dropped_until_ = now + timeout_;
    if (in.window == 0) in.window = window_for(in.path.round_trip);
    in.credit = std::max(in.credit, header.credit);
    if (endpoint_.is_trimmed(in, datagram)) {
      ++in.trimmed;
      endpoint_.send_nack(in, header);
    }
    in.demand = std::max({in.demand, header.demand, in.packets + in.trimmed});
    if (header.kind == Kind::kProbe) in.demand = std::max(in.demand, in.sent + in.missing());
    if (in.needs_ack()) send_ack(in, now);
    if (line_.empty()) next_pull_ = next_pull_.at_least(now);
    join_line(in, now);
  }

  void send_ack(Pulled& in, Nanos now) {
    endpoint_.send_ack(in, in.credit, now < has_dropped_until_ ? kHasDropped : 0);
  }

  // Each arrival, whole or trimmed, earns one pull, as long as the sender has a use for it.
  void join_line(Pulled& in, Nanos now) {
    // A host that cannot keep up with its link would only pull more to drop. Then all flows share one window.
    const uint32_t window = now < has_dropped_until_ ? (in.window - 1) / inbound_.size() + 1 : in.window;
    if (in.in_line || in.credit >= std::min(in.sent + window, in.demand)) return;
    in.in_line = true;
    line_.push_back(in.flow->id);
  }

  Nanos service(Nanos now) override {
    for (; !line_.empty() && next_pull_.whole <= now; line_.pop_front()) {
      const auto found = inbound_.find(line_.front());
      if (found == inbound_.end()) continue;
      Pulled& in = found->second;
      in.in_line = false;
      ++in.credit;
      send_ack(in, now);
      join_line(in, now);
      next_pull_ = next_pull_ + endpoint_.packet_time();
    }
    return std::min(send_in_turn(now, [](Outbound&) {}), line_.empty() ? kNever : next_pull_.whole);
  }

  uint32_t window_;  // or 0 for each flow's own
  Nanos timeout_;
  uint32_t drops_ = 0;
  Nanos has_dropped_until_ = 0;  // by then, what its socket last dropped has timed out anyway
  std::deque<uint32_t> line_;    // the flows that are owed a pull, of which some may be done by now
  FineTime next_pull_;
};

}  // namespace
}  // namespace guest

int main(int argc, char** argv) {
  uint32_t window = 0, timeout_us = 1000;
  const guest::Settings settings(
      argc, argv,
      {{"--window", "packets that a flow sends before its first pull (one round trip's)", &window},
       {"--timeout", "microseconds after which a packet that was not trimmed counts as lost (1000)",
        &timeout_us, 1, UINT32_MAX}});
  guest::TransportLoop<guest::Ndp>(settings, window, timeout_us).run();
}
