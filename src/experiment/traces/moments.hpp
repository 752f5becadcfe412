// Turns the times at which a trace's ranks act into what a flow can wait for.
//
// A rank acts at the latest of several flows' ends, each followed by its own computation. A flow has only one
// delay. So a term that another implies is dropped, and the rest of a longer delay goes to a *marker*: a flow
// of one byte, sent a round trip early, whose acknowledgement is awaited instead. Nothing is ever early.
// Where that is late, the waits also say by how much, for the players that read the exact list.
// journal/traces.md has the alternatives.
#pragma once

#include <functional>
#include <map>
#include <unordered_map>

#include "experiment/formats/flow_order.hpp"
#include "experiment/traces/trace.hpp"

namespace slowlight {

// From one rank to another, on an empty network.
struct RankWay {
  NicId src = 0, dst = 0;
  Duration latency{};  // whole nanoseconds; nothing arrives sooner
  Rate rate;
};

struct RankNetwork {
  std::function<RankWay(uint32_t from, uint32_t to, uint8_t nic)> way;
  std::function<uint32_t(uint32_t)> neighbour;  // to which a rank sends its markers
};

// A time at one rank: the latest of `earliest` and all terms. Times count from the trace's start.
struct Moment {
  struct Term {
    uint32_t flow = 0;
    Duration delay{};  // after it is done at this rank

    auto operator<=>(const Term&) const = default;
  };

  std::vector<Term> terms;  // by flow, each once
  Duration earliest{};
  Duration estimate{};      // if no flow met another; it only chooses among schedules that are all valid
  size_t shortened_to = 0;  // terms, when it was last shortened
};

class MomentFlows {
 public:
  // `name` is the file's, for complaints.
  MomentFlows(std::string name, const RankNetwork& network) : name_(std::move(name)), network_(network) {}

  void raise_to(Moment& moment, const Moment& other);
  void postpone(Moment& moment, Duration time);

  struct Sent {
    Moment received, acknowledged;
  };

  // Each of these may put `moment` into other terms. A send keeps its markers to itself.
  Sent send(Moment& moment, uint32_t from, uint32_t to, uint64_t bytes, uint8_t nic = kBestNic);
  void shorten(Moment& moment, uint32_t rank);  // if it has many delays, or many long past
  void reduce_to_one_term(Moment& moment, uint32_t rank);

  // Of the flow that was sent last: see Flow::position.
  void assign_collective(uint32_t number) { flows_.back().position = number; }

  // The job is not over before this.
  void last_until(Moment moment, uint32_t rank);

  OrderedFlows finish(VirtualTime start, FlowClass kind) &&;

 private:
  using Terms = std::vector<Moment::Term>;

  struct Made {
    uint32_t from = 0, to = 0;
    uint32_t first_wait = 0, end_wait = 0;  // in `waits_`
    Duration latency{}, round_trip{}, received_estimate{};
    uint32_t level = 0;  // of a marker that shortened a moment: how many such follow each other up to it
  };

  const RankWay& way(uint32_t from, uint32_t to, uint8_t nic = kBestNic);
  Duration marker_trip(uint32_t rank);
  Duration estimate_at(uint32_t rank, uint32_t flow) const;
  uint32_t add(uint32_t from, uint32_t to, uint8_t nic, uint64_t bytes, const Terms& after, Duration delay,
               Duration earliest, Duration span = Wait::kNoSpan);
  uint32_t marker(uint32_t rank, const Terms& after, Duration done_after);
  Duration lateness_by_marker(const Moment& moment, uint32_t rank, const Moment::Term& term, Duration delay);
  void replace_by_markers(Moment& moment, uint32_t rank, Duration delay,
                          const std::function<bool(const Moment::Term&)>& is_chosen);
  void join_level(Moment& moment, uint32_t rank, uint32_t level);
  void drop_implied(Moment& moment, uint32_t rank);
  Duration common_delay(Moment& moment, uint32_t rank);
  void count_work(size_t terms);

  std::string name_;
  const RankNetwork& network_;
  std::unordered_map<uint64_t, RankWay> ways_;
  std::vector<Flow> flows_;
  std::vector<Made> made_;  // by flow
  std::vector<Wait> waits_;
  std::map<std::pair<uint32_t, Terms>, uint32_t> markers_;  // by rank and waits
  std::map<uint32_t, std::map<uint32_t, Duration>> ends_;   // by rank and flow, the longest delay
  Duration end_earliest_{};
  bool has_flow_at_start_ = false;
  uint64_t work_ = 0;
};

}  // namespace slowlight
