#include "freestanding/timers.hpp"

#include <tuple>
#include <utility>

#include "base/check.hpp"

namespace slowlight {

[[gnu::hot]] void Timers::arm(Timer& timer, VirtualTime when) {
  cancel(timer);
  if (when >= kNever) return;
  timer.when_ = when;
  timer.order_ = armings_++;
  timer.child_ = nullptr;
  set_root(meld(root_, &timer));
}

[[gnu::hot]] void Timers::fire_next(VirtualTime now) {
  CHECK(root_ && now >= next_time_);
  Timer& timer = *root_;
  if (!pauses_.empty()) [[unlikely]] {
    if (hold(timer, now)) return;
  }
  remove(timer);
  timer.callback_(timer.context_, now);
}

[[gnu::noinline]] bool Timers::hold(Timer& timer, VirtualTime now) {
  const VirtualTime awake = first_outside(pauses_, now);
  if (timer.in_pause_ == Timer::InPause::kGoesOn || awake == now) return false;
  arm(timer, awake);
  return true;
}

bool Timers::has_any_to_hold(const Timer* heap) {
  if (!heap) return false;
  if (heap->in_pause_ == Timer::InPause::kIsHeld) return true;
  for (const Timer* child = heap->child_; child; child = child->sibling_) {
    if (has_any_to_hold(child)) return true;
  }
  return false;
}

// Joins two heaps, either of which may be empty. A root's `sibling_` and `previous_` mean nothing.
[[gnu::hot]] Timer* Timers::meld(Timer* first, Timer* second) {
  if (!first || !second) return first ? first : second;
  if (std::tie(second->when_, second->order_) < std::tie(first->when_, first->order_))
    std::swap(first, second);
  second->previous_ = first;
  second->sibling_ = first->child_;
  if (first->child_) first->child_->previous_ = second;
  first->child_ = second;
  return first;
}

// Melds in pairs from left to right, then the pairs from right to left.
[[gnu::hot, gnu::flatten, gnu::noinline]] Timer* Timers::meld_siblings(Timer* first) {
  Timer* pairs = nullptr;
  while (first) {
    Timer* second = first->sibling_;
    Timer* rest = second ? second->sibling_ : nullptr;
    Timer* pair = meld(first, second);
    pair->sibling_ = pairs;
    pairs = pair;
    first = rest;
  }
  Timer* root = nullptr;
  while (pairs) root = meld(root, std::exchange(pairs, pairs->sibling_));
  return root;
}

[[gnu::hot]] void Timers::remove(Timer& timer) {
  Timer* children = timer.child_ && timer.child_->sibling_ ? meld_siblings(timer.child_) : timer.child_;
  timer.when_ = kNever;
  if (&timer == root_) return set_root(children);
  (timer.previous_->child_ == &timer ? timer.previous_->child_ : timer.previous_->sibling_) = timer.sibling_;
  if (timer.sibling_) timer.sibling_->previous_ = timer.previous_;
  meld(root_, children);
}

void Timers::set_root(Timer* root) {
  root_ = root;
  next_time_ = root ? root->when_ : kNever;
}

}  // namespace slowlight
