// Elements' states as bytes. A chunk holds all that one element has or is about to get, and nothing about
// groups, threads or partitions.
#include "base/check.hpp"
#include "engine/partition.hpp"
#include "engine/saved_bodies.hpp"
#include "engine/thread_pool.hpp"

namespace slowlight {
namespace {

constexpr uint32_t kChunkVersion = 3;

struct Chunk {
  Bytes state;
  Parcel parcel;                // first the queued packets, and then those on their way
  std::vector<uint32_t> ports;  // of the queued ones
  SavedBodies bodies;           // those that were in pools, in the parcel's order

  void add(Bodies& keeper, const Packet& packet, SavedBodies::Writer& writer) {
    keeper.pack(packet, parcel);
    if (Bodies::is_pooled(packet)) writer.add(keeper.in_pool(packet), packet.bytes);
  }

  void serialize(auto& archive) {
    uint32_t version = kChunkVersion;
    archive(version);
    if (version != kChunkVersion) {
      throw DecodeError("a fabric checkpoint has format {}, and this build reads {}", version, kChunkVersion);
    }
    archive(state, parcel, ports, bodies);
  }
};

// `outputs` is by slot, and null for an element that is not wanted.
void save_group(Partition& partition, GroupId group, std::span<Bytes* const> outputs, PageStore& pages) {
  const std::vector<ElementId>& elements = (*partition.grouping)[group].elements;
  std::vector<std::vector<Packet>> inbound(elements.size());
  partition.groups[group].inbox.visit(
      [&](const Packet& packet) { inbound[partition.position(packet.to.element()).slot].push_back(packet); });

  for (size_t slot = 0; slot < elements.size(); ++slot) {
    if (outputs[slot] == nullptr) continue;
    const ElementId id = elements[slot];
    Chunk chunk;
    SavedBodies::Writer writer(pages, id);
    if (partition.is_host(id)) {
      chunk.state = HostLink::save(partition.links_of(host_of_element(id)));
    } else {
      chunk.state = partition.switches[id]->save(partition.epoch_start);
      partition.switches[id]->visit_queued([&](uint32_t port, const Packet& packet) {
        chunk.ports.push_back(port);
        chunk.add(partition.bodies, packet, writer);
      });
    }
    for (const Packet& packet : inbound[slot]) chunk.add(partition.bodies, packet, writer);
    chunk.bodies = writer.finish();
    if (!chunk.state.empty() || !chunk.parcel.packets.empty()) *outputs[slot] = encode(chunk);
  }
}

void validate(const Partition& partition, ElementId id, const Chunk& chunk) {
  size_t body_bytes = 0;
  for (const Packet& packet : chunk.parcel.packets) {
    partition.validate(packet);
    if (packet.to.element() != id) throw DecodeError("a fabric checkpoint belongs to another element");
    if (Bodies::is_pooled(packet)) body_bytes += packet.bytes;
  }
  if (body_bytes != size_of(chunk.bodies.heads) + size_of(chunk.bodies.tails) ||
      chunk.ports.size() > (partition.is_host(id) ? 0 : chunk.parcel.packets.size())) {
    throw DecodeError("the parts of a fabric checkpoint do not match");
  }
}

}  // namespace

std::vector<Bytes> Engine::save(std::span<const ElementId> elements, PageStore& pages) {
  Partition& partition = *partition_;
  CHECK(!form().has_two_forms());
  ThreadPool& pool = *pool_;
  std::vector<Bytes> chunks(elements.size());
  std::vector<std::vector<Bytes*>> outputs(partition.groups.size());
  for (size_t i = 0; i < elements.size(); ++i) {
    CHECK(partition.is_local(elements[i]));
    const Position position = partition.position(elements[i]);
    outputs[position.group].resize((*partition.grouping)[position.group].elements.size());
    outputs[position.group][position.slot] = &chunks[i];
    partition.collect_mail(position.group);
  }
  pool.parallel_for(outputs.size(), [&](unsigned /*thread*/, size_t group) {
    if (!outputs[group].empty()) save_group(partition, group, outputs[group], pages);
  });
  pool.unpin_caller();
  return chunks;
}

std::shared_ptr<ThreadPool> Engine::retire() {
  Partition& partition = *partition_;
  const auto release = [&](Packet packet) {
    partition.bodies.forget(packet, partition.threads.front().workspace);
  };
  for (GroupId group = 0; group < partition.groups.size(); ++group) {
    partition.collect_mail(group);
    partition.groups[group].inbox.visit(release);
  }
  for (const auto& element : partition.switches) {
    if (element) element->visit_queued([&](uint32_t /*port*/, const Packet& packet) { release(packet); });
  }
  return pool_;
}

void Engine::restore(ElementId id, ByteView bytes, PageReader& pages) {
  Partition& partition = *partition_;
  CHECK(partition.is_local(id));
  if (bytes.empty()) return;
  auto chunk = decode<Chunk>(bytes);
  validate(partition, id, chunk);

  ForeignBodies& foreign = partition.bodies.foreign();
  SavedBodies::Reader bodies(chunk.bodies, pages);
  for (Packet& packet : chunk.parcel.packets) {
    if (Bodies::is_pooled(packet)) {
      packet.body = foreign.adopt_restored(packet, bodies.next(packet.bytes));
      packet.flags |= Packet::kForeignBody;
    } else if (packet.has(Packet::kForeignBody)) {
      packet.body = foreign.rebind(0, packet);
    }
  }
  foreign.end_adoptions(0);
  size_t queued = 0;
  partition.bodies.unpack(chunk.parcel, partition.threads.front().workspace, [&](const Packet& packet) {
    if (queued == chunk.ports.size()) return partition.send(packet);
    partition.switches[id]->requeue(chunk.ports[queued++], packet);
  });
  partition.post_sent();
  if (partition.is_host(id)) {
    HostLink::load(partition.links_of(host_of_element(id)), chunk.state);
  } else {
    partition.set_wake(id, partition.switches[id]->load(chunk.state));
  }
}

}  // namespace slowlight
