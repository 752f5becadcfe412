// A queue pair, as its NIC keeps it. Each struct has its plain fields in a base, which is saved whole.
//
// A pair is seldom in a cache when its packet comes, so its fields are in the order of their use: see Pair.
#pragma once

#include <map>
#include <optional>

#include "rdma/commands.hpp"
#include "rdma/common.hpp"
#include "rdma/wire.hpp"

namespace slowlight::rdma {

using namespace contract::rdma;

struct MessageFields {
  int64_t first = 0, end = 0;  // its packets, once it is numbered
  int64_t bytes_before = 0;    // the payload of all earlier messages of its stream
  uint32_t length = 0;
  Operation operation{};
  uint8_t flags = 0;  // PostSend's
  Verb verb{};
  Status status{};           // a request that cannot be sent fails with this when its turn comes
  uint32_t asked = 0;        // of its bytes: fetched, or being fetched
  uint32_t received = 0;     // of its response's bytes
  uint32_t resumed = 0;      // the byte of that from which a read last asked
  bool is_answered = false;  // by the peer; or for an atomic's response, by the host
  uint8_t tos = 0;           // this and the next three are a datagram's
  uint16_t source_port = 0;
  uint32_t peer_address = 0, peer_pair = 0;
  uint32_t remote_key = 0, immediate = 0;
  uint32_t messages_done = 0;  // this and the next are a response's
  int64_t request = 0;         // the number of the packet that asked for it
  uint64_t id = 0, remote_address = 0, compare = 0, operand = 0;
};

// A request, or a response to one.
struct Message : MessageFields {
  Content content;  // what its packets carry
  Pieces pieces;

  uint32_t payload_bytes() const { return wants_response(operation) ? 0 : length; }
  bool is_withdrawn() const { return is_response(operation) && first == end; }  // see Nic::respond_again()
  bool has_immediate() const { return verb == Verb::kSendImmediate || verb == Verb::kWriteImmediate; }
  void serialize(auto& archive) { archive(as_bytes<MessageFields>(*this), content, pieces); }
};

// A packet that was accepted before its turn. A usual one needs none: see Nic::accept_early().
struct Early {
  Header header;
  Bytes payload;  // empty for zeros

  void serialize(auto& archive) { archive(as_bytes(header), payload); }
};

// With one timer for both, each paced packet would leave a dead entry for the distant timeout behind.
enum Deadline : uint8_t { kTimer, kTurn };

// From a queue pair's setting.
constexpr std::optional<Duration> timeout_for(uint8_t power) {
  return power == 0 ? std::nullopt : std::optional(Duration{to_ps(4096ns) << power % 32});
}

// What the NIC has of a sender's transport while it stands in for that: see nic_steady.cpp.
struct Steady {
  VirtualTime until;  // 0 while it does not
  int64_t asked = 0;
  double rate = 0;
  pacer pace{};
  Departure pattern{};  // packet 0, as if it were usual and left at time 0
  uint16_t ack_every = 0;
  uint8_t lane = 0, timeout = 0;
  bool has_timed_out = false;
};

struct StreamFields {
  static constexpr uint32_t kClosed = UINT32_MAX;

  // All numbers without a unit are those of packets.
  int64_t delivered = 0;

  VirtualTime send_at = kNever, timer_at = kNever;  // as its transport last set them
  VirtualTime armed_at[2] = {kNever, kNever};  // by Deadline: of its one live entry among the NIC's timers
  uint32_t id = kClosed;
  uint16_t reply_port = 0;  // see `path`
  bool is_in_line = false;
  bool is_known = false;  // to the transport
  int64_t acked = 0;
  int64_t sent = 0;  // above all that have been

  // Those from `sent` up to this one are middle packets of one write of zeros. See Nic::find_usual().
  int64_t usual_until = 0;
  int64_t calm_until = 0;  // an acknowledgement of less retires and frees nothing
  Steady steady;

  VirtualTime resume_at = kNever;  // while the peer is not ready
  VirtualTime query_at = kNever;   // see Nic::await_response()
  uint32_t place = 0;              // of its connection in the transport's memory, while it is known
  uint32_t extra_bytes = 0;        // that it has asked for there
  uint8_t timeouts = 0, refusals = 0, queries = 0;  // since the last progress
  Status given_up{};                                // see Nic::give_up()

  // What the connection's round trip was found for, with `reply_port`.
  uint16_t path = 0;
  VirtualTime path_until;

  // See Nic::survey_oldest().
  int64_t full_until = -1, full_offset = 0;  // before packet n up to that one lie n full packets and this

  int64_t posted = 0;  // those before it have their bytes
  int64_t told = 0;    // what the transport knows of that
  int64_t numbered = 0;
  int64_t fetch_at = INT64_MAX;  // more is fetched when `sent` gets here

  // Counts of messages.
  int64_t done = 0, loaded = 0, asked = 0, admitted = 0;

  int64_t bytes_admitted = 0;
};

struct Pair;
struct OfPair {
  Pair& pair;
};

// What a transport sees as a connection.
struct Stream : OfPair, StreamFields {
  explicit Stream(Pair& pair) : OfPair{pair} {}

