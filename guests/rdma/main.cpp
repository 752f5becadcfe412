// Plays the flows over libibverbs, so that they get the transport of the host's RDMA NICs.
//
// A flow with a start of its own has its own connection, as in the packet simulators. Flows that wait for
// others share one for each pair of NICs, as a collective library's do. Each end works out both queue pairs'
// numbers from its list, and makes its own ahead of time. So nothing but the flows crosses the network.
#include <netinet/in.h>
#include <sys/epoll.h>

#include <array>
#include <cerrno>
#include <map>
#include <memory>
#include <set>
#include <utility>

#include "connection.hpp"
#include "groups.hpp"

namespace guest {
namespace {

constexpr uint32_t kNicsMax = 16, kHostBits = 18;
constexpr uint32_t kFirstOwn = Messages::kLowestKey + 1, kShared = 1 << 23;  // numbers of queue pairs

constexpr uint64_t kEndlessBytes = uint64_t{1} << 40;

// In case its last acknowledgement is lost, a receiver stays until a later flow says that it was not, or else
// for the sender's eight tries, of up to two timeouts each.
constexpr int kLingeringTimeouts = 16;

// Connections are made in batches, from this long to twice as long before they are needed.
constexpr Nanos kAhead = 200'000;

// A flow that finds no queue pair waits for a timeout, and a host may stand still at any time. So a receiver
// is ready for further flows, however far off they are: for as many as fit in so much memory.
constexpr uint64_t kReadyBytesMax = 32 << 20, kReceiverBytesMin = 8 << 10;

// The list leaves it out if hosts have one NIC, whose addresses count up.
uint32_t source_address(const Flow& flow) {
  if (flow.src_address != 0) return flow.src_address;
  constexpr uint32_t kFirstSubnet = 0xc612'0000, kFirstSubnetHosts = 131'070, kSecondSubnet = 0xf000'0000;
  return htonl((flow.src < kFirstSubnetHosts ? kFirstSubnet : kSecondSubnet) + flow.src + 1);
}

class RdmaPlayer {
 public:
  RdmaPlayer(const Settings& settings, const PairOptions& options, uint32_t message_bytes, bool polls)
      : host_(settings.index),
        options_(options),
        polls_(polls),
        player_(settings),
        groups_(settings, options.priority),
        messages_(settings, message_bytes) {
    for (FlowList::Cursor flows = later_; in_use_.size() < player_.list().own_nic_count();) {
      const Flow flow = flows.next().value();
      if (flow.src == host_) open_device(flow.src_nic);
      if (flow.dst == host_) open_device(flow.dst_nic);
    }
    foreseen_ = later_.next();
    epoll_event event{EPOLLIN, {.ptr = nullptr}};
    if (const int starts = player_.starts_descriptor(); starts >= 0)
      must(epoll_ctl(epoll_, EPOLL_CTL_ADD, starts, &event), "epoll_ctl");
    while (expect_next()) continue;
    prepare(player_.list().first_start(), 0);  // start-up is free until the clock is read
  }

  // It never ends by itself, since a peer may yet need an acknowledgement again.
  [[noreturn]] void run() {
    for (;;) {
      const Nanos now = clock_now();
      bool was_busy = prepare(now, now);
      for (; const Flow* flow = player_.take_due(now); was_busy = true) start(*flow);
      was_busy |= post_ahead();
      const Nanos next =
          was_busy ? now : std::min(player_.next_start(), foreseen_ ? foreseen_->start - kAhead : kNever);
      polls_ ? poll_until(next) : sleep_for(next - now);
    }
  }

 private:
  // A NIC's index, above the number of a queue pair there.
  using End = uint32_t;

  // A receiver whose flow is done.
  struct Lingering {
    Nanos look_at, leaves_by;
    End end;
  };

