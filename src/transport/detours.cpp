#include "transport/detours.hpp"

#include "transport/compact.hpp"

namespace slowlight::transport {
namespace {

// For each peer. Where more is on its way, the link is full, and copies would only make that worse.
constexpr size_t kKeptBytesMax = 256 << 10;

uint64_t number_of(ByteView frame) { return CompactReader(frame).fixed<uint64_t>(); }

}  // namespace

void Detours::on_sent(PartitionId to, ByteView frame) {
  if (!keeps_frames_.load(std::memory_order_relaxed)) return;
  Peer& peer = peers_[to];
  const std::lock_guard lock(peer.mutex);
  peer.kept_bytes += peer.kept.emplace_back(frame).size();
  for (; peer.kept_bytes > kKeptBytesMax; peer.kept.pop_front()) peer.kept_bytes -= peer.kept.front().size();
  if (peer.kept.empty()) peer.third.reset();
  if (peer.third) send_note(*peer.third, kPassOn, to, frame);
}

void Detours::forget() {
  for (Peer& peer : peers_) {
    const std::lock_guard lock(peer.mutex);
    peer.kept.clear();
    peer.kept_bytes = 0;
    peer.third.reset();
  }
}

void Detours::miss(PartitionId from, uint64_t number, PartitionId third) {
  const std::lock_guard lock(peers_[from].mutex);
  peers_[from].missed = number;
  send_note(from, kLate, third, bytes_of(number));
}

void Detours::on_arrival(PartitionId from, uint64_t number) {
  const std::lock_guard lock(peers_[from].mutex);
  if (peers_[from].missed != number) return;
  peers_[from].missed.reset();
  send_note(from, kHasCome, self_);
}

void Detours::send_note(PartitionId to, Note note, PartitionId other, ByteView content) {
  send_(to,
        {Bytes(Channel::kHeaderBytes, '\0').append(bytes_of(note)).append(bytes_of(other)).append(content)});
}

void Detours::begin_detour(PartitionId to, uint64_t number, PartitionId third) {
  keeps_frames_ = true;
  Peer& peer = peers_[to];
  const std::lock_guard lock(peer.mutex);
  peer.third.reset();
  for (const Bytes& frame : peer.kept) {
    if (number_of(frame) == number) peer.third = third;
    if (peer.third) send_note(third, kPassOn, to, frame);
  }
}

void Detours::on_note(PartitionId from, ByteView note) {
  CompactReader in(note);
  const auto kind = in.fixed<uint64_t>();
  const auto other = in.fixed<PartitionId>();
  CompactReader::require(other < peers_.size() && other != self_);
  const ByteView content = note.substr(sizeof kind + sizeof other);
  if (kind == kLate) return begin_detour(from, number_of(content), other);
  if (kind == kPassOn) return send_note(other, kPassedOn, from, content);
  if (kind == kPassedOn) return read_(other, content);
  const std::lock_guard lock(peers_[from].mutex);
  peers_[from].third.reset();
}

}  // namespace slowlight::transport
