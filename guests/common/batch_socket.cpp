#include "common/batch_socket.hpp"

#include <algorithm>
#include <cstring>

namespace guest {

BatchSocket::BatchSocket(const Settings& settings, const sockaddr_in& address, PrefixForm form,
                         uint32_t body_bytes_max, Ports::WhenFull when_full)
    : form_(form),
      prefix_room_(form.bytes_max == form.bytes ? form.bytes : form.bytes_max + sizeof(Header)),
      ports_(settings, address, when_full),
      prefixes_((kSendBatch + kReceiveBatch) * prefix_room_) {
  const size_t first_part = form.bytes == 0 ? 1 : 0;
  for (size_t i = 0; i < kSendBatch; ++i) {
    Outgoing& out = outgoing_[i];
    out.parts = {{{prefixes_.data() + i * prefix_room_, form.bytes}, {&out.header, sizeof out.header}}};
    msghdr& message = send_messages_[i].msg_hdr;
    message = {&out.to,
               sizeof out.to,
               &out.parts[first_part],
               out.parts.size() - first_part,
               out.control.data(),
               out.control.size(),
               0};
    *CMSG_FIRSTHDR(&message) = {
        .cmsg_len = CMSG_LEN(sizeof(int)), .cmsg_level = IPPROTO_IP, .cmsg_type = IP_TOS};
  }
  const size_t kept_bytes = kKeptBytes + form.bytes_max - form.bytes;
  const size_t body_bytes = std::max<size_t>(body_bytes_max, kept_bytes);
  const size_t own_bytes = settings.fresh_payload ? body_bytes : kept_bytes;
  scratch_.resize(4 * own_bytes);

  const size_t shared_bytes = body_bytes - own_bytes;
  bodies_.resize(kReceiveBatch * own_bytes + shared_bytes);
  for (size_t i = 0; i < kReceiveBatch; ++i) {
    char* prefix = prefixes_.data() + (kSendBatch + i) * prefix_room_;
    received_[i].prefix = {prefix, form.bytes};
    auto& parts = receive_parts_[i];
    parts = {{{prefix, form.bytes},
              {&received_[i].header, sizeof(Header)},
              {&bodies_[shared_bytes + i * own_bytes], own_bytes},
              {bodies_.data(), shared_bytes}}};
    receive_messages_[i].msg_hdr = {&received_[i].from,
                                    sizeof(sockaddr_in),
                                    &parts[first_part],
                                    parts.size() - first_part,
                                    nullptr,
                                    0,
                                    0};
  }
}

std::span<char> BatchSocket::scratch(size_t bytes) {
  if (scratch_used_ + bytes > scratch_.size()) flush();
  scratch_used_ += bytes;
  return {scratch_.data() + scratch_used_ - bytes, bytes};
}

void BatchSocket::send(const Peer& to, uint8_t tos, const Header& header, std::span<const char> body) {
  Outgoing& out = outgoing_[queued_];
  out.header = header;
  out.to = to.address;
  send_ports_[queued_] = to.port;
  if (!prefix_.empty()) memcpy(out.parts[0].iov_base, prefix_.data(), out.parts[0].iov_len = prefix_.size());
  out.parts[2] = {const_cast<char*>(body.data()), body.size()};
  const int tos_value = tos;
  memcpy(&out.control[CMSG_LEN(0)], &tos_value, sizeof tos_value);
  if (++queued_ == kSendBatch) flush();
}

void BatchSocket::flush() {
  ports_.send(std::span(send_messages_).first(queued_), send_ports_);
  queued_ = scratch_used_ = 0;
}

// The end of such a prefix has landed in the header and the body.
void BatchSocket::mend_long_prefix(size_t slot) {
  Datagram& datagram = received_[slot];
  char* prefix = static_cast<char*>(receive_parts_[slot][0].iov_base);
  const size_t more = std::clamp<size_t>(form_.length_of(prefix), form_.bytes, form_.bytes_max) - form_.bytes;
  datagram.prefix = {prefix, form_.bytes + more};
  if (more > datagram.body.size()) datagram.header.version = 0;
  if (more == 0 || more > datagram.body.size()) return;
  memcpy(prefix + form_.bytes, &datagram.header, sizeof(Header));
  memcpy(prefix + form_.bytes + sizeof(Header), datagram.body.data(), more);
  memcpy(&datagram.header, prefix + datagram.prefix.size(), sizeof(Header));
  datagram.body = datagram.body.subspan(more);
}

void BatchSocket::watch_drops() {
  ports_.tell_drops();
  receive_messages_[0].msg_hdr.msg_control = drops_control_.data();
}

std::span<const Datagram> BatchSocket::receive(Nanos timeout) {
  std::array<Ports::Number, kReceiveBatch> ports{};
  msghdr& first = receive_messages_[0].msg_hdr;
  if (first.msg_control != nullptr) first.msg_controllen = drops_control_.size();
  const size_t count = ports_.receive(receive_messages_, ports, timeout);
  if (count != 0 && first.msg_controllen != 0)
    memcpy(&drops_, CMSG_DATA(CMSG_FIRSTHDR(&first)), sizeof drops_);
  const size_t head_bytes = form_.bytes + sizeof(Header);
  for (size_t i = 0; i < count; ++i) {
    const size_t bytes = receive_messages_[i].msg_len;
    if (bytes < head_bytes) received_[i].header.version = 0;
    received_[i].body = {static_cast<const char*>(receive_parts_[i][2].iov_base),
                         std::max(bytes, head_bytes) - head_bytes};
    if (form_.bytes_max != form_.bytes) mend_long_prefix(i);
  }
  return std::span(received_).first(count);
}

}  // namespace guest
