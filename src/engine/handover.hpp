// What one partition gives another, or itself, when the upper switches change their form (fabric/layout.hpp).
#pragma once

#include "fabric/packet.hpp"

namespace slowlight {

struct Handover {
  std::vector<std::pair<LinkId, Bytes>> ports;  // each one's state, but for its queue
  Parcel queued;
  std::vector<LinkId> queued_for;  // by packet
  Parcel coming;

  void serialize(auto& archive) { archive(ports, queued, queued_for, coming); }
};

}  // namespace slowlight
