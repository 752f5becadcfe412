// Why a packet was dropped. The numbers are stored in segments: add at the end. Usable without libc.
#pragma once

#include <cstdint>
#include <string_view>

namespace slowlight {

enum class DropReason : uint8_t {
  // In the fabric.
  kQueueFull,
  kNoRoute,
  kTtlExpired,
  kLinkDown,
  kSwitchDown,
  kLinkLoss,
  // At the receiving host.
  kSocketFull,
  kPortClosed,
  kBadPacket,
  kReassembly,
  kDiscarded,
};

inline constexpr size_t kDropReasons = static_cast<size_t>(DropReason::kDiscarded) + 1;

constexpr std::string_view name_of(DropReason reason) {
  constexpr std::string_view kNames[] = {"queue_full",  "no_route",   "ttl_expired", "link_down",
                                         "switch_down", "link_loss",  "socket_full", "port_closed",
                                         "bad_packet",  "reassembly", "discarded"};
  return static_cast<size_t>(reason) < std::size(kNames) ? kNames[static_cast<size_t>(reason)] : "unknown";
}

}  // namespace slowlight
