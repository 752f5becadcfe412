// flows.csv, and what the summary says about flows.
//
// A flow's row is written once it and all before it are finished or endless, or when the run ends. So all
// that is in memory is a time for each flow from the oldest unfinished one on.
#pragma once

#include <deque>

#include "experiment/ideal_time.hpp"
#include "results/flow_summary.hpp"
#include "results/model_1_figures.hpp"
#include "results/output.hpp"
#include "results/packet_sizes.hpp"
#include "results/slowdown.hpp"
#include "results/table_file.hpp"
#include "traffic/generator.hpp"

namespace slowlight {

// Only for an experiment with traffic.
class FlowResults : public Output {
 public:
  explicit FlowResults(const OutputContext& context);
  void add_epoch(const CommittedEpoch& epoch) override;
  void note_complete() { is_complete_ = true; }  // before finish()
  void finish(VirtualTime end) override;
  std::optional<std::string> warning() const override { return warning_; }

  const FlowSummary& summary() const { return summary_; }

  // After finish(). Says so if a flow did not wait, or the flows that were reported hold more than was
  // delivered. That can only be checked here, where both ends' records meet.
  std::optional<std::string> find_false_report(std::span<const HostTotals> hosts) const;

 private:
  struct Row {
    Flow flow;
    std::optional<int64_t> fct_ns;
    std::optional<int64_t> ideal_ns;
    double slowdown = 0;
    bool waits = false;
  };

  const Flow& oldest();
  void retire_oldest();
  void retire_as_model_1(const Flow& flow, VirtualTime done);
  void check_reply(const Flow& reply, VirtualTime done);
  void add_row(const Flow& flow, const Waits& waits, VirtualTime done, Duration ideal);
  void flush();
  void update_partial_table();
  std::optional<std::string> blame_silence(const Flow& unfinished);

  const OutputContext& context_;
  const TrafficSettings& traffic_;
  FlowStream stream_;
  std::deque<Flow> drawn_;        // from the stream, and not yet written
  std::deque<VirtualTime> done_;  // of the flows from `retired_` on; kNever while unfinished
  uint64_t retired_ = 0;
  VirtualTime retired_to_;  // the last one's start
  uint64_t tabled_ = 0;     // as many were retired when the partial table was made
  PacketSizes packet_sizes_;
  IdealTimes ideal_times_;
  std::optional<Jobs> jobs_;
  std::optional<Model1Figures> model_1_;
  const bool marks_waits_;  // so that the table is not played again without them
  TableFile table_;
  std::vector<Row> rows_;  // not yet written
  std::string hpcc_rows_;  // likewise
  Slowdowns slowdowns_;
  Loads loads_;
  MeasuredFlows measured_;     // its run has no end until finish()
  bool has_measured_ = false;  // some flow starts within traffic.measure
  bool is_complete_ = false;
  bool has_unfinished_ = false;  // that was due and awaited
  uint64_t request_bytes_ = 0;   // of the latest, whose reply comes next
  std::optional<std::string> early_reply_;
  bool has_cut_waits_ = false;  // some flow was still waiting at the end

  struct Receipts {
    uint64_t bytes = 0;  // of the finished flows into a host
    Flow last;
  };
  std::vector<Receipts> receipts_;  // by host

  std::vector<bool> examined_;  // by host: whether its reports were looked at
  FlowSummary summary_;
  std::optional<std::string> warning_;
};

}  // namespace slowlight
