#include "runtime/verbs/queues.hpp"

#include <cstring>

#include "runtime/text.hpp"
#include "runtime/verbs/registered_memory.hpp"

namespace slowlight::runtime::verbs {
namespace {

using rdma::PostSend, rdma::Verb;

// Our addition: a send with this flag gets a further completion, with this opcode, once it has left the NIC.
constexpr uint32_t kTellDeparture = 1U << 30, kDeparted = 0x53;

long list_receive(uint8_t device, ReceiveCount& count, uint32_t pair, uint32_t shared, uint64_t id,
                  Pieces pieces) {
  if (pieces.size() > count.pieces_max) return -EINVAL;
  if (count.posted >= count.capacity) return -ENOMEM;
  ++count.posted;
  auto& post = command<rdma::PostReceive>(device, pieces.size_bytes());
  post.id = id;
  post.pair = pair;
  post.shared = shared;
  memcpy(rdma::after(post), pieces.data(), pieces.size_bytes());
  return 0;
}

uint64_t bytes_in(Pieces pieces) {
  uint64_t bytes = 0;
  for (const rdma::Piece& piece : pieces) bytes += piece.bytes;
  return bytes;
}

uint32_t opcode_of(const rdma::Completion& completion) {
  constexpr uint32_t kOfSends[] = {IBV_WC_RDMA_WRITE, IBV_WC_RDMA_WRITE, IBV_WC_SEND,     IBV_WC_SEND,
                                   IBV_WC_RDMA_READ,  IBV_WC_COMP_SWAP,  IBV_WC_FETCH_ADD};
  if (completion.is_departure) return kDeparted;
  if (!completion.is_receive) return kOfSends[static_cast<uint8_t>(completion.verb)];
  return completion.verb == Verb::kWriteImmediate ? IBV_WC_RECV_RDMA_WITH_IMM : IBV_WC_RECV;
}

ib_uverbs_wc entry_for(const rdma::Completion& completion, bool is_datagram) {
  constexpr uint8_t kOverIpv4 = 2;  // what RoCE's NICs put in place of a service level, and UCX reads
  ib_uverbs_wc entry{.wr_id = completion.id,
                     .status = static_cast<uint32_t>(completion.status),
                     .opcode = opcode_of(completion),
                     .byte_len = completion.length,
                     .qp_num = completion.pair,
                     .src_qp = completion.source_pair,
                     .port_num = 1};
  if (!completion.is_receive || completion.status != rdma::Status::kSuccess) return entry;
  if (completion.verb == Verb::kWriteImmediate || completion.verb == Verb::kSendImmediate) {
    entry.wc_flags |= IBV_WC_WITH_IMM;
    entry.ex.imm_data = completion.immediate;
  }
  if (is_datagram) {
    entry.wc_flags |= IBV_WC_GRH;
    entry.sl = kOverIpv4;
  }
  return entry;
}

}  // namespace

uint32_t attributes_needed_for(uint8_t state, uint8_t pair_type) {
  const bool is_datagram = pair_type == IBV_QPT_UD, is_reliable = pair_type == IBV_QPT_RC;
  if (state == IBV_QPS_INIT)
    return IBV_QP_PKEY_INDEX | IBV_QP_PORT | (is_datagram ? IBV_QP_QKEY : IBV_QP_ACCESS_FLAGS);
  if (state == IBV_QPS_RTR) {
    return (is_datagram ? 0 : IBV_QP_AV | IBV_QP_PATH_MTU | IBV_QP_DEST_QPN | IBV_QP_RQ_PSN) |
           (is_reliable ? IBV_QP_MAX_DEST_RD_ATOMIC | IBV_QP_MIN_RNR_TIMER : 0);
  }
  if (is_datagram && state != IBV_QPS_RTS) return 0;
  return IBV_QP_SQ_PSN |
         (is_reliable ? IBV_QP_TIMEOUT | IBV_QP_RETRY_CNT | IBV_QP_RNR_RETRY | IBV_QP_MAX_QP_RD_ATOMIC : 0);
}

verbs_extras::Stamp stamp_of(VirtualTime time) {
  const uint64_t ns = to_ns(own_time(time));
  return {to_ns(current.host->uptime) + ns, realtime_start_ns() + ns};
}

void Completions::add(const Entry& entry, bool is_solicited) {
  if (entries.size() == capacity) {
    fail_host((Text() << "an RDMA completion queue of " << capacity
                      << " entries overflowed. Make it larger, or poll it more often")
                  .view());
  }
  entries.push_back(arena(), entry);
  if (!channel || armed < (is_solicited ? Armed::kForSolicited : Armed::kForAny)) return;
  armed = Armed::kNot;
  ++events_sent;
  static_cast<EventChannel&>(*channel).add(user_handle, 0);
}

SharedQueue::SharedQueue(Domain& domain, const ib_uverbs_create_srq& request)
    : ObjectOf(domain.context), domain(&domain), receives{0, request.max_wr, std::max(request.max_sge, 1U)} {
  user_handle = request.user_handle;
  set_limit(0);
}

SharedQueue::~SharedQueue() { command<rdma::DestroyShared>(context.device).shared = number; }

void SharedQueue::set_limit(uint32_t new_limit) {
  auto& told = command<rdma::SetShared>(context.device);
  told.shared = number;
  told.limit = limit = new_limit;
  told.domain = domain->number;
}

long SharedQueue::post_receive(uint64_t id, Pieces pieces) {
  return list_receive(context.device, receives, 0, number, id, pieces);
}

Pair::Pair(Domain& domain, Completions& sent, Completions& received, SharedQueue* shared,
           const ib_uverbs_create_qp& request)
    : ObjectOf(domain.context),
      domain_(&domain),
      sent_(&sent),
      received_(&received),
      shared_(shared),
      type_(request.qp_type),
      epoch_(++objects().epochs) {
  user_handle = request.user_handle;
  if (!shared) receives_ = {0, request.max_recv_wr, std::max(request.max_recv_sge, 1U)};
  attributes_->max_send_wr = request.max_send_wr;
  attributes_->max_recv_wr = receives_.capacity;
  attributes_->max_send_sge = std::max(request.max_send_sge, 1U);
  attributes_->max_recv_sge = receives_.pieces_max;
  attributes_->max_inline_data = request.max_inline_data;
  attributes_->sq_sig_all = request.sq_sig_all != 0;
  attributes_->port_num = 1;
}

Pair::~Pair() {
  if (!is_going) revoke();
  arena().destroy(attributes_);
}

bool Pair::revoke() {
  const bool was_connected = is_connected();
  set_state(IBV_QPS_RESET);
  reset();
  command<rdma::DestroyPair>(context.device).pair = number;
  return was_connected;
}

void Pair::reset() {
  epoch_ = ++objects().epochs;
  sends_done_ = uncompleted_ = fenced_sends_ = carried_bytes_ = receives_.posted = 0;
  sends_.release(arena());
}

long Pair::check(const ib_uverbs_modify_qp& request) const {
  const auto has = [&](uint32_t bits) { return (request.attr_mask & bits) != 0; };
  const uint8_t from = attributes_->qp_state, to = has(IBV_QP_STATE) ? request.qp_state : from;
  const char* lacking = to == IBV_QPS_SQD        ? "RDMA: IBV_QPS_SQD"
                        : has(IBV_QP_ALT_PATH)   ? "RDMA: IBV_QP_ALT_PATH"
                        : has(IBV_QP_CAP)        ? "RDMA: IBV_QP_CAP"
                        : has(IBV_QP_RATE_LIMIT) ? "RDMA: IBV_QP_RATE_LIMIT"
                                                 : nullptr;
  if (lacking) {
    note_unsupported(lacking);
    return -EOPNOTSUPP;
  }
  const bool steps_on =
      to == from + 1 && to <= IBV_QPS_RTS && (attributes_needed_for(to, type_) & ~request.attr_mask) == 0;
  if (!steps_on && to != from && to != IBV_QPS_RESET && to != IBV_QPS_ERR) return -EINVAL;
  const bool connects = steps_on && to == IBV_QPS_RTR && !is_datagram_;
  if ((has(IBV_QP_AV | IBV_QP_PATH_MTU | IBV_QP_DEST_QPN | IBV_QP_RQ_PSN) && !connects) ||
      (has(IBV_QP_SQ_PSN) && !(steps_on && to == IBV_QPS_RTS)) ||
      (has(IBV_QP_PORT) && request.port_num != 1) || (has(IBV_QP_PKEY_INDEX) && request.pkey_index != 0) ||
      (has(IBV_QP_MAX_QP_RD_ATOMIC) && request.max_rd_atomic > rdma::kReadsMax) ||
      (has(IBV_QP_MAX_DEST_RD_ATOMIC) && request.max_dest_rd_atomic > rdma::kReadsMax))
    return -EINVAL;
  if (!connects) return 0;
  if (request.path_mtu < IBV_MTU_256 || request.path_mtu > active_mtu() || !request.dest.is_global ||
      request.dest.sgid_index >= kGids)
    return -EINVAL;
  return check_path(context.device, address_in_gid(request.dest.dgid), request.dest.static_rate);
}

long Pair::modify(const ib_uverbs_modify_qp& request) {
  if (const long error = check(request)) return error;
  ib_uverbs_query_qp_resp& kept = *attributes_;
  const auto has = [&](uint32_t bit) { return (request.attr_mask & bit) != 0; };
  const bool was_connected = is_connected();
  const uint32_t old_access = kept.qp_access_flags;
  if (has(IBV_QP_AV)) kept.dest = request.dest;
  if (has(IBV_QP_PATH_MTU)) kept.path_mtu = request.path_mtu;
  if (has(IBV_QP_QKEY)) kept.qkey = request.qkey;
  if (has(IBV_QP_ACCESS_FLAGS)) kept.qp_access_flags = request.qp_access_flags;
  if (has(IBV_QP_RQ_PSN)) kept.rq_psn = request.rq_psn & kNumberMax;
  if (has(IBV_QP_SQ_PSN)) kept.sq_psn = request.sq_psn & kNumberMax;
  if (has(IBV_QP_DEST_QPN)) kept.dest_qp_num = request.dest_qp_num & kNumberMax;
  if (has(IBV_QP_MIN_RNR_TIMER)) kept.min_rnr_timer = request.min_rnr_timer % 32;
  if (has(IBV_QP_TIMEOUT)) kept.timeout = request.timeout % 32;
  if (has(IBV_QP_RETRY_CNT)) kept.retry_cnt = request.retry_cnt % 8;
  if (has(IBV_QP_RNR_RETRY)) kept.rnr_retry = request.rnr_retry % 8;
  if (has(IBV_QP_MAX_QP_RD_ATOMIC)) kept.max_rd_atomic = request.max_rd_atomic;
  if (has(IBV_QP_MAX_DEST_RD_ATOMIC)) kept.max_dest_rd_atomic = request.max_dest_rd_atomic;
  if (has(IBV_QP_STATE)) set_state(request.qp_state);
  if (kept.qp_state == IBV_QPS_RESET) reset();
  tell_settings();
  context.has_connected |= is_connected();
  const bool revokes = was_connected && (!is_connected() || (old_access & ~kept.qp_access_flags) != 0);
  if (revokes && !context.is_vouched_for) await_nics();
  return 0;
}

void Pair::tell_settings() {
  const ib_uverbs_query_qp_resp& kept = *attributes_;
  auto& told = command<rdma::SetPair>(context.device);
  told.pair = number;
  told.settings = {
      .domain = domain_->number,
      .shared = shared_ ? shared_->number : 0,
      .epoch = epoch_,
      .queue_key = kept.qkey,
      .peer_address = address_in_gid(kept.dest.dgid),
      .peer_pair = kept.dest_qp_num,
      .receive_psn = kept.rq_psn,
      .send_psn = kept.sq_psn,
      .path_mtu = static_cast<uint16_t>(128 << (kept.path_mtu != 0 ? kept.path_mtu : active_mtu())),
      .source_port = source_port_for(kept.dest.flow_label),
      .state = static_cast<rdma::State>(kept.qp_state),
      .is_datagram = is_datagram_,
      .access = static_cast<uint8_t>(kept.qp_access_flags),
      .tos = tos_of(kept.dest.traffic_class, kept.dest.sl, context.priority),
      .timeout = kept.timeout,
      .retries = kept.retry_cnt,
      .not_ready_retries = kept.rnr_retry,
      .not_ready_timer = kept.min_rnr_timer,
      .reads_max = kept.max_rd_atomic,
      .is_unreliable = type_ == IBV_QPT_UC};
}

long Pair::post_receive(uint64_t id, Pieces pieces) {
  if (shared_ || attributes_->qp_state == IBV_QPS_RESET) return -EINVAL;
  return list_receive(context.device, receives_, number, 0, id, pieces);
}

// A bad key is left for the NIC to find.
bool Pair::may_carry(Pieces pieces, uint64_t bytes) const {
  const auto is_registered = [&](const rdma::Piece& piece) {
    const Registration* memory = Registration::covering(context.device, piece);
    return memory && memory->domain->number == domain_->number;
  };
  return bytes != 0 && fenced_sends_ == 0 && bytes <= PostSend::kCarriedBytesMax &&
         carried_bytes_ < PostSend::kCarriedBytesMax && std::ranges::all_of(pieces, is_registered);
}

void Pair::list_send(const ib_uverbs_send_wr& request, Pieces pieces, uint8_t flags, const Route* route) {
  auto& post = command<PostSend>(context.device, pieces.size_bytes());
  memcpy(rdma::after(post), pieces.data(), pieces.size_bytes());
  post.id = request.wr_id;
  post.pair = number;
  post.verb = static_cast<Verb>(request.opcode);
  post.flags = flags;
  if (post.verb == Verb::kWriteImmediate || post.verb == Verb::kSendImmediate)
    post.immediate = request.ex.imm_data;
  if (route) {
    constexpr uint32_t kOwnKeyBit = 1U << 31;
    post.remote_key = request.wr.ud.remote_qkey & kOwnKeyBit ? attributes_->qkey : request.wr.ud.remote_qkey;
    post.peer_address = route->address;
    post.peer_pair = request.wr.ud.remote_qpn & kNumberMax;
    post.source_port = route->source_port;
    post.tos = route->tos;
  } else if (post.verb > Verb::kRead) {
    post.remote_address = request.wr.atomic.remote_addr;
    post.remote_key = request.wr.atomic.rkey;
    post.compare_or_add = request.wr.atomic.compare_add;
    post.swap = request.wr.atomic.swap;
  } else if (post.verb != Verb::kSend && post.verb != Verb::kSendImmediate) {
    post.remote_address = request.wr.rdma.remote_addr;
    post.remote_key = request.wr.rdma.rkey;
  }
}

long Pair::check_send(const ib_uverbs_send_wr& request, Pieces pieces, uint32_t before) const {
  if (request.opcode > IBV_WR_ATOMIC_FETCH_AND_ADD) {
    note_unsupported("RDMA: invalidating, binding or segmenting, as ibv_wr_opcode", request.opcode);
    return -EINVAL;
  }
  const auto verb = static_cast<Verb>(request.opcode);
  const bool sends_bytes = verb < Verb::kRead;
  const bool is_inline = sends_bytes && (request.send_flags & IBV_SEND_INLINE);
  const uint64_t bytes = bytes_in(pieces);
  if (attributes_->qp_state < IBV_QPS_RTS || (!is_inline && pieces.size() > attributes_->max_send_sge) ||
      bytes > (is_inline ? attributes_->max_inline_data : rdma::kMessageBytesMax) ||
      (type_ == IBV_QPT_UC && !sends_bytes) ||
      (verb > Verb::kRead && (pieces.size() != 1 || bytes != sizeof(uint64_t))) ||
      (is_datagram_ && (!context.find<Route>(request.wr.ud.ah) || !sends_bytes || verb < Verb::kSend ||
                        bytes > 128U << active_mtu())))
    return -EINVAL;
  return uncompleted_ + sends_.size() + before < attributes_->max_send_wr ? 0 : -ENOMEM;
}

long Pair::post_send(const ib_uverbs_send_wr& request, Pieces pieces) {
  if (const long error = check_send(request, pieces, 0)) return error;
  const bool sends_bytes = request.opcode < IBV_WR_RDMA_READ;
  const bool is_inline = sends_bytes && (request.send_flags & IBV_SEND_INLINE);
  const uint64_t bytes = bytes_in(pieces);
  uint8_t copy[kInlineBytesMax];
  for (size_t at = 0; const rdma::Piece& piece : is_inline ? pieces : Pieces()) {
    if (!copy_from_guest(copy + at, GuestPtr<const void>(piece.address), piece.bytes)) return -EFAULT;
    at += piece.bytes;
  }
  if (request.send_flags & IBV_SEND_FENCE) fenced_sends_ = sends_.size() + 1;
  const bool is_carried = is_inline || (sends_bytes && may_carry(pieces, bytes));
  const uint8_t flags =
      (request.send_flags & (PostSend::kFence | PostSend::kSignaled | PostSend::kSolicited)) |
      (attributes_->sq_sig_all ? PostSend::kSignaled : 0) | (is_inline ? PostSend::kInline : 0) |
      (is_carried ? PostSend::kIsCarried : 0) |
      (request.send_flags & kTellDeparture ? PostSend::kTellsDeparture : 0);
  list_send(request, pieces, flags, is_datagram_ ? context.find<Route>(request.wr.ud.ah) : nullptr);
  sends_.push_back(arena(), is_carried ? bytes : 0);
  carried_bytes_ += sends_.back();
  const rdma::Record carried{.time = now(), .kind = rdma::Kind::kCarried, .nic = context.device};
  if (is_inline) {
    send_data(carried, copy, bytes);
  } else if (is_carried) {
    for (const rdma::Piece& piece : pieces) RegisteredMemory::send(piece, carried);
  }
  return 0;
}

void Pair::end_sends(uint32_t sends_done) {
  for (; sends_done_ != sends_done && !sends_.empty(); ++sends_done_, ++uncompleted_) {
    carried_bytes_ -= sends_.pop_front();
    fenced_sends_ -= fenced_sends_ != 0;
  }
}

void Pair::note_ended(const rdma::SendsEnded& ended) {
  Pair* pair = objects().find<Pair>(ended.nic, ended.pair);
  if (pair && pair->epoch_ == ended.epoch) pair->end_sends(ended.sends_done);
}

void Pair::complete(const rdma::Completion& completion) {
  if (auto* queue =
          completion.shared ? objects().find<SharedQueue>(completion.nic, completion.shared) : nullptr)
    queue->receives.posted -= queue->receives.posted != 0;  // even if its pair has gone
  Pair* pair = objects().find<Pair>(completion.nic, completion.pair);
  if (!pair || pair->epoch_ != completion.epoch) return;
  const bool has_failed = completion.status != rdma::Status::kSuccess;
  if (has_failed) pair->set_state(IBV_QPS_ERR);
  if (completion.is_receive) {
    pair->receives_.posted -= pair->receives_.posted != 0;
  } else if (!completion.is_departure) {
    pair->end_sends(completion.sends_done);
    pair->uncompleted_ = 0;
  }
  (completion.is_receive ? pair->received_ : pair->sent_)
      ->add({entry_for(completion, pair->is_datagram_), completion.time - link::port().config.pcie_delay},
            completion.is_solicited || has_failed);
}

void Pair::notice(const rdma::Notice& notice) {
  const auto type = static_cast<uint32_t>(notice.alarm);
  if (notice.alarm == rdma::Alarm::kBarrierPassed) {
    ++objects().barriers_passed;
    objects().at_barrier.notify();
    return;
  }
  if (notice.alarm == rdma::Alarm::kSharedLimit) {
    auto* queue = objects().find<SharedQueue>(notice.nic, notice.number);
    if (!queue) return;
    queue->limit = 0;
    return queue->raise_alarm(type);
  }
  Pair* pair = objects().find<Pair>(notice.nic, notice.number);
  if (!pair || pair->epoch_ != notice.epoch) return;
  if (notice.alarm != rdma::Alarm::kEstablished) pair->set_state(IBV_QPS_ERR);
  pair->raise_alarm(type);
}

void Pair::take_numbers(const rdma::PacketNumbers& numbers) {
  Pair* pair = objects().find<Pair>(numbers.nic, numbers.pair);
  if (!pair || pair->epoch_ != numbers.epoch) return;
  pair->attributes_->rq_psn = numbers.receive_psn & kNumberMax;
  pair->attributes_->sq_psn = numbers.send_psn & kNumberMax;
}

}  // namespace slowlight::runtime::verbs
