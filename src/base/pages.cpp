#include "base/pages.hpp"

#include <lz4.h>

#include <algorithm>
#include <cstring>

#include "base/check.hpp"
#include "base/codec.hpp"
#include "base/compress.hpp"

namespace slowlight {
namespace {

// Long enough to compress well, and short enough to stay in a core's cache until then.
constexpr size_t kBundleBytes = 256 << 10;
constexpr size_t kHeldBytesMax = 48 << 20;

void sort_unique(std::vector<uint32_t>& numbers) {
  std::ranges::sort(numbers);
  numbers.erase(std::unique(numbers.begin(), numbers.end()), numbers.end());
}

// An LZ4 block follows it, or a Zstandard frame if it has no size.
struct BundleHead {
  uint64_t checksum;  // of that, seeded with the size
  uint64_t plain_bytes;
};

Bytes with_head(ByteView block, uint64_t plain_bytes) {
  const BundleHead head{hash_page(block, plain_bytes).first, plain_bytes};
  return Bytes(reinterpret_cast<const char*>(&head), sizeof head).append(block);
}

Bytes pack_bundle(ByteView plain, bool tightly) {
  if (tightly) return with_head(compress(plain), 0);
  constexpr int kRoom = LZ4_COMPRESSBOUND(kBundleBytes), kHaste = 4;
  const auto block = std::make_unique_for_overwrite<char[]>(kRoom);
  const size_t size =
      LZ4_compress_fast(plain.data(), block.get(), static_cast<int>(plain.size()), kRoom, kHaste);
  CHECK(size > 0);
  return with_head({block.get(), size}, plain.size());
}

Bytes unpack_bundle(ByteView bundle) {
  BundleHead head{};
  bundle.remove_prefix(bundle.copy(reinterpret_cast<char*>(&head), sizeof head));
  Bytes plain(std::min(head.plain_bytes, kBundleBytes), '\0');
  const int size = static_cast<int>(plain.size());
  const bool is_sound = hash_page(bundle, head.plain_bytes).first == head.checksum;
  if (is_sound && size == 0) return decompress(bundle, kBundleBytes);
  if (!is_sound ||
      LZ4_decompress_safe(bundle.data(), plain.data(), static_cast<int>(bundle.size()), size) != size)
    throw DecodeError("a checkpoint's pages are damaged");
  return plain;
}

}  // namespace

uint64_t size_of(std::span<const PageRef> pages) {
  uint64_t bytes = 0;
  for (const PageRef& page : pages) bytes += page.bytes;
  return bytes;
}

PageStore::Known& PageStore::Shard::slot_of(PageHash hash) {
  for (size_t place = hash.first;; ++place) {
    if (Known& slot = slots[place & (slots.size() - 1)]; slot.bytes == 0 || slot.hash == hash) return slot;
  }
}

void PageStore::Shard::rebuild(size_t size, const auto& keeps) {
  count = 0;
  for (Known& known : std::exchange(slots, std::vector<Known>(size))) {
    if (known.bytes == 0 || !keeps(known)) continue;
    slot_of(known.hash) = known;
    ++count;
  }
}

void PageStore::Writer::put(ByteView bytes, Pages& pages) {
  for (size_t at = 0; at < bytes.size(); at += PageRef::kBytesMax) {
    if (plain_.size() + PageRef::kBytesMax > kBundleBytes) flush();
    const uint32_t bundle = pages.emplace_back(put_page(bytes.substr(at, PageRef::kBytesMax))).bundle.number;
    if (used_.empty() || used_.back() != bundle) used_.push_back(bundle);
  }
}

PageRef PageStore::Writer::put_page(ByteView page) {
  const PageHash hash = hash_page(page);
  Shard& shard = store_.shards_[hash.second % store_.shards_.size()];
  std::unique_lock lock(shard.mutex);
  if (4 * shard.count >= 3 * shard.slots.size())
    shard.rebuild(std::max<size_t>(2 * shard.slots.size(), 4), [](Known&) { return true; });
  Known& known = shard.slot_of(hash);
  known.is_used = true;
  if (known.bytes != 0) return {{store_.partition_, known.bundle}, known.offset, known.bytes};
  if (!open_) open_ = {store_.partition_, store_.bundles_++};
  const PageRef added{*open_, static_cast<uint32_t>(plain_.size()), static_cast<uint32_t>(page.size())};
  known = {hash, open_->number, added.offset, added.bytes, true};
  ++shard.count;
  lock.unlock();
  plain_.reserve(kBundleBytes);
  plain_ += page;
  return added;
}

void PageStore::Writer::flush() {
  if (open_) store_.keep_(*std::exchange(open_, {}), plain_.size(), pack_bundle(plain_, store_.tightly_));
  plain_.clear();
  if (used_.empty()) return;
  sort_unique(used_);
  const std::lock_guard lock(store_.mutex_);
  std::ranges::copy(std::exchange(used_, {}), std::back_inserter(store_.used_[element_]));
}

PageStore::Usage PageStore::end_checkpoint() {
  Usage usage{std::exchange(used_, {})};
  for (auto& [element, bundles] : usage.bundles) sort_unique(bundles);
  for (Shard& shard : shards_) {
    shard.rebuild(shard.slots.size(), [&](Known& known) {
      if (known.is_used) usage.live_bytes[known.bundle] += known.bytes;
      return std::exchange(known.is_used, false);
    });
  }
  return usage;
}

void PageStore::forget(const std::function<bool(uint32_t)>& is_unwanted) {
  for (Shard& shard : shards_)
    shard.rebuild(shard.slots.size(), [&](const Known& known) { return !is_unwanted(known.bundle); });
}

void PageReader::read(std::span<const PageRef> pages, Bytes& bytes) {
  Bundle last;
  for (const PageRef& page : pages) {
    if (!last.second || last.first != page.bundle) last = {page.bundle, plain(page.bundle)};
    if (page.bytes > PageRef::kBytesMax || uint64_t{page.offset} + page.bytes > last.second->size())
      throw DecodeError("a checkpoint has a page out of bounds");
    bytes.append(*last.second, page.offset, page.bytes);
  }
}

std::shared_ptr<const Bytes> PageReader::plain(BundleId id) {
  std::unique_lock lock(mutex_);
  if (const auto held = places_.find(id); held != places_.end()) {
    recent_.splice(recent_.begin(), recent_, held->second);
    return held->second->second;
  }
  lock.unlock();
  auto bytes = std::make_shared<const Bytes>(unpack_bundle(load_(id)));
  lock.lock();
  if (places_.contains(id)) return bytes;  // another thread was quicker
  places_[id] = recent_.emplace(recent_.begin(), id, bytes);
  for (held_bytes_ += bytes->size(); held_bytes_ > kHeldBytesMax; recent_.pop_back()) {
    held_bytes_ -= recent_.back().second->size();
    places_.erase(recent_.back().first);
  }
  return bytes;
}

}  // namespace slowlight
