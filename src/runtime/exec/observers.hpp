// The one way to watch a thread. While any *observer* wants it, the thread goes by single steps, and each
// that is on sees them all. executor.cpp lists the observers in their order, which has this rule: those that
// may let other threads act come before those that follow the instruction, so the latter see it just once.
#pragma once

#include <concepts>
#include <tuple>

#include "contract/effect.hpp"

namespace slowlight::runtime {

struct Thread;

struct NextStep {
  const contract::Effect& effect;
  uint64_t next_rip;
  bool may_pause;  // other threads may act before it
};

// One that is on wants steps, unless it has wants_steps() to say otherwise.
template <class T>
concept Observer = requires(T& one, Thread& thread, const NextStep& step) {
  { one.is_on() } -> std::same_as<bool>;
  // False if the step must be fetched again, since others may have acted or it has been carried out.
  { one.before_step(thread, step) } -> std::same_as<bool>;
  one.after_step(thread);
  one.interrupt();  // whether it is on or not: the thread goes on after a call, a signal or a turn's end
};

// Any of them may be null.
template <Observer... Each>
class Observers {
 public:
  explicit Observers(Each*... each) : each_(each...) {}

  bool want_steps() const {
    return !all([](auto& one) {
      if constexpr (requires { one.wants_steps(); }) return !one.is_on() || !one.wants_steps();
      return !one.is_on();
    });
  }
  // Those behind one that returns false see nothing.
  bool before_step(Thread& thread, const NextStep& step) const {
    return all([&](auto& one) { return !one.is_on() || one.before_step(thread, step); });
  }
  void after_step(Thread& thread) const {
    all([&](auto& one) { return one.is_on() ? one.after_step(thread) : void(), true; });
  }
  void interrupt() const {
    all([](auto& one) { return one.interrupt(), true; });
  }

 private:
  bool all(auto test) const {
    return std::apply([&](auto*... one) { return ((!one || test(*one)) && ...); }, each_);
  }

  std::tuple<Each*...> each_;
};

}  // namespace slowlight::runtime
