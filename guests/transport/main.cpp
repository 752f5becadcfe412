// A receiver-driven datacenter transport over plain UDP, in the manner of Homa (Montazeri et al., SIGCOMM
// 2018).
//
// A sender sends a round trip's worth of each flow at once, and the rest only on the receiver's credit. Both
// ends favour the flow with the least left to go, and tell the switches so through the priority in TOS. A
// receiver gives out somewhat more than one round trip of credit, so that a busy sender does not idle its
// link. Each flow has its own round trip, so credit is weighed as a part of the flow's window.
#include <utility>

#include "common/transport_loop.hpp"

namespace guest {
namespace {

// Credit is given, and data is sent, this many packets at a time.
constexpr uint32_t kBatchPackets = 16;

// Priority 7 is for control. Data without credit uses 6 to 4 by the flow's size, and the rest 3 to 0 by rank.
constexpr uint8_t kFirstRankPriority = 3;

// What a whole window of credit weighs.
constexpr int64_t kWindowWeight = int64_t{1} << 32;

struct Granted : Inbound {
  uint32_t credit = 0;
  uint32_t demand = 0;
  Nanos active_at = 0;  // when it last delivered data or got credit
  uint32_t window = 0;  // the most credit that it may hold
  uint32_t batch = 0;   // what it can send in the time of kBatchPackets here
  Nanos patience = 0;   // a round trip and a half, or one and a batch
  int64_t weight = 0;   // of one packet
  uint32_t first_usable = 1,
           first_own = 1;  // the packets of its first round trip, at its sender's rate and at ours
  bool is_active = false;
  uint32_t gapless_sent = 0;                                // `sent`, when last nothing had been overtaken
  std::array<uint32_t, kFirstRankPriority> last_credits{};  // given at each lower priority
  uint8_t awaited_at = 0;                                   // the priority under which it is set aside
  uint32_t waiting_place = kUnranked, awaited_place = kUnranked;

  // At which any of its packets may be on their way.
  uint8_t lowest_priority() const {
    return std::ranges::find_if(last_credits, [&](uint32_t given) { return given > gapless_sent; }) -
           last_credits.begin();
  }

  uint32_t outstanding() const { return credit - sent; }

  // Credit that a sender has left unused for this long no longer counts against the budget.
  Nanos stalls_at() const { return active_at + patience; }
  int64_t held(Nanos now) const { return now < stalls_at() ? outstanding() * weight : 0; }

  uint64_t rank() const { return uint64_t{missing()} << 32 | flow->id; }
};

class ReceiverDriven : public Transport<Outbound, Granted> {
 public:
  ReceiverDriven(const Settings& settings, uint32_t unscheduled, uint32_t overcommit_percent)
      : Transport(settings), unscheduled_(unscheduled), budget_(kWindowWeight * overcommit_percent / 100) {}

 private:
  void on_start(Outbound& out, Nanos /*now*/) override {
    const uint32_t packets = out.board.packets();
    const uint32_t unscheduled = unscheduled_ != 0 ? unscheduled_ : endpoint_.packets_per(out.round_trip);
    out.credit = std::min(packets, unscheduled);
    out.tos = tos_of(packets <= unscheduled / 8 ? 6 : packets <= unscheduled ? 5 : 4);
    send_at_ = 0;
  }

  void on_feedback(Outbound& out, const Datagram& datagram, Nanos /*now*/) override {
    if (datagram.header.credit > out.credit) {
      out.credit = datagram.header.credit;
      out.tos = tos_of(datagram.header.next_priority);
    }
    send_at_ = 0;
  }

  // A flow's first credit is a round trip of its sender's link. If that is slower, more would only lie
  // unused.
  void note_first_credit(Granted& in, const Header& first) const {
    if (unscheduled_ == 0 && first.credit < in.packets) {
      in.first_own = endpoint_.packets_per(detours_.round_trip(*in.flow, first.time).time);
      in.first_usable = std::min(in.first_own, first.credit);
    }
    set_window(in);
  }

