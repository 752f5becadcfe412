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
  Peer& peer = peers_[from];
  std::unique_lock lock(peer.mutex);
  if (CompactReader in(frame); in.fixed<uint64_t>() == kOffer) {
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
  if (lab::traces()) fprintf(lab::log(), "t %ld %u %u %lu\n", lab::ms(), (unsigned)from, (unsigned)self_, CompactReader(frame).fixed<uint64_t>());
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

void DualPath::miss(PartitionId from) {
  const std::lock_guard lock(peers_[from].mutex);
  if (lab::get().nice > 0) return;
  fprintf(lab::log(), "m %ld %u\n", lab::ms(), (unsigned)from);
  if (peers_[from].link) peers_[from].link->miss();
}

void DualPath::repair(Suspects suspects) {
  if (lab::traces() && suspects == Suspects::kAll) fprintf(lab::log(), "r %ld %u\n", lab::ms(), (unsigned)self_);
  for (PartitionId id = 0; id < peers_.size(); ++id) {
    if (!awaits_answer_[id]) continue;
    const std::lock_guard lock(peers_[id].mutex);
    DatagramLink& link = *peers_[id].link;
    if (suspects == Suspects::kAll || link.is_lossy()) awaits_answer_[id] = link.repair();
  }
}

void DualPath::hand_over(bool distrust) {
  for (PartitionId id = 0; id < peers_.size(); ++id) {
    const std::lock_guard lock(peers_[id].mutex);
    if (!peers_[id].link) continue;
    for (Frame& frame : peers_[id].link->take_back(distrust)) send_again(id, std::move(frame));
  }
}

void DualPath::copy_late_frames(PartitionId to) {
  peers_[to].link->copy_late_frames([this, to](Frame frame) { send_again(to, std::move(frame)); });
}

// As a prompt frame, so that the next round sees to it that it leaves.
void DualPath::send_again(PartitionId to, Frame frame) { ways_.stream(to, {std::move(frame.bytes), true}); }

}  // namespace slowlight::transport
