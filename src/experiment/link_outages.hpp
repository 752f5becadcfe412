// What links_avoided() says of all times, link by link.
#pragma once

#include "experiment/fault_settings.hpp"

namespace slowlight {

class LinkOutages {
 public:
  LinkOutages(const std::vector<Fault>& faults, const Topology& topology);

  struct State {
    bool is_down;
    VirtualTime until;  // kNever, if it stays so
  };
  State state(LinkId link, VirtualTime time) const;

  std::vector<LinkId> down_at(VirtualTime time) const;  // ascending

 private:
  IdTable<LinkId, std::vector<VirtualTime>> changes_;  // ascending: down, up, down...
  std::vector<LinkId> failing_;                        // those that have any
};

}  // namespace slowlight
