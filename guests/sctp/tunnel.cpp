#include "sctp/tunnel.hpp"

#include <usrsctp.h>

#include <cerrno>
#include <cstring>
#include <utility>

namespace guest {
namespace {

// The library counts the chunks that it repeats, each time that it has put out a packet of them.
struct {
  uint32_t chunks = 0;
  uint64_t packets = 0;
} repeated;

}  // namespace

uint64_t Tunnel::repeats() {
  sctpstat counts;
  usrsctp_get_stat(&counts);
  return repeated.packets +=
         std::exchange(repeated.chunks, counts.sctps_sendretransdata) != counts.sctps_sendretransdata;
}

Tunnel::Batch::Batch(size_t datagram_bytes) : bytes(kBatch * datagram_bytes) {
  for (size_t i = 0; i < kBatch; ++i) {
    parts[i] = {&bytes[i * datagram_bytes], datagram_bytes};
    messages[i].msg_hdr = {
        .msg_name = &addresses[i], .msg_namelen = sizeof(sockaddr_in), .msg_iov = &parts[i], .msg_iovlen = 1};
  }
}

Tunnel::Tunnel(const Settings& settings, const sockaddr_in& own, uint32_t datagram_bytes_max)
    : ports_(settings, own, Ports::WhenFull::kKeep),
      datagram_bytes_max_(datagram_bytes_max),
      outgoing_(datagram_bytes_max),
      incoming_(datagram_bytes_max) {
  constexpr Nanos kBacklogMin = 2000;  // outlasts a round of the loop
  for (uint32_t nic = 0; nic < kNicsMax; ++nic) {
    const double ns_per_byte = settings.ns_per_byte_of(nic);
    links_[nic] = {ns_per_byte,
                   std::max(static_cast<Nanos>(8 * datagram_bytes_max * ns_per_byte), kBacklogMin)};
  }
  usrsctp_init_nothreads(0, on_output, nullptr);
  usrsctp_enable_crc32c_offload();  // UDP's checksum covers the packet
}

void Tunnel::note_way(const Flow& flow, bool sends) {
  if (flow.is_inside()) {
    link_to_[flow.dst_address] = kNicsMax;
  } else {
    link_to_[sends ? flow.dst_address : flow.src_address] = sends ? flow.src_nic : flow.dst_nic;
  }
}

void* Tunnel::path_of(Ports::Number port, const sockaddr_in& address) {
  const uint64_t key = uint64_t{port} << 48 | uint64_t{address.sin_addr.s_addr} << 16 | address.sin_port;
  const auto [entry, is_new] = paths_.try_emplace(key, Path{this, port, address});
  if (is_new) usrsctp_register_address(&entry->second);
  return &entry->second;
}

int Tunnel::on_output(void* path, void* packet, size_t bytes, uint8_t /*tos*/, uint8_t /*dont_fragment*/) {
  const auto& [tunnel, port, address] = *static_cast<Path*>(path);
  if (bytes > tunnel->datagram_bytes_max_) return EMSGSIZE;
  repeats();
  Link& link = tunnel->links_[tunnel->link_to_[address.sin_addr.s_addr]];
  link.free_at = link.free_at.at_least(tunnel->now_) +
                 static_cast<double>(bytes + Settings::kBytesBelowUdp) * link.ns_per_byte;
  iovec& part = tunnel->outgoing_.parts[tunnel->queued_];
  std::memcpy(part.iov_base, packet, part.iov_len = bytes);
  tunnel->outgoing_.addresses[tunnel->queued_] = address;
  tunnel->outgoing_.ports[tunnel->queued_] = port;
  if (++tunnel->queued_ == kBatch) tunnel->flush();
  return 0;
}

void Tunnel::flush() {
  ports_.send(std::span(outgoing_.messages).first(std::exchange(queued_, 0)), outgoing_.ports);
}

bool Tunnel::exchange(Nanos timeout) {
  flush();
  const size_t count = ports_.receive(incoming_.messages, incoming_.ports, timeout);
  now_ = clock_now();
  if (const Nanos ticks = (now_ - timers_run_at_) / kTick; ticks != 0) {
    usrsctp_handle_timers(ticks);
    timers_run_at_ += ticks * kTick;
  }
  for (size_t i = 0; i < count; ++i) {
    usrsctp_conninput(path_of(incoming_.ports[i], incoming_.addresses[i]), incoming_.parts[i].iov_base,
                      incoming_.messages[i].msg_len, 0);
  }
  return count > 0;
}

}  // namespace guest
