// Puts the numbered frames of one peer back in order. They may come by two ways, and some of them by both.
// Thread-safe, and it never waits: a frame that is not next, or that comes while another thread is reading,
// is kept for whoever reads the one before it.
#pragma once

#include <atomic>
#include <map>
#include <mutex>

#include "base/bytes.hpp"

namespace slowlight::transport {

class Sequencer {
 public:
  // Calls `read` for this frame and for the kept ones that follow it. `kept` counts a frame until it is read,
  // or until its twin has been.
  void add(uint64_t number, ByteView frame, std::atomic<size_t>& kept, const auto& read) {
    std::unique_lock lock(mutex_);
    if (number < next_) return;
    if (number > next_ || reading_) {
      kept += early_.try_emplace(number, frame).second;
      return;
    }
    reading_ = true;
    read_next(lock, frame, read);
    for (; !early_.empty() && early_.begin()->first <= next_; --kept) {
      const auto first = early_.extract(early_.begin());
      if (first.key() == next_) read_next(lock, first.mapped(), read);
    }
    reading_ = false;
  }

  // The number of the first frame that has not been read.
  uint64_t next() {
    const std::lock_guard lock(mutex_);
    return next_;
  }

 private:
  void read_next(std::unique_lock<std::mutex>& lock, ByteView frame, const auto& read) {
    lock.unlock();
    read(frame);
    lock.lock();
    ++next_;
  }

  std::mutex mutex_;
  uint64_t next_ = 0;
  bool reading_ = false;
  std::map<uint64_t, Bytes> early_;
};

}  // namespace slowlight::transport