  // The numbers go round, but not through the lowest. Those stay with the first flows and the endless ones.
  static uint32_t own_number(uint32_t flow, bool is_endless) {
    constexpr uint32_t kLasting = 1 << 20, kPassing = kShared - kFirstOwn - kLasting;
    return kFirstOwn +
           (is_endless || flow < kLasting ? flow % kLasting : kLasting + (flow - kLasting) % kPassing);
  }
  static uint32_t nics_of(const Flow& flow) {
    return (flow.src_nic * kNicsMax + flow.dst_nic) << kHostBits | flow.dst;
  }

  uint32_t group_of(const Flow& flow) const { return groups_.of(player_.list(), flow); }

  // A group's bits fill a host's number from the top, and so tell apart the shared connections of a host's
  // players.
  uint32_t group_bits(const Flow& flow) const {
    uint32_t bits = 0;
    for (uint32_t left = group_of(flow), bit = 1 << kHostBits; left != 0; left >>= 1)
      bits |= (left & 1) * (bit >>= 1);
    return bits;
  }

  End end_of(const Flow& flow, bool sends) const {
    constexpr uint32_t kSending = 1 << 22;
    const uint32_t peer =
        sends ? kSending | flow.dst_nic << kHostBits | flow.dst : flow.src_nic << kHostBits | flow.src;
    const uint32_t number = has_own_connection(flow) ? own_number(flow.id, flow.bytes >= kEndlessBytes)
                                                     : kShared | (peer ^ group_bits(flow));
    return (sends ? flow.src_nic : flow.dst_nic) << 24 | number;
  }
  static uint32_t number_of(End end) { return end % (1 << 24); }

  void open_device(uint32_t nic) {
    if (devices_.at(nic)) return;
    Device& device = *(devices_[nic] = std::make_unique<Device>(nic, !polls_));
    in_use_.push_back(&device);
    epoll_event event{EPOLLIN, {.ptr = &device}};
    if (!polls_) must(epoll_ctl(epoll_, EPOLL_CTL_ADD, device.event_fd(), &event), "epoll_ctl");
  }

  Connection& connection_for(const Flow& flow, bool sends) {
    const End end = end_of(flow, sends);
    const PairEnds ends{number_of(end), number_of(end_of(flow, !sends)),
                        sends ? flow.dst_address : source_address(flow)};
    if (has_own_connection(flow) && connections_.contains(end)) {  // the numbers have gone round
      if (std::erase_if(lingering_, [&](const auto& entry) { return entry.end == end; }) == 0)
        die("flow %u needs the queue pair of one that is millions of flows older, and still under way",
            flow.id);
      connections_.erase(end);
    }
    Device& device = *devices_[end >> 24];
    const uint32_t group = group_of(flow);
    if (!messages_.are_fresh && keys_.emplace(device.nic, group).second)
      device.register_memory(messages_.untouched, Messages::untouched_key(group));
    Connection& connection =
        connections_.try_emplace(end, device, messages_, ends, options_, group).first->second;
    if (connection.peer_address() != ends.peer_address)
      die("flow %u needs the queue pair of another peer; so many hosts allow fewer entries with `classes`",
          flow.id);
    return connection;
  }

  void start(const Flow& flow) {
    Connection& connection = connections_.at(end_of(flow, true));
    if (const auto ended = untold_.find(nics_of(flow)); ended != untold_.end() && has_own_connection(flow))
      connection.tell_of_end(untold_.extract(ended).mapped());
    connection.send(flow);
    note_unposted(end_of(flow, true));
  }

  void hear_of_end(uint32_t nic, uint32_t flow) {
    const auto found = connections_.find(nic << 24 | own_number(flow, false));
    if (found != connections_.end() && found->second.only_flow() == flow)
      found->second.has_sender_left = true;
  }

  void note_unposted(End end) {
    if (connections_.at(end).can_post_ahead()) unposted_.insert(end);
  }

  // Returns whether there was anything to post.
  bool post_ahead() {
    if (unposted_.empty()) return false;
    Connection& connection = connections_.at(*unposted_.begin());
    connection.post_ahead();
    if (!connection.can_post_ahead()) unposted_.erase(unposted_.begin());
    return true;
  }

