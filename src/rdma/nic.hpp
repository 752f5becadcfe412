// One RDMA NIC. It does no I/O, and knows neither horizons nor threads.
//
// Its parts have a file each: nic_link.cpp gives out the cable, nic_pairs.cpp obeys the host, nic_sending.cpp
// turns messages into packets, nic_receiving.cpp takes arrivals, nic_responding.cpp carries requests out,
// nic_transport.cpp keeps the transport informed, nic_usual.cpp is the short way of the usual packets, and
// nic_steady.cpp does without the transport while that is idle.
//
// A packet's way is flattened into run_alone() and the transport's calls. What is done once for a message, or
// less often, is marked noinline to keep it out.
#pragma once

#include <functional>

#include "base/addresses.hpp"
#include "contract/telemetry.hpp"
#include "rdma/bus.hpp"
#include "rdma/pair_table.hpp"

namespace slowlight::rdma {

class alignas(64) Nic final : public Services {
 public:
  Nic(Bus& bus, NicId id, Rate rate);

  // Its next work, or a timer that may have been put off since.
  VirtualTime next() const { return next_; }
  bool drop_idle_timers();  // false if there were none before its next work
  VirtualTime last_activity() const { return now_; }

  // Does that work. Returns a packet that has reached another NIC of its host, or this one, or nothing.
  std::optional<Outgoing> step();

  // These come in the order of their times, and before any step at the same time.
  [[gnu::noinline]] void obey(VirtualTime time, Command& command);
  void receive(const Arrival& arrival);
  [[gnu::noinline]] void send_for_socket(VirtualTime time, const Outgoing& packet);

  // Receives and steps up to `until`, while nothing can pass inside the host. Returns the next arrival.
  [[gnu::noinline]] NextArrival run_alone(NextArrival next, VirtualTime until);
  bool is_busy_inside() const { return occupied_ >> kInnerLane != 0; }

  Rate rate() const { return rate_; }

  // For its transport. The NIC whose hook this thread is in, or was in last.
  static constinit inline thread_local Nic* serving = nullptr;
  uint32_t send(nic_packet& packet) override;
  void reply(uint32_t id, const nic_packet& packet) override;
  uint32_t accept() override;
  uint64_t accepted(uint32_t id, int64_t first) override;
  int64_t bytes_before(uint32_t id, int64_t number) override;
  void timed_out(uint32_t id) override;
  void visit(uint32_t id) override { touch(connection(id)); }
  void log(std::string_view name, double value) override;

  // See HostNics::prefetch(). For its own work, for an arrival, and for a command.
  void prefetch(int step);
  void prefetch(int step, const Addressee& addressee);
  void prefetch_whole(int step, uint32_t pair);

  // The bodies of the packets that wait are not saved with it.
  void for_each_waiting(const std::function<void(Outgoing&)>& visit);
  void serialize(Encoder& archive);
  void serialize(Decoder& archive);

 private:
  // What waits at one priority. One more lane has all that stays inside the host, or is for no NIC.
  static constexpr uint32_t kInnerLane = 8;
  static constexpr uint32_t kSockets = StreamFields::kClosed;
  static constexpr uint16_t kPassingInside = 2 << kInnerLane;  // in `occupied_`
  struct alignas(kCacheLineBytes) Lane {
    Queue<Outgoing> replies;
    Queue<uint32_t> line;  // streams, and kSockets, which take turns of a packet
    Queue<Outgoing> of_sockets;
    uint64_t socket_bytes = 0;

    void serialize(auto& archive) { archive(replies, line, of_sockets, socket_bytes); }
  };

  // A query and its answer pass the data's queues and pauses, which may be why the response is late.
  static nic_packet urgent_reply(const Pair& pair) {
    return {.kind = NIC_ACK, .priority = std::max<uint8_t>(6, contract::tos_priority(pair.settings.tos))};
  }

  struct Timer {
    VirtualTime time = kNever;
    uint32_t stream = 0;
    Deadline deadline{};

    auto operator<=>(const Timer&) const = default;
    void serialize(auto& archive) { archive(time, stream, deadline); }
  };

