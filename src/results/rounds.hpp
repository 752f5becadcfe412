// The completion times of groups of flows: iterations.csv, collectives.csv and incasts.csv.
#pragma once

#include "results/output.hpp"
#include "results/table_file.hpp"

namespace slowlight {

// Of those that start within traffic.measure, and were due.
struct IncastSummary {
  double mean_ns() const { return completion_ns_sum / static_cast<double>(count); }

  uint64_t count = 0, unfinished = 0;
  double completion_ns_sum = 0;
  int64_t completion_ns_max = 0;
};

class Rounds {
 public:
  explicit Rounds(const OutputContext& context);

  // Takes every flow, in order. Either time may be kNever.
  void add(const Flow& flow, VirtualTime due, VirtualTime done, bool is_measured);
  void finish();  // after the last add()
  void flush();

  const std::optional<IncastSummary>& incasts() const { return incast_summary_; }

 private:
  // Flows whose ids are evenly spaced. A trace's are not: `first` begins first, and `last` ends last.
  struct Round {
    void add(FlowId id, VirtualTime due, VirtualTime flow_done);

    FlowId first = 0, last = 0;
    uint64_t flows = 0;
    VirtualTime start = kNever, done;
  };

  void add_to_incast(const Flow& flow, VirtualTime done, bool is_measured);
  void add_to_collective(const Flow& flow, VirtualTime due, VirtualTime done);
  void add_to_traced(const Flow& flow, VirtualTime due, VirtualTime done);
  void write_traced(uint32_t number, const Round& round);
  void begin_job(const Flow& flow);
  void begin_part();
  void end_iteration();
  static void write(TableFile& table, std::string_view label, const Round& round);

  const TrafficSettings& traffic_;
  std::optional<TableFile> iteration_table_, collective_table_, incast_table_;
  Round incast_;
  std::optional<IncastSummary> incast_summary_;
  std::map<uint32_t, Round> traced_;    // a trace's collectives that have more flows to come
  std::vector<uint32_t> traced_flows_;  // of each, by Flow::position
  FlowClass traced_kind_{};

  // A job's flows have no others between them. A *part* is one of its phases, or else one iteration.
  const CollectiveSettings* job_ = nullptr;
  uint64_t job_flows_ = 0;
  uint32_t part_ = 0;
  uint64_t part_end_ = 0;  // as a flow's position
  std::vector<Round> groups_;
  uint32_t iteration_number_ = 0;
  Round iteration_;
  VirtualTime iteration_start_;
};

}  // namespace slowlight
