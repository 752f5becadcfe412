// One transfer from a NIC to another, as the programs are asked to make it.
#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.hpp"
#include "base/time.hpp"

namespace slowlight {

// A run's flows are numbered from 0, in order of start time.
using FlowId = uint32_t;
inline constexpr FlowId kNoFlow = UINT32_MAX;

// Higher values stand for the names that an experiment gives: see FlowClasses.
enum class FlowClass : uint16_t {
  kBackground,
  kIncast,
  kPermutation,
  kRequest,
  kReply,
  kAllToAll,
  kAllReduce
};

struct FlowClasses {
  std::string_view name_of(FlowClass kind) const { return names[static_cast<size_t>(kind)]; }

  std::optional<FlowClass> find(std::string_view name) {
    for (size_t place = index.size(); place < names.size(); ++place)
      index.emplace(names[place], static_cast<FlowClass>(place));
    const auto found = index.find(name);
    return found != index.end() ? std::optional(found->second) : std::nullopt;
  }

  // Adds it if it is new.
  FlowClass named(std::string_view name) {
    if (const auto known = find(name)) return *known;
    names.emplace_back(name);
    return static_cast<FlowClass>(names.size() - 1);
  }

  void serialize(auto& archive) { archive(names); }

  std::vector<std::string> names = {"background", "incast",     "permutation", "request",
                                    "reply",      "all_to_all", "all_reduce"};
  std::map<std::string, FlowClass, std::less<>> index;  // of the names that find() has seen
};

enum class FlowOrigin : uint16_t {
  kArrival,  // of a pattern that arrives at random
  kFile,
  kCollective
};

// Programs are given a flow without an end as one that is too long to finish before the run stops.
inline constexpr uint64_t kEndlessBytes = uint64_t{1} << 40;

struct Flow {
  using Plain = void;

  FlowId id = 0;
  // The sender may begin only once this earlier flow is done there: a reply's request, or the last step of a
  // ring. Both have the same `start`, so the completion time is that of the whole chain. Some flows wait for
  // more than that: TrafficSettings::waits_of() gives all.
  FlowId after = kNoFlow;
  NicId src = 0, dst = 0;  // never the same
  FlowClass kind = FlowClass::kBackground;
  FlowOrigin origin = FlowOrigin::kArrival;
  uint32_t position = 0;  // among the flows of its collective; in a trace, its collective's number, from 1
  uint64_t bytes = 0;     // positive
  VirtualTime start;      // a whole nanosecond

  // Between two NICs of one host. It crosses no link, and so is no part of any load.
  bool is_inside() const { return host_of(src) == host_of(dst); }

  bool is_endless() const { return bytes == kEndlessBytes; }

  // A job is all such flows of one class.
  bool is_in_job() const { return origin != FlowOrigin::kArrival && !is_endless(); }

  bool operator==(const Flow&) const = default;
};

// A flow begins at its start or, if that is later, `delay` after these are done at its sender.
struct Waits {
  std::vector<FlowId> after;  // earlier flows, ascending
  Duration delay{};           // whole nanoseconds
  uint32_t enough = 0;        // if not zero, any so many of them will do
  // Nor does it begin before this flow of its sender's has begun, with which that entered their collective.
  // Only a collective's flows have one, and they are never stored.
  FlowId entry = kNoFlow;

  // These two are a trace's, and a player that ignores them is late. A training step has only negative leads,
  // so there it can be early.
  std::vector<Duration> leads;  // empty, or for each of `after`, by how much its own delay is shorter
  // Of a marker: to the flows that await it, it is done this long after its wait, however it travels.
  std::optional<Duration> span;

  // Only a marker's can be negative.
  Duration delay_after(size_t place) const { return leads.empty() ? delay : delay - leads[place]; }
  // By how much a player that reads only {flows} may fall short of that.
  Duration unlisted_after(size_t place) const { return std::max(delay_after(place) - delay, Duration{}); }
  bool has_timing() const { return span || !leads.empty(); }

  size_t needed() const { return enough != 0 ? enough : after.size(); }

  // Keeps the memory.
  void clear() {
    after.clear();
    delay = {};
    enough = 0;
    entry = kNoFlow;
    leads.clear();
    span.reset();
  }

  bool operator==(const Waits&) const = default;

  void serialize(auto& archive) { archive(after, delay, enough); }
};

// Which end reports a flow: when it has read the last byte, or when the last byte is acknowledged.
enum class CompletionRule : uint8_t { kReceiver, kSender };

constexpr HostId reporter(const Flow& flow, CompletionRule rule) {
  return host_of(rule == CompletionRule::kReceiver ? flow.dst : flow.src);
}

}  // namespace slowlight
