#pragma once

#include "traffic/traffic.hpp"

namespace slowlight {

inline Bytes list_text(const Traffic& traffic, HostId host) {
  Bytes text;
  traffic.flows_csv(host, {}, 0, [&](ByteView piece) { return !(text += piece).empty(); });
  return text;
}

}  // namespace slowlight
