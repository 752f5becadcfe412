#include "base/prefetch.hpp"
#include "runtime/fd/descriptors.hpp"
#include "runtime/player_marks.hpp"
#include "runtime/text.hpp"
#include "runtime/verbs/device_file.hpp"
#include "runtime/verbs/registered_memory.hpp"

namespace slowlight::runtime::verbs {
namespace {

long refuse_verb(std::string_view what) {
  note_unsupported((Text() << "RDMA: " << what).view());
  return -EOPNOTSUPP;
}

// Makes an object, and gives the program describe(object).
template <class T>
long make(Context& context, uint64_t response, const auto& describe, auto&&... arguments) {
  if (objects().count == kObjectsMax) return -ENOMEM;
  if (objects().find<T>(context.device, context.next_number)) {
    context.next_number = 0;
    return -EEXIST;
  }
  T* object = new T(arguments...);
  const long error = respond(response, describe(*object));
  if (error != 0) delete object;
  return error;
}

uint32_t handle_of(const Object& object) { return object.number; }

long get_context(Context& context, const ib_uverbs_get_context& command) {
  if (context.alarms) return -EINVAL;
  FileRef alarms(new EventChannel(sizeof(ib_uverbs_async_event_desc)));
  const long fd = descriptors().install(alarms.get(), true);
  if (fd < 0) return fd;
  context.alarms = std::move(alarms);
  return respond(command.response, ib_uverbs_get_context_resp{static_cast<uint32_t>(fd), 1});
}

// Our two additions. The next object that is made in this context gets this number or key.
constexpr uint32_t kChooseNumber = 0x534c;

long choose_number(Context& context, const uint32_t& number) {
  if (number <= rdma::kManagerPair || number > kNumberMax) return -EINVAL;
  context.next_number = number;
  prefetch_line(objects().table.bucket(Object::hash_of(context.device, ObjectKind::kPair, number)));
  return 0;
}

// The program takes away only what is idle, and so need not wait for the NIC.
constexpr uint32_t kVouch = 0x534d;

long vouch(Context& context, const uint32_t& does) {
  context.is_vouched_for = does != 0;
  return 0;
}

long name_refusal(Context&, const verbs_extras::Refused& refused) {
  refuse_verb({refused.what, std::ranges::find(refused.what, 0)});
  return 0;
}

long read_clock(Context&, const uint64_t& response) { return respond(response, stamp_of(now())); }

long query_device(Context& context, const ib_uverbs_query_device& command) {
  constexpr uint32_t kEach = kObjectsMax / 8, kReads = 16;
  return respond(
      command.response,
      ib_uverbs_query_device_resp{.node_guid = guid_of_device(context.device),
                                  .sys_image_guid = guid_of_device(context.device),
                                  .max_mr_size = ~0ULL,
                                  .page_size_cap = -kPageBytes,
                                  .max_qp = kEach,
                                  .max_qp_wr = kRequestsMax,
                                  .device_cap_flags = IBV_DEVICE_RC_RNR_NAK_GEN | IBV_DEVICE_SYS_IMAGE_GUID,
                                  .max_sge = rdma::kPiecesMax,
                                  .max_sge_rd = rdma::kPiecesMax,
                                  .max_cq = kEach,
                                  .max_cqe = kCompletionsMax,
                                  .max_mr = kEach,
                                  .max_pd = kEach,
                                  .max_qp_rd_atom = kReads,
                                  .max_res_rd_atom = kEach * kReads,
                                  .max_qp_init_rd_atom = kReads,
                                  .atomic_cap = IBV_ATOMIC_HCA,
                                  .max_ah = kEach,
                                  .max_srq = kEach,
                                  .max_srq_wr = kRequestsMax,
                                  .max_srq_sge = rdma::kPiecesMax,
                                  .max_pkeys = 1,
                                  .phys_port_cnt = 1});
}

// InfiniBand's codes for the lanes, and their speed, that come closest to the link's rate.
std::pair<uint8_t, uint8_t> width_and_speed(uint32_t device) {
  constexpr std::pair<uint8_t, int64_t> kLanes[] = {{2, 4}, {1, 1}, {16, 2}, {4, 8}, {8, 12}};
  constexpr std::pair<uint8_t, int64_t> kMegabits[] = {
      {1, 2'500}, {2, 5'000}, {4, 10'000}, {16, 14'000}, {32, 25'000}, {64, 50'000}, {128, 100'000}};
  const auto rate = static_cast<int64_t>(link::port().config.link_rates[device].bits_per_second / 1'000'000);
  std::pair<uint8_t, uint8_t> best;
  int64_t least_error = INT64_MAX;
  for (const auto& [width, lanes] : kLanes) {
    for (const auto& [speed, megabits] : kMegabits) {
      const int64_t error = std::abs(lanes * megabits - rate);
      if (error < least_error) best = {width, speed};
      least_error = std::min(least_error, error);
    }
  }
  return best;
}

long query_port(Context& context, const ib_uverbs_query_port& command) {
  constexpr uint8_t kLinkUp = 5;
  if (command.port_num != 1) return -EINVAL;
  const auto [width, speed] = width_and_speed(context.device);
  return respond(command.response,
                 ib_uverbs_query_port_resp{.port_cap_flags = IBV_PORT_CM_SUP | IBV_PORT_IP_BASED_GIDS,
                                           .max_msg_sz = rdma::kMessageBytesMax,
                                           .gid_tbl_len = kGids,
                                           .pkey_tbl_len = 1,
                                           .state = IBV_PORT_ACTIVE,
                                           .max_mtu = IBV_MTU_4096,
                                           .active_mtu = active_mtu(),
                                           .max_vl_num = 1,
                                           .active_width = width,
                                           .active_speed = speed,
                                           .phys_state = kLinkUp,
                                           .link_layer = IBV_LINK_LAYER_ETHERNET,
                                           .flags = IBV_QPF_GRH_REQUIRED});
}

long make_domain(Context& context, const ib_uverbs_alloc_pd& command) {
  return make<Domain>(context, command.response, handle_of, context);
}

long register_memory(Context& context, const ib_uverbs_reg_mr& command) {
  auto* domain = context.find<Domain>(command.pd_handle);
  if (const long error = domain ? Registration::check(command) : -EINVAL) return error;
  const auto describe = [](const Object& made) {
    return ib_uverbs_reg_mr_resp{made.number, made.number, made.number};
  };
  return make<Registration>(context, command.response, describe, *domain, command);
}

long make_route(Context& context, const ib_uverbs_create_ah& command) {
  auto* domain = context.find<Domain>(command.pd_handle);
  const ib_uverbs_ah_attr& to = command.attr;
  if (!domain || !to.is_global || to.port_num != 1 || to.grh.sgid_index >= kGids) return -EINVAL;
  if (const long error = check_path(context.device, address_in_gid(to.grh.dgid), to.static_rate))
    return error;
  return make<Route>(context, command.response, handle_of, *domain, to);
}

long make_channel(Context&, const ib_uverbs_create_comp_channel& command) {
  const long fd = descriptors().install(new EventChannel(sizeof(ib_uverbs_comp_event_desc)), true);
  return fd < 0 ? fd : respond(command.response, static_cast<uint32_t>(fd));
}

// Real NICs round it up like this, and programs come to rely on the room.
uint32_t capacity_for(uint32_t entries) { return std::bit_ceil(entries + 1) - 1; }

long make_completions(Context& context, const ib_uverbs_create_cq& command) {
  FileRef channel = file_at(command.comp_channel);
  if (command.comp_channel >= 0 && (!channel || channel->kind != FileKind::kVerbsEvents)) return -EBADF;
  if (command.cqe == 0 || command.cqe > kCompletionsMax || command.comp_vector != 0) return -EINVAL;
  const auto fill_in = [&](Completions& queue) {
    queue.user_handle = command.user_handle;
    queue.capacity = capacity_for(command.cqe);
    queue.channel = std::move(channel);
    return ib_uverbs_create_cq_resp{queue.number, queue.capacity};
  };
  return make<Completions>(context, command.response, fill_in, context);
}

long resize_completions(Context& context, const ib_uverbs_resize_cq& command) {
  auto* queue = context.find<Completions>(command.cq_handle);
  if (!queue || command.cqe < std::max(queue->entries.size(), 1U) || command.cqe > kCompletionsMax)
    return -EINVAL;
  queue->capacity = capacity_for(command.cqe);
  return respond(command.response, ib_uverbs_resize_cq_resp{queue->capacity});
}

long arm_completions(Context& context, const ib_uverbs_req_notify_cq& command) {
  using Armed = Completions::Armed;
  auto* queue = context.find<Completions>(command.cq_handle);
  if (!queue) return -EINVAL;
  queue->armed = std::max(queue->armed, command.solicited_only ? Armed::kForSolicited : Armed::kForAny);
  return 0;
}

long make_shared_queue(Context& context, const ib_uverbs_create_srq& command) {
  auto* domain = context.find<Domain>(command.pd_handle);
  if (!domain || command.max_wr > kRequestsMax || command.max_sge > rdma::kPiecesMax) return -EINVAL;
  const auto describe = [](const SharedQueue& queue) {
    return ib_uverbs_create_srq_resp{queue.number, queue.receives.capacity, queue.receives.pieces_max};
  };
  return make<SharedQueue>(context, command.response, describe, *domain, command);
}

long modify_shared_queue(Context& context, const ib_uverbs_modify_srq& command) {
  if (command.attr_mask & IBV_SRQ_MAX_WR) return refuse_verb("IBV_SRQ_MAX_WR");
  auto* queue = context.find<SharedQueue>(command.srq_handle);
  const bool has_limit = command.attr_mask & IBV_SRQ_LIMIT;
  if (!queue || (has_limit && command.srq_limit > queue->receives.capacity)) return -EINVAL;
  if (has_limit) queue->set_limit(command.srq_limit);
  return 0;
}

long query_shared_queue(Context& context, const ib_uverbs_query_srq& command) {
  const auto* queue = context.find<SharedQueue>(command.srq_handle);
  if (!queue) return -EINVAL;
  return respond(command.response, ib_uverbs_query_srq_resp{queue->receives.capacity,
                                                            queue->receives.pieces_max, queue->limit});
}

long make_queue_pair(Context& context, const ib_uverbs_create_qp& command) {
  if (command.qp_type != IBV_QPT_RC && command.qp_type != IBV_QPT_UC && command.qp_type != IBV_QPT_UD)
    return refuse_verb(command.qp_type == IBV_QPT_RAW_PACKET ? "IBV_QPT_RAW_PACKET"
                                                             : "XRC, or a driver's own queue pairs");
  if (command.qp_type != IBV_QPT_RC) mark_datagram_user(0);
  auto* domain = context.find<Domain>(command.pd_handle);
  auto* sent = context.find<Completions>(command.send_cq_handle);
  auto* received = context.find<Completions>(command.recv_cq_handle);
  auto* shared = command.is_srq ? context.find<SharedQueue>(command.srq_handle) : nullptr;
  const bool may_receive =
      command.is_srq ? shared != nullptr
                     : command.max_recv_wr <= kRequestsMax && command.max_recv_sge <= rdma::kPiecesMax;
  if (!domain || !sent || !received || !may_receive || command.max_send_wr > kRequestsMax ||
      command.max_send_sge > rdma::kPiecesMax || command.max_inline_data > kInlineBytesMax)
    return -EINVAL;
  const auto describe = [](const Pair& pair) {
    const ib_uverbs_query_qp_resp& has = pair.attributes();
    return ib_uverbs_create_qp_resp{pair.number,      pair.number,      has.max_send_wr,    has.max_recv_wr,
                                    has.max_send_sge, has.max_recv_sge, has.max_inline_data};
  };
  return make<Pair>(context, command.response, describe, *domain, *sent, *received, shared, command);
}

long modify_pair(Context& context, const ib_uverbs_modify_qp& command) {
  Pair* pair = context.find<Pair>(command.qp_handle);
  return pair ? pair->modify(command) : -EINVAL;
}

// Only the NIC knows the packet numbers. Another thread may destroy the pair while they are on their way.
long query_pair(Context& context, const ib_uverbs_query_qp& command) {
  if (command.attr_mask & (IBV_QP_RQ_PSN | IBV_QP_SQ_PSN) && context.find<Pair>(command.qp_handle)) {
    verbs::command<rdma::QueryPair>(context.device).pair = command.qp_handle;
    await_nics();
  }
  const Pair* pair = context.find<Pair>(command.qp_handle);
  return pair ? respond(command.response, pair->attributes()) : -EINVAL;
}

long check_unused(const Object* object) { return !object ? -EINVAL : object->users != 0 ? -EBUSY : 0; }

void withdraw(Object& object) {
  object.is_going = true;
  if (object.revoke() && !object.context.is_vouched_for) await_nics();
}

template <class T>
long destroy(Context& context, const uint32_t& handle) {
  T* object = context.find<T>(handle);
  if (const long error = check_unused(object)) return error;
  withdraw(*object);
  delete object;
  return 0;
}

// The three commands have one layout. The library waits until the program has acknowledged as many events as
// the response says that it has read.
template <class T>
long destroy_queue(Context& context, const ib_uverbs_destroy_qp& command) {
  T* queue = context.find<T>(command.qp_handle);
  if (const long error = check_unused(queue)) return error;
  withdraw(*queue);
  ib_uverbs_destroy_cq_resp read{.async_events_reported = queue->settle_alarms()};
  if constexpr (std::is_same_v<T, Completions>) {
    if (auto* channel = static_cast<EventChannel*>(queue->channel.get()))
      read.comp_events_reported = queue->events_sent - channel->withdraw(queue->user_handle);
  }
  delete queue;
  return std::is_same_v<T, Completions> ? respond(command.response, read)
                                        : respond(command.response, read.async_events_reported);
}

// Libraries try the extended commands first, and do without.
long refuse_command(uint32_t number) {
  switch (number) {
    case IB_USER_VERBS_CMD_FLAG_EXTENDED | IB_USER_VERBS_EX_CMD_QUERY_DEVICE:
      return -EOPNOTSUPP;
    case IB_USER_VERBS_CMD_FLAG_EXTENDED | IB_USER_VERBS_EX_CMD_CREATE_FLOW:
      return refuse_verb("ibv_create_flow");
    case IB_USER_VERBS_CMD_ATTACH_MCAST:
    case IB_USER_VERBS_CMD_DETACH_MCAST:
      return refuse_verb("multicast");
    default:
      return refuse_verb((Text() << "uverbs command ").hex(number).view());
  }
}

template <class Command>
long run_with(long (*handler)(Context&, const Command&), Context& context, GuestVector body) {
  Command command;
  return read_command(command, body) ?: handler(context, command);
}

template <auto kHandler>
long run(Context& context, GuestVector body) {
  charge_call();
  return run_with(kHandler, context, body);
}

template <auto kHandler>
long set_up(Context& context, GuestVector body) {
  const long error = context.alarms ? run_with(kHandler, context, body) : -EINVAL;
  if (error != 0) charge_call();
  return error;
}

constexpr std::pair<uint32_t, long (*)(Context&, GuestVector)> kControlCommands[] = {
    {IB_USER_VERBS_CMD_REQ_NOTIFY_CQ, run<arm_completions>},
    {IB_USER_VERBS_CMD_MODIFY_QP, set_up<modify_pair>},
    {kChooseNumber, set_up<choose_number>},
    {kVouch, set_up<vouch>},
    {verbs_extras::kRefused, run<name_refusal>},
    {verbs_extras::kReadClock, run<read_clock>},
    {IB_USER_VERBS_CMD_CREATE_QP, set_up<make_queue_pair>},
    {IB_USER_VERBS_CMD_DESTROY_QP, set_up<destroy_queue<Pair>>},
    {IB_USER_VERBS_CMD_QUERY_QP, run<query_pair>},
    {IB_USER_VERBS_CMD_REG_MR, set_up<register_memory>},
    {IB_USER_VERBS_CMD_DEREG_MR, set_up<destroy<Registration>>},
    {IB_USER_VERBS_CMD_CREATE_AH, set_up<make_route>},
    {IB_USER_VERBS_CMD_DESTROY_AH, set_up<destroy<Route>>},
    {IB_USER_VERBS_CMD_GET_CONTEXT, run<get_context>},
    {IB_USER_VERBS_CMD_QUERY_DEVICE, run<query_device>},
    {IB_USER_VERBS_CMD_QUERY_PORT, run<query_port>},
    {IB_USER_VERBS_CMD_ALLOC_PD, set_up<make_domain>},
    {IB_USER_VERBS_CMD_DEALLOC_PD, set_up<destroy<Domain>>},
    {IB_USER_VERBS_CMD_CREATE_COMP_CHANNEL, run<make_channel>},
    {IB_USER_VERBS_CMD_CREATE_CQ, set_up<make_completions>},
    {IB_USER_VERBS_CMD_RESIZE_CQ, set_up<resize_completions>},
    {IB_USER_VERBS_CMD_DESTROY_CQ, set_up<destroy_queue<Completions>>},
    {IB_USER_VERBS_CMD_CREATE_SRQ, set_up<make_shared_queue>},
    {IB_USER_VERBS_CMD_MODIFY_SRQ, set_up<modify_shared_queue>},
    {IB_USER_VERBS_CMD_QUERY_SRQ, run<query_shared_queue>},
    {IB_USER_VERBS_CMD_DESTROY_SRQ, set_up<destroy_queue<SharedQueue>>},
};

}  // namespace

long run_control_command(Context& context, uint32_t number, GuestVector body) {
  for (const auto& [known, handler] : kControlCommands) {
    if (known == number) return handler(context, body);
  }
  charge_call();
  return refuse_command(number);
}

}  // namespace slowlight::runtime::verbs