  void on_reroute(Granted& in) override { set_window(in); }

  void set_window(Granted& in) const {
    const uint32_t own = endpoint_.packets_per(in.path.round_trip);
    const uint32_t usable = (uint64_t{own} * in.first_usable + in.first_own - 1) / in.first_own;
    in.batch = (kBatchPackets * usable + own - 1) / own;
    in.window = usable + in.batch;
    in.weight = kWindowWeight / (own + kBatchPackets);
    const auto batch_time = static_cast<Nanos>(kBatchPackets * endpoint_.packet_time());
    in.patience = in.path.round_trip + std::max(in.path.round_trip / 2, batch_time);
  }

  void on_arrival(Granted& in, const Datagram& datagram, Nanos now) override {
    const bool is_new = in.credit == 0;
    const bool is_probe = datagram.header.kind == Kind::kProbe;
    if (is_new) note_first_credit(in, datagram.header);
    in.credit = std::max(in.credit, datagram.header.credit);
    // A probe comes behind all the data, so whatever is still missing is yet to be sent.
    in.demand = std::max(in.demand, is_probe ? in.sent + in.missing() : datagram.header.demand);
    if (!is_probe) in.active_at = now;
    if (!is_probe && in.received.size() == in.received.base()) in.gapless_sent = in.sent;
    if (!std::exchange(in.is_active, true)) {
      take_back(in);
      active_.push_back(&in);
    }
    if (is_new || in.needs_ack() || ++arrivals_ >= in.batch) grant_at_ = 0;
  }

  void on_received(Granted& in) override {
    if (in.is_active) std::erase(active_, &in);
    take_back(in);
    grant_at_ = 0;
  }

  void take_back(Granted& in) {
    waiting_.remove(in);
    awaited_[in.awaited_at].remove(in);
  }

  int64_t rank(const Outbound& out) const override { return out.board.unsent(); }

  Nanos service(Nanos now) override {
    if (now >= grant_at_) grant(now);
    if (now >= send_at_) send(now);
    return std::min(grant_at_, send_at_);
  }

  // Keeps the NIC's queue short, so that the choice of flow is made here.
  void send(Nanos now) {
    while (Outbound* best = next_to_send()) {
      // A new flow need not wait for the queue to drain: its priority takes it to the front. Any other lets
      // packets of lower priority leave first, or they would stay for as long as it lasts.
      const bool is_new = best->board.sent() == 0;
      const uint32_t backlog_packets = is_new                    ? 3 * kBatchPackets
                                       : best->tos > queued_tos_ ? 0
                                                                 : kBatchPackets / 4;
      send_at_ = endpoint_.link_free_at() - static_cast<Nanos>(backlog_packets * endpoint_.packet_time());
      if (now < send_at_) return;
      const bool overtakes = now < endpoint_.link_free_at() && best->tos > queued_tos_;
      if (!overtakes) queued_tos_ = best->tos;
      send_data(*best, kBatchPackets, now);
    }
    send_at_ = kNever;
  }

  void grant(Nanos now) {
    arrivals_ = 0;
    int64_t room = budget_;
    for (const Granted* in : active_) room -= in->held(now);
    std::ranges::sort(active_, {}, &Granted::rank);
    uint8_t priority = kFirstRankPriority;
    for (size_t place = 0; (room > 0 && admit_at(place)) || place < active_.size(); ++place) {
      Granted& in = *active_[place];
      priority = std::min(priority, highest_priority_for(in));
      const bool stalled = in.outstanding() != 0 && now >= in.stalls_at();
      if (!stalled || in.needs_ack()) room -= offer(in, room, priority, now);
      if (priority > 0 && !stalled) --priority;
    }
    set_aside_the_idle(now);
  }

