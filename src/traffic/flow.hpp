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

// The beginning or the end of one of a trace's computations.
struct ComputationTime {
  using Plain = void;

  static ComputationTime begin_of(uint32_t number) { return {2 * number}; }
  static ComputationTime end_of(uint32_t number) { return {2 * number + 1}; }

  uint32_t number() const { return code / 2; }
  bool is_end() const { return code % 2 == 1; }

  auto operator<=>(const ComputationTime&) const = default;

  uint32_t code = 0;
};

// A flow begins at its start or, if that is later, `delay` after all of these have come about at its sender.
struct Waits {
  std::vector<FlowId> after;                  // earlier flows, ascending, which must be done there
  Duration delay{};                           // whole nanoseconds
  uint32_t enough = 0;                        // if not zero, any so many of `after` will do
  std::vector<ComputationTime> computations;  // ascending

  // Only a collective's flows have the others, and they are never stored.
  // It does not begin before this flow of its sender's has, with which that entered their collective.
  FlowId entry = kNoFlow;
  // After one of `after`, a training step may have more to compute than `delay`.
  FlowId slower = kNoFlow;
  Duration slower_by{};

  bool empty() const { return after.empty() && computations.empty(); }
  size_t needed() const { return enough != 0 ? enough : after.size(); }
  Duration delay_after(FlowId awaited) const { return awaited == slower ? delay + slower_by : delay; }

  // Keeps the memory.
  void clear() {
    after.clear();
    computations.clear();
    delay = slower_by = {};
    enough = 0;
    entry = slower = kNoFlow;
  }

  bool operator==(const Waits&) const = default;

  void serialize(auto& archive) { archive(after, delay, enough, computations); }
};

// What a trace's rank does between its flows. It waits as a flow does, and the delay of its Waits is its
// length. One without a length only joins several waits into one, or waits for its processor.
struct Computation {
  using Plain = void;
  static constexpr uint32_t kNoProcessor = UINT32_MAX;

  NicId nic = 0;                      // of its rank: the one that its flows share, if it awaits several
  uint32_t processor = kNoProcessor;  // among the trace's. Each computes whatever is ready first, in turn.
  uint32_t ends_job = 0;              // 1 if it follows all that its host computes after its flows

  bool operator==(const Computation&) const = default;
};

// Which end reports a flow: when it has read the last byte, or when the last byte is acknowledged.
enum class CompletionRule : uint8_t { kReceiver, kSender };

constexpr HostId reporter(const Flow& flow, CompletionRule rule) {
  return host_of(rule == CompletionRule::kReceiver ? flow.dst : flow.src);
}

}  // namespace slowlight
