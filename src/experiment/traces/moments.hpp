// Turns the times at which a trace's ranks act into flows and computations that wait for each other. Their
// hosts resolve those waits as the run goes. journal/traces.md has the alternatives.
#pragma once

#include <functional>
#include <map>
#include <unordered_map>

#include "experiment/traces/trace.hpp"
#include "traffic/settings.hpp"

namespace slowlight {

// From one rank to another, on an empty network.
struct RankWay {
  Duration latency{};  // nothing arrives sooner
  Rate rate;
};

struct RankNetwork {
  using Ends = std::pair<NicId, NicId>;

  std::function<NicId(uint32_t rank)> home;                 // its first NIC
  std::function<size_t(uint32_t from, uint32_t to)> links;  // that are equally good, and take turns
  std::function<Ends(uint32_t from, uint32_t to, uint8_t nic, bool takes_turn)> ends;  // of the next flow
  std::function<RankWay(Ends)> way;
};

// A time at one rank: the latest of the trace's start and all of these, which may repeat.
struct Moment {
  size_t size() const { return flows.size() + computations.size(); }
  void raise_to(const Moment& other);

  std::vector<FlowId> flows;  // when they are done there
  std::vector<ComputationTime> computations;
  Duration
      estimate{};  // from the start, if no flow met another; it only pairs steps that the trace leaves open
};

class MomentFlows {
 public:
  // Fills the file's part of `traffic`, with flows of this class. `name` is the file's, for complaints.
  MomentFlows(std::string name, const RankNetwork& network, TrafficSettings& traffic, FlowClass kind)
      : name_(std::move(name)), network_(network), traffic_(traffic), kind_(kind) {}

  bool share_host(uint32_t rank, uint32_t other) const {
    return host_of(network_.home(rank)) == host_of(network_.home(other));
  }

  struct Sent {
    Moment received, acknowledged;
  };

  struct Computed {
    Moment begun, ended;
  };

  Sent send(const Moment& moment, uint32_t from, uint32_t to, uint64_t bytes, uint8_t nic = kBestNic);

  // A piece of a collective, whose number is as Flow::position. Like the channels of NCCL, it uses all links
  // that are equally good. Returns when it is done, at either end.
  Moment transfer(Moment moment, uint32_t from, uint32_t to, uint64_t bytes, uint32_t collective);

  Computed compute(const Moment& moment, uint32_t rank, Duration time,
                   uint16_t processor = TraceStep::kNoProcessor);

  // Before a moment is copied: leaves it at most so many terms. So the waits grow only as the trace does.
  void shorten(Moment& moment, uint32_t rank, size_t terms_max = 4);

  void finish() &&;

 private:
  struct Processor {
    uint32_t number = 0;
    Duration free_estimate{};
  };

  static Waits waits_for(const Moment& moment);
  const RankWay& way(RankNetwork::Ends ends);
  Duration later(Duration estimate, Duration time) const;
  uint32_t add(const Computation& computation, const Waits& waits);
  std::vector<uint32_t> last_computations() const;

  std::string name_;
  const RankNetwork& network_;
  TrafficSettings& traffic_;
  FlowClass kind_;
  std::unordered_map<uint64_t, RankWay> ways_;
  std::map<std::pair<uint32_t, uint16_t>, Processor> processors_;  // by rank, and its own number
  std::map<HostId, Duration> computed_until_;                      // by the estimates
};

}  // namespace slowlight
