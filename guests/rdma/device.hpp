// One NIC as libibverbs shows it, with the completion queue and the receives that its queue pairs share.
#pragma once

#define RDMA_STATIC_PROVIDERS hfi1verbs
#include <infiniband/verbs.h>

#include <cstdint>
#include <span>

namespace guest {

// Two queue pairs that are connected, as one of them sees it.
struct PairEnds {
  uint32_t number, peer_number;
  uint32_t peer_address;  // in network byte order
};

struct PairOptions {
  uint32_t packet_bytes;
  uint32_t timeout = 0;
  uint32_t priority = 0;

  int64_t timeout_ns() const { return int64_t{4096} << timeout; }
};

// Slowlight's own: a write with this flag gets a further completion, with this opcode, once it has left the
// NIC, which then needs its memory no more.
inline constexpr uint32_t kTellDeparture = 1U << 30, kDeparted = 0x53;

class Device {
 public:
  static constexpr uint32_t kRequestsMax = 1 << 15;  // of one pair: all that a device allows

  Device(uint32_t nic, bool has_events);

  const uint32_t nic;

  // These two take the key or number that the program has chosen, so that no peer needs to be told it.
  // Addresses count from the start of `memory`.
  ibv_mr* register_memory(std::span<char> memory, uint32_t key);
  // A pair without `own_receives` uses the shared ones.
  ibv_qp* connect(const PairEnds& ends, const PairOptions& options, uint32_t own_receives);

  static void post_own_receives(ibv_qp* pair, uint32_t count);

  // The shared ones are first owed, and then posted together.
  void owe_receives(uint32_t count) { receives_owed_ += count; }
  bool post_receives();  // returns whether there were any

  // It is readable once there is a completion. Then call take_event(), and poll until none is left.
  int event_fd() const { return channel_->fd; }
  void take_event();

  std::span<ibv_wc> poll(std::span<ibv_wc> room);

 private:
  void choose_number(uint32_t number);

  ibv_context* context_;
  ibv_pd* domain_;
  ibv_comp_channel* channel_;
  ibv_cq* completions_;
  ibv_srq* receives_;
  ibv_mtu mtu_;
  uint32_t receives_owed_ = 0, receives_posted_ = 0;
};

// For the verbs that return an errno.
void must_succeed(int error, const char* call);

}  // namespace guest
