// Which NICs a flow gets if nobody names them.
#pragma once

#include <array>
#include <map>
#include <span>
#include <utility>
#include <vector>

#include "base/ids.hpp"
#include "base/random.hpp"
#include "base/rate.hpp"

namespace slowlight {

class Topology;

class NicChoice {
 public:
  NicChoice() = default;  // for hosts with one NIC
  explicit NicChoice(const Topology& topology);

  uint32_t host_nics() const { return host_nics_; }

  // Of the pairs with a route, one on a single switch goes first, then the fastest, and then one of equal
  // indices. Equally good ones take turns: by the two hosts, so that a host's peers are dealt over them, and
  // by `turn`, which counts the flows between the two. In a fat tree it is
  // always the first NIC of each.
  std::pair<NicId, NicId> best_between(HostId source, HostId destination, uint64_t turn) const;

  size_t count_best(HostId source, HostId destination) const {
    return knows_pairs() ? best_pairs(source, destination).count : 1;
  }

  bool knows_pairs() const { return !attachments_.empty(); }  // or else `turn` has no effect

  // An index, in proportion to the rates of its NICs. With one NIC it draws nothing.
  uint32_t draw_index(Random& random) const;

  // One that draws by the rates of these hosts alone, or of all if there are none. It knows no pairs.
  NicChoice among(std::span<const HostId> hosts) const;

  void serialize(auto& archive) { archive(host_nics_, rate_sums_, attachments_); }

 private:
  struct Attachment {
    uint32_t rack = 0, island = 0;
    Rate rate;

    void serialize(auto& archive) { archive(rack, island, rate); }
  };

  struct Pairs {
    std::array<std::pair<uint8_t, uint8_t>, size_t{kHostNicsMax} * kHostNicsMax> indices{};
    size_t count = 0;
  };

  Pairs best_pairs(HostId source, HostId destination) const;

  uint32_t host_nics_ = 1;
  std::vector<uint64_t> rate_sums_;      // of the mean rates of the indices up to each
  std::vector<Attachment> attachments_;  // by link, in a graph
};

// Counts the flows between each two hosts of a file, for NicChoice::best_between().
class NicTurns {
 public:
  explicit NicTurns(const Topology& topology) : choice_(topology) {}

  const NicChoice& choice() const { return choice_; }

  std::pair<NicId, NicId> next_between(HostId source, HostId destination) {
    return choice_.best_between(source, destination,
                                choice_.knows_pairs() ? turns_[{source, destination}]++ : 0);
  }

 private:
  NicChoice choice_;
  std::map<std::pair<HostId, HostId>, uint64_t> turns_;
};

}  // namespace slowlight
