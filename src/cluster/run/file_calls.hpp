// A run's calls to its FileStore. They look at the launching machine's files, of which any may lie on a mount
// that hangs. A guest then waits, as it would natively, but the run says for what, and can still be ended. So
// each call is made on a thread that can be left behind.
#pragma once

#include <atomic>
#include <memory>
#include <mutex>

#include "base/time.hpp"
#include "files/file_store.hpp"

namespace slowlight {

class FileCalls {
 public:
  // A file that cannot be served as the launch would have is waited for that long.
  explicit FileCalls(WallDuration file_patience) : file_patience_(file_patience) {}

  // These block, as FileStore's do. Only one thread asks questions. They throw Error if they are given up.
  Bytes answer(const std::shared_ptr<FileStore>& store, ByteView question);
  Pins take_new_pins(const std::shared_ptr<FileStore>& store);

  // From now on, a call is not waited for if it takes long.
  void give_up() { is_given_up_ = true; }

  // Names the file that has been awaited for longer than `patience`, if any.
  std::string hindrance(WallDuration patience) const;

 private:
  template <class Result>
  Result call(std::function<Result()> work);

  WallDuration file_patience_;
  std::atomic<bool> is_given_up_ = false;
  mutable std::mutex mutex_;  // guards the next two
  std::string complaint_;     // about the file that is waited for
  Bytes question_;            // that is under way
  WallDuration asked_{};
};

}  // namespace slowlight
