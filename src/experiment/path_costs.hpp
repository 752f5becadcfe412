// What the paths from a switch to a rack offer a lone flow. A large graph has millions of such pairs, but few
// that differ, so each kind is kept once and known by its number.
#pragma once

#include <map>
#include <tuple>
#include <vector>

#include "base/rate.hpp"

namespace slowlight {

// All that the time of a packet on a path depends on.
struct PathCost {
  Duration latency{};                            // of its links, and of the switches that they lead to
  std::vector<std::pair<Rate, uint32_t>> rates;  // each with how many of its links have it
  std::vector<Rate> backward;                    // the links' rates, from the last to the first
  double seconds_per_bit = 0;                    // on all of them
  Rate slowest{UINT64_MAX};

  // Of a packet that is stored and forwarded at each hop.
  Duration crossing(uint32_t ip_bytes) const;

  auto operator<=>(const PathCost&) const = default;
};

struct Paths {
  static constexpr uint64_t kAnyRate = uint64_t{1} << 62;

  uint64_t rate_max = 0;           // in bits a second, counting a link twice if two paths share it
  bool spread = false;             // some switch on the way may spread one flow over several links
  std::vector<PathCost> quickest;  // among them is the quickest for every size of flow
  Duration latency_max{};          // of any path

  auto operator<=>(const Paths&) const = default;
};

class PathKinds {
 public:
  using Kind = uint32_t;
  static constexpr Kind kArrived = 0;  // the rack's own switch

  // Some like links out of a switch, and the paths that go on from their far ends.
  struct Branch {
    Rate rate;
    Duration latency;
    Kind onward;
    uint32_t links = 1;

    auto operator<=>(const Branch&) const = default;
  };

  PathKinds();

  // Of paths that cost the same, that of the earlier branch is kept.
  Kind join(const std::vector<Branch>& branches, bool spreads);

  // The reference lasts as long as this object.
  const Paths& operator[](Kind kind) const { return *paths_[kind]; }

  size_t joins() const { return joined_[0].size() + joined_[1].size(); }

 private:
  Kind kind_of(Paths paths);

  std::map<Paths, Kind> kinds_;
  std::vector<const Paths*> paths_;
  std::map<std::vector<Branch>, Kind> joined_[2];  // by whether the switch spreads
};

}  // namespace slowlight
