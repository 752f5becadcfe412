// Answers the calls of a polling loop without their handlers. This is exact: nothing is guessed or skipped.
//
// Between two events only the guest's own calls can change the host. So a call that has found nothing, and
// has changed nothing, will find nothing again for as long as its arguments, and the memory that it read,
// are the same. Any event, any other thread's turn and any other call but a clock read end that.
#pragma once

#include <sys/socket.h>

#include <cstdint>

#include "base/time.hpp"
#include "contract/registers.hpp"
#include "freestanding/words.hpp"

namespace slowlight::runtime {

class Repeats {
 public:
  struct Call {
    bool is_unchanged(const contract::Registers& registers) const {
#pragma GCC unroll 5
      for (uint32_t i = 0; i < std::size(arguments); ++i) {
        if (registers.arguments[i] != arguments[i] && i < argument_count) return false;
      }
      if (!guest_header) return true;
      if (!have_same_words(*guest_header, header) ||
          (guest_timeout && !have_same_words(*guest_timeout, timeout)))
        return false;
#pragma GCC unroll 4
      for (size_t i = 0; i < std::size(vectors); ++i) {
        if (i == header.msg_iovlen) break;
        if (!have_same_words(header.msg_iov[i], vectors[i])) return false;
      }
      return true;
    }

    uint32_t number;
    int result;
    uint32_t argument_count;
    uint64_t arguments[5];
    const msghdr* guest_header;  // it has passed its check, which only another call could undo
    msghdr header;
    iovec vectors[4];
    const timespec* guest_timeout;  // likewise, and only with a header
    timespec timeout;
  };

  // Before this, the running thread's calls meet no event, signal or other thread.
  VirtualTime calm_until() const { return calm_until_; }

  void forget() {
    calm_until_ = kTimeZero;
    count_ = 0;
  }

  // Around a call that goes to its handler.
  void begin_call() {
    if (calm_until_ == kTimeZero) count_ = 0;
    calm_until_ = kTimeZero;
    is_noted_ = false;
  }
  void end_call(VirtualTime calm_until) {
    if (!is_noted_) count_ = 0;
    calm_until_ = calm_until;
  }

  // See note_repeatable(), in polling.hpp.
  void note(const contract::Registers& registers, long result, uint32_t arguments, const msghdr* header,
            const timespec* timeout);

  // For a wait that ends a free call, after which a proof will still ask what that has noted. There is no
  // calm then.
  void keep_note_across(const auto& wait) {
    const bool has_note = is_noted_ && count_ != 0;
    const Call noted = has_note ? calls_[count_ - 1] : Call{};
    wait();
    count_ = is_noted_ = has_note;
    if (has_note) calls_[0] = noted;
  }

  // Null unless the call is one that was noted.
  const Call* find(const contract::Registers& registers) const {
    for (const Call* call = calls_; call != calls_ + count_; ++call) {
      if (call->number == registers.rax && call->is_unchanged(registers)) return call;
    }
    return nullptr;
  }

 private:
  static constexpr uint32_t kCallsMax = 8;

  VirtualTime calm_until_;
  uint32_t count_ = 0;
  bool is_noted_ = false;  // the call in progress
  Call* calls_ = nullptr;  // kCallsMax, once the host has polled
};

}  // namespace slowlight::runtime
