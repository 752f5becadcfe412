#include "sync/porter.hpp"

#include <algorithm>
#include <cereal/types/map.hpp>

#include "base/check.hpp"
#include "base/codec.hpp"
#include "base/compress.hpp"

namespace slowlight {
namespace {

constexpr size_t kPieceBytes = transport::Mesh::kRecordBytesMax / 8;
constexpr size_t kUnsentBytesMax = 48 << 20;      // about a thousand of the usual hosts
constexpr uint64_t kReservedBytesMax = 64 << 20;  // on a peer's word
constexpr size_t kChunksBytesMax = 64ULL << 30;

}  // namespace

Porter::Porter(transport::Mesh& mesh) : mesh_(mesh) {
  mesh.on_record(transport::RecordKind::kLuggage, std::bind_front(&Porter::read, this));
}

void Porter::send(PartitionId heir, uint32_t number, ByteView bytes) {
  transport::Carrier& carrier = mesh_.carrier();
  const auto has_room = [&] {
    size_t unsent = 0;
    for (PartitionId peer = 0; peer < mesh_.partitions(); ++peer) unsent += carrier.unsent_bytes(peer);
    return unsent <= kUnsentBytesMax;
  };
  do {
    const ByteView piece = bytes.substr(0, kPieceBytes);
    bytes.remove_prefix(piece.size());
    const bool has_sent = mesh_.write(heir, transport::RecordKind::kLuggage, [&](Bytes& out) {
      transport::put_bytes(out.append(transport::bytes_of(number)), piece);
      transport::put_number(out, bytes.size());
    });
    if (!has_sent) continue;
    carrier.poll();
    if (!has_room()) carrier.wait_until(has_room, transport::Wait::kShared);
  } while (!bytes.empty());
}

void Porter::send_bundle(PartitionId heir, BundleId id, ByteView bundle) {
  CHECK(id.partition == mesh_.self());
  send(heir, id.number, bundle);
}

void Porter::send_chunks(PartitionId heir, const std::map<ElementId, Bytes>& chunks) {
  send(heir, kChunks, compress(encode(chunks)));
  mesh_.flush(heir);
}

void Porter::read(PartitionId giver, transport::CompactReader& in) {
  const auto number = in.fixed<uint32_t>();
  const ByteView piece = in.bytes();
  const uint64_t left = in.number();
  const std::lock_guard lock(mutex_);
  Bytes& bytes = arrived_[{giver, number}];
  // Grown by doubling, the bundles would take twice their size.
  if (bytes.empty()) bytes.reserve(piece.size() + std::min(left, kReservedBytesMax));
  bytes.append(piece);
  if (number == kChunks && left == 0) finished_.insert(giver);
}

void Porter::receive(const std::set<PartitionId>& givers, Luggage& luggage) {
  const auto have_finished = [&] {
    const std::lock_guard lock(mutex_);
    return std::ranges::includes(finished_, givers);
  };
  mesh_.carrier().wait_until(have_finished, transport::Wait::kAlone);
  const std::lock_guard lock(mutex_);
  for (const PartitionId giver : std::exchange(finished_, {})) {
    const Bytes packed = std::move(arrived_.extract({giver, kChunks}).mapped());
    luggage.chunks.merge(decode<std::map<ElementId, Bytes>>(decompress(packed, kChunksBytesMax)));
  }
  luggage.bundles.merge(arrived_);
}

}  // namespace slowlight
