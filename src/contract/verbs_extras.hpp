// What our part of a guest's libibverbs (src/provider) adds to Linux's commands for an RDMA device.
#pragma once

#include <cstdint>

namespace slowlight::contract::verbs_extras {

// A command: the library has refused what its bytes name, which end in zeros.
inline constexpr uint32_t kRefused = 0x534e;
struct Refused {
  char what[56];
};

// A command that is answered with the device's Stamp for now.
inline constexpr uint32_t kReadClock = 0x534f;

// A device's clock is the host's CLOCK_MONOTONIC.
struct Stamp {
  uint64_t device_ns, realtime_ns;
};

// In a poll's count. Such a poll takes one completion, and its Stamp follows that in the answer. One that
// goes on costs only what posting does.
inline constexpr uint32_t kPollOne = 1U << 31, kGoesOn = 1U << 30;

// A command: posts a list of ibv_send_wr where it lies. hfi1's provider would cut a long one into many calls.
inline constexpr uint32_t kPostList = 0x5350;
struct PostList {
  uint64_t first;
  uint64_t refused;  // where to store the address of a request that is not taken; if 0, all are or none
  uint64_t pair;
};

}  // namespace slowlight::contract::verbs_extras
