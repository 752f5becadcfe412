// The starts that hosts have recorded: checks the reports against them, and writes job_flows.csv and
// trace_ends.csv, from which the jobs' critical paths follow.
#pragma once

#include <deque>
#include <unordered_map>

#include "contract/waits.hpp"
#include "results/output.hpp"
#include "results/table_file.hpp"
#include "results/wait_figures.hpp"

namespace slowlight {

class RecordedWaits final : public WaitFigures {
 public:
  explicit RecordedWaits(const OutputContext& context);

  void add_epoch(const Segment& records) override;
  Begin add(const Flow& flow, const Waits& waits, VirtualTime done, const IdealFlow& ideal,
            Duration latency) override;
  void flush() override;
  std::vector<JobSummary> finish(std::span<const IdealEnd> trace_ends) override;
  std::optional<std::string> false_report() const override;
  std::optional<std::string> warning() const override { return warning_ ? warning_ : find_one_ended(0ns); }

 private:
  // As in contract::Release.
  struct Start {
    VirtualTime time = kNever;
    Duration delay{};
    FlowId after = kNoFlow;
  };

  // A host's report of a flow, by which it released something.
  struct Cause {
    FlowId flow = kNoFlow;
    HostId host = 0;
    VirtualTime reported;
  };

  // Through a busy processor, a trace's flow can follow one with a greater id. The chain goes on there.
  struct OpenChain {
    Chain chain;
    Cause rest;
  };

  struct Ending {
    OpenChain way;  // up to its own end
    VirtualTime start, done;
    Duration alone{};  // its own part of that
    Duration trip{};   // of its acknowledgement
    NicId src = 0, dst = 0;
    uint64_t bytes = 0;
    FlowClass kind{};
  };

  struct Row {
    FlowId flow = 0;
    std::optional<int64_t> after, due_ns;
    int64_t delay_ns = 0;
    std::optional<int64_t> earliest_ns;
    int64_t latency_ns = 0;
  };

  // Of the flows that are done.
  struct HostReports {
    uint64_t own = 0;              // that traffic.completion has this host report
    FlowId first_other = kNoFlow;  // the earliest of which it is the other end
    VirtualTime first_other_done = kNever;
    HostId first_peer = 0;
    bool has_given_up =
        false;  // a queue pair has run out of retries, as it can on a slowed link that drops nothing
  };

  bool has_crashed_by(HostId host, VirtualTime time);
  std::optional<HostId> find_crashed(const IdealEnd& end);
  void note_faults(const Segment& records);
  Duration time_lost_by(HostId host) const;
  void count_reports(const Flow& flow, VirtualTime done);
  std::optional<std::string> find_one_ended(Duration silence) const;
  Start take_start(const Flow& flow, const Waits& waits);
  void check_done(const Flow& flow, VirtualTime start, VirtualTime done);
  void check_report(const Cause& cause, const Ending& ending);
  void name_last_awaited(const Flow& flow, const Waits& waits, Row& row) const;
  OpenChain way_to(const Start& start, HostId host, FlowClass kind, const Ending* before);
  OpenChain way_to(const Flow& flow, const Waits& waits, const Start& start);
  OpenChain through(Chain later, const Cause& cause, const Ending& before) const;
  Chain closed(OpenChain way) const;
  void add_trace_ends(std::span<const IdealEnd> ends);

  const OutputContext& context_;
  const TrafficSettings& traffic_;
  const bool has_waits_;
  std::deque<Start> starts_;  // of the flows from `first_open_` on
  FlowId first_open_ = 0;
  std::map<uint32_t, Start> ends_;                         // of a trace's hosts, by the computation
  std::unordered_map<HostId, VirtualTime> first_crashes_;  // as far as they were asked for
  Awaited<Ending> endings_;
  std::vector<Cause> unchecked_;  // whose flows were still to come
  Jobs jobs_;
  std::map<FlowClass, OpenChain> paths_;  // to each job's last end so far
  std::optional<TableFile> table_;        // if there are jobs
  std::vector<Row> rows_;                 // not yet written
  std::vector<HostReports> reports_;      // by host, if any flow waits
  bool is_stuck_ = false;                 // a flow was never released
  VirtualTime slowed_from_ = kNever;      // from then on, a fault may hold packets, but drops none
  VirtualTime crowded_from_ = kNever;     // from then on, a fault may fill a queue or a socket
  bool has_fault_struck_ = false;         // it may have cost a packet
  bool may_fault_hold_ = false;           // one that is still under way
  VirtualTime end_;
  std::optional<std::string> false_report_, warning_;
};

}  // namespace slowlight
