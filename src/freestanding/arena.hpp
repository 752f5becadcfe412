// The allocator for everything in a host's block: size classes with free lists, over a bump pointer.
// Callers pass the size back when they free, so an object has no header. Freed memory is reused for its own
// class first, most recent first, while it is still in the cache. Each time that the arena has grown by a
// quarter, and before it gives up, all that is free is merged into *spans*, which serve any class.
//
// What is allocated here, and so where, depends on horizons. Never order by address or show a guest an
// address or unwritten bytes. For the same reason exhaustion fails the run rather than the call.
#pragma once

#include <cstddef>
#include <cstdint>
#include <new>
#include <utility>

namespace slowlight {

class Arena {
 public:
  using ExhaustionHandler = void (*)();  // must not return

  // `memory` is aligned to 64 bytes.
  Arena(void* memory, size_t bytes, ExhaustionHandler on_exhaustion = nullptr);

  // Not zeroed, and never null. Aligned to 16 bytes, or to 64 if `bytes` is a multiple of 64.
  void* allocate(size_t bytes) {
    const unsigned size_class = class_of(bytes);
    FreeChunk* chunk = free_[size_class];
    if (!chunk) return carve(size_class);
    free_[size_class] = chunk->next;
    return chunk;
  }

  // `bytes` is what was asked for.
  void free(void* memory, size_t bytes) {
    if (!memory) return;
    if (poisons) [[unlikely]]
      poison(memory, bytes);
    FreeChunk*& list = free_[class_of(bytes)];
    list = new (memory) FreeChunk{list};
  }

  // Whole pages, aligned, and not rounded up to a class. Not zeroed, and never null.
  void* allocate_pages(size_t bytes);
  void free_pages(void* memory, size_t bytes) { add_span(free_pages_, memory, bytes); }

  template <class T, class... Arguments>
  T* create(Arguments&&... arguments) {
    return new (allocate(sizeof(T))) T(std::forward<Arguments>(arguments)...);
  }

  // T must be the object's most derived type.
  template <class T>
  void destroy(T* object) {
    if (!object) return;
    object->~T();
    free(object, sizeof(T));
  }

  // Nothing beyond this many bytes has ever been handed out.
  size_t high_water_bytes() const { return next_ - begin_; }

  bool poisons = false;  // what is freed, so that a test notices any use of unwritten bytes

 private:
  struct FreeChunk {
    FreeChunk* next;
  };

  struct Span {
    Span* next;
    size_t bytes;
  };
  using Spans = Span* [34];  // by the width of their size

  // Steps of 16 bytes up to 256, then four steps to each doubling, up to 4 GiB.
  static constexpr unsigned kSmallClasses = 17;
  static constexpr unsigned kClasses = kSmallClasses + 4 * 24 + 1;

  static constexpr unsigned class_of(size_t bytes) {
    if (bytes <= 256) return (bytes + 15) / 16;
    const unsigned power = 63 - __builtin_clzll(bytes - 1);
    return power >= 32 ? kClasses - 1 : kSmallClasses + 4 * (power - 8) + ((bytes - 1) >> (power - 2) & 3);
  }
  static void poison(void* memory, size_t bytes);
  static size_t bytes_of(unsigned size_class);
  void* carve(unsigned size_class);
  void* carve(size_t bytes, size_t alignment);
  static size_t width_of(size_t bytes);
  static void add_span(Spans& spans, void* memory, size_t bytes);
  void* cut_from_span(size_t bytes, size_t alignment, size_t tries);
  Span* sort_all_free();
  void merge_all_free();

  std::byte* begin_;
  std::byte* next_;
  std::byte* end_;
  ExhaustionHandler on_exhaustion_;
  FreeChunk* free_[kClasses] = {};
  size_t merge_at_;  // a high water
  Spans spans_ = {};
  Spans free_pages_ = {};  // kept for their own size until all is merged
};

}  // namespace slowlight
