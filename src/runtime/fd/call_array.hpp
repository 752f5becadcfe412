// An array for the length of one call: on the stack if it is short, as nearly all are.
#pragma once

#include <memory>
#include <span>

#include "runtime/kernel.hpp"

namespace slowlight::runtime {

template <class T>
class CallArray {
 public:
  CallArray() {}  // NOLINT(modernize-use-equals-default): `= default` would let {} zero the storage
  explicit CallArray(size_t capacity) { reserve(capacity); }
  CallArray(const CallArray&) = delete;
  ~CallArray() {
    std::destroy_n(items_, size_);
    if (capacity_ > kInline) [[unlikely]]
      arena().free(items_, capacity_ * sizeof(T));
  }

  // Once, before the first item.
  void reserve(size_t capacity) {
    capacity_ = capacity;
    if (capacity > kInline) [[unlikely]]
      items_ = static_cast<T*>(arena().allocate(capacity * sizeof(T)));
  }

  // In place of that, for a caller that writes every item.
  T* resize(size_t size) {
    reserve(size_ = size);
    return items_;
  }

  T& emplace(auto... arguments) { return *new (items_ + size_++) T{arguments...}; }
  std::span<T> items() const { return {items_, size_}; }

 private:
  static constexpr size_t kInline = 8;

  T* items_ = reinterpret_cast<T*>(inline_);
  size_t size_ = 0;
  size_t capacity_ = 0;
  alignas(T) std::byte inline_[kInline * sizeof(T)];
};

}  // namespace slowlight::runtime
