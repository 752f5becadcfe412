#include "rdma/brief.hpp"

#include "base/addresses.hpp"

namespace slowlight::rdma::brief {

Body spell_out(const Brief& packet, Head& head) {
  Header header = header_of(packet.word, packet.bytes);
  header.messages_done = packet.messages_done;
  head = {};
  write_headers({nic_address(packet.source), nic_address(packet.destination), port(packet.word), packet.tos},
                header, head.data());
  return {head.data(), is_ack(packet.word) ? nullptr : zeros()};
}

}  // namespace slowlight::rdma::brief
