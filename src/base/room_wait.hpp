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
#include <system_error>
#include <thread>

namespace slowlight {

// The writes into one folder, as whoever decides on their wait sees them.
class WaitingWrites {
 public:
  virtual ~WaitingWrites() = default;

  // The error of the write that has waited longest. Empty if none waits.
  virtual std::string complaint() const = 0;
  // How often the writes that wait have found no room.
  virtual uint64_t refusals() const = 0;
  // How many have found room after a wait.
  virtual uint64_t successes() const = 0;
  // At first none does. Those that may no longer fail at once. The caller's own never wait.
  virtual void let_writes_wait(bool may_wait) = 0;
};

// Any thread may call it.
class RoomWait final : public WaitingWrites {
 public:
  // While one lasts, its thread's writes never wait. So what a run can do without gives its room back.
  class Optional {
   public:
    Optional();
    Optional(const Optional&) = delete;
    ~Optional();
    static bool is_on();
  };

  // `folder` is in the form in which the writes name it.
  explicit RoomWait(const std::string& folder);
  RoomWait(const RoomWait&) = delete;
  ~RoomWait() override;  // The writes that still wait then fail.

  std::string complaint() const override;
  uint64_t refusals() const override;
  uint64_t successes() const override;
  void let_writes_wait(bool may_wait) override;

  // Gives the result of `call`, which fails as a system call does.
  static int64_t write(const std::string& path, const std::function<int64_t()>& call);
  // The same for a call of std::filesystem. Throws Error.
  static void change(const std::string& path, const std::function<void(std::error_code&)>& call);
  // With those above it. Throws Error.
  static void make_folders(const std::string& path);

 private:
  std::string prefix_;
  bool may_wait_ = false;
  std::thread::id warden_;  // which alone can end a wait
  uint64_t refusals_ = 0;
  uint64_t successes_ = 0;
  std::list<std::string> complaints_;
  std::condition_variable changed_;
};

}  // namespace slowlight