  struct Region {
    uint64_t address = 0, length = 0;
    uint32_t domain = 0;
    uint8_t access = 0;

    void serialize(auto& archive) { archive(address, length, domain, access); }
  };

  struct SharedReceives {
    Queue<Receive> receives;
    uint32_t limit = 0, domain = 0;

    void serialize(auto& archive) { archive(receives, limit, domain); }
  };

  // A packet that is being received.
  struct Incoming {
    const Arrival& arrival;
    Header header;
    Payload payload;
    int64_t number = 0;
  };

  bool is_extended() const { return transport_.format().is_extended; }
  // A transport with headers of its own learns of congestion only from acknowledgements.
  bool has_no_transport(const Pair& pair) const {
    return pair.settings.is_datagram || (pair.settings.is_unreliable && is_extended());
  }
  static bool is_marked(const Arrival& arrival) {
    return (arrival.tos & contract::kEcnMask) == contract::kEcnCongested;
  }
  VirtualTime answer_due() const { return bus_.backlog.first_waking() + bus_delay_; }  // at the earliest
  Telling telling() const { return {now_ + bus_delay_, id_, bus_.cause}; }
  [[gnu::noinline]] void tell_host(const auto& event, ByteView more = {}) {
    bus_.backlog.add(telling(), event, more);
  }
  void count(const Pair& pair, uint64_t contract::TransportCounts::*counter) {
    bus_.counts[index_of(id_)].*counter += host_of(pair.peer) != host_of(id_) || pair.peer.number == kNicsMax;
  }
  void count_out_of_order(const Pair& pair) {
    count(pair, &contract::TransportCounts::out_of_order);
    ++counts_.out_of_sequence;
  }
  void prefetch(int step, Stream& stream);
  static void prefetch_steady(const Stream& stream) { prefetch_bytes(&stream.send_at, 3 * kCacheLineBytes); }
  static void prefetch_for_hooks(Stream& stream);
  void prefetch_connection(Stream& stream);
  void prefetch_own();
  void prefetch_device();
  void serialize_all_but_pairs(auto& archive);

  // nic_link.cpp
  uint8_t lane_for(NicId destination, uint8_t tos) const;
  VirtualTime next_start() const;
  VirtualTime next_inside() const;
  void find_next();
  void schedule(Stream& stream);
  void await_turn(Stream& stream);
  void join_line(uint32_t lane, uint32_t who);
  void arm(Stream& stream, Deadline deadline, VirtualTime time);
  [[gnu::noinline]] void push_timer(Timer timer);
  [[gnu::noinline]] Timer pop_heap_timer();
  const Timer& first_timer() const;
  Stream* pop_timer();
  void serve(uint32_t lane);
  [[gnu::noinline]] void serve_sockets(uint32_t lane);
  void start(uint32_t lane, const Outgoing& packet);
  void put_on_cable(const Outgoing& packet);
  void launch(Departure& packet, Duration time, uint32_t bytes);
  [[gnu::noinline]] void push_back_on_sockets(uint32_t lane);
  uint64_t bytes_to_bridge_bus(Rate rate) const;
  void count_sent_inside(uint32_t ip_bytes);
  [[gnu::noinline]] void serve_sockets_inside();
  void discard_sent_inside();
  void push_back_inside();

  // nic_transport.cpp
  void open(Stream& stream);
  void close(Stream& stream);
  void call(Hook hook, Stream& stream);
  void describe(const Stream& stream);
  [[gnu::noinline]] void introduce(Stream& stream);
  [[gnu::noinline]] void survey_path(Stream& stream);
  [[gnu::noinline]] void settle_touched();
  void settle(Stream& stream);
  void read_times(Stream& stream, const nic_connection& seen);
  void end_shortcuts(Pair& pair);
  void touch(Stream& stream) {
    end_shortcuts(stream.pair);
    touched_.push_back(stream.id);
  }
  void settle();
  void take_turn(Stream& stream);
  void transmit(Stream& stream);
  void fire(Stream& stream);
  [[gnu::noinline]] void fire_device_timer();
  Stream& connection(uint32_t id);
  [[gnu::noinline]] uint32_t send_any(nic_packet& packet);
  [[gnu::noinline]] uint32_t accept_any();
  [[gnu::noinline]] int64_t bytes_before_any(uint32_t id, int64_t number);

