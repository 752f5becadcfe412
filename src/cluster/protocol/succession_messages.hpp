// What workers are told and asked in a run that has a standby. See journal/the-standby.md.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "cluster/store/manifest.hpp"

namespace slowlight {

// One coordinator's time with a run. The number is zero until the run has had a standby.
struct Term {
  using Plain = void;
  RunId run = 0;
  uint32_t number = 0;
  uint32_t nonce = 0;  // random, since two that cannot see each other may pick one number

  bool operator==(const Term&) const = default;
  bool outranks(Term other) const {
    return run == other.run && std::pair(number, nonce) > std::pair(other.number, other.nonce);
  }
};

using VoterId = uint64_t;  // one life of a worker's process
using PactId = uint64_t;

// What a standby knew of its coordinator. The instants are by its own executor's clock.
struct Interregnum {
  WallDuration last_commit{};
  WallDuration last_heard{};
  uint32_t recoveries = 0;
};

enum class Side : uint8_t { kNeither, kCoordinator, kStandby };

namespace message {

// It covers all later messages on the connection. Answered by Enrol.
struct Reign {
  Term term;
  std::string heir;          // where else to look for a coordinator; may be empty
  bool has_standby = false;  // that may take over
  void serialize(auto& archive) { archive(term, heir, has_standby); }
};

// Before Hello, at an address that the worker only remembers. Answered by a Reign that names the run, or no
// run if the coordinator is yet to learn which it resumes.
struct WhoReigns {
  void serialize(auto&) {}
};

struct Enrol {
  VoterId voter = 0;
  void serialize(auto& archive) { archive(voter); }
};

// The message was ignored.
struct Outranked {
  Term by;
  std::vector<std::string> places;  // where the holder of that term may be
  void serialize(auto& archive) { archive(by, places); }
};

// Answered by Vote. A standby sends it to the worker's own port, and without a pact once it has won.
struct Canvass {
  Term term;
  std::optional<PactId> pact;
  void serialize(auto& archive) { archive(term, pact); }
};

struct Vote {
  VoterId voter = 0;
  Term term;  // the highest that it knows
  std::optional<PactId> pact;
  Side side = Side::kNeither;
  void serialize(auto& archive) { archive(voter, term, pact, side); }
};

}  // namespace message
}  // namespace slowlight
