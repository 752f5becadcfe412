// An intrusive hash table with chaining. T has a member `T* chained` and a method `hash()`.
// The first bucket lies in the table itself, so finding the socket of a host that has few costs no cache
// miss.
#pragma once

#include <algorithm>
#include <cstdint>

#include "freestanding/arena.hpp"

namespace slowlight {

template <class T>
class ChainTable {
 public:
  ChainTable() = default;
  ChainTable(const ChainTable&) = delete;

  // The first item that may have this hash. Follow `chained` for the rest.
  T* chain(uint32_t hash) const { return buckets_[hash & mask_]; }

  const void* bucket(uint32_t hash) const { return &buckets_[hash & mask_]; }

  bool empty() const { return size_ == 0; }

  void insert(Arena& arena, T& item) {
    if (++size_ > mask_ / 2 + 2) grow(arena);
    link(item);
  }

  void remove(T& item) {
    T** at = &buckets_[item.hash() & mask_];
    while (*at != &item) at = &(*at)->chained;
    *at = item.chained;
    --size_;
  }

  // `visit` may remove its item.
  void for_each(const auto& visit) {
    for (uint32_t bucket = 0; bucket <= mask_; ++bucket)
      for (T* item = buckets_[bucket]; item;) visit(*std::exchange(item, item->chained));
  }

  // Before it goes. Its items stay.
  void release(Arena& arena) {
    if (buckets_ != &first_bucket_) arena.free(buckets_, sizeof(void*) * (mask_ + 1));
  }

 private:
  void link(T& item) { item.chained = std::exchange(buckets_[item.hash() & mask_], &item); }

  void grow(Arena& arena) {
    T** old = buckets_;
    const uint32_t old_count = mask_ + 1;
    mask_ = 4 * old_count - 1;
    buckets_ = static_cast<T**>(arena.allocate(sizeof(void*) * (mask_ + 1)));
    std::fill_n(buckets_, mask_ + 1, nullptr);
    for (uint32_t bucket = 0; bucket < old_count; ++bucket)
      for (T* item = old[bucket]; item;) link(*std::exchange(item, item->chained));
    if (old != &first_bucket_) arena.free(old, sizeof(void*) * old_count);
  }

  T** buckets_ = &first_bucket_;
  T* first_bucket_ = nullptr;
  uint32_t mask_ = 0;
  uint32_t size_ = 0;
};

}  // namespace slowlight
