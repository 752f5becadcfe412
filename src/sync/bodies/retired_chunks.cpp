#include "sync/bodies/retired_chunks.hpp"

#include <algorithm>

namespace slowlight::bodies {

void RetiredChunks::add(BodyDecoder::Chunks chunks) {
  const std::lock_guard lock(mutex_);
  for (Bytes& chunk : chunks) bytes_ += chunks_.emplace_back(std::move(chunk)).size();
}

void RetiredChunks::free_if_many(BodyStore& store) {
  if (bytes_ <= kBytesMax) return;
  const auto end_of = [](const Bytes& chunk) { return chunk.data() + chunk.size(); };
  std::ranges::sort(chunks_, {}, end_of);
  const auto is_retired = [&](const char* place) {
    const auto chunk = std::ranges::upper_bound(chunks_, place, {}, end_of);
    return chunk != chunks_.end() && std::less_equal()(chunk->data(), place);
  };
  // A body's copies were all decoded at once, so their chunks retire together.
  store.for_each([&](BodyKey key, StoredBody& body) {
    if (body.copy_count() == 0 || !is_retired(body.copy(0).from)) return;
    body = StoredBody::of(body.assembled());
    body.set_destination(key.destination);
  });
  chunks_.clear();
  bytes_ = 0;
}

}  // namespace slowlight::bodies