  // nic_usual.cpp
  void find_usual(Stream& stream, const Message& message);
  void survey_oldest(Stream& stream);
  bool take_lone_turns(VirtualTime end);
  uint32_t send_usual(Stream& stream, nic_packet& packet);
  uint32_t send_usual_frame(const Pair& pair, const nic_packet& packet, const Header& header);
  static Header usual_header(const Pair& pair) {
    return {.operation = Operation::kWrite,
            .is_first = false,
            .is_last = false,
            .pair = pair.settings.peer_pair & 0xff'ffff,
            .payload_bytes = pair.payload_bytes};
  }
  bool is_usual(const Stream& stream, const Incoming& packet) const;
  Pair* addressee_of(const Arrival& arrival);
  bool has_usual_room(const Pair& pair);
  bool is_next_usual(const Pair& pair, const Arrival& arrival);
  bool is_new_usual(const Stream& stream, int64_t number);
  void show_usual(Stream& stream, const Arrival& arrival, int64_t number);
  void store_usual(Pair& pair);
  void count_from_afar(uint32_t packets, uint32_t bytes);
  void count_arrival(const Arrival& arrival);
  void prefetch_line_ahead(Lane& lane);
  bool take_usual(Pair& pair, const Arrival& arrival);
  void show_brief(const Arrival& arrival, uint32_t payload_bytes);

  // nic_steady.cpp
  struct Inflow;
  struct Cruise;
  law_in_order& delivery_of(nic_connection& seen);
  [[gnu::noinline]] bool begin_steady(Stream& stream);
  [[gnu::noinline]] void end_steady(Stream& stream);
  bool is_steady_at(Stream& stream, VirtualTime time);
  void plan_steadily(Stream& stream, pacers& all);
  void restart_timeout(Stream& stream);
  [[gnu::noinline]] VirtualTime drawn_deadline(Stream& stream);
  void send_steadily(Stream& stream, nic_device& device);
  bool take_ack_steadily(Stream& stream, const Arrival& arrival, nic_device& device);
  void survey_arriving(Pair& pair);
  bool begin_inflow(Inflow& inflow, const Arrival& arrival, VirtualTime limit);
  void end_inflow(Inflow& inflow);
  void take_quietly(Inflow& inflow, const Arrival& arrival);
  void acknowledge_quietly(const Pair& pair, const Arrival& arrival);
  bool end_wait_steadily();
  void reply_steadily(Lane& lane, VirtualTime start);
  void leave_line(Lane& lane, Stream& stream);
  bool serve_steadily(Cruise& cruise, VirtualTime start);
  bool work_steadily(Cruise& cruise, VirtualTime end);
  void end_lone_turns(Cruise& cruise);
  [[gnu::noinline]] NextArrival run_steadily(NextArrival next, VirtualTime until, VirtualTime& last_early);

  // nic_pairs.cpp
  Pair* find_pair(uint32_t number) { return pairs_.find(number); }
  void set_pair(uint32_t number, PairSettings settings);
  void connect(Pair& pair);
  void destroy_pair(uint32_t number);
  void post(const PostReceive& post, Pieces pieces);
  void post(Pair& pair, const PostSend& post, Pieces pieces, Content carried);
  void take_answer(const Purpose& purpose, Content content);
  [[gnu::noinline]] bool allows(uint32_t domain, const Piece& piece, uint8_t access) const;
  bool is_registered(const Piece& piece);
  [[gnu::noinline]] bool look_up_key(uint32_t key);
  [[gnu::noinline]] void doom(Pair& pair, const Failure& failure);
  [[gnu::noinline]] void fail(Pair& pair, const Failure& failure);
  [[gnu::noinline]] void complete(Pair& pair, const Message& request, Status status);
  [[gnu::noinline]] void complete_receive(Pair& pair, Status status, const Header& last = {},
                                          uint8_t tos = 0);

