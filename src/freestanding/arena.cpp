#include "freestanding/arena.hpp"

#include <algorithm>
#include <bit>
#include <iterator>

#include "base/check.hpp"

namespace slowlight {
namespace {

constexpr size_t kGrowthBytesMin = 16 << 20;
constexpr size_t kPageAlignment = 4096;

size_t padding_for(const void* memory, size_t alignment) {
  return -reinterpret_cast<uintptr_t>(memory) & (alignment - 1);
}

template <class Node>
Node* merge_by_address(Node* first, Node* second) {
  Node* head = nullptr;
  Node** tail = &head;
  for (; first && second; tail = &(*tail)->next) {
    Node*& lower = first < second ? first : second;
    *tail = std::exchange(lower, lower->next);
  }
  *tail = first ? first : second;
  return head;
}

}  // namespace

Arena::Arena(void* memory, size_t bytes, ExhaustionHandler on_exhaustion)
    : begin_(static_cast<std::byte*>(memory)),
      next_(begin_),
      end_(begin_ + bytes),
      on_exhaustion_(on_exhaustion),
      merge_at_(std::min(bytes, kGrowthBytesMin)) {}

[[gnu::cold, gnu::noinline]] void Arena::poison(void* memory, size_t bytes) {
  __builtin_memset(memory, 0xa5, bytes);
}

size_t Arena::bytes_of(unsigned size_class) {
  if (size_class < kSmallClasses) return size_class == 0 ? 16 : 16 * size_class;
  const unsigned step = size_class - kSmallClasses;
  return size_t{5 + step % 4} << (6 + step / 4);
}

[[gnu::noinline]] void* Arena::carve(unsigned size_class) {
  const size_t bytes = size_class < kClasses - 1 ? bytes_of(size_class) : end_ - begin_ + 1;
  return carve(bytes, bytes % 64 == 0 ? 64 : 16);
}

void* Arena::allocate_pages(size_t bytes) {
  // Cutting larger ones before they are merged would strand their rests.
  Span*& list = free_pages_[width_of(bytes)];
  return list && list->bytes == bytes ? std::exchange(list, list->next) : carve(bytes, kPageAlignment);
}

void* Arena::carve(size_t bytes, size_t alignment) {
  if (void* chunk = cut_from_span(bytes, alignment, 1)) return chunk;
  const size_t padding = padding_for(next_, alignment);
  if (const size_t reach = high_water_bytes() + padding + bytes; reach > merge_at_) {
    merge_all_free();
    if (void* chunk = cut_from_span(bytes, alignment, SIZE_MAX)) {
      merge_at_ = std::min<size_t>(merge_at_ + kGrowthBytesMin, end_ - begin_);  // or each chunk might merge
      return chunk;
    }
    merge_at_ = std::min<size_t>(reach + std::max(reach / 4, kGrowthBytesMin), end_ - begin_);
  }
  const bool fits = padding + bytes <= static_cast<size_t>(end_ - next_);
  if (!fits && on_exhaustion_) on_exhaustion_();
  CHECK(fits);
  if (alignment == kPageAlignment) {
    add_span(spans_, next_, padding);
  } else if (padding != 0) {
    free(next_, padding);
  }
  std::byte* chunk = next_ + padding;
  next_ = chunk + bytes;
  return chunk;
}

size_t Arena::width_of(size_t bytes) {
  return std::min<size_t>(std::bit_width(bytes), std::extent_v<Spans> - 1);
}

void Arena::add_span(Spans& spans, void* memory, size_t bytes) {
  if (bytes == 0) return;
  Span*& list = spans[width_of(bytes)];
  list = new (memory) Span{list, bytes};
}

// Looks at so many of each width.
void* Arena::cut_from_span(size_t bytes, size_t alignment, size_t tries) {
  for (size_t width = std::bit_width(bytes); width < std::size(spans_); ++width) {
    Span** link = &spans_[width];
    for (size_t tried = 0; *link && tried < tries; ++tried, link = &(*link)->next) {
      const Span span = **link;
      auto* memory = reinterpret_cast<std::byte*>(*link);
      const size_t padding = padding_for(memory, alignment);
      if (padding + bytes > span.bytes) continue;
      *link = span.next;
      add_span(spans_, memory, padding);
      add_span(spans_, memory + padding + bytes, span.bytes - padding - bytes);
      return memory + padding;
    }
  }
  return nullptr;
}

// Empties all lists.
Arena::Span* Arena::sort_all_free() {
  Span* runs[32] = {};  // each is sorted, and twice as long as the one before
  const auto add = [&](void* memory, size_t bytes) {
    Span* run = new (memory) Span{nullptr, bytes};
    Span** place = runs;
    for (; *place; ++place) run = merge_by_address(std::exchange(*place, nullptr), run);
    *place = run;
  };
  for (unsigned size_class = 0; size_class < kClasses; ++size_class) {
    for (FreeChunk*& list = free_[size_class]; list;)
      add(std::exchange(list, list->next), bytes_of(size_class));
  }
  for (Spans* spans : {&spans_, &free_pages_}) {
    for (Span*& list : *spans) {
      while (Span* span = list) {
        list = span->next;
        add(span, span->bytes);
      }
    }
  }
  Span* sorted = nullptr;
  for (Span* run : runs) sorted = merge_by_address(sorted, run);
  return sorted;
}

void Arena::merge_all_free() {
  for (Span* span = sort_all_free(); span;) {
    auto* memory = reinterpret_cast<std::byte*>(span);
    size_t bytes = 0;
    for (; reinterpret_cast<std::byte*>(span) == memory + bytes; span = span->next) bytes += span->bytes;
    add_span(spans_, memory, bytes);
  }
}

}  // namespace slowlight