  // Makes the connections that are needed soon after `time`. Returns whether it has posted receives.
  bool prepare(Nanos time, Nanos now) {
    while (foreseen_ && foreseen_->start - 2 * kAhead <= time) prepare_next(now);
    bool has_posted = false;
    for (Device* device : in_use_) has_posted |= device->post_receives();
    return has_posted;
  }

  uint64_t receiver_bytes(const Flow& flow) const {
    return std::max(messages_.are_fresh ? messages_.ring_bytes_for(flow) : 0, kReceiverBytesMin);
  }

  // Returns whether there was room, and a flow.
  bool expect_next() {
    if (ready_bytes_ >= kReadyBytesMax) return false;
    std::optional<Flow> flow = unexpected_.next();
    while (flow && flow->dst != host_) flow = unexpected_.next();
    if (!flow) return false;
    connection_for(*flow, false).expect(*flow);
    ready_bytes_ += receiver_bytes(*flow);
    return true;
  }

  void prepare_next(Nanos now) {
    const Flow flow = *std::exchange(foreseen_, later_.next());
    if (flow.dst == host_) {
      ready_bytes_ -= receiver_bytes(flow);
      if (expect_next()) expect_next();  // but no long row, for which other flows would wait
    }
    if (flow.src == host_) connection_for(flow, true);
    dismiss_receivers(now);
  }

  // Each stays for a timeout at least, since a needless repeat may be under way.
  void dismiss_receivers(Nanos now) {
    for (; !lingering_.empty() && lingering_.front().look_at <= now; lingering_.pop_front()) {
      const auto [look_at, leaves_by, end] = lingering_.front();
      if (now >= leaves_by || connections_.at(end).has_sender_left) {
        connections_.erase(end);
      } else {
        lingering_.push_back({now + options_.timeout_ns(), leaves_by, end});
      }
    }
  }

  void finish(const Flow& flow, bool sends, Nanos now) {
    if (has_own_connection(flow)) {
      const End end = end_of(flow, sends);
      connections_.at(end).release_memory();
      unposted_.erase(end);
      if (const Nanos timeout = options_.timeout_ns(); !sends) {
        lingering_.push_back({now + timeout, now + kLingeringTimeouts * timeout, end});
      } else {
        connections_.erase(end);
        untold_.emplace(nics_of(flow), flow.id);
      }
    }
    if (!flow.is_inside() || !sends) player_.finish(flow, now);
  }

  // Returns whether there were any.
  bool take_completions(Device& device) {
    std::array<ibv_wc, 256> room;
    std::vector<End> doubted;
    std::vector<Connection*> receivers;
    bool found = false;
    for (std::span<ibv_wc> completions; !(completions = device.poll(room)).empty();) {
      found = true;
      const Nanos now = clock_now();
      for (const ibv_wc& completion : completions) {
        const End end = device.nic << 24 | completion.qp_num;
        Connection& connection = connections_.at(end);
        const std::optional<Flow> done = connection.complete(completion, player_);
        if (connection.has_doubt()) doubted.push_back(end);
        if (completion.status == IBV_WC_SUCCESS && completion.opcode == IBV_WC_RECV_RDMA_WITH_IMM) {
          receivers.push_back(&connection);
          const uint32_t named = ntohl(completion.imm_data);
          if (named != connection.only_flow().value_or(named)) hear_of_end(device.nic, named);
        }
        note_unposted(end);
        if (done) finish(*done, completion.opcode == IBV_WC_RDMA_WRITE, now);
      }
      for (Connection* receiver : std::exchange(receivers, {})) receiver->replace_receives();
      if (completions.size() < room.size() && doubted.empty()) break;
    }
    for (const End end : doubted) connections_.at(end).judge();
    return found;
  }

  void poll_until(Nanos time) {
    bool found = false;
    epoll_event start{};
    do {
      for (Device* device : in_use_) found |= take_completions(*device);
      found = found || (player_.awaits_starts() && epoll_wait(epoll_, &start, 1, 0) != 0);
    } while (!found && clock_now() < time);
  }

