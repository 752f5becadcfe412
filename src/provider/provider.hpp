// The verbs that hfi1's provider lacks, added to it inside a guest. It uses the public structures of
// libibverbs, and tells the device by write(), as that provider does. See journal/extended-verbs.md.
//
// What it makes is one block from calloc, which begins as the plain object does. So hfi1's provider can use,
// change and free that.
#pragma once

#include <infiniband/verbs.h>
#include <rdma/ib_user_verbs.h>
#include <unistd.h>

#include <cerrno>
#include <cstring>

#include "contract/verbs_extras.hpp"

namespace slowlight::provider {

using namespace contract::verbs_extras;

// Returns 0 or an errno.
template <class Command>
int tell(const ibv_context* context, uint32_t number, const Command& command, size_t answer_bytes = 0) {
  char whole[sizeof(ib_uverbs_cmd_hdr) + sizeof command];
  const ib_uverbs_cmd_hdr header{number, sizeof whole / 4, static_cast<uint16_t>(answer_bytes / 4)};
  memcpy(whole, &header, sizeof header);
  memcpy(whole + sizeof header, &command, sizeof command);
  return write(context->cmd_fd, whole, sizeof whole) < 0 ? errno : 0;
}

inline uint64_t address_of(const void* object) { return reinterpret_cast<uint64_t>(object); }

// Has the run's summary name it. Sets errno, and returns that.
inline int refuse(const ibv_context* context, const char* what) {
  Refused command{};
  strncpy(command.what, what, sizeof command.what - 1);
  tell(context, kRefused, command);
  return errno = EOPNOTSUPP;
}

ibv_cq_ex* create_completions(ibv_context* context, ibv_cq_init_attr_ex* wanted);
int post_list(ibv_qp* pair, ibv_send_wr* first, ibv_send_wr** refused);
ibv_qp* create_pair(ibv_context* context, ibv_qp_init_attr_ex* wanted);

}  // namespace slowlight::provider
