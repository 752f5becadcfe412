// Lets the writes into a folder wait while its disk is full. A system call that finds no room has changed
// nothing, so it is simply made again, and its caller sees only a slow disk. A failed fsync or close may have
// lost bytes, and is never repeated.
//
// The writes are spread over many layers and threads, so they find their RoomWait by their path.
#pragma once

#include <condition_variable>
#include <functional>
#include <list>
#include <string>

namespace slowlight {

// Any thread may call it.
class RoomWait {
 public:
  // `folder` is in the form in which the writes name it. It outlives them.
  explicit RoomWait(const std::string& folder);
  RoomWait(const RoomWait&) = delete;
  ~RoomWait();

  // The error of the write that has waited longest. Empty if none waits.
  std::string complaint() const;

  // At first none does. Those that may no longer fail at once.
  void let_writes_wait(bool may_wait);

  // Gives the result of `call`, which fails as a system call does.
  static int64_t write(const std::string& path, const std::function<int64_t()>& call);

 private:
  std::string prefix_;
  bool may_wait_ = false;
  std::list<std::string> complaints_;
  std::condition_variable changed_;
};

// For an error that has come from another process.
bool tells_of_full_disk(std::string_view error);

}  // namespace slowlight