  // nic_sending.cpp
  int64_t packets_for(const Pair& pair, uint32_t bytes) const;
  [[gnu::noinline]] void admit(Stream& stream);
  [[gnu::noinline]] void fetch(Stream& stream);
  void note_loaded(Stream& stream);
  Outgoing build(NicId to, Envelope envelope, const Header& header, SharedBytes payload);
  Outgoing build_frame(NicId to, Envelope envelope, const Header& header, SharedBytes payload);
  uint8_t tos_for(const Pair& pair, const nic_packet& packet) const;
  Envelope envelope_for(const Pair& pair, const nic_packet& packet) const;
  Envelope data_envelope(const Pair& pair, const nic_packet& packet) const;
  uint32_t send_data(Stream& stream, nic_packet& packet);
  [[gnu::noinline]] void send_datagram(Stream& stream);
  static uint32_t reply_lane(const Pair& pair, const nic_packet& reply) {
    return pair.lane == kInnerLane ? kInnerLane : reply.priority;
  }
  static Header reply_header(const Stream& stream, uint8_t syndrome, bool is_about_responses);
  void add_reply_to_digest(uint32_t messages_done);
  void queue_reply(const Pair& pair, const nic_packet& packet, const Header& header);
  void send_reply(Stream& stream, const nic_packet& packet, uint8_t syndrome);
  [[gnu::noinline]] void acknowledge(Pair& pair, uint8_t syndrome);
  Message* oldest_read(Pair& pair);
  void note_acked(Stream& stream, int64_t number);
  [[gnu::noinline]] void await_response(Pair& pair, uint8_t queries = 0);
  [[gnu::noinline]] void query_responder(Pair& pair);
  [[gnu::noinline]] void give_up(Pair& pair, Status status);
  void retire(Stream& stream);
  void fail_if_unreadable(Stream& stream);

  // nic_receiving.cpp
  [[gnu::noinline]] void receive_any(const Arrival& arrival);
  static uint64_t shape_of(const Arrival& arrival) {
    return (uint64_t{arrival.nic} << 32 | uint32_t{arrival.bytes} << 16 | arrival.ttl << 8 | arrival.tos) *
           kGoldenRatio;
  }
  void add_to_digest(const Arrival& arrival, uint64_t content) {
    add_to_digest(arrival, content, shape_of(arrival));
  }
  void add_to_digest(const Arrival& arrival, uint64_t content, uint64_t shape);
  bool take_usual_frame(const Arrival& arrival);
  std::optional<DropReason> take(const Arrival& arrival);
  [[gnu::noinline]] Pair* sender_of_returned(const Incoming& packet);
  void show(Stream& stream, uint16_t kind, int64_t number);
  void take_reply(Pair& pair, const Header& header, uint16_t port);
  [[gnu::noinline]] void take_refusal(Pair& pair, uint8_t syndrome);
  [[gnu::noinline]] void take_roce_response(Pair& pair, const Incoming& packet);
  [[gnu::noinline]] bool take_response(Pair& pair, const Header& header, const Payload& payload);
  [[gnu::noinline]] std::optional<DropReason> take_datagram(Pair& pair, const Incoming& packet);
  uint32_t accept(Stream& stream, const Incoming& packet);
  uint32_t accept_early(Stream& stream, const Incoming& packet);
  [[gnu::noinline]] void keep_early(Stream& stream, const Incoming& packet);
  uint32_t catch_up_with_early(Stream& stream);
  bool carry_out_early(Stream& stream);
  void count_goodput(const Incoming& packet);
  void count_goodput(const Arrival& arrival, uint32_t bytes, bool is_datagram);
  void place_zeros(Pair& pair, const Piece& to);
  bool place(Pair& pair, std::span<const Piece> pieces, uint32_t offset, const Payload& payload);

  // nic_unreliable.cpp
  [[gnu::noinline]] void send_without_transport(Stream& stream);
  [[gnu::noinline]] std::optional<DropReason> take_unreliable(Pair& pair, Incoming& packet);
  std::optional<DropReason> store_unreliable(Pair& pair, const Incoming& packet);

