// A role is in one named state, which owns the data that has a meaning only there. It starts in the first.
// Each other state lists those that it may follow: `using After = From<Idle, Busy>;`
#pragma once

#include <variant>

#include "base/check.hpp"

namespace slowlight {

template <class... State>
struct From {};

template <class... State>
class States {
 public:
  template <class... Any>
  bool is(From<Any...> = {}) const {
    return (std::holds_alternative<Any>(now_) || ...);
  }
  // Null in any other state. It lasts until the next move.
  template <class One>
  One* in() {
    return std::get_if<One>(&now_);
  }
  template <class One>
  const One* in() const {
    return std::get_if<One>(&now_);
  }
  template <class Next>
  Next& move_to(Next next) {
    CHECK(is(typename Next::After{}));
    return now_.template emplace<Next>(std::move(next));
  }

 private:
  std::variant<State...> now_;
};

}  // namespace slowlight
