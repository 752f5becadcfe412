#include "tcp/stream.hpp"

#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstring>

#include <utility>
#include "common/payload.hpp"

#include "common/reports.hpp"

namespace guest {
namespace {

constexpr size_t kIdBytes = sizeof(Flow::id);

}  // namespace

StreamIo::StreamIo(const Settings& settings, FlowPlayer& player)
    : fresh_(settings.fresh_payload),
      player_(player),
      outgoing_(fresh_ ? kPiecesPerWrite * kPieceBytes : kPieceBytes) {
  fill_payload(settings.index, outgoing_.data(), kPieceBytes);
}

void StreamIo::write(Stream& stream) {
  Flow& flow = *stream.flow;
  while (stream.moved < kIdBytes + flow.bytes) {
    std::array<iovec, 1 + kPiecesPerWrite> vectors;
    msghdr message{.msg_iov = vectors.data()};
    if (stream.moved < kIdBytes)
      vectors[message.msg_iovlen++] = {reinterpret_cast<char*>(&flow.id) + stream.moved,
                                       kIdBytes - stream.moved};
    uint64_t offset = std::max(stream.moved, kIdBytes) - kIdBytes;
    for (size_t i = 0; i < kPiecesPerWrite && offset < flow.bytes; ++i) {
      char* piece = outgoing_.data() + (fresh_ ? i * kPieceBytes : 0);
      if (fresh_) fill_payload(payload_key(flow.id, offset / kPieceBytes), piece, kPieceBytes);
      const size_t size = std::min(kPieceBytes - offset % kPieceBytes, flow.bytes - offset);
      vectors[message.msg_iovlen++] = {piece + offset % kPieceBytes, size};
      offset += size;
    }
    const ssize_t sent = sendmsg(stream.fd, &message, MSG_NOSIGNAL | (offset < flow.bytes ? MSG_MORE : 0));
    if (sent < 0 && errno != EAGAIN) die("cannot send flow %u: %s", flow.id, strerror(errno));
    stream.moved += std::max<ssize_t>(sent, 0);
    if (stream.moved < kIdBytes + offset) return;
  }
}

void StreamIo::count_read(Nanos now) {
  count_carried(std::exchange(uncounted_, 0), now);
  count_framing(std::exchange(uncounted_framing_, 0), now);
}

bool StreamIo::read_flows(Stream& stream, bool hung_up) {
  for (;;) {
    const ssize_t size = recv(stream.fd, incoming_.data(), incoming_.size(), 0);
    if (size <= 0) return size < 0 && errno == EAGAIN;
    for (ssize_t at = 0; at < size;) at += take(stream, incoming_.data() + at, size - at);
    if (static_cast<size_t>(size) < incoming_.size() && !hung_up) return true;
  }
}

// Takes bytes as far as the end of an id or a flow, and returns their number.
size_t StreamIo::take(Stream& stream, const char* bytes, size_t size) {
  if (stream.moved < kIdBytes) {
    size = std::min(size, kIdBytes - stream.moved);
    memcpy(reinterpret_cast<char*>(&stream.id) + stream.moved, bytes, size);
    if ((stream.moved += size) < kIdBytes) return size;
    stream.flow = player_.find_incoming(stream.id);
    if (stream.flow == nullptr) die("flow %u is not in the list; give every host the same flows", stream.id);
    if (!stream.flow->is_inside()) uncounted_framing_ += kIdBytes;
    return size;
  }
  const uint64_t offset = stream.moved - kIdBytes;
  size = std::min(size, stream.flow->bytes - offset);
  if (fresh_) check(*stream.flow, offset, bytes, size);
  stream.moved += size;
  if (!stream.flow->is_inside()) uncounted_ += size;
  if (offset + size < stream.flow->bytes) return size;
  if (!stream.flow->is_inside()) player_.finish(*stream.flow, clock_now());  // else the answer finishes it
  if (send(stream.fd, "", 1, MSG_NOSIGNAL) != 1) die("cannot answer flow %u: %s", stream.id, strerror(errno));
  stream.flow = nullptr;
  stream.moved = 0;
  return size;
}

void StreamIo::check(const Flow& flow, uint64_t offset, const char* bytes, size_t size) {
  for (const char* end = bytes + size; bytes < end; bytes += size, offset += size) {
    const size_t skip = offset % kPieceBytes;
    size = std::min<size_t>(end - bytes, kPieceBytes - skip);
    fill_payload(payload_key(flow.id, offset / kPieceBytes), outgoing_.data(), skip + size);
    if (memcmp(bytes, outgoing_.data() + skip, size) != 0)
      die("flow %u does not hold the bytes that were sent, near byte %lu", flow.id, offset);
  }
}

bool StreamIo::read_answer(Stream& stream) {
  const ssize_t size = recv(stream.fd, incoming_.data(), 1, 0);
  if (size <= 0) return size < 0 && errno == EAGAIN;
  if (stream.flow == nullptr) die("host %u answered a flow that was not sent", stream.peer);
  if (!stream.flow->is_inside()) ++uncounted_framing_;
  player_.finish(*stream.flow, clock_now());
  stream.flow = nullptr;
  stream.moved = 0;
  return true;
}

}  // namespace guest
