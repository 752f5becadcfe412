// flows.csv, and what the summary says about flows.
//
// A flow's row is written once it and all before it are finished or endless, or when the run ends. So all
// that is in memory is a time for each flow from the oldest unfinished one on.
//
// An aborted run only counts the flows that were to start after its end. They may be a hundred million, and
// whoever has stopped it is waiting. Its loads are then those up to that end.
#pragma once

#include <atomic>
#include <deque>

#include "results/flow_feed.hpp"
#include "results/flow_summary.hpp"
#include "results/host_flows.hpp"
#include "results/link_bounds.hpp"
#include "results/output.hpp"
#include "results/slowdown.hpp"
#include "results/table_file.hpp"
#include "results/wait_figures.hpp"

namespace slowlight {

// Only for an experiment with traffic.
class FlowResults : public Output {
 public:
  explicit FlowResults(const OutputContext& context);
  FlowResults(const OutputContext& context, std::unique_ptr<LoadFigures> loads, IdealRules rules);
  void add_epoch(const CommittedEpoch& epoch) override;
  void note_complete() override { is_complete_ = true; }
  void finish(VirtualTime end) override;
  std::optional<std::string> warning() const override { return warning_; }

  // finish() then keeps in `rows_left`, for another thread, how many rows it has yet to write.
  void count_down_in(std::atomic<uint64_t>& rows_left) { rows_left_ = &rows_left; }

  // How much of the traffic is through, by its bytes, or by its flows if some have no end. A cool-down is
  // left out.
  double share_done(VirtualTime now) const;

  const FlowSummary& summary() const { return summary_; }

  std::span<const HostFlows> by_host() const { return by_host_; }  // after finish()

  // Sets the summary's `flows` and `jobs`.
  void describe(nlohmann::ordered_json& summary) const override;

  // After finish(). Says so if a flow did not wait, or the flows that were reported hold more than was
  // delivered. That can only be checked here, where both ends' records meet.
  virtual std::optional<std::string> find_false_report() const;

 protected:
  // What is written beside the columns that flows.csv always has.
  struct Extras {
    bool waited = false;  // so that the table is not played again without its waits
    bool rounds = true;   // and critical paths
  };

  FlowResults(const OutputContext& context, std::unique_ptr<LoadFigures> loads,
              std::unique_ptr<WaitFigures> waits, Extras extras);

  // Takes every flow once, in order. `done` is kNever if it did not finish.
  virtual void count(ExpectedFlow& expected, VirtualTime done);
  virtual bool awaits(const Flow& flow) const { return traffic_.awaits(flow); }

  // Once the programs have exited with the flow `left` unfinished, all flows are due until `stop`.
  virtual FlowId first_due_until_stop(FlowId /*left*/) const { return 0; }
  virtual void finish_rounds() { rounds_->finish(); }

  // The steps of count(). The second is for a flow that was due.
  void add_row(const Flow& flow, const Waits& waits, VirtualTime done, Duration ideal);
  void add_outcome(const Flow& flow, VirtualTime done);

  FlowSummary& figures() { return summary_; }

  // Before any epoch. These may depend on the run, so count() must itself time each flow by them.
  void time_by(std::unique_ptr<IdealTimes> ideals);

 private:
  struct Row {
    Flow flow;
    std::optional<int64_t> fct_ns;
    std::optional<int64_t> ideal_ns;
    double slowdown = 0;
    bool waits = false;
  };

  std::optional<FlowId> find_left_flow();
  const Flow& oldest() { return feed_->front().flow; }
  void retire_oldest();
  void prefetch_for(const Flow& flow) const;
  std::optional<std::string> find_undelivered() const;
  void add_flow_time(const Flow& flow, VirtualTime due, VirtualTime done);
  void flush();
  void update_partial_table();
  std::optional<std::string> blame_silence(const Flow& unfinished) const;

  const OutputContext& context_;
  const TrafficSettings& traffic_;
  std::deque<VirtualTime> done_;  // of the flows from `retired_` on; kNever while unfinished
  uint64_t retired_ = 0;
  double bytes_ = 0;  // of all flows that leave their hosts
  uint64_t endless_ = 0;
  uint64_t after_jobs_ = 0;     // so many reach to the last of a job, whose figures need all its flows
  uint64_t needed_ = 0;         // so many come before any cool-down
  bool lists_all_ = true;       // even if it is aborted: an earlier model, or loads that cannot be cut short
  double cool_down_bytes_ = 0;  // which are not in `bytes_`, since the run does not wait for them
  VirtualTime cool_down_to_;    // the last such flow's start
  VirtualTime retired_to_;      // the last one's start
  uint64_t tabled_ = 0;         // as many were retired when the partial table was made
  VirtualTime tabled_to_;
  std::future<std::vector<SlowdownRow>> tabling_;  // until that is in the summary
  std::atomic<uint64_t>* rows_left_ = nullptr;
  std::unique_ptr<IdealTimes> ideal_times_;
  std::optional<FlowFeed> feed_;  // from the oldest flow that is not written on, until finish()
  bool has_listed_ = false;       // one of a file's flows has been counted
  std::unique_ptr<WaitFigures> waits_;
  std::optional<Rounds> rounds_;  // earlier models have neither these nor critical paths
  const bool marks_waits_;
  TableFile table_;
  std::vector<Row> rows_;  // not yet written
  std::string hpcc_rows_;  // likewise
  Slowdowns slowdowns_;
  std::unique_ptr<LoadFigures> loads_;
  MeasuredFlows measured_;     // its run has no end until finish()
  bool has_measured_ = false;  // some flow starts within traffic.measure
  bool is_complete_ = false;
  FlowId due_until_stop_from_ = kNoFlow;
  bool has_cut_waits_ = false;  // some flow was still waiting at the end

  struct Receipts {
    uint64_t bytes = 0;  // of the finished flows into a host
    Flow last;
  };
  std::vector<Receipts> receipts_;         // by host
  std::optional<LinkBounds> link_bounds_;  // none for earlier models: what they called complete stays so

  std::vector<HostFlows> by_host_ = std::vector<HostFlows>(traffic_.hosts);

  std::vector<bool> has_unfinished_;    // by host: a flow that it was to report, and that was due and awaited
  std::vector<Flow> first_unfinished_;  // of each such host
  FlowSummary summary_;
  std::optional<std::string> warning_;
};

}  // namespace slowlight
