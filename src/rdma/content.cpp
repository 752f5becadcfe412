#include "rdma/content.hpp"

#include <cstring>

#include "base/prefetch.hpp"
#include "rdma/slabs.hpp"

namespace slowlight::rdma {

const char* zeros() {
  alignas(64) static char all[64 + (64 << 10)];  // not const, so that it takes no room in the program's file
  return all + 64;
}

bool are_zeros(ByteView bytes) { return bytes == ByteView(zeros(), bytes.size()); }

SharedBytes copy_of(ByteView bytes) {
  SharedBytes copy{std::make_shared_for_overwrite<char[]>(bytes.size() + kTrailerBytesMax)};
  std::memset(copy.get() + bytes.copy(copy.get(), bytes.size()), 0, kTrailerBytesMax);
  return copy;
}

const SharedBytes& Content::find(uint32_t page) const {
  static const SharedBytes kNone;
  return page - first_page_ < pages_.size() ? pages_[page - first_page_] : kNone;
}

SharedBytes& Content::place_of(uint32_t page) {
  if (pages_.empty()) first_page_ = page;
  pages_.grow_to(page - first_page_ + 1);
  return pages_[page - first_page_];
}

void Content::append(ByteView bytes) {
  while (!bytes.empty()) {
    const uint32_t room = kPageBytes - filled_ % kPageBytes;
    const size_t pages = room == kPageBytes ? std::min(bytes.size() / kPageBytes, kSlabPagesMax) : 0;
    const ByteView next = bytes.substr(0, pages != 0 ? pages * kPageBytes : room);
    pages != 0 ? append_pages(next) : append_part(next);
    filled_ += next.size();
    bytes.remove_prefix(next.size());
  }
}

void Content::append_part(ByteView part) {
  if (are_zeros(part)) return;
  SharedBytes& place = place_of(filled_ / kPageBytes);
  if (!place) place = copy_of({zeros(), bytes_of(filled_ / kPageBytes)});
  part.copy(place.get() + filled_ % kPageBytes, part.size());
}

// The new ones share one allocation, whose count of references then stays in the cache.
void Content::append_pages(ByteView pages) {
  constexpr size_t kStride = kPageBytes + kCacheLineBytes;
  static_assert(kSlabPagesMax * kStride == kFullSlabBytes);
  const auto page = [&](size_t index) { return pages.substr(index * kPageBytes, kPageBytes); };
  const size_t first = filled_ / kPageBytes, count = pages.size() / kPageBytes;
  enum { kZeros, kRepeated, kNew } kinds[kSlabPagesMax] = {};
  ByteView before(find(first - 1) ? find(first - 1).get() : zeros(), kPageBytes);
  for (size_t i = 0; i < count; before = page(i++))
    kinds[i] = are_zeros(page(i)) ? kZeros : page(i) == before ? kRepeated : kNew;

  // All copies come first, since counting a reference waits for the stores before it.
  const std::shared_ptr<char[]> slab = take_slab(std::ranges::count(kinds, kNew) * kStride);
  // Each is hashed while the next one's stores are on their way.
  uint64_t hashes[kSlabPagesMax] = {};
  size_t copies = 0;
  const auto hash_copy = [&](size_t copy) { hashes[copy] = hash_of({&slab[copy * kStride], kPageBytes}); };
  for (size_t i = 0; i < count; ++i) {
    if (kinds[i] != kNew) continue;
    char* room = &slab[copies * kStride];
    std::memset(room + page(i).copy(room, kPageBytes), 0, kTrailerBytesMax);
    if (copies++ != 0) hash_copy(copies - 2);
  }
  if (copies != 0) hash_copy(copies - 1);
  copies = 0;
  for (size_t i = 0; i < count; ++i) {
    if (kinds[i] == kZeros) continue;
    SharedBytes& place = place_of(first + i);
    if (kinds[i] == kRepeated) {
      place = find(first + i - 1);
      continue;
    }
    place = {{slab, &slab[copies * kStride]}, hashes[copies]};
    ++copies;
  }
}

void Content::append(Content more) {
  for (uint32_t page = filled_ / kPageBytes + more.first_page_; SharedBytes & bytes : more.pages_)
    place_of(page++) = std::move(bytes);
  filled_ += more.filled_;
}

SharedBytes Content::read_pages(uint32_t offset, uint32_t bytes) const {
  if (const SharedBytes& page = find(offset / kPageBytes);
      offset % kPageBytes == 0 && bytes == kPageBytes && (!page || page.hash != 0)) {
    prefetch_bytes(find(offset / kPageBytes + 1).get(), 3 * kCacheLineBytes);  // for the next packet's head
    return page;
  }
  SharedBytes joined;
  for (uint32_t at = offset, part = 0; at < offset + bytes; at += part) {
    part = std::min(offset + bytes - at, kPageBytes - at % kPageBytes);
    const SharedBytes& page = find(at / kPageBytes);
    if (!page) continue;
    if (!joined) joined = copy_of({zeros(), bytes});
    std::memcpy(joined.get() + (at - offset), page.get() + at % kPageBytes, part);
  }
  if (!joined || are_zeros({joined.get(), bytes})) return {};
  joined.hash = hash_of({joined.get(), bytes});
  return joined;
}

void Content::forget_before(uint32_t offset) {
  for (; !pages_.empty() && first_page_ < offset / kPageBytes; ++first_page_) pages_.pop();
}

void Content::serialize(Encoder& archive) {
  archive(length_, filled_, first_page_, static_cast<uint32_t>(pages_.size()));
  for (uint32_t page = first_page_; page < first_page_ + pages_.size(); ++page) {
    const bool repeats = find(page) == find(page - 1);
    archive(repeats);
    if (!repeats) archive(find(page) ? Bytes(find(page).get(), bytes_of(page)) : Bytes());
  }
}

void Content::serialize(Decoder& archive) {
  uint32_t count = 0;
  archive(length_, filled_, first_page_, count);
  for (SharedBytes page; count != 0; --count) {
    bool repeats = false;
    archive(repeats);
    if (Bytes bytes; !repeats) {
      archive(bytes);
      page = bytes.empty() ? SharedBytes() : copy_of(bytes);
    }
    pages_.push(page);
  }
}

}  // namespace slowlight::rdma
