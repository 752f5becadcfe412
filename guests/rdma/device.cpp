#include "device.hpp"

#include <unistd.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cerrno>
#include <cstring>
#include <string>

#include "common/settings.hpp"

namespace guest {
namespace {

constexpr int kCompletionsMax = 1 << 21;
constexpr uint32_t kReceivesMax = 1 << 15;
constexpr int kAccess = IBV_ACCESS_LOCAL_WRITE | IBV_ACCESS_REMOTE_WRITE;

template <class T>
T* made_by(T* object, const char* call) {
  if (object == nullptr && errno == EEXIST)
    die("%s: another player on this host has that number; give each its own `classes`, or with lists of "
        "their own a priority each",
        call);
  if (object == nullptr) must(-1, call);
  return object;
}

void post_in_lists(uint32_t receives, const auto& post) {
  constexpr uint32_t kListMax = 128;
  for (uint32_t done = 0; done < receives; done += kListMax) {
    const uint32_t count = std::min(receives - done, kListMax);
    std::array<ibv_recv_wr, kListMax> list;
    for (uint32_t i = 0; i < count; ++i) list[i] = {.next = i + 1 < count ? &list[i + 1] : nullptr};
    ibv_recv_wr* refused = nullptr;
    must_succeed(post(list.data(), &refused), "posting receives");
  }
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
    : nic(nic),
      context_(open_device(nic)),
      domain_(made_by(ibv_alloc_pd(context_), "ibv_alloc_pd")),
      channel_(has_events ? made_by(ibv_create_comp_channel(context_), "ibv_create_comp_channel") : nullptr),
      completions_(made_by(ibv_create_cq(context_, kCompletionsMax, nullptr, channel_, 0), "ibv_create_cq")) {
  // Only what has carried all its flows is destroyed, and to wait for the NIC then would delay other flows.
  const uint32_t vouching[] = {0x534d, 3, 1};  // see docs/rdma.md
  must(static_cast<int>(write(context_->cmd_fd, vouching, sizeof vouching)), "vouching for a device");
  ibv_srq_init_attr shape{.attr = {kReceivesMax}};
  receives_ = made_by(ibv_create_srq(domain_, &shape), "ibv_create_srq");
  ibv_port_attr port{};
  must_succeed(ibv_query_port(context_, 1, &port), "ibv_query_port");
  mtu_ = port.active_mtu;
  if (has_events) must_succeed(ibv_req_notify_cq(completions_, 0), "ibv_req_notify_cq");
}

void Device::choose_number(uint32_t number) {
  const uint32_t command[] = {0x534c, 3, number};  // see docs/rdma.md
  must(static_cast<int>(write(context_->cmd_fd, command, sizeof command)), "choosing a number");
}

bool Device::post_receives() {
  const uint32_t count = std::min(receives_owed_, kReceivesMax - receives_posted_);
  post_in_lists(count, [&](auto... list) { return ibv_post_srq_recv(receives_, list...); });
  receives_owed_ -= count;
  receives_posted_ += count;
  return count != 0;
}

void Device::post_own_receives(ibv_qp* pair, uint32_t count) {
  post_in_lists(count, [&](auto... list) { return ibv_post_recv(pair, list...); });
}

ibv_mr* Device::register_memory(std::span<char> memory, uint32_t key) {
  choose_number(key);
  return made_by(ibv_reg_mr_iova2(domain_, memory.data(), memory.size(), 0, kAccess), "ibv_reg_mr");
}

ibv_qp* Device::connect(const PairEnds& ends, const PairOptions& options, uint32_t own_receives) {
  ibv_qp_init_attr shape{.send_cq = completions_,
                         .recv_cq = completions_,
                         .srq = own_receives != 0 ? nullptr : receives_,
                         .cap = {.max_send_wr = kRequestsMax, .max_recv_wr = own_receives, .max_send_sge = 1},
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
  const std::span<ibv_wc> found =
      room.first(must(ibv_poll_cq(completions_, static_cast<int>(room.size()), room.data()), "ibv_poll_cq"));
  if (receives_posted_ != 0)
    receives_posted_ -=
        std::ranges::count_if(found, [](const ibv_wc& one) { return one.opcode & IBV_WC_RECV; });
  return found;
}

}  // namespace guest
