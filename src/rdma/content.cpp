#include "rdma/content.hpp"

#include <cstring>

namespace slowlight::rdma {

const char* zeros() {
  alignas(64) static char all[64 + (64 << 10)];  // not const, so that it takes no room in the program's file
  return all + 64;
}

bool are_zeros(ByteView bytes) { return bytes == ByteView(zeros(), bytes.size()); }

SharedBytes copy_of(ByteView bytes) {
  SharedBytes copy = std::make_shared_for_overwrite<char[]>(bytes.size() + kTrailerBytesMax);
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
    const uint32_t page = filled_ / kPageBytes, offset = filled_ % kPageBytes;
    const ByteView part = bytes.substr(0, kPageBytes - offset);
    bytes.remove_prefix(part.size());
    filled_ += part.size();
    if (are_zeros(part)) continue;
    SharedBytes& place = place_of(page);
    if (part.size() == bytes_of(page)) {
      const SharedBytes& before = find(page - 1);
      place = before && ByteView(before.get(), kPageBytes) == part ? before : copy_of(part);
    } else {
      if (!place) place = copy_of({zeros(), bytes_of(page)});
      part.copy(place.get() + offset, part.size());
    }
  }
}

void Content::append(Content more) {
  for (uint32_t page = filled_ / kPageBytes + more.first_page_; SharedBytes & bytes : more.pages_)
    place_of(page++) = std::move(bytes);
  filled_ += more.filled_;
}

SharedBytes Content::read_pages(uint32_t offset, uint32_t bytes) const {
  if (const uint32_t page = offset / kPageBytes; offset % kPageBytes + bytes == bytes_of(page))
    return find(page) ? SharedBytes(find(page), find(page).get() + offset % kPageBytes) : nullptr;
  SharedBytes joined;
  for (uint32_t at = offset, part = 0; at < offset + bytes; at += part) {
    part = std::min(offset + bytes - at, kPageBytes - at % kPageBytes);
    const SharedBytes& page = find(at / kPageBytes);
    if (!page) continue;
    if (!joined) joined = copy_of({zeros(), bytes});
    std::memcpy(joined.get() + (at - offset), page.get() + at % kPageBytes, part);
  }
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
      page = bytes.empty() ? nullptr : copy_of(bytes);
    }
    pages_.push(page);
  }
}

}  // namespace slowlight::rdma
