// A list of plain values that is fixed once it is made. It takes memory from the heap only if it is longer
// than usual, since a short message has several such lists.
#pragma once

#include <cstring>
#include <memory>
#include <span>

#include "rdma/queue.hpp"

namespace slowlight::rdma {

template <class T, size_t kUsualMax>
class Few {
 public:
  Few() = default;
  Few(const void* values, size_t count) { std::memcpy(make_room(count), values, count * sizeof(T)); }
  Few(Few&& other) noexcept { *this = std::move(other); }
  Few& operator=(Few&& other) noexcept {
    size_ = std::exchange(other.size_, 0);
    more_ = std::move(other.more_);
    std::memcpy(usual_, other.usual_, sizeof usual_);
    return *this;
  }

  size_t size() const { return size_; }
  const T* begin() const { return more_ ? more_.get() : usual_; }
  const T* end() const { return begin() + size_; }

  void serialize(Encoder& archive) { archive(size_, cereal::binary_data(begin(), size_ * sizeof(T))); }
  void serialize(Decoder& archive) {
    archive(size_);
    archive(cereal::binary_data(make_room(size_), size_ * sizeof(T)));
  }

 private:
  T* make_room(size_t count) {
    size_ = count;
    more_ = count > kUsualMax ? std::make_unique<T[]>(count) : nullptr;
    return more_ ? more_.get() : usual_;
  }

  uint64_t size_ = 0;
  std::unique_ptr<T[]> more_;
  T usual_[kUsualMax] = {};
};

}  // namespace slowlight::rdma
