// ibv_create_qp_ex, ibv_post_send and the ibv_wr_* calls. These build a list of plain requests, which their
// end posts.
#include <algorithm>
#include <cstdlib>
#include <span>

#include "provider/provider.hpp"

namespace slowlight::provider {
namespace {

constexpr uint32_t kRequestsMax = 32768, kPiecesMax = 32, kInlineBytesMax = 1024;  // as the device has them

// Followed by room for each of a full queue's requests: itself, its pieces and its inline bytes.
struct Pair {
  ibv_send_wr& request(size_t index) {
    return *reinterpret_cast<ibv_send_wr*>(reinterpret_cast<char*>(this + 1) + index * stride);
  }

  ibv_qp_ex calls;
  // ibv_qp_to_qp_ex looks for a bit just behind `calls`, which are more in later versions of the library.
  uint64_t marks[16];
  pthread_mutex_t building;  // held from ibv_wr_start to the end
  ibv_qp_cap limits;
  size_t stride;
  uint32_t count;  // of the requests so far
  int error;
};

Pair& own(ibv_qp_ex* calls) { return *reinterpret_cast<Pair*>(calls); }

// After an error, what is written goes to the spare request at the end.
ibv_send_wr& latest(ibv_qp_ex* calls) {
  Pair& pair = own(calls);
  if (pair.count == 0 && pair.error == 0) pair.error = EINVAL;
  return pair.request(pair.error == 0 ? pair.count - 1 : pair.limits.max_send_wr);
}

ibv_sge* pieces_of(ibv_send_wr& request) { return reinterpret_cast<ibv_sge*>(&request + 1); }

ibv_send_wr& add(ibv_qp_ex* calls, ibv_wr_opcode opcode) {
  Pair& pair = own(calls);
  if (pair.error == 0 && pair.count++ == pair.limits.max_send_wr) pair.error = ENOMEM;
  ibv_send_wr& request = latest(calls);
  request = {.wr_id = calls->wr_id,
             .sg_list = pieces_of(request),
             .opcode = opcode,
             .send_flags = calls->wr_flags & ~IBV_SEND_INLINE};
  return request;
}

ibv_send_wr& add_remote(ibv_qp_ex* calls, ibv_wr_opcode opcode, uint32_t key, uint64_t address) {
  ibv_send_wr& request = add(calls, opcode);
  request.wr.rdma = {address, key};
  return request;
}

void set_pieces(ibv_qp_ex* calls, size_t count, const ibv_sge* pieces) {
  if (count > own(calls).limits.max_send_sge) return void(own(calls).error = EINVAL);
  ibv_send_wr& request = latest(calls);
  std::copy_n(pieces, count, pieces_of(request));
  request.num_sge = static_cast<int>(count);
}

// The program may use its buffers again at once.
void set_inline(ibv_qp_ex* calls, size_t count, const ibv_data_buf* buffers) {
  Pair& pair = own(calls);
  ibv_send_wr& request = latest(calls);
  auto* copy = reinterpret_cast<char*>(pieces_of(request) + pair.limits.max_send_sge);
  uint32_t bytes = 0;
  for (const ibv_data_buf& buffer : std::span(buffers, count)) {
    if (buffer.length > pair.limits.max_inline_data - bytes) return void(pair.error = EINVAL);
    memcpy(copy + bytes, buffer.addr, buffer.length);
    bytes += buffer.length;
  }
  const ibv_sge whole{address_of(copy), bytes, 0};
  set_pieces(calls, 1, &whole);
  request.send_flags |= IBV_SEND_INLINE;
}

void start(ibv_qp_ex* calls) {
  pthread_mutex_lock(&own(calls).building);
  own(calls).count = own(calls).error = 0;
}

void finish(ibv_qp_ex* calls) { pthread_mutex_unlock(&own(calls).building); }

int post(Pair& pair) {
  if (pair.error != 0 || pair.count == 0) return pair.error;
  for (uint32_t i = 0; i < pair.count; ++i) {
    if (pair.calls.qp_base.qp_type == IBV_QPT_UD && !pair.request(i).wr.ud.ah) return EINVAL;
    if (i != 0) pair.request(i - 1).next = &pair.request(i);
  }
  const ibv_qp& base = pair.calls.qp_base;
  return tell(base.context, kPostList, PostList{address_of(&pair.request(0)), 0, base.handle});
}

void set_calls(ibv_qp_ex& calls) {
  calls.wr_start = start;
  calls.wr_abort = finish;
  calls.wr_complete = [](ibv_qp_ex* it) {
    const int error = post(own(it));
    finish(it);
    return error;
  };
  calls.wr_send = [](ibv_qp_ex* it) { add(it, IBV_WR_SEND); };
  calls.wr_send_imm = [](ibv_qp_ex* it, __be32 word) { add(it, IBV_WR_SEND_WITH_IMM).imm_data = word; };
  calls.wr_rdma_read = [](ibv_qp_ex* it, uint32_t key, uint64_t at) {
    add_remote(it, IBV_WR_RDMA_READ, key, at);
  };
  calls.wr_rdma_write = [](ibv_qp_ex* it, uint32_t key, uint64_t at) {
    add_remote(it, IBV_WR_RDMA_WRITE, key, at);
  };
  calls.wr_rdma_write_imm = [](ibv_qp_ex* it, uint32_t key, uint64_t at, __be32 word) {
    add_remote(it, IBV_WR_RDMA_WRITE_WITH_IMM, key, at).imm_data = word;
  };
  calls.wr_atomic_cmp_swp = [](ibv_qp_ex* it, uint32_t key, uint64_t at, uint64_t compare, uint64_t swap) {
    add(it, IBV_WR_ATOMIC_CMP_AND_SWP).wr.atomic = {at, compare, swap, key};
  };
  calls.wr_atomic_fetch_add = [](ibv_qp_ex* it, uint32_t key, uint64_t at, uint64_t added) {
    add(it, IBV_WR_ATOMIC_FETCH_AND_ADD).wr.atomic = {at, added, 0, key};
  };
  calls.wr_set_ud_addr = [](ibv_qp_ex* it, ibv_ah* route, uint32_t pair, uint32_t key) {
    latest(it).wr.ud = {route, pair, key};
  };
  calls.wr_set_sge_list = set_pieces;
  calls.wr_set_sge = [](ibv_qp_ex* it, uint32_t key, uint64_t at, uint32_t bytes) {
    const ibv_sge piece{at, bytes, key};
    set_pieces(it, 1, &piece);
  };
  calls.wr_set_inline_data_list = set_inline;
  calls.wr_set_inline_data = [](ibv_qp_ex* it, void* at, size_t bytes) {
    const ibv_data_buf buffer{at, bytes};
    set_inline(it, 1, &buffer);
  };
}

const char* what_lacks(const ibv_qp_init_attr_ex& wanted) {
  constexpr uint64_t kWork = IBV_QP_EX_WITH_RDMA_WRITE | IBV_QP_EX_WITH_RDMA_WRITE_WITH_IMM |
                             IBV_QP_EX_WITH_SEND | IBV_QP_EX_WITH_SEND_WITH_IMM | IBV_QP_EX_WITH_RDMA_READ |
                             IBV_QP_EX_WITH_ATOMIC_CMP_AND_SWP | IBV_QP_EX_WITH_ATOMIC_FETCH_AND_ADD;
  constexpr uint32_t kKnown =
      IBV_QP_INIT_ATTR_PD | IBV_QP_INIT_ATTR_CREATE_FLAGS | IBV_QP_INIT_ATTR_SEND_OPS_FLAGS;
  if (wanted.comp_mask & ~kKnown) return "a queue pair with XRC, segmentation or RSS";
  if ((wanted.comp_mask & IBV_QP_INIT_ATTR_CREATE_FLAGS) && wanted.create_flags != 0)
    return "a queue pair's create_flags";
  const bool has_other_work =
      (wanted.comp_mask & IBV_QP_INIT_ATTR_SEND_OPS_FLAGS) && (wanted.send_ops_flags & ~kWork);
  return has_other_work ? "invalidating, binding, segmenting or atomic writes" : nullptr;
}

int tell_device(ibv_context* context, const ibv_qp_init_attr_ex& wanted, Pair& pair) {
  ib_uverbs_create_qp_resp answer{};
  const ibv_qp_cap& asked = wanted.cap;
  const ib_uverbs_create_qp command{address_of(&answer),
                                    address_of(&pair),
                                    wanted.pd->handle,
                                    wanted.send_cq ? wanted.send_cq->handle : 0,
                                    wanted.recv_cq ? wanted.recv_cq->handle : 0,
                                    wanted.srq ? wanted.srq->handle : 0,
                                    asked.max_send_wr,
                                    asked.max_recv_wr,
                                    asked.max_send_sge,
                                    asked.max_recv_sge,
                                    asked.max_inline_data,
                                    wanted.sq_sig_all != 0,
                                    static_cast<uint8_t>(wanted.qp_type),
                                    wanted.srq != nullptr};
  if (const int error = tell(context, IB_USER_VERBS_CMD_CREATE_QP, command, sizeof answer)) return error;
  pair.limits = {answer.max_send_wr, answer.max_recv_wr, answer.max_send_sge, answer.max_recv_sge,
                 answer.max_inline_data};
  pair.calls.qp_base = {context,    wanted.qp_context, wanted.pd,  wanted.send_cq, wanted.recv_cq,
                        wanted.srq, answer.qp_handle,  answer.qpn, IBV_QPS_RESET,  wanted.qp_type};
  return 0;
}

}  // namespace

int post_list(ibv_qp* pair, ibv_send_wr* first, ibv_send_wr** refused) {
  ibv_send_wr* untaken = first;
  const int error =
      tell(pair->context, kPostList, PostList{address_of(first), address_of(&untaken), pair->handle});
  if (error != 0) *refused = untaken;
  return error;
}

ibv_qp* create_pair(ibv_context* context, ibv_qp_init_attr_ex* wanted) {
  constexpr uint64_t kIsExtended = 2;
  if (const char* lacking = what_lacks(*wanted)) return refuse(context, lacking), nullptr;
  const ibv_qp_cap& asked = wanted->cap;
  if (!(wanted->comp_mask & IBV_QP_INIT_ATTR_PD) || asked.max_send_wr > kRequestsMax ||
      asked.max_send_sge > kPiecesMax || asked.max_inline_data > kInlineBytesMax)
    return errno = EINVAL, nullptr;
  const bool builds = wanted->comp_mask & IBV_QP_INIT_ATTR_SEND_OPS_FLAGS;
  const size_t stride = sizeof(ibv_send_wr) + std::max(asked.max_send_sge, 1U) * sizeof(ibv_sge) +
                        (asked.max_inline_data + 7) / 8 * 8;
  auto* pair = static_cast<Pair*>(calloc(1, sizeof(Pair) + (builds ? (asked.max_send_wr + 1) * stride : 0)));
  if (!pair) return nullptr;
  if (tell_device(context, *wanted, *pair) != 0) return free(pair), nullptr;
  wanted->cap = pair->limits;
  pair->stride = stride;
  if (builds) {
    set_calls(pair->calls);
    std::ranges::fill(pair->marks, kIsExtended);
  }
  return &pair->calls.qp_base;
}

}  // namespace slowlight::provider