  void sleep_for(Nanos span) {
    std::array<epoll_event, kNicsMax> events;
    const timespec timeout = timespec_of(span);
    const int count =
        epoll_pwait2(epoll_, events.data(), events.size(), span < kNever / 2 ? &timeout : nullptr, nullptr);
    if (count < 0 && errno != EINTR) must(count, "epoll_pwait2");
    for (int i = 0; i < count; ++i) {
      auto* device = static_cast<Device*>(events[i].data.ptr);
      if (device == nullptr) continue;  // the starts
      device->take_event();
      take_completions(*device);
    }
  }

  const uint32_t host_;
  const PairOptions options_;
  const bool polls_;
  const int epoll_ = must(epoll_create1(EPOLL_CLOEXEC), "epoll_create1");
  FlowPlayer player_;
  const Groups groups_;
  Messages messages_;
  std::set<std::pair<uint32_t, uint32_t>> keys_;  // of untouched memory, by NIC and group
  std::optional<Flow> foreseen_;                  // the first that is not needed soon
  FlowList::Cursor later_ = player_.list().begin();
  FlowList::Cursor unexpected_ = later_;  // behind the last that has its receiver
  uint64_t ready_bytes_ = 0;              // of the receivers between the two
  std::array<std::unique_ptr<Device>, kNicsMax> devices_;
  std::vector<Device*> in_use_;
  std::unordered_map<End, Connection> connections_;
  std::set<End> unposted_;  // senders that can post ahead
  std::list<Lingering> lingering_;
  std::multimap<uint32_t, uint32_t> untold_;  // by nics_of(): finished flows, of which no later one has told
};

}  // namespace
}  // namespace guest

int main(int argc, char** argv) {
  constexpr uint32_t kNotGiven = UINT32_MAX;
  guest::PairOptions options{.priority = kNotGiven};
  uint32_t message_bytes = 1 << 20, polls = 0;
  const guest::Settings settings(
      argc, argv,
      {{"--poll", "1: poll for completions without a pause, instead of sleeping until they come", &polls, 0,
        1},
       {"--message", "bytes of a flow in each write (1048576)", &message_bytes, 256, 1 << 30},
       {"--timeout",
        "a packet is sent again after 4.096 us times two to this power (10, or more on long or lossless "
        "paths)",
        &options.timeout, 1, 31},
       {"--priority", "of all packets (the program's, or 0)", &options.priority, 0, 7}});
  if (options.priority == kNotGiven) options.priority = settings.priority.value_or(0);
  if (settings.priority && *settings.priority != options.priority)
    guest::die("--priority is %u, but the program's priority is %u; remove one of the two", options.priority,
               *settings.priority);
  if (!std::has_single_bit(settings.payload_bytes) || settings.payload_bytes < 256 ||
      settings.payload_bytes > 4096)
    guest::die("--payload is %u, which is no path MTU of verbs; give 256, 512, 1024, 2048 or 4096",
               settings.payload_bytes);
  if ((settings.unmarked >> options.priority & 1) != 0)
    guest::die("no switch marks priority %u; add it to ecn.priorities, or give --priority", options.priority);
  const bool is_default = options.timeout == 0;
  if (is_default) {  // it outlasts the queue of an incast, in which each sender has a round trip
    constexpr uint64_t kRoundTrips = 150;
    options.timeout =
        std::clamp<uint32_t>(std::bit_width(kRoundTrips * settings.rdma_round_trip / 4096), 10, 31);
  }
  // Where nothing is lost, only a paused queue can outlast a timeout, and repeats would lengthen it.
  if (is_default && (settings.lossless >> options.priority & 1) != 0)
    options.timeout = std::min(options.timeout + 4, 31U);
  options.packet_bytes = settings.payload_bytes;
  guest::RdmaPlayer(settings, options, message_bytes, polls != 0).run();
}
