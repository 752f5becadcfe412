// Plays the flows over the sockets of HomaModule, which the host's kernel must have loaded.
//
// A flow is one request with a reply of one byte. One that is longer than Homa allows is cut into several, of
// which a few are under way at a time, so Homa ranks it by what is left of those and not of the whole.
//
// Each peer has its own queue, so no send waits for another peer. A request waits there only behind a window
// of requests that are no longer than it, which Homa would serve first anyway.
//
// A request that times out may have arrived. So the receiver is asked, by a message of a few bytes, and gets
// the piece again only if it lacks it. Until a silent peer answers, one such question is all that it is sent.
// The module itself may deliver a request twice, so the receiver goes by their labels.
//
// Only whole messages are received. Asking the kernel for the parts of others takes time and could move
// packets, so that is done only after the run's end.
#include <algorithm>
#include <bit>
#include <map>
#include <utility>
#include <vector>

#include "common/addresses.hpp"
#include "common/packet_set.hpp"
#include "common/payload.hpp"
#include "common/reports.hpp"
#include "homa/homa_socket.hpp"

namespace guest {
namespace {

// Begins each request, and is its cookie.
struct Label {
  uint32_t flow;
  uint32_t piece : 31;
  uint32_t is_question : 1 = 0;  // then the number of the call that timed out follows, in place of the piece
};

constexpr size_t kPieceBytes = HomaSocket::kMessageBytesMax - sizeof(Label);
constexpr size_t kReusedBytes = 16 << 10;

// A peer's window, in those of one flow. With only one, replies that are late leave the link idle.
constexpr size_t kPeerWindows = 4;

// A lost reply is asked for again, so the socket stays open until nothing has come for this long.
constexpr Nanos kLinger = 200'000'000;

uint32_t pieces_of(const Flow& flow) {
  return std::max<uint64_t>((flow.bytes + kPieceBytes - 1) / kPieceBytes, 1);
}

size_t bytes_of(const Flow& flow, uint32_t piece) {
  return std::min(kPieceBytes, flow.bytes - piece * kPieceBytes);
}

// In a peer's window. Even an empty piece takes room in the kernel, and time on the wire.
size_t weight_of(size_t bytes) { return std::max<size_t>(bytes, 128); }

class HomaPlayer {
 public:
  HomaPlayer(const Settings& settings, uint32_t window)
      : settings_(settings),
        window_(window),
        player_(settings),
        socket_(own_address(settings, player_)),
        bytes_(settings.fresh_payload ? HomaSocket::kMessageBytesMax : kReusedBytes) {
    fill_payload(settings.index, bytes_.data(), kReusedBytes);
    report_whole_run_at_the_end(settings, [this] { return take_stock(clock_now()); });
  }

  void run() {
    for (;;) {
      take_messages();
      const Nanos now = clock_now();
      for (const auto& [host, bytes] : uncounted_) count_new({host}, bytes, now);
      uncounted_.clear();
      while (Flow* flow = player_.take_due(now)) start(*flow);
      const bool is_done = player_.all_finished() && !settings_.is_ended_by_the_run();
      const Nanos wait = is_done ? kLinger : std::max<Nanos>(player_.next_start() - now, 0);
      if (!socket_.await(wait, player_.starts_descriptor()) && is_done) return;
    }
  }

 private:
  struct Sending {
    Flow* flow;
    uint32_t sent = 0;  // pieces
    uint32_t answered = 0;
  };

  struct Question {
    Label label;
    uint64_t call;
  };

  struct Peer {
    bool has_room_for(size_t bytes) const {
      size_t ahead = 0;
      for (auto each = under_way.begin(); each != under_way.end() && each->first <= bytes; ++each)
        ahead += each->second;
      return ahead < window_bytes;
    }

    size_t window_bytes = 0;
    std::multimap<size_t, Label> waiting;    // by their bytes
    std::map<size_t, size_t> under_way;      // by their bytes, the weight of the pieces that await an answer
    std::map<uint64_t, Question> questions;  // that are not yet answered, by their cookies
    std::optional<uint64_t> probe;           // while it is silent: the cookie of the one that is repeated
    std::vector<uint64_t> held;              // and those of the others, which wait for its answer
  };

  // Ends the goodput with the parts of the requests that are under way. Returns the whole run's new bytes.
  uint64_t take_stock(Nanos now) {
    return socket_.arrived_bytes(sizeof(Label), [this, now](uint16_t port, uint32_t part) {
      count_new({port - settings_.first_port}, part, now);
    });
  }

  void take_messages() {
    while (const auto message = socket_.receive())
      message->is_request() ? take_request(*message) : take_reply(*message);
  }

  uint32_t window_of(const Flow& flow) const {
    const double path_bytes =
        static_cast<double>(path_of(settings_, flow).round_trip) / settings_.ns_per_byte_of(flow.src_nic);
    return window_ != 0 ? window_ : 2 + static_cast<uint32_t>(path_bytes / kPieceBytes);
  }

  void start(Flow& flow) {
    require_equal_nics(flow);
    Sending& sending = sending_[flow.id] = {&flow};
    Peer& peer = peers_[flow.dst_address];
    peer.window_bytes = kPeerWindows * window_of(flow) * kPieceBytes;
    while (sending.sent < std::min(window_of(flow), pieces_of(flow))) line_up(peer, flow, sending.sent++);
    send_waiting(peer);
  }

  static void line_up(Peer& peer, const Flow& flow, uint32_t piece) {
    peer.waiting.emplace(bytes_of(flow, piece), Label{flow.id, piece});
  }

