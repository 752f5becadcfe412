// A host's timers, ordered by time and then by the order in which they were armed.
// An intrusive pairing heap: arming allocates nothing and takes constant time, which suits timeouts that are
// nearly always cancelled.
//
// A pause of the host *holds* the timers that come due in it. They fire at its end, in their order, after
// those that were armed for that very instant.
#pragma once

#include <cstdint>
#include <span>
#include <utility>

#include "base/period.hpp"
#include "base/time.hpp"

namespace slowlight {

// Embed or derive from it. It must be cancelled before it is destroyed.
class Timer {
 public:
  // Runs in the scheduler, in any process of the host: it must neither block nor touch guest memory.
  // The timer is no longer armed, and may be armed again or destroyed.
  using Callback = void (*)(void* context, VirtualTime now);

  // The card and the emulator itself go on, and so do programs' clocks, whose timers only wake threads.
  enum class InPause : bool { kIsHeld, kGoesOn };

  Timer(Callback callback, void* context, InPause in_pause = InPause::kIsHeld)
      : callback_(callback), context_(context), in_pause_(in_pause) {}
  Timer(const Timer&) = delete;
  Timer& operator=(const Timer&) = delete;

  // A timer that calls `object->Method(now)`.
  template <auto Method, class T>
  static Timer calling(T* object, InPause in_pause = InPause::kIsHeld) {
    return Timer([](void* context, VirtualTime now) { (static_cast<T*>(context)->*Method)(now); }, object,
                 in_pause);
  }

  bool armed() const { return when_ != kNever; }
  VirtualTime when() const { return when_; }  // kNever unless armed

 private:
  friend class Timers;

  VirtualTime when_ = kNever;
  uint64_t order_ = 0;
  Timer* child_ = nullptr;
  Timer* sibling_ = nullptr;
  Timer* previous_ = nullptr;  // the parent of a first child, otherwise the elder sibling
  Callback callback_;
  void* context_;
  InPause in_pause_;
};

class Timers {
 public:
  // Replaces an earlier setting; kNever or later only cancels. A time in the past fires as soon as possible.
  void arm(Timer& timer, VirtualTime when);

  // Likewise, but it comes before the others of its time. For one timer only.
  void arm_first(Timer& timer, VirtualTime when) {
    const uint64_t armings = std::exchange(armings_, 0);
    arm(timer, when);
    armings_ = armings;
  }

  // Harmless on a timer that is not armed.
  void cancel(Timer& timer) {
    if (timer.armed()) remove(timer);
  }

  VirtualTime next_time() const { return next_time_; }  // kNever if none is armed

  // Fires the earliest timer, or holds it. `now` is not before next_time().
  void fire_next(VirtualTime now);

  // Whether any is armed that a pause would hold: the host's own software has work ahead.
  bool has_any_to_hold() const { return has_any_to_hold(root_); }

  // They ascend, and must outlast their use.
  void set_pauses(std::span<const Period> pauses) { pauses_ = pauses; }

 private:
  static bool has_any_to_hold(const Timer* heap);
  bool hold(Timer& timer, VirtualTime now);
  static Timer* meld(Timer* first, Timer* second);
  static Timer* meld_siblings(Timer* first);
  void remove(Timer& timer);
  void set_root(Timer* root);

  VirtualTime next_time_ = kNever;  // the root's, kept here to spare a cache miss
  Timer* root_ = nullptr;
  uint64_t armings_ = 1;
  std::span<const Period> pauses_;
};

}  // namespace slowlight
