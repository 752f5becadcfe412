#include "connection.hpp"

#include <arpa/inet.h>
#include <sys/mman.h>

#include <algorithm>
#include <bit>
#include <cstdio>
#include <utility>

#include "common/payload.hpp"

namespace guest {
namespace {

// Only the NIC's transport is to hold a flow back, but an endless one cannot be posted whole.
constexpr uint64_t kAheadBytesMax = 1 << 30;
constexpr uint32_t kWindowMax = 4096;

std::span<char> map_zeros(size_t bytes) {
  void* memory =
      mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (memory == MAP_FAILED) must(-1, "mmap");
  return {static_cast<char*>(memory), bytes};
}

// Half of it must keep the fastest link busy, since only every such half is signaled. All hosts must agree on
// it.
uint32_t window_for(const Settings& settings, uint32_t message_bytes) {
  constexpr double kHalfBytesMin = 2 << 20, kBytesPerNs = 200;
  const double half =
      std::max(kHalfBytesMin, static_cast<double>(settings.rdma_round_trip) * kBytesPerNs) / message_bytes;
  return 2 * static_cast<uint32_t>(std::clamp(half, 1.0, kWindowMax / 2.0));
}

}  // namespace

Messages::Messages(const Settings& settings, uint32_t bytes)
    : are_fresh(settings.fresh_payload),
      bytes(bytes),
      window(window_for(settings, bytes)),
      untouched(map_zeros(bytes)) {}

// A flow that has its ring to itself needs no more than its bytes. Sizes are few, so that rings are used
// again.
uint64_t Messages::ring_bytes_for(const Flow& flow) const {
  return has_own_connection(flow)
             ? std::min(std::bit_ceil(std::max<uint64_t>(flow.bytes, 4096)), ring_bytes())
             : ring_bytes();
}

std::span<char> Messages::take_ring(uint64_t size) {
  std::vector<std::span<char>>& spare = spare_rings[size];
  if (spare.empty()) return map_zeros(size);
  const std::span<char> ring = spare.back();
  spare.pop_back();
  return ring;
}

Connection::Connection(Device& device, Messages& messages, const PairEnds& ends, const PairOptions& options,
                       uint32_t group)
    : device_(device),
      messages_(messages),
      ends_(ends),
      untouched_key_(Messages::untouched_key(group)),
      pair_(device.connect(ends, options, messages.are_fresh ? kWindowMax : 0)) {}

Connection::~Connection() {
  release_memory();
  must_succeed(ibv_destroy_qp(pair_), "ibv_destroy_qp");
}

void Connection::need_memory(uint64_t bytes) {
  if (!messages_.are_fresh || !ring_.empty()) return;
  ring_ = messages_.take_ring(bytes);
  ring_registration_ = device_.register_memory(ring_, ends_.number);
}

void Connection::release_memory() {
  if (ring_.empty()) return;
  must_succeed(ibv_dereg_mr(ring_registration_), "ibv_dereg_mr");
  messages_.spare_rings[ring_.size()].push_back(ring_);
  ring_ = {};
}

Connection::Message Connection::next_message(Cursor& cursor, const Flow& flow) const {
  const uint32_t bytes = std::min<uint64_t>(flow.bytes - cursor.done, messages_.bytes);
  const uint64_t size = ring_.empty() ? 1 : messages_.ring_bytes(), left = size - cursor.in_ring % size;
  const uint64_t start = ring_.empty() ? 0 : cursor.in_ring + (bytes <= left ? 0 : left);
  const Message message{start % size, bytes, static_cast<uint32_t>(cursor.done / messages_.bytes),
                        cursor.done + bytes == flow.bytes};
  cursor = {message.is_last ? 0 : cursor.done + bytes, start + bytes};
  return message;
}

bool Connection::is_signaled(const Message& message) const {
  return message.is_last || (message.index + 1) % (messages_.window / 2) == 0;
}

void Connection::send(const Flow& flow) {
  need_memory(messages_.ring_bytes());
  unposted_.push_back(flow);
  unacknowledged_.push_back(flow);
  post_window();
}

bool Connection::can_post(uint64_t bytes_max) const {
  return !unposted_.empty() && !has_failed_ && requests_ < Device::kRequestsMax &&
         bytes_posted_ - bytes_gone_ + messages_.bytes <= bytes_max;
}

void Connection::post_window() {
  while (can_post(messages_.window_bytes())) post_write();
}

bool Connection::can_post_ahead() const { return !messages_.are_fresh && can_post(kAheadBytesMax); }

void Connection::post_ahead() {
  for (int i = 0; i < 4 && can_post_ahead(); ++i) post_write();
}

void Connection::post_write() {
  const bool is_fresh = messages_.are_fresh;
  const Flow& flow = unposted_.front();
  const Message message = next_message(posted_, flow);
  if (is_fresh) fill_payload(payload_key(flow.id, message.index), &ring_[message.offset], message.bytes);
  ibv_sge piece{message.offset, message.bytes, is_fresh ? ends_.number : untouched_key_};
  bytes_posted_ += message.bytes;
  const bool tells = is_fresh && bytes_posted_ - last_telling_ >= messages_.window_bytes() / 2;
  if (tells) last_telling_ = bytes_posted_;
  ibv_send_wr write{
      .wr_id = bytes_posted_,
      .sg_list = &piece,
      .num_sge = 1,
      .opcode = is_fresh || message.is_last ? IBV_WR_RDMA_WRITE_WITH_IMM : IBV_WR_RDMA_WRITE,
      .send_flags = (is_signaled(message) ? unsigned{IBV_SEND_SIGNALED} : 0) | (tells ? kTellDeparture : 0),
      .imm_data = htonl(earlier_flow_.value_or(flow.id)),
      .wr = {.rdma = {message.offset, is_fresh ? ends_.peer_number : untouched_key_}}};
  ibv_send_wr* refused = nullptr;
  must_succeed(ibv_post_send(pair_, &write, &refused), "ibv_post_send");
  ++requests_;
  if (message.is_last) unposted_.pop_front();
}

// Small messages can come faster than their receives are replaced.
void Connection::expect(const Flow& flow) {
  constexpr uint64_t kCoveredBytes = 1 << 20, kReceivesMin = 8;
  need_memory(messages_.ring_bytes_for(flow));
  if (has_own_connection(flow)) only_flow_ = flow.id;
  const uint64_t each = messages_.are_fresh ? std::min<uint64_t>(flow.bytes, messages_.bytes) : flow.bytes;
  receives_expected_ += (flow.bytes + each - 1) / each;
  const uint64_t wanted =
      messages_.are_fresh ? messages_.window_bytes() / each : kCoveredBytes / each + kReceivesMin;
  receives_max_ = std::clamp<uint64_t>(wanted, receives_max_, kWindowMax);
  replace_receives();
}

void Connection::replace_receives() {
  const uint32_t count = std::min<uint64_t>(receives_expected_, receives_max_ - requests_);
  receives_expected_ -= count;
  requests_ += count;
  messages_.are_fresh ? Device::post_own_receives(pair_, count) : device_.owe_receives(count);
}

// To run out of retries is a result of the experiment, so those flows just stay unfinished.
std::optional<Flow> Connection::complete(const ibv_wc& completion, FlowPlayer& player) {
  if (completion.status == IBV_WC_REM_ACCESS_ERR || completion.status == IBV_WC_REM_INV_REQ_ERR) {
    die("the player at %s refused a write (%s); give all players the same --message and --payload, and with "
        "lists of their own the same priority",
        inet_ntoa({ends_.peer_address}), ibv_wc_status_str(completion.status));
  }
  if (completion.status != IBV_WC_SUCCESS) {
    if (!std::exchange(has_failed_, true)) {
      fprintf(stderr, "rdma: the connection to %s failed: %s\n", inet_ntoa({ends_.peer_address}),
              ibv_wc_status_str(completion.status));
    }
    return std::nullopt;
  }
  if (completion.opcode == IBV_WC_RDMA_WRITE || completion.opcode == kDeparted) {
    bytes_gone_ = std::max(bytes_gone_, completion.wr_id);
    const std::optional<Flow> done = completion.opcode == kDeparted ? std::nullopt : on_acknowledged();
    post_window();
    return done;
  }
  const uint32_t id = only_flow_.value_or(ntohl(completion.imm_data));
  Flow* flow = player.find_incoming(id);
  if (flow == nullptr) die("flow %u has come, but is not awaited here", id);
  return on_received(*flow) ? std::optional(*flow) : std::nullopt;
}

std::optional<Flow> Connection::on_acknowledged() {
  const Flow flow = unacknowledged_.front();
  Message message{};
  do {
    message = next_message(completed_, flow);
    --requests_;
  } while (!is_signaled(message));
  if (message.is_last) unacknowledged_.pop_front();
  return message.is_last ? std::optional(flow) : std::nullopt;
}

// Returns whether that is all of it.
bool Connection::on_received(const Flow& flow) {
  --requests_;
  return !messages_.are_fresh || check_next(flow);
}

// Where flows of unlike sizes share a connection, long messages can take the receives that were meant for
// short ones, and go round the ring while the program lags. What they may have overwritten proves nothing.
bool Connection::check_next(const Flow& flow) {
  const Message message = next_message(completed_, flow);
  if (!payload_matches(payload_key(flow.id, message.index), &ring_[message.offset], message.bytes))
    doubt_ = {flow.id, message.index, completed_.in_ring - message.bytes};
  const uint64_t next_end = completed_.in_ring + 2 * uint64_t{messages_.bytes};
  if (doubt_ && next_end > doubt_->in_ring + messages_.ring_bytes()) doubt_.reset();
  return message.is_last;
}

void Connection::judge() const {
  if (doubt_) die("message %u of flow %u has wrong bytes", doubt_->index, doubt_->flow);
}

}  // namespace guest