  void send_waiting(Peer& peer) {
    for (; !peer.probe && !peer.waiting.empty(); peer.waiting.erase(peer.waiting.begin())) {
      const auto [bytes, label] = *peer.waiting.begin();
      if (!peer.has_room_for(bytes)) return;
      peer.under_way[bytes] += weight_of(bytes);
      send(*sending_.at(label.flow).flow, label);
    }
  }

  void send(const Flow& flow, Label label) {
    size_t left = bytes_of(flow, label.piece);
    if (settings_.fresh_payload) fill_payload(payload_key(flow.id, label.piece), bytes_.data(), left);
    content_ = {{&label, sizeof label}};
    for (; left != 0; left -= content_.back().iov_len)
      content_.push_back({bytes_.data(), std::min(left, bytes_.size())});
    request(flow, content_, label);
  }

  void request(const Flow& flow, std::span<iovec> content, Label label) const {
    socket_.request(socket_address(flow.dst_address, settings_.port_of(flow.dst)), content,
                    std::bit_cast<uint64_t>(label));
  }

  void ask(Question question) const {
    iovec content{&question, sizeof question};
    request(*sending_.at(question.label.flow).flow, {&content, 1}, question.label);
  }

  void take_timeout(Peer& peer, Label label, uint64_t call) const {
    const bool was_piece = !label.is_question;
    label.is_question = 1;
    const auto cookie = std::bit_cast<uint64_t>(label);
    if (was_piece) peer.questions[cookie] = {label, call};
    if (!peer.probe) peer.probe = cookie;
    peer.probe == cookie ? ask(peer.questions.at(cookie)) : peer.held.push_back(cookie);
  }

  void take_reply(const HomaSocket::Message& reply) {
    const auto label = std::bit_cast<Label>(reply.cookie);
    const Flow& flow = *sending_.at(label.flow).flow;
    Peer& peer = peers_.at(flow.dst_address);
    if (!label.is_question) {
      const auto same = peer.under_way.find(bytes_of(flow, label.piece));
      if ((same->second -= weight_of(same->first)) == 0) peer.under_way.erase(same);
    }
    if (reply.has_timed_out) return take_timeout(peer, label, reply.call);
    peer.questions.erase(reply.cookie);
    peer.probe.reset();
    for (const uint64_t cookie : std::exchange(peer.held, {})) ask(peer.questions.at(cookie));
    bool has_piece = true;
    if (label.is_question) socket_.read(&has_piece, sizeof has_piece);
    has_piece ? take_answer(peer, flow.id) : line_up(peer, flow, label.piece);
    send_waiting(peer);
  }

  void take_answer(Peer& peer, uint32_t id) {
    Sending& sending = sending_.at(id);
    if (sending.sent < pieces_of(*sending.flow)) line_up(peer, *sending.flow, sending.sent++);
    if (++sending.answered < pieces_of(*sending.flow)) return;
    player_.finish(*sending.flow, clock_now());
    sending_.erase(id);
  }

  void take_request(const HomaSocket::Message& request) {
    Label label{};
    socket_.read(&label, sizeof label);
    const Flow* flow = player_.find_incoming(label.flow);
    if (flow == nullptr && !player_.has_received(label.flow))
      die("flow %u is not in the list; give every host the same flows", label.flow);
    if (label.is_question) return take_question(request, flow == nullptr);
    if (settings_.fresh_payload) {
      socket_.read(bytes_.data(), request.bytes);
      if (!payload_matches(payload_key(label.flow, label.piece), &bytes_[sizeof label],
                           request.bytes - sizeof label))
        die("flow %u does not hold the bytes that were sent", label.flow);
    }
    if (flow != nullptr && pieces_received_[label.flow].insert(label.piece)) {
      socket_.count(request, sizeof label);
      uncounted_.emplace_back(flow->src, request.bytes - sizeof label);
      if (pieces_received_[label.flow].size() == pieces_of(*flow)) {
        pieces_received_.erase(label.flow);
        player_.finish(*flow, clock_now());
      }
    }
    answer(request, true);
  }

  void take_question(const HomaSocket::Message& request, bool has_flow) {
    Question question{};
    socket_.read(&question, sizeof question);
    socket_.discount(request.from, question.call);
    const auto pieces = pieces_received_.find(question.label.flow);
    answer(request,
           has_flow || (pieces != pieces_received_.end() && pieces->second.contains(question.label.piece)));
  }

  void answer(const HomaSocket::Message& request, bool has_piece) const {
    iovec content{&has_piece, sizeof has_piece};
    socket_.reply(request, {&content, 1});
  }

  const Settings& settings_;
  const uint32_t window_;  // or 0 for each flow's own
  FlowPlayer player_;
  HomaSocket socket_;
  std::vector<std::pair<uint32_t, size_t>> uncounted_;  // new pieces since the clock was read, by sender
  std::vector<char> bytes_;
  std::vector<iovec> content_;
  std::unordered_map<uint32_t, Sending> sending_;  // both by flow
  std::unordered_map<uint32_t, PacketSet> pieces_received_;
  std::unordered_map<uint32_t, Peer> peers_;  // by address
};

}  // namespace
}  // namespace guest

int main(int argc, char** argv) {
  uint32_t window = 0;
  const guest::Settings settings(
      argc, argv,
      {{"--window", "how many requests of a flow of over 1 MB are under way at once (a round trip's, and 2)",
        &window}});
  settings.refuse_priority();
  guest::HomaPlayer player(settings, window);
  player.run();
  exit(0);  // the report at the end needs the player
}
