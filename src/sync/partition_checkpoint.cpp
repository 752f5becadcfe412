#include "sync/partition_run.hpp"

#include "base/codec.hpp"
#include "base/side_by_side.hpp"

namespace slowlight {
namespace {

// A host's entry in a checkpoint. A switch's is the engine's chunk alone.
struct HostChunk {
  Bytes host;
  Bytes arrivals;
  SavedPartition::Bodies waiting;  // for it

  void serialize(auto& archive) { archive(host, arrivals, waiting.keys, waiting.bytes); }
};

// One at a time, since most are only references.
SavedPartition::Bodies save_bodies(const bodies::RemoteBodies::Waiting& waiting, PageStore& pages,
                                   ElementId element) {
  SavedPartition::Bodies saved;
  SavedBodies::Writer writer(pages, element);
  for (const auto& [key, body] : waiting) {
    saved.keys.emplace_back(key, body->bytes());
    writer.add({body->assembled().data()}, body->bytes());
  }
  saved.bytes = writer.finish();
  return saved;
}

}  // namespace

std::map<ElementId, Bytes> PartitionRun::save(PageStore& pages) {
  Bodies bodies = driver_->gather_bodies();
  return save(plan_.elements, bodies, pages, /*with_images=*/true);
}

std::map<ElementId, Bytes> PartitionRun::save(std::span<const ElementId> elements, Bodies& bodies,
                                              PageStore& pages, bool with_images) {
  std::vector<Bytes> chunks = engine_->save(elements, pages);
  std::vector<HostId> hosts;
  for (const ElementId element : elements) {
    if (element < plan_.topology.hosts()) bodies.try_emplace(hosts.emplace_back(host_of_element(element)));
  }
  const auto take = [&](size_t i, Bytes image) {
    const HostChunk chunk{std::move(image), std::move(chunks[i]),
                          save_bodies(std::exchange(bodies.at(hosts[i]), {}), pages, elements[i])};
    chunks[i] = encode(chunk);
    chunks[i].shrink_to_fit();
  };
  if (with_images) {
    hosts_->checkpoint(hosts, pages, take);
  } else {
    side_by_side(
        hosts.size(), [&](size_t i) { take(i, {}); }, engine_->threads());
  }
  std::map<ElementId, Bytes> checkpoint;
  for (size_t i = 0; i < chunks.size(); ++i) checkpoint.emplace(elements[i], std::move(chunks[i]));
  return checkpoint;
}

void PartitionRun::restore(const SavedPartition& saved) {
  for (const SavedPartition::Bodies& list : saved.bodies) {
    SavedBodies::Reader reader(list.bytes, *saved.pages);
    for (const auto& [key, bytes] : list.keys) driver_->bodies().restore(key, reader.next(bytes));
  }
  for (size_t i = 0; i < saved.elements.size(); ++i)
    engine_->restore(plan_.elements[i], saved.elements[i], *saved.pages);
}

SavedPartition decode_partition(const PartitionPlan& plan, std::map<ElementId, Bytes> chunks,
                                PageReader& pages) {
  SavedPartition saved{&pages};
  for (const ElementId element : plan.elements) saved.elements.push_back(std::move(chunks.at(element)));
  for (Bytes& bytes : std::span(saved.elements).first(plan.hosts.size())) {
    auto chunk = decode<HostChunk>(bytes);
    saved.images.push_back(std::move(chunk.host));
    saved.bodies.push_back(std::move(chunk.waiting));
    bytes.swap(chunk.arrivals);  // frees the encoded copy
  }
  return saved;
}

}  // namespace slowlight
