// Faults by rule: a share of the links, or a fault that comes again and again. A rule becomes plain faults
// when the experiment is read, so the fabric knows nothing of rules.
#pragma once

#include "experiment/fault_settings.hpp"

namespace slowlight {

// By the tier of a cable's upper end. kFabric is all but the hosts' own.
enum class CableKind : uint8_t { kHost, kAggregation, kCore, kFabric, kAll };

struct FaultRule {
  Fault fault;                     // its effect, the time in which it holds, and its links if it names them
  std::optional<CableKind> among;  // if it draws its cables
  uint32_t cables = 0;             // and how many
  Duration every{};                // from one episode's start to the next; zero for a single one
  Duration length{};               // of an episode
  bool is_random = false;          // the gaps are exponential, and `every` is a mean
  bool redraws = false;            // each episode has other cables

  void serialize(auto& archive) { archive(fault, among, cables, every, length, is_random, redraws); }
};

struct Experiment;

// Fills in `faults` and `fault_rules`. Needs the seed, the stop and the round trip.
void read_faults(const Setting& section, const Topology& topology, Experiment& experiment);

// Once the programs are read. A player that started again would play all its flows a second time.
void refuse_restarts_of_players(const Setting& section, const Experiment& experiment);

}  // namespace slowlight
