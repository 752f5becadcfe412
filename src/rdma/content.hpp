// The bytes of a message, from when its host hands them over until they are acknowledged.
//
// They are kept in pages, counted from the message's start. A page of zeros takes no memory, one that repeats
// the page before it is shared, and packets refer to pages instead of copying them.
#pragma once

#include <memory>

#include "rdma/queue.hpp"

namespace slowlight::rdma {

// Some bytes, followed by kTrailerBytesMax zeros. Null stands for zeros.
struct SharedBytes : std::shared_ptr<char[]> {
  uint64_t hash = 0;  // if it is known. It is taken while they are in the cache.
};

// Never 0.
uint64_t hash_of(ByteView bytes);

// A packet's padding and checksum.
inline constexpr uint32_t kTrailerBytesMax = 8;

// As many as a packet can have. The eight bytes before them can be read too.
const char* zeros();
bool are_zeros(ByteView bytes);

SharedBytes copy_of(ByteView bytes);

class Content {
 public:
  static constexpr uint32_t kPageBytes = 4096;

  Content() = default;
  explicit Content(uint32_t length) : length_(length) {}

  uint32_t filled() const { return filled_; }
  uint32_t missing() const { return length_ - filled_; }

  bool has_only_zeros() const { return pages_.empty(); }  // of what is filled and not forgotten

  void append_zeros(uint32_t bytes) { filled_ += bytes; }
  void append(ByteView bytes);
  void append(Content more);  // at a page's start

  // With their hash. Null if they are all zeros.
  SharedBytes read(uint32_t offset, uint32_t bytes) const {
    return pages_.empty() || bytes == 0 ? SharedBytes() : read_pages(offset, bytes);
  }
  void forget_before(uint32_t offset);

  void serialize(Encoder& archive);
  void serialize(Decoder& archive);

 private:
  static constexpr size_t kSlabPagesMax = 16;

  uint32_t bytes_of(uint32_t page) const { return std::min(kPageBytes, length_ - page * kPageBytes); }
  const SharedBytes& find(uint32_t page) const;
  SharedBytes& place_of(uint32_t page);
  void append_part(ByteView part);
  void append_pages(ByteView pages);
  [[gnu::noinline]] SharedBytes read_pages(uint32_t offset, uint32_t bytes) const;

  uint32_t length_ = 0;
  uint32_t filled_ = 0;
  uint32_t first_page_ = 0;
  Queue<SharedBytes> pages_;  // those outside it are zeros
};

}  // namespace slowlight::rdma
