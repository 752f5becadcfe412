// ibv_create_cq_ex, and its polls.
#include <cstdlib>

#include "provider/provider.hpp"

namespace slowlight::provider {
namespace {

struct Completions {
  ibv_cq_ex queue;
  pthread_mutex_t polling;  // held from a first completion until the poll's end
  struct {
    uint64_t count;
    ib_uverbs_wc entry;
    Stamp stamp;
  } answer;
};

Completions& own(ibv_cq_ex* queue) { return *reinterpret_cast<Completions*>(queue); }
const ib_uverbs_wc& entry(ibv_cq_ex* queue) { return own(queue).answer.entry; }

int take(ibv_cq_ex* queue, uint32_t flags) {
  auto& answer = own(queue).answer;
  const ib_uverbs_poll_cq command{address_of(&answer), queue->handle, flags};
  if (const int error = tell(queue->context, IB_USER_VERBS_CMD_POLL_CQ, command, sizeof answer)) return error;
  if (answer.count == 0) return ENOENT;
  queue->wr_id = answer.entry.wr_id;
  queue->status = static_cast<ibv_wc_status>(answer.entry.status);
  return 0;
}

void end_poll(ibv_cq_ex* queue) { pthread_mutex_unlock(&own(queue).polling); }

int start_poll(ibv_cq_ex* queue, ibv_poll_cq_attr* wanted) {
  if (wanted && wanted->comp_mask != 0) return EINVAL;
  pthread_mutex_lock(&own(queue).polling);
  const int error = take(queue, kPollOne);
  if (error != 0) end_poll(queue);
  return error;
}

// After one that has found nothing, a program that goes on is waiting, and pays for whole polls.
int next_poll(ibv_cq_ex* queue) {
  return take(queue, own(queue).answer.count == 0 ? kPollOne : kPollOne | kGoesOn);
}

void set_calls(ibv_cq_ex& queue) {
  queue.start_poll = start_poll;
  queue.next_poll = next_poll;
  queue.end_poll = end_poll;
  queue.read_opcode = [](ibv_cq_ex* it) { return static_cast<ibv_wc_opcode>(entry(it).opcode); };
  queue.read_vendor_err = [](ibv_cq_ex* it) { return entry(it).vendor_err; };
  queue.read_byte_len = [](ibv_cq_ex* it) { return entry(it).byte_len; };
  queue.read_imm_data = [](ibv_cq_ex* it) { return entry(it).ex.imm_data; };
  queue.read_qp_num = [](ibv_cq_ex* it) { return entry(it).qp_num; };
  queue.read_src_qp = [](ibv_cq_ex* it) { return entry(it).src_qp; };
  queue.read_wc_flags = [](ibv_cq_ex* it) { return entry(it).wc_flags; };
  queue.read_slid = [](ibv_cq_ex* it) -> uint32_t { return entry(it).slid; };
  queue.read_sl = [](ibv_cq_ex* it) { return entry(it).sl; };
  queue.read_dlid_path_bits = [](ibv_cq_ex* it) { return entry(it).dlid_path_bits; };
  queue.read_completion_ts = [](ibv_cq_ex* it) { return own(it).answer.stamp.device_ns; };
  queue.read_completion_wallclock_ns = [](ibv_cq_ex* it) { return own(it).answer.stamp.realtime_ns; };
}

const char* what_lacks(const ibv_cq_init_attr_ex& wanted) {
  constexpr uint64_t kFields = uint64_t{IBV_WC_STANDARD_FLAGS} | IBV_WC_EX_WITH_COMPLETION_TIMESTAMP |
                               IBV_WC_EX_WITH_COMPLETION_TIMESTAMP_WALLCLOCK;
  if (wanted.wc_flags & ~kFields) return "a completion's VLAN, flow tag or matched tag";
  if (wanted.comp_mask & ~IBV_CQ_INIT_ATTR_MASK_FLAGS) return "a completion queue's parent domain";
  const bool has_flags = wanted.comp_mask != 0 && (wanted.flags & ~IBV_CREATE_CQ_ATTR_SINGLE_THREADED);
  return has_flags ? "IBV_CREATE_CQ_ATTR_IGNORE_OVERRUN" : nullptr;
}

}  // namespace

// The library fills in the rest of the plain queue.
ibv_cq_ex* create_completions(ibv_context* context, ibv_cq_init_attr_ex* wanted) {
  if (const char* lacking = what_lacks(*wanted)) return refuse(context, lacking), nullptr;
  auto* made = static_cast<Completions*>(calloc(1, sizeof(Completions)));
  if (!made) return nullptr;
  ib_uverbs_create_cq_resp answer{};
  const ib_uverbs_create_cq command{address_of(&answer), address_of(made), wanted->cqe, wanted->comp_vector,
                                    wanted->channel ? wanted->channel->fd : -1};
  if (tell(context, IB_USER_VERBS_CMD_CREATE_CQ, command, sizeof answer) != 0) return free(made), nullptr;
  made->queue.context = context;
  made->queue.handle = answer.cq_handle;
  made->queue.cqe = static_cast<int>(answer.cqe);
  set_calls(made->queue);
  return &made->queue;
}

}  // namespace slowlight::provider