  // nic_responding.cpp
  [[gnu::noinline]] Stream& responses_of(Pair& pair);
  void note_first_packet(Pair& pair);
  [[gnu::noinline]] bool carry_out(Stream& stream, const Header& header, const Payload& payload);
  [[gnu::noinline]] bool refuse(Pair& pair, uint8_t syndrome, Status of_receive = Status::kFlushed);
  [[gnu::noinline]] bool claim_receive(Pair& pair);
  [[gnu::noinline]] Status check_receive(const Pair& pair, uint32_t bytes) const;
  bool store(Pair& pair, const Header& header, const Payload& payload);
  [[gnu::noinline]] bool may_answer(Pair& pair, const Header& header);
  [[gnu::noinline]] void begin_atomic(Pair& pair, const Header& header);
  [[gnu::noinline]] void respond(Pair& pair, const Header& header, int64_t request);
  [[gnu::noinline]] void drop_responses(Stream& stream);
  [[gnu::noinline]] void respond_again(Pair& pair, const Header& header, int64_t request);

  // In the order of their use, as far as `lanes_`. See prefetch().
  Bus& bus_;
  VirtualTime now_, next_ = kNever;
  VirtualTime free_at_;  // when the packet on the cable ends
  VirtualTime first_timer_ = kNever, device_timer_at_ = kNever;
  const NicId id_;
  uint16_t occupied_ = 0;  // these two have a bit for each lane
  uint8_t paused_ = 0;
  bool is_next_sure_ = false;  // it is no timer that was put off
  const Duration bus_delay_ = bus_.common.bus_delay;
  RateSpell sending_;
  Stream* calling_ = nullptr;          // whose hook runs
  const Incoming* offered_ = nullptr;  // the data that it may accept,
  const Arrival* usual_ = nullptr;     // or a new middle packet of a write, which will be taken
  int64_t usual_number_ = 0;
  bool may_send_ = false;
  uint8_t steady_lane_ = 0, reply_lane_ = 0;  // the last of each
  bool has_met_usual_ = false;                // under a law over RoCE, so that run_steadily() is worth a try
  const uint32_t address_ = nic_address(id_);
  uint32_t recent_key_ = 0;  // it is registered, unless it is 0
  Timer lone_timer_;         // one that is not in the heap, which spares a paced flow that
  VirtualTime first_in_heap_ = kNever;
  std::vector<uint32_t> touched_;  // streams that settle() has to look at
  std::vector<Stream*> streams_;   // by id
  PortCounts counts_{};
  PairTable pairs_;
  TransportInstance transport_;
  std::array<Lane, kInnerLane + 1> lanes_;

  const Rate rate_;
  uint8_t pushing_back_ = 0;  // a bit for each lane
  uint32_t connections_ = 0;  // that the transport knows
  std::optional<Outgoing> inside_;
  VirtualTime inside_until_;
  std::vector<Timer> timers_;  // a heap, earliest first
  std::vector<uint32_t> free_ids_;
  std::map<uint32_t, Region> regions_;
  std::map<uint32_t, SharedReceives> shared_;
  uint64_t lives_ = 0;
  VirtualTime stamped_at_ = kNever;  // see StampPacket
  Queue<uint32_t> unsent_inside_;    // of each packet that the sockets have sent there, its bytes on the wire
  bool pauses_inside_ = false;
};

// Shows `visit(part, offset)` each part of `pieces` that holds some of the `bytes` from `start` on.
void for_each_part(std::span<const Piece> pieces, uint32_t start, uint32_t bytes, const auto& visit) {
  for (uint32_t offset = 0; const Piece& piece : pieces) {
    const uint32_t skipped = std::min(start, piece.bytes);
    const uint32_t part = std::min(piece.bytes - skipped, bytes - offset);
    start -= skipped;
    if (part != 0) visit(Piece{piece.address + skipped, part, piece.key}, offset);
    offset += part;
  }
}

}  // namespace slowlight::rdma
