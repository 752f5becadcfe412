#include "transport/dual_path.hpp"

#include "base/lab.hpp"
#include "transport/compact.hpp"

namespace slowlight::transport {
namespace {

// However many partitions there are, about so many send to one in a window.
constexpr uint32_t kSendersMax = 32;

void set_number(Frame& frame, uint64_t number) {
  static_assert(Frame::kRoomBytes == Channel::kHeaderBytes + sizeof number);
  bytes_of(number).copy(&frame.bytes[Channel::kHeaderBytes], sizeof number);
}

}  // namespace

DualPath::DualPath(PartitionId self, uint32_t partitions, size_t room_bytes, Ways ways)
    : self_(self),
      peer_room_bytes_(room_bytes / std::clamp(partitions - 1, 1U, kSendersMax)),
      ways_(std::move(ways)),
      peers_(partitions),
      awaits_answer_(partitions) {}

void DualPath::keeps_polling(bool does) {
  uses_datagrams_ = does;
  if (!does) hand_over(/*distrust=*/false);
}

void DualPath::offer(PartitionId to) {
  std::optional<DatagramLink::Offer>& offered = peers_[to].offered;
  if (offered || peer_room_bytes_ == 0) return;
  fill_with_random(offered.emplace(DatagramLink::Offer{{}, peer_room_bytes_}).key);
  Frame frame{Bytes(Frame::kRoomBytes, '\0').append(bytes_of(*offered))};
  set_number(frame, kOffer);
  ways_.stream(to, std::move(frame));
}

bool DualPath::send(PartitionId to, Frame frame, bool unsent) {
  Peer& peer = peers_[to];
  const std::lock_guard lock(peer.mutex);
  set_number(frame, peer.frames_numbered++);
  if (lab::traces()) fprintf(lab::log(), "s %ld %u %u %lu %zu\n", lab::ms(), (unsigned)self_, (unsigned)to, peer.frames_numbered - 1, frame.bytes.size() >> 10);
  if (uses_datagrams_) {
    offer(to);
    if (peer.link && !unsent && peer.link->try_send(frame)) {
      awaits_answer_[to].store(true, std::memory_order_relaxed);
      copy_late_frames(to);
      return true;
    }
    if (peer.link) peer.link->try_path();
  }
  ways_.stream(to, std::move(frame));
  return false;
}

std::optional<Bytes> DualPath::spare(PartitionId to) {
  const std::lock_guard lock(peers_[to].mutex);
  return peers_[to].link ? peers_[to].link->spare() : std::nullopt;
}

void DualPath::on_stream_frame(PartitionId from, ByteView frame) {
  CompactReader in(frame);
  const auto number = in.fixed<uint64_t>();
  if (number == kPassOn || number == kPassedOn) return unwrap(from, frame);
  Peer& peer = peers_[from];
  std::unique_lock lock(peer.mutex);
  if (number == kOffer) {
    CompactReader::require(!peer.link);
    offer(from);
    if (!peer.offered) return;
    peer.link = std::make_unique<DatagramLink>(self_, *peer.offered, in.fixed<DatagramLink::Offer>(),
                                               ways_.datagram_bytes(from), losses_,
                                               std::bind_front(ways_.datagrams, from));
    return;
  }
  // Only the end that dialed knows where to send the first datagram, and it may have no frames of its own.
  if (peer.link && uses_datagrams_) peer.link->try_path();
  lock.unlock();
  if (lab::traces()) fprintf(lab::log(), "t %ld %u %u %lu\n", lab::ms(), (unsigned)from, (unsigned)self_, number);
  read_frame(from, frame);
}

void DualPath::on_datagram(std::span<char> datagram, const std::function<void(PartitionId)>& is_from) {
  const ByteView bytes(datagram.data(), datagram.size());
  if (bytes.size() < sizeof(DatagramLink::Label)) return;
  const PartitionId from{CompactReader(bytes).fixed<DatagramLink::Label>().from};
  if (from >= peers_.size()) return;
  Peer& peer = peers_[from];
  std::unique_lock lock(peer.mutex);
  if (!peer.link || !peer.link->open(datagram)) return;
  is_from(from);
  try {
    Bytes storage;
    const std::optional<ByteView> frame = peer.link->receive(bytes, storage);
    copy_late_frames(from);
    lock.unlock();
    if (lab::traces()) fprintf(lab::log(), "d %ld %u %u %ld\n", lab::ms(), (unsigned)from, (unsigned)self_, frame ? (long)CompactReader(*frame).fixed<uint64_t>() : -1L);
    if (frame) read_frame(from, *frame);
  } catch (const WireError& error) {
    throw PeerLost(from, error.what());
  }
}

void DualPath::read_frame(PartitionId from, ByteView frame) {
  const auto number = CompactReader(frame).fixed<uint64_t>();
  peers_[from].sequencer.add(number, frame.substr(sizeof number), frames_kept_,
                             [&](ByteView content) { ways_.deliver(from, content); });
}

void DualPath::miss(PartitionId from, PartitionId third) {
  const std::lock_guard lock(peers_[from].mutex);
  if (lab::get().nice > 0) return;
  fprintf(lab::log(), "m %ld %u %u %u\n", lab::ms(), (unsigned)from, (unsigned)self_, (unsigned)third);
  if (peers_[from].link) peers_[from].link->miss(third);
}

void DualPath::repair(Suspects suspects) {
  for (PartitionId id = 0; id < peers_.size(); ++id) {
    if (!awaits_answer_[id]) continue;
    const std::lock_guard lock(peers_[id].mutex);
    DatagramLink& link = *peers_[id].link;
    if (suspects == Suspects::kAll || link.is_lossy()) awaits_answer_[id] = link.repair();
  }
}

// As prompt frames, so that the next round sees to it that they leave.
void DualPath::hand_over(bool distrust) {
  for (PartitionId id = 0; id < peers_.size(); ++id) {
    const std::lock_guard lock(peers_[id].mutex);
    if (!peers_[id].link) continue;
    for (Frame& frame : peers_[id].link->take_back(distrust))
      ways_.stream(id, {std::move(frame.bytes), true});
  }
}

void DualPath::copy_late_frames(PartitionId to) {
  peers_[to].link->copy_late_frames(
      [&](PartitionId third, ByteView frame) { fprintf(lab::log(), "c %ld %u %u %u\n", lab::ms(), (unsigned)self_, (unsigned)to, (unsigned)third); send_wrapped(third, kPassOn, to, frame); });
}

void DualPath::send_wrapped(PartitionId to, uint64_t kind, PartitionId other, ByteView frame) {
  CompactReader::require(to < peers_.size() && to != self_);
  Frame wrapped{Bytes(Frame::kRoomBytes, '\0').append(bytes_of(other)).append(frame)};
  set_number(wrapped, kind);
  ways_.stream(to, std::move(wrapped));
}

void DualPath::unwrap(PartitionId from, ByteView wrapped) {
  CompactReader in(wrapped);
  const auto kind = in.fixed<uint64_t>();
  const auto other = in.fixed<PartitionId>();
  CompactReader::require(other < peers_.size() && other != self_);
  const ByteView frame = wrapped.substr(sizeof kind + sizeof other);
  kind == kPassOn ? fprintf(lab::log(), "f %ld %u %u %u\n", lab::ms(), (unsigned)from, (unsigned)other, (unsigned)self_) : fprintf(lab::log(), "g %ld %u %u %u\n", lab::ms(), (unsigned)other, (unsigned)self_, (unsigned)from);
  kind == kPassOn ? send_wrapped(other, kPassedOn, from, frame) : read_frame(other, frame);
}

}  // namespace slowlight::transport
