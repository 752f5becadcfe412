// A queue in one vector. Unlike a deque it takes no memory while it is unused, as most of a pair's are.
#pragma once

#include <algorithm>
#include <utility>
#include <vector>

#include "base/codec.hpp"

namespace slowlight::rdma {

// Saves a value as it lies in memory. Only the same build reads a checkpoint.
template <class T>
auto as_bytes(T& value) requires std::is_trivially_copyable_v<T> {
  return cereal::binary_data(&value, sizeof value);
}

template <class T>
class Queue {
 public:
  bool empty() const { return items_.empty(); }
  size_t size() const { return items_.size() - first_; }
  T* begin() { return items_.data() + first_; }
  T* end() { return items_.data() + items_.size(); }
  T& operator[](size_t index) { return items_[first_ + index]; }
  const T& operator[](size_t index) const { return items_[first_ + index]; }
  T& front() { return items_[first_]; }
  const T& front() const { return items_[first_]; }
  T& back() { return items_.back(); }

  T& push(T item) { return add(std::move(item)); }
  T& add(auto&&... parts) {
    if (items_.end() == items_.begin() + items_.capacity()) [[unlikely]]
      make_room();
    return items_.emplace_back(std::forward<decltype(parts)>(parts)...);
  }
  void grow_to(size_t count) {
    if (first_ + count > items_.capacity()) make_room();
    items_.resize(std::max(items_.size(), first_ + count));
  }
  void clear() {
    items_.clear();
    first_ = 0;
  }

  T pop() {
    T item = std::move(front());
    drop();
    return item;
  }
  void drop() {
    ++first_;
    tidy();
  }
  void drop_last() {
    items_.pop_back();
    tidy();
  }

  void remove(const T& item) {
    items_.erase(std::remove(items_.begin() + first_, items_.end(), item), items_.end());
    tidy();
  }

  void serialize(auto& archive) {
    close_gap();
    archive(items_);
  }

 private:
  [[gnu::noinline]] void close_gap() {
    items_.erase(items_.begin(), items_.begin() + std::exchange(first_, 0));
  }
  void make_room() {
    if (first_ != 0 && 2 * first_ >= items_.size()) close_gap();
  }
  void tidy() {
    if (begin() == end()) clear();
  }

  std::vector<T> items_;
  size_t first_ = 0;
};

}  // namespace slowlight::rdma
