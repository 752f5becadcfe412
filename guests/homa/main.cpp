// Plays the flows over the sockets of HomaModule, which the host's kernel must have loaded.
//
// A flow is one request with a reply of one byte. One that is longer than Homa allows is cut into several, of
// which a few are under way at a time, so Homa ranks it by what is left of those and not of the whole.
//
// Requests for which the socket has no room wait here, and leave in Homa's order, the shortest first. One
// that times out is sent again, and the module itself may deliver one twice, so the receiver goes by their
// labels. Until a peer answers again, only one of its requests is repeated, or they would fill the socket.
//
// Only whole messages are received. Asking the kernel for the parts of others takes time and would move
// packets, so that is done once, after the run's end.
#include <algorithm>
#include <bit>
#include <map>
#include <vector>

#include "common/addresses.hpp"
#include "common/packet_set.hpp"
#include "common/payload.hpp"
#include "common/reports.hpp"
#include "homa/homa_socket.hpp"

namespace guest {
namespace {

// Begins each request.
struct Label {
  uint32_t flow;
  uint32_t piece;
};

constexpr size_t kPieceBytes = HomaSocket::kMessageBytesMax - sizeof(Label);
constexpr size_t kReusedBytes = 16 << 10;

// A lost reply is asked for again, so the socket stays open until nothing has come for this long.
constexpr Nanos kLinger = 200'000'000;

uint32_t pieces_of(const Flow& flow) {
  return std::max<uint64_t>((flow.bytes + kPieceBytes - 1) / kPieceBytes, 1);
}

size_t bytes_of(const Flow& flow, uint32_t piece) {
  return std::min(kPieceBytes, flow.bytes - piece * kPieceBytes);
}

class HomaPlayer {
 public:
  HomaPlayer(const Settings& settings, uint32_t window)
      : settings_(settings),
        window_(window),
        player_(settings),
        socket_(own_address(settings, player_)),
        bytes_(settings.fresh_payload ? HomaSocket::kMessageBytesMax : kReusedBytes) {
    fill_payload(settings.index, bytes_.data(), kReusedBytes);
    report_whole_run_at_the_end(settings, [this] { return socket_.arrived_bytes(sizeof(Label)); });
  }

  void run() {
    for (;;) {
      take_messages();
      const Nanos now = clock_now();
      while (Flow* flow = player_.take_due(now)) start(*flow);
      if (!waiting_.empty())
        take_messages();  // the module frees what has ended only when it is asked for more
      const bool is_done = player_.all_finished() && !settings_.is_ended_by_the_run();
      const Nanos wait = is_done ? kLinger : std::max<Nanos>(player_.next_start() - now, 0);
      if (!socket_.await(wait, !waiting_.empty()) && is_done) return;
      send_waiting();
    }
  }

 private:
  struct Sending {
    Flow* flow;
    uint32_t sent = 0;  // pieces
    uint32_t answered = 0;
  };

  // The requests that have timed out since a peer's last reply.
  struct Outage {
    uint64_t probe;  // the cookie of the one that is repeated
    std::vector<Label> held;
  };

  void take_messages() {
    while (const auto message = socket_.receive())
      message->is_request() ? take_request(*message) : take_reply(*message);
  }

  void start(Flow& flow) {
    Sending& sending = sending_[flow.id] = {&flow};
    const double path_bytes =
        static_cast<double>(path_of(settings_, flow).round_trip) / settings_.ns_per_byte_of(flow.src_nic);
    const uint32_t window = window_ != 0 ? window_ : 2 + static_cast<uint32_t>(path_bytes / kPieceBytes);
    while (sending.sent < std::min(window, pieces_of(flow))) send_piece(sending);
  }

  void send_piece(Sending& sending) { submit(*sending.flow, sending.sent++); }

  void submit(const Flow& flow, uint32_t piece) {
    if (!waiting_.empty() || !send(flow, piece))
      waiting_.emplace(bytes_of(flow, piece), Label{flow.id, piece});
  }

  void send_waiting() {
    for (; !waiting_.empty(); waiting_.erase(waiting_.begin())) {
      const Label label = waiting_.begin()->second;
      if (!send(*sending_.at(label.flow).flow, label.piece)) return;
    }
  }

  bool send(const Flow& flow, uint32_t piece) {
    Label label{flow.id, piece};
    size_t left = bytes_of(flow, piece);
    if (settings_.fresh_payload) fill_payload(payload_key(flow.id, label.piece), bytes_.data(), left);
    content_ = {{&label, sizeof label}};
    for (; left != 0; left -= content_.back().iov_len)
      content_.push_back({bytes_.data(), std::min(left, bytes_.size())});
    require_equal_nics(flow);
    return socket_.request(socket_address(flow.dst_address, settings_.port_of(flow.dst)), content_,
                           std::bit_cast<uint64_t>(label));
  }

  void take_timeout(const Flow& flow, uint64_t cookie) {
    const auto label = std::bit_cast<Label>(cookie);
    Outage& outage = outages_.try_emplace(flow.dst_address, Outage{cookie}).first->second;
    outage.probe == cookie ? submit(flow, label.piece) : outage.held.push_back(label);
  }

  void end_outage(uint32_t address) {
    const auto outage = outages_.extract(address);
    if (!outage) return;
    for (const Label label : outage.mapped().held) submit(*sending_.at(label.flow).flow, label.piece);
  }

  void take_reply(const HomaSocket::Message& reply) {
    const uint32_t id = std::bit_cast<Label>(reply.cookie).flow;
    Sending& sending = sending_.at(id);
    if (reply.has_timed_out) return take_timeout(*sending.flow, reply.cookie);
    end_outage(sending.flow->dst_address);
    if (sending.sent < pieces_of(*sending.flow)) send_piece(sending);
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
    if (settings_.fresh_payload) {
      socket_.read(bytes_.data(), request.bytes);
      if (!payload_matches(payload_key(label.flow, label.piece), &bytes_[sizeof label],
                           request.bytes - sizeof label))
        die("flow %u does not hold the bytes that were sent", label.flow);
    }
    if (flow != nullptr && pieces_received_[label.flow].insert(label.piece)) {
      socket_.count(request, sizeof label);
      if (pieces_received_[label.flow].size() == pieces_of(*flow)) {
        pieces_received_.erase(label.flow);
        player_.finish(*flow, clock_now());
      }
    }
    iovec answer{&label, 1};
    socket_.reply(request, {&answer, 1});
  }

  const Settings& settings_;
  const uint32_t window_;  // or 0 for each flow's own
  FlowPlayer player_;
  HomaSocket socket_;
  std::vector<char> bytes_;
  std::vector<iovec> content_;
  std::unordered_map<uint32_t, Sending> sending_;  // both by flow
  std::unordered_map<uint32_t, PacketSet> pieces_received_;
  std::multimap<size_t, Label> waiting_;  // by their bytes
  std::map<uint32_t, Outage> outages_;    // by the peer's address
};

}  // namespace
}  // namespace guest

int main(int argc, char** argv) {
  uint32_t window = 0;
  const guest::Settings settings(
      argc, argv,
      {{"--window", "how many requests of a flow of over 1 MB are under way at once (a round trip's, and 2)",
        &window}});
  guest::HomaPlayer player(settings, window);
  player.run();
  exit(0);  // the report at the end needs the player
}
