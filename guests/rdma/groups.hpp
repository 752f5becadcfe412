// A host may have several players, whose keys and queue pairs need different numbers. Both ends of a flow
// work those out from its group, which no two players of a host share.
#pragma once

#include <cstring>
#include <map>

#include "common/flow_list.hpp"
#include "common/rows.hpp"

namespace guest {

class Groups {
 public:
  // Nobody has divided a list that is not {flows}, so there the priority has to tell players apart.
  Groups(const Settings& settings, uint32_t priority)
      : of_the_rest_(std::string_view(settings.flows_path).starts_with("/slowlight/") ? 0 : priority) {
    const char* named = getenv("SLOWLIGHT_CLASS_GROUPS");
    for (std::string_view text = named != nullptr ? named : ""; !text.empty();) {
      uint32_t& group = by_class_[take_until(text, ',')];
      if (!take_number(text, group)) die("SLOWLIGHT_CLASS_GROUPS is not CLASS,NUMBER,...");
    }
  }

  uint32_t of(const FlowList& list, const Flow& flow) const {
    const auto found = by_class_.empty() ? by_class_.end() : by_class_.find(list.class_of(flow));
    return found != by_class_.end() ? found->second : of_the_rest_;
  }

 private:
  uint32_t of_the_rest_;
  std::map<std::string_view, uint32_t> by_class_;
};

}  // namespace guest
