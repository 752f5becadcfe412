// How long each step of a run's end took.
#pragma once

#include <fmt/format.h>

#include <chrono>
#include <string>
#include <utility>

namespace slowlight {

class Laps {
 public:
  // Of the step that has been going on since the last call, or since this was made.
  void note(std::string_view step) {
    const Clock::time_point before = std::exchange(last_, Clock::now());
    text_ += fmt::format("{}{:.1f} s {}", text_.empty() ? "" : ", ", Seconds(last_ - before).count(), step);
  }

  double total_s() const { return Seconds(last_ - first_).count(); }
  const std::string& text() const { return text_; }

 private:
  using Clock = std::chrono::steady_clock;
  using Seconds = std::chrono::duration<double>;

  Clock::time_point first_ = Clock::now(), last_ = first_;
  std::string text_;
};

}  // namespace slowlight
