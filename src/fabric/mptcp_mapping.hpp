// Where an MPTCP segment's bytes lie in its connection's data (RFC 8684). MPTCP may send the same data again
// as new bytes of any subflow.
#pragma once

#include <cstdint>

#include "base/bytes.hpp"

namespace slowlight {

struct MptcpMapping {
  uint64_t data_sequence = 0;     // 0 if there is none
  uint64_t subflow_sequence = 0;  // of the same byte, counted from the subflow's SYN

  static MptcpMapping in(ByteView tcp_options);
};

}  // namespace slowlight