  Queue<Message> messages;     // from number `done` on
  Queue<uint64_t> early_bits;  // which have been accepted, from the word of packet `delivered` on
  std::map<int64_t, Early> early;

  bool is_early(uint64_t number) const {
    const size_t word = number / 64 - (delivered >> 6);
    return word < early_bits.size() && (early_bits[word] >> number % 64 & 1) != 0;
  }
  void note_early(uint64_t number) {
    const size_t word = number / 64 - (delivered >> 6);
    if (word >= early_bits.size()) early_bits.grow_to(word + 1);
    early_bits[word] |= uint64_t{1} << number % 64;
  }
  void deliver(int64_t packets) {
    const int64_t before = std::exchange(delivered, delivered + packets);
    if (early_bits.empty()) return;
    for (int64_t word = before >> 6; word < delivered >> 6 && !early_bits.empty(); ++word) early_bits.pop();
    if (early_bits.size() == 1 && early_bits[0] >> (delivered & 63) == 0) early_bits.clear();
    while (!early.empty() && early.begin()->first < delivered) early.erase(early.begin());
  }

  Message& message(int64_t number) { return messages[number - done]; }
  Message& message_with(int64_t packet) {
    if (packet < messages[0].end) return messages[0];
    if (packet < messages[1].end) return messages[1];
    return later_message_with(packet);
  }
  [[gnu::noinline]] Message& later_message_with(int64_t packet) {
    return *std::ranges::upper_bound(messages.begin(), messages.begin() + (admitted - done), packet, {},
                                     &Message::end);
  }
  bool is_steady() const { return steady.until != kTimeZero; }
  bool is_held() const { return resume_at != kNever || given_up != Status::kSuccess; }
  VirtualTime time_of(Deadline deadline) const {
    if (deadline == kTimer) return earliest(query_at, is_held() ? resume_at : timer_at);
    return is_held() || is_in_line ? kNever : send_at;
  }
  void serialize(auto& archive) { archive(as_bytes<StreamFields>(*this), messages, early, early_bits); }
};

struct Receive {
  uint64_t id = 0;
  uint64_t length = 0;
  Pieces pieces;

  void serialize(auto& archive) { archive(id, length, pieces); }
};

// What an atomic found. It is kept in case the request comes again.
struct AtomicResult {
  int64_t request = 0;
  std::optional<uint64_t> value;

  void serialize(auto& archive) { archive(request, value); }
};

// Why a pair is about to fail.
struct Failure {
  Status of_request = Status::kFlushed;  // the oldest
  Status of_receive = Status::kFlushed;  // the one in use
  uint8_t syndrome = 0;                  // if not 0, the peer is told this once it has its responses
};

struct PairFields {
  PairSettings settings{};
  uint32_t number = 0;
  std::optional<Failure> failure;
  uint32_t reads = 0;  // and atomics, that are numbered and not answered

  uint32_t payload_bytes = 0;  // of a full packet
  NicId peer = 0;
  uint16_t first_path = 0;
  uint8_t lane = 0;

  // The send or write that is arriving.
  Operation arriving = Operation::kNone;
  uint32_t arrived = 0;
  uint32_t messages_done = 0;
  uint32_t zeros_run = 0;  // see Backlog::place_zeros()
  Piece target{};
  VirtualTime quiet_until;  // see Nic::survey_arriving()
};
static_assert(sizeof(PairFields) + sizeof(OfPair) + sizeof(Stream::delivered) <= 2 * kCacheLineBytes);

// A quiet arrival touches its first two cache lines, and a steady sender the next three.
struct alignas(kCacheLineBytes) Pair : PairFields {
  Pair() = default;
  Pair(const Pair&) = delete;
  Pair& operator=(const Pair&) = delete;

  Stream requests{*this};
  std::unique_ptr<Stream> responses;  // made for the first read or atomic
  uint8_t peers_timeout = 0;          // as its last read or atomic told it
  bool has_heard = false;             // from its peer
  uint32_t sends_done = 0;
  uint64_t life = 0;  // no two pairs of a NIC have the same, nor one before and after a reset
  Queue<Receive> receives;
  std::optional<Receive> receive;  // the one in use
  Queue<AtomicResult> atomics;
  std::vector<std::pair<int64_t, int64_t>> unsent;  // of each RoCE response: the packets that have never left

  // RoCE's acknowledgements must not overtake responses. The last that has to wait: its syndrome, and packet.
  std::optional<std::pair<uint8_t, int64_t>> held_reply;

  uint32_t next_receive_psn() const { return settings.receive_psn + requests.delivered; }
  uint32_t next_send_psn() const { return settings.send_psn + requests.numbered; }

  std::optional<Duration> timeout_of(const Stream& stream) const {
    return timeout_for(&stream == &requests ? settings.timeout : peers_timeout);
  }

  void serialize(auto& archive) {
    bool responds = responses != nullptr;
    archive(as_bytes<PairFields>(*this), requests, peers_timeout, has_heard, sends_done, life, receives,
            receive, atomics, unsent, held_reply, responds);
    if (responds && !responses) responses = std::make_unique<Stream>(*this);
    if (responds) archive(*responses);
  }
};

}  // namespace slowlight::rdma
