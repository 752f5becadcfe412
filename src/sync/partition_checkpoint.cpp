#include "sync/partition_run.hpp"

#include "base/codec.hpp"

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

std::map<ElementId, Bytes> save_partition(PartitionRun& run, PageStore& pages) {
  auto bodies = run.bodies.gather(run.exchange);
  std::vector<Bytes> chunks = run.engine->save(run.elements, pages);
  for (const HostId host : run.host_ids) bodies.try_emplace(host);
  run.hosts->checkpoint(pages, [&](size_t i, Bytes image) {
    const HostChunk chunk{std::move(image), std::move(chunks[i]),
                          save_bodies(std::exchange(bodies.at(run.host_ids[i]), {}), pages, run.elements[i])};
    chunks[i] = encode(chunk);
    chunks[i].shrink_to_fit();
  });
  std::map<ElementId, Bytes> checkpoint;
  for (size_t i = 0; i < chunks.size(); ++i) checkpoint.emplace(run.elements[i], std::move(chunks[i]));
  return checkpoint;
}

SavedPartition decode_partition(const PartitionRun& run, std::map<ElementId, Bytes> chunks,
                                PageReader& pages) {
  SavedPartition saved{&pages};
  for (const ElementId element : run.elements) saved.elements.push_back(std::move(chunks.at(element)));
  for (Bytes& bytes : std::span(saved.elements).first(run.host_ids.size())) {
    auto chunk = decode<HostChunk>(bytes);
    saved.images.push_back(std::move(chunk.host));
    saved.bodies.push_back(std::move(chunk.waiting));
    bytes.swap(chunk.arrivals);  // frees the encoded copy
  }
  return saved;
}

}  // namespace slowlight
