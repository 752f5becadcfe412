#include "sync/window/boundary.hpp"

#include <algorithm>

namespace slowlight::window {
namespace {

constexpr size_t kPromisesPerRecord = 4096;

}  // namespace

Boundary::Boundary(transport::Mesh& mesh, Exchange& exchange, const Layout& layout,
                   const placement::Placement& placement, bool with_promises, unsigned threads)
    : mesh_(mesh),
      exchange_(exchange),
      partitions_(placement.partitions),
      owners_(layout.with_rack_parts(placement.owners)),
      senders_(threads),
      lanes_(
          mesh, transport::RecordKind::kPackets, threads,
          [this](PartitionId peer, uint32_t) {
            require_source(peer);
            return Reader{PacketCodec(partitions_)};
          },
          [this](transport::CompactReader& in) { return in.fixed<VirtualTime>() > epoch_start_; }) {
  if (layout.has_two_forms()) add_neighbours(layout);
  add_neighbours(layout.joined());
  if (with_promises) follow(layout.joined());
  mesh.on_record(transport::RecordKind::kProgress,
                 [this](PartitionId peer, transport::CompactReader& in) { read_promises(peer, in); });
}

void Boundary::add_neighbours(const Layout& form) {
  std::set<std::pair<PartitionId, ElementId>> feeders;
  for (ElementId element = 0; element < owners_.size(); ++element) {
    const PartitionId to = owners_[element];
    for (const Input& input : form.inputs_of(element)) {
      const PartitionId from = owners_[input.from];
      if (from == to) continue;
      if (from == mesh_.self()) feeders.emplace(to, input.from);
      if (to == mesh_.self()) sources_.insert(from);
    }
  }
  for (const auto& [peer, element] : feeders) targets_.try_emplace(peer);
  feeders_[&form].assign(feeders.begin(), feeders.end());
}

void Boundary::follow(const Layout& form) {
  for (auto& [peer, target] : targets_) target.promised.clear();
  for (const auto& [peer, element] : feeders_.at(&form))
    targets_[peer].promised.push_back({element, kTimeZero});
}

void Boundary::begin_epoch(VirtualTime start) {
  epoch_start_ = start;
  lanes_.admit_early();
}

std::vector<PartitionId> Boundary::targets() const {
  std::vector<PartitionId> peers;
  for (const auto& entry : targets_) peers.push_back(entry.first);
  return peers;
}

std::vector<PartitionId> Boundary::neighbours() const {
  std::vector<PartitionId> peers = targets();
  for (const PartitionId peer : sources_) {
    if (!targets_.contains(peer)) peers.push_back(peer);
  }
  return peers;
}

void Boundary::require_source(PartitionId peer) const {
  transport::CompactReader::require(sources_.contains(peer));
}

void Boundary::send(unsigned thread, PartitionId peer, const Parcel& parcel) {
  Sender& sender = senders_[thread];
  if (peer >= sender.lanes.size()) sender.lanes.resize(peer + 1, {PacketCodec(partitions_)});
  PeerLane& lane = sender.lanes[peer];
  if (!std::exchange(lane.is_used, true)) sender.used.push_back(peer);
  for (const Packet& packet : parcel.packets) sender.earliest = std::min(sender.earliest, packet.time);
  const LaneId id{thread, static_cast<uint32_t>(senders_.size())};
  for (PacketCodec::Cursor at; at.packet < parcel.packets.size(); sender.block.clear()) {
    lane.codec.encode(parcel, at, transport::Mesh::kRecordBytesMax / 8, sender.block);
    const auto fill = [&](Bytes& out) {
      id.put_block(out.append(transport::bytes_of(epoch_start_)), sender.block);
    };
    if (mesh_.write(peer, transport::RecordKind::kPackets, fill)) mesh_.keep_up(peer);
  }
}

VirtualTime Boundary::end_sending(const Engine& engine) {
  VirtualTime earliest = kNever;
  for (Sender& sender : senders_) {
    if (sender.used.empty()) continue;
    earliest = std::min(earliest, std::exchange(sender.earliest, kNever));
    for (const PartitionId peer : sender.used) {
      sender.lanes[peer].is_used = false;
      targets_.at(peer).has_packets = true;
    }
    sender.used.clear();
  }
  for (auto& [peer, target] : targets_) {
    const bool promised = send_promises(peer, target, engine);
    if (std::exchange(target.has_packets, false) || promised) exchange_.sent_data(peer);
  }
  return earliest;
}

bool Boundary::send_promises(PartitionId peer, Target& target, const Engine& engine) {
  std::vector<Promise> news;
  for (Promise& promise : target.promised) {
    const VirtualTime reached = std::min(engine.progress(promise.element), kNever);
    if (reached > promise.reached) news.push_back(promise = {promise.element, reached});
  }
  for (size_t first = 0; first < news.size(); first += kPromisesPerRecord) {
    const auto some = std::span(news).subspan(first, std::min(kPromisesPerRecord, news.size() - first));
    mesh_.write(peer, transport::RecordKind::kProgress, [&](Bytes& out) {
      transport::put_number(out, some.size());
      Promise previous{};
      for (const Promise& promise : some) {
        transport::put_change(out, promise.element, previous.element);
        transport::put_change(out, to_ps(promise.reached), to_ps(previous.reached));
        previous = promise;
      }
    });
  }
  return !news.empty();
}

void Boundary::read_promises(PartitionId peer, transport::CompactReader& in) {
  require_source(peer);
  const std::lock_guard lock(promises_mutex_);
  Promise promise{};
  for (uint64_t left = in.number(); left > 0; --left) {
    promise.element = ElementId(in.change(promise.element));
    promise.reached = time_from_ps(in.change(to_ps(promise.reached)));
    transport::CompactReader::require(promise.element < owners_.size() && owners_[promise.element] == peer &&
                                      promise.reached <= kNever);
    promises_.push_back(promise);
  }
}

VirtualTime Boundary::earliest_imported() {
  VirtualTime earliest = kNever;
  for (Sender& each : senders_) earliest = std::min(earliest, std::exchange(each.earliest_imported, kNever));
  return earliest;
}

Engine::Imports Boundary::imports(Engine& engine) {
  lanes_.list_arrivals();
  const std::lock_guard lock(promises_mutex_);
  for (const Promise& promise : promises_) engine.set_remote_progress(promise.element, promise.reached);
  promises_.clear();
  return {lanes_.parts(), [this, &engine](unsigned thread, size_t part) {
            lanes_.read_part(part, [&](Reader& reader) {
              VirtualTime& earliest = senders_[thread].earliest_imported;
              for (const Packet& packet : reader.parcel.packets) earliest = std::min(earliest, packet.time);
              engine.accept(thread, reader.parcel);
              reader.parcel.clear();
            });
          }};
}

}  // namespace slowlight::window
