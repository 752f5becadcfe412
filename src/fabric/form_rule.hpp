// Decides when the switches above the ToRs are split and when they are joined (layout.hpp), and how far
// windows may go meanwhile. No I/O: partitions that tell it the same agree.
//
//   if (rule.wants_survey(floor)) { rule.on_survey(...); change the engines to rule.form(); }
//   run a window whose cap is at most rule.open_window(floor);
//   if (rule.wants_census()) rule.on_census(...);
//
// Switches whose ports share nothing need no promise. They split at the first survey, which counts nothing.
#pragma once

#include "fabric/promiser.hpp"

namespace slowlight {

class FormRule {
 public:
  // `layout` has two forms, and outlives it. No window is longer than `skew_bound`.
  FormRule(const Experiment& experiment, const Layout& layout, Duration skew_bound);

  bool is_split() const { return is_split_; }
  bool wants_census() const { return is_split_ && layout_.has_promises(); }
  const Layout& form() const { return is_split_ ? layout_ : layout_.joined(); }

  // If so, no element is beyond the floor.
  bool wants_survey(VirtualTime floor) const {
    return floor >= limit_ && (is_split_ || windows_ >= patience_);
  }

  // Each takes the census of all partitions. Only a survey changes the form.
  void on_survey(const Census& census, VirtualTime floor);
  void on_census(const Census& census, VirtualTime floor);

  // The latest cap that the next window may have. It is beyond the floor.
  VirtualTime open_window(VirtualTime floor);

  // Between epochs. The next window then wants a survey.
  void join();

 private:
  VirtualTime promise(const Census& census, VirtualTime floor);

  const Layout& layout_;
  Duration skew_bound_;
  Promiser promiser_;
  std::vector<VirtualTime> routing_changes_;
  Duration delay_min_ = Duration::max(), delay_max_{};  // of the links between switches

  bool is_split_ = false;
  VirtualTime limit_;
  VirtualTime routing_until_;  // the first change after the last survey
  uint32_t windows_ = 0;       // since the switches were split, or else since the last survey
  uint32_t patience_ = 0;      // the joined windows between two surveys
};

}  // namespace slowlight
