// What a flow player is told: `PROGRAM INDEX FLOWS.csv [--NAME NUMBER]...`, and hints in the environment.
// Without the hints, as on a real machine, it assumes an ordinary 10 Gb/s Ethernet.
#pragma once

#include <cstdint>
#include <ctime>
#include <initializer_list>
#include <optional>
#include <vector>

namespace guest {

using Nanos = int64_t;  // of CLOCK_MONOTONIC, or a span of it
inline constexpr Nanos kNever = INT64_MAX / 2;

// A time that fractions of a nanosecond add up in. A double would lose them on a clock that has run for
// weeks.
struct FineTime {
  Nanos whole = 0;
  double fraction = 0;

  FineTime operator+(double nanos) const {
    const auto carried = static_cast<Nanos>(fraction + nanos);
    return {whole + carried, fraction + nanos - static_cast<double>(carried)};
  }
  FineTime at_least(Nanos time) const { return whole < time ? FineTime{time} : *this; }
};

inline Nanos clock_now() {
  timespec time{};
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec * 1'000'000'000 + time.tv_nsec;
}

inline timespec timespec_of(Nanos span) { return {span / 1'000'000'000, span % 1'000'000'000}; }

// Prints the message and exits with status 1.
[[noreturn, gnu::format(printf, 1, 2)]] void die(const char* format, ...);

// Dies if the result of a system call is negative.
int must(int result, const char* call);

// The way to a host and back, on an empty network.
struct Path {
  uint32_t first_host = 0;  // it is the same for the following ones
  uint32_t switches = 0;    // one way; 0 if that is not known
  Nanos round_trip = 0;
};

// How many of the network's switch ports do something.
enum class Extent : uint8_t { kUnknown, kNone, kSome, kAll };

struct Option {
  const char* name;  // with its dashes
  const char* help;
  uint32_t* value;  // holds the default
  uint32_t least = *value == 0 ? 0 : 1;
  uint32_t most = UINT16_MAX;
};

class FlowPlayer;

struct Settings {
  Settings(int argc, char** argv, std::initializer_list<Option> own_options);

  // Those of a transport that has one NIC to itself.
  Settings for_nic(uint32_t nic, uint32_t address, FlowPlayer& shared) const;

  // Dies if the experiment gives the program one.
  void refuse_priority() const;

  // Each host has its own port, so that many can share one machine's loopback.
  uint16_t port_of(uint32_t host) const;

  // If so, it keeps serving until then, since a peer may be cut off for any time.
  bool is_ended_by_the_run() const { return load_to != 0; }

  // The default MTU is made for 4,096 bytes. A larger one is filled, as the ideal times assume.
  uint32_t usual_payload_bytes() const { return is_payload_given || mtu <= 4200 ? payload_bytes : mtu; }

  // Of a NIC's link, by its index.
  double ns_per_byte_of(uint32_t nic) const;

  const Path& path_to(uint32_t host) const;

  // Of the paths to this host's peers.
  Nanos longest_round_trip() const;

  // How long the link takes to send a UDP datagram, in nanoseconds.
  double wire_time(uint32_t datagram_bytes) const { return (datagram_bytes + kBytesBelowUdp) * ns_per_byte; }

  static constexpr uint32_t kBytesBelowUdp = 8 + 20 + 38;  // UDP, IP, and Ethernet with its preamble and gap

  uint32_t index = 0;
  const char* flows_path = nullptr;
  uint32_t first_port = 10'000;
  uint32_t payload_bytes = 4096;  // in a packet, if the MTU allows

  bool is_payload_given = false;
  bool sender_reports;
  bool fresh_payload;
  uint32_t mtu;
  double ns_per_byte;        // on this host's link
  Nanos network_round_trip;  // the longest between any two hosts
  Nanos rdma_round_trip;     // the same, without the delays that only sockets have
  Nanos flows_round_trip;    // the longest of any flow of the run, or 0 if that is not known
  double fastest_bps;        // of any host's link, or 0 likewise
  double slowest_bps;        // the same
  uint32_t switches;         // on the longest path, or 0 if that is not known
  uint32_t usual_switches;   // the same, but for detours
  uint32_t lossless;         // a bit for each priority at which all switches have PFC
  uint32_t unmarked;         // a bit for each at which the NIC's transport would get no marks, unlike others
  std::optional<uint8_t> priority;  // if the experiment gives the program one
  Extent spraying, marking, trimming;
  Nanos load_from, load_to;  // see reports.hpp
  std::vector<Path> paths;   // by first host, from 0

  // Set by for_nic().
  uint32_t nic_address = 0;  // in network byte order; 0 if hosts have one NIC
  FlowPlayer* player = nullptr;
};

}  // namespace guest
