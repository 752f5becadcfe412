#include "device.hpp"

#include <sys/ioctl.h>

#include <algorithm>
#include <bit>
#include <cstring>
#include <string>

#include "common/settings.hpp"

namespace guest {
namespace {

constexpr int kCompletionsMax = 1 << 21;
constexpr int kAccess = IBV_ACCESS_LOCAL_WRITE | IBV_ACCESS_REMOTE_WRITE;

template <class T>
T* made_by(T* object, const char* call) {
  if (object == nullptr) must(-1, call);
  return object;
}

ibv_context* open_device(uint32_t nic) {
  static ibv_device** const devices = ibv_get_device_list(nullptr);
  const std::string name = "roce" + std::to_string(nic);
  for (ibv_device** device = devices; device != nullptr && *device != nullptr; ++device) {
    if (ibv_get_device_name(*device) == name) return made_by(ibv_open_device(*device), "ibv_open_device");
  }
  die("this host has no RDMA device %s; set host.rdma, as in {transport: dcqcn}", name.c_str());
}

}  // namespace

void must_succeed(int error, const char* call) {
  if (error != 0) die("%s: %s", call, strerror(error));
}

Device::Device(uint32_t nic, bool has_events)
    : context_(open_device(nic)),
      domain_(made_by(ibv_alloc_pd(context_), "ibv_alloc_pd")),
      channel_(has_events ? made_by(ibv_create_comp_channel(context_), "ibv_create_comp_channel") : nullptr),
      completions_(made_by(ibv_create_cq(context_, kCompletionsMax, nullptr, channel_, 0), "ibv_create_cq")) {
  ibv_port_attr port{};
  must_succeed(ibv_query_port(context_, 1, &port), "ibv_query_port");
  mtu_ = port.active_mtu;
  if (has_events) must_succeed(ibv_req_notify_cq(completions_, 0), "ibv_req_notify_cq");
}

void Device::choose_number(uint32_t number) {
  constexpr unsigned long kChooseNumber = 0x534c;  // see docs/rdma.md
  must(ioctl(context_->cmd_fd, kChooseNumber, uintptr_t{number}), "choosing a number");
}

ibv_mr* Device::register_memory(std::span<char> memory, uint32_t key) {
  choose_number(key);
  return made_by(ibv_reg_mr_iova2(domain_, memory.data(), memory.size(), 0, kAccess), "ibv_reg_mr");
}

ibv_qp* Device::connect(const PairEnds& ends, const PairOptions& options) {
  ibv_qp_init_attr shape{.send_cq = completions_,
                         .recv_cq = completions_,
                         .cap = {kRequestsMax, kRequestsMax, 1, 1},
                         .qp_type = IBV_QPT_RC};
  choose_number(ends.number);
  ibv_qp* pair = made_by(ibv_create_qp(domain_, &shape), "ibv_create_qp");
  ibv_qp_attr wanted{
      .path_mtu =
          static_cast<ibv_mtu>(std::clamp<uint32_t>(std::bit_width(options.packet_bytes / 256), 1, mtu_)),
      .dest_qp_num = ends.peer_number,
      .qp_access_flags = kAccess,
      .ah_attr = {.grh = {.hop_limit = 64, .traffic_class = static_cast<uint8_t>(options.priority << 5)},
                  .is_global = 1,
                  .port_num = 1},
      .min_rnr_timer = 1,  // the shortest
      .port_num = 1,
      .timeout = static_cast<uint8_t>(options.timeout),
      .retry_cnt = 7,
      .rnr_retry = 7};
  uint8_t* gid = wanted.ah_attr.grh.dgid.raw;
  gid[10] = gid[11] = 0xff;
  memcpy(gid + 12, &ends.peer_address, sizeof ends.peer_address);
  const auto move_to = [&](ibv_qp_state state, int given) {
    wanted.qp_state = state;
    must_succeed(ibv_modify_qp(pair, &wanted, IBV_QP_STATE | given), "ibv_modify_qp");
  };
  move_to(IBV_QPS_INIT, IBV_QP_PKEY_INDEX | IBV_QP_PORT | IBV_QP_ACCESS_FLAGS);
  move_to(IBV_QPS_RTR, IBV_QP_AV | IBV_QP_PATH_MTU | IBV_QP_DEST_QPN | IBV_QP_RQ_PSN |
                           IBV_QP_MAX_DEST_RD_ATOMIC | IBV_QP_MIN_RNR_TIMER);
  move_to(IBV_QPS_RTS,
          IBV_QP_SQ_PSN | IBV_QP_TIMEOUT | IBV_QP_RETRY_CNT | IBV_QP_RNR_RETRY | IBV_QP_MAX_QP_RD_ATOMIC);
  return pair;
}

void Device::take_event() {
  ibv_cq* queue = nullptr;
  void* context = nullptr;
  must(ibv_get_cq_event(channel_, &queue, &context), "ibv_get_cq_event");
  must_succeed(ibv_req_notify_cq(queue, 0), "ibv_req_notify_cq");
}

std::span<ibv_wc> Device::poll(std::span<ibv_wc> room) {
  return room.first(
      must(ibv_poll_cq(completions_, static_cast<int>(room.size()), room.data()), "ibv_poll_cq"));
}

}  // namespace guest
