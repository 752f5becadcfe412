#include "transport/mesh.hpp"

#include <algorithm>

namespace slowlight::transport {
namespace {

// Enough for a window of fresh payloads from a few thousand hosts. The peers share it.
constexpr size_t kBacklogBytes = 16 << 20;
constexpr size_t kPeerBacklogBytesMin = 1 << 20;
constexpr size_t kPeerBacklogBytesMax = 4 << 20;

// A host at line rate sends 25 kB in a window. A new connection takes about a millisecond of processor time.
constexpr size_t kUnfoundFrameBytesMax = 48 << 10;
constexpr size_t kBytesBeforeSeeking = 128 << 10;

// A look that finds nothing takes about a fiftieth of this.
constexpr std::chrono::microseconds kAttendEvery{25};

}  // namespace

Mesh::Mesh(Carrier& carrier, PartitionId self, uint32_t partitions)
    : carrier_(carrier),
      self_(self),
      peers_(partitions),
      backlog_bytes_max_(std::clamp(kBacklogBytes / partitions, kPeerBacklogBytesMin, kPeerBacklogBytesMax)) {
  carrier.on_frame = [this](PartitionId from, ByteView content) {
    CompactReader in(content);
    const auto number = in.fixed<uint64_t>();
    CompactReader::require(number >= std::exchange(peers_[from].least_direct, number + 1));
    read_frame(from, number, content.substr(sizeof number));
  };
  on_record(RecordKind::kRelayed, [this](PartitionId, CompactReader& in) { read_relayed(in); });
}

void Mesh::read_frame(PartitionId from, uint64_t number, ByteView records) {
  peers_[from].sequencer.add(number, records, frames_kept_, [&](ByteView next) {
    for (CompactReader in(next); !in.empty();) {
      const Reader& reader = readers_[in.number_below(readers_.size())];
      CompactReader::require(reader != nullptr);
      reader(from, in);
    }
  });
}

void Mesh::read_relayed(CompactReader& in) {
  const size_t route = in.number_below(routes_.size());
  const PartitionId from(in.number_below(peers_.size())), to(in.number_below(peers_.size()));
  const ByteView content = in.bytes();
  if (to != self_) return pass_on(route, from, to, content);
  const auto number = CompactReader(content).fixed<uint64_t>();
  read_frame(from, number, content.substr(sizeof number));
}

void Mesh::pass_on(size_t route, PartitionId from, PartitionId to, ByteView content) {
  write(routes_[route][to], RecordKind::kRelayed, [&](Bytes& out) {
    put_number(out, route);
    put_number(out, from);
    put_number(out, to);
    put_bytes(out, content);
  });
}

void Mesh::number_frame(Peer& peer, Bytes& frame) {
  bytes_of(peer.frames_numbered).copy(&frame[Frame::kRoomBytes], sizeof peer.frames_numbered);
  ++peer.frames_numbered;
}

bool Mesh::relays_instead(PartitionId to, size_t bytes) {
  if (bytes > kUnfoundFrameBytesMax || carrier_.has_found(to)) return false;
  if ((peers_[to].unfound_bytes += bytes) > kBytesBeforeSeeking) carrier_.seek(to);
  return true;
}

bool Mesh::relay(PartitionId to, size_t route, size_t bytes_max) {
  Peer& peer = peers_[to];
  std::unique_lock filling(peer.filling), sending(peer.sending);
  // The destination would wait for an earlier frame that is still unsent, and no round makes sure that it
  // leaves.
  if (!peer.parked.empty() || peer.relayed_in == relay_turn_ || carrier_.unsent_bytes(to) > 0) return false;
  if (const size_t bytes = peer.prompt.size() + peer.bodies.size();
      bytes > bytes_max && !relays_instead(to, bytes))
    return false;
  peer.relayed.resize(kRoomBytes);
  for (Bytes* buffer : {&peer.bodies, &peer.prompt}) {
    if (!buffer->empty()) peer.relayed.append(*buffer, kRoomBytes);
    buffer->clear();
  }
  peer.due.store(kNever, std::memory_order_relaxed);
  peer.relayed_in = relay_turn_;
  number_frame(peer, peer.relayed);
  const Bytes frame = peer.relayed.substr(Frame::kRoomBytes);  // so that no thread holds two peers' locks
  sending.unlock();
  filling.unlock();
  pass_on(route, self_, to, frame);
  return true;
}

bool Mesh::park(PartitionId to) {
  Peer& peer = peers_[to];
  const VirtualTime due = peer.due.load(std::memory_order_relaxed);
  if (due == kNever || due < park_from_.load() || peer.parked.size() >= backlog_bytes_max_ / kFlushBytes)
    return false;
  peer.parked.push_back(std::exchange(peer.bodies, carrier_.spare(to, peer.bodies.size())));
  return true;
}

std::vector<PartitionId> Mesh::stop_parking() {
  park_from_ = kNever;
  std::vector<PartitionId> ids;
  for (PartitionId id = 0; id < peers_.size(); ++id) {
    if (due(id) == kNever) continue;
    const std::lock_guard lock(peers_[id].filling);
    if (!peers_[id].parked.empty()) ids.push_back(id);
  }
  return ids;
}

void Mesh::send_buffers(PartitionId to, Flush what, std::unique_lock<std::mutex> filling) {
  Peer& peer = peers_[to];
  const bool all = what == Flush::kAll || peer.parked.empty();
  const bool prompt = !peer.prompt.empty();
  Bytes& last = all && !peer.bodies.empty() ? peer.bodies : peer.prompt;
  if (&last != &peer.prompt && prompt) {
    last.append(peer.prompt, kRoomBytes);
    peer.prompt.clear();
  }
  std::vector<Bytes> parked;
  if (all) {
    parked.swap(peer.parked);
    peer.due.store(kNever, std::memory_order_relaxed);
  }
  const std::lock_guard sending(peer.sending);
  Bytes frame = last.empty() ? Bytes() : std::exchange(last, carrier_.spare(to, last.size()));
  filling.unlock();

  if (std::exchange(peer.relayed_in, 0) == relay_turn_) carrier_.send(to, {std::exchange(peer.relayed, {})});
  for (Bytes& earlier : parked) {
    number_frame(peer, earlier);
    carrier_.send(to, {std::move(earlier)});
  }
  if (frame.empty()) return;
  number_frame(peer, frame);
  carrier_.send(to, {std::move(frame), prompt});
}

void Mesh::attend() {
  WallClock::time_point from = attends_from_.load(std::memory_order_relaxed);
  if (from == WallClock::time_point::max()) return;
  const WallClock::time_point now = WallClock::now();
  if (now >= from && attends_from_.compare_exchange_strong(from, now + kAttendEvery)) carrier_.poll();
}

void Mesh::keep_up(PartitionId to) {
  carrier_.poll();
  const auto has_room = [&] { return carrier_.unsent_bytes(to) <= backlog_bytes_max_; };
  if (!has_room()) carrier_.wait_until(has_room, Wait::kShared);
}

}  // namespace slowlight::transport