  // A flow fills the link, so at a higher priority it would starve the packets of a shorter one.
  uint8_t highest_priority_for(const Granted& in) const {
    const auto has_shorter = [&](const auto& flows) {
      return !flows.empty() && flows.first_key() < in.rank();
    };
    return std::ranges::find_if(awaited_, has_shorter) - awaited_.begin();
  }

  // Moves the first waiting flow among the active ones, if that is its place.
  bool admit_at(size_t place) {
    if (waiting_.empty() || (place < active_.size() && active_[place]->rank() < waiting_.first_key()))
      return false;
    Granted& in = waiting_.first();
    waiting_.remove(in);
    in.is_active = true;
    active_.insert(active_.begin() + static_cast<ptrdiff_t>(place), &in);
    return true;
  }

  // Returns how much of `room` the flow takes. What is too little to grant is kept for it.
  int64_t offer(Granted& in, int64_t room, uint8_t priority, Nanos now) {
    const int64_t wanted = int64_t{in.demand} - in.credit;
    const int64_t fits = std::max<int64_t>(room / in.weight, room == budget_ ? kBatchPackets : 0);
    const int64_t more = std::min({wanted, int64_t{in.window} - in.outstanding(), fits});
    const bool granted = more > 0 && (more == wanted || more >= in.batch / 2);
    if (granted) {
      in.credit += more;
      if (priority < kFirstRankPriority) in.last_credits[priority] = in.credit;
      in.active_at = now;
    }
    if (in.needs_ack() || granted) endpoint_.send_ack(in, in.credit, priority);
    return std::max<int64_t>(more == fits ? room : more * in.weight, 0);
  }

  // A flow that is stalled, or wants nothing, gets no credit until it is heard from again.
  void set_aside_the_idle(Nanos now) {
    bool unsatisfied = !waiting_.empty();
    Nanos next_stall = kNever;
    std::erase_if(active_, [&](Granted* in) {
      unsatisfied |= in->demand > in->credit;
      in->is_active = in->outstanding() != 0 && now < in->stalls_at();
      if (in->is_active) next_stall = std::min(next_stall, in->stalls_at());
      if (in->outstanding() == 0 && in->demand > in->credit) {
        waiting_.put(*in, in->rank());
      } else if (!in->is_active && in->lowest_priority() < kFirstRankPriority) {
        awaited_[in->awaited_at = in->lowest_priority()].put(*in, in->rank());
      }
      return !in->is_active;
    });
    grant_at_ = unsatisfied ? next_stall : kNever;
  }

  uint32_t unscheduled_;    // what a flow may send without credit, or 0 for its round trip's worth
  int64_t budget_;          // the weight of the credit that all flows may hold
  uint32_t arrivals_ = 0;   // since credit was last given
  uint8_t queued_tos_ = 0;  // the lowest of the data in the NIC's queue
  Nanos send_at_ = kNever;
  Nanos grant_at_ = kNever;

  // Flows whose data is on its way, or that were just heard from: never more than a few round trips' packets.
  std::vector<Granted*> active_;
  Ranking<Granted, uint64_t, &Granted::waiting_place> waiting_;  // these have used up their credit

  // The other flows that are set aside, by lowest_priority().
  std::array<Ranking<Granted, uint64_t, &Granted::awaited_place>, kFirstRankPriority> awaited_;
};

}  // namespace
}  // namespace guest

int main(int argc, char** argv) {
  uint32_t unscheduled = 0;
  uint32_t overcommit_percent = 150;
  uint32_t spins = 0;
  const guest::Settings settings(
      argc, argv,
      {{"--unscheduled", "packets that a flow may send without credit (one round trip's)", &unscheduled},
       {"--overcommit", "credit that a receiver gives out, in percent of one flow's window (150)",
        &overcommit_percent},
       {"--spin", "1: poll the socket and the clock in a loop, and never sleep", &spins}});
  settings.refuse_priority();
  guest::TransportLoop<guest::ReceiverDriven>(settings, unscheduled, overcommit_percent).run(spins != 0);
}
