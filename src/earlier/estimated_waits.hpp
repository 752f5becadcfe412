// Up to model 10 players resolved their own waits. So when a flow began was estimated from the reports of
// those that it awaited, and from wait_ends.csv.
#pragma once

#include "earlier/ideal_times.hpp"
#include "earlier/timed_waits.hpp"
#include "earlier/wait_ends.hpp"
#include "results/output.hpp"
#include "results/table_file.hpp"
#include "results/wait_figures.hpp"

namespace slowlight::earlier {

class EstimatedWaits final : public WaitFigures {
 public:
  EstimatedWaits(const OutputContext& context, uint32_t model);

  void add_epoch(const Segment& records) override { wait_ends_.add_epoch(records); }
  Begin add(const Flow& flow, const Waits& untimed, VirtualTime done, const IdealFlow& ideal,
            Duration latency) override;
  void flush() override;
  std::vector<JobSummary> finish(std::span<const IdealEnd> trace_ends) override;
  std::optional<std::string> false_report() const override;

 private:
  struct RestatedJobs final : Jobs {
    RestatedJobs(const OutputContext& context, uint32_t number)
        : Jobs(context.experiment, context.topology), model(number) {}

    void note_added(SharedLink& link) const override { keep_one_backlog(link, model); }
    void mark_cut(JobSummary& job) const override {
      if (model == 10) job.ideal.reset();
    }

    uint32_t model;
  };

  // How a flow's wait ended.
  struct Beginning {
    Begin release;
    Chain chain;  // that leads to it
    Duration delay{};
    FlowId after = kNoFlow;
    bool is_reported_later = false;  // than its sender knew of `after`, which may be out of reach by now
  };

  // A wait is over so long after a flow is done.
  struct Term {
    FlowId flow = kNoFlow;
    Duration delay{};
  };

  struct Ending {
    Beginning beginning;
    VirtualTime done;
    VirtualTime earliest;  // that the links and its waits allow
    Duration alone{};      // what it adds to a chain
    Duration trip{};       // of its acknowledgement
    HostId reporter = 0;
    FlowClass kind{};
    std::optional<VirtualTime> told;  // the end of its wait, by wait_ends.csv
    Term stands_for;                  // if it is a trace's marker
  };

  struct Row {
    FlowId flow = 0;
    std::optional<int64_t> after, due_ns, told_ns;
    int64_t delay_ns = 0, earliest_ns = 0, latency_ns = 0;
  };

  void check_reply(const Flow& reply, VirtualTime done);
  Duration lag_of(const Ending& awaited, const Flow& flow) const;
  Beginning beginning_of(const Flow& flow, const TimedWaits& waits) const;
  Term term_of(const Flow& flow, const TimedWaits& waits, size_t place) const;
  Term last_awaited(const Flow& flow, const TimedWaits& waits) const;
  void check_wait(const Flow& flow, const TimedWaits& waits, VirtualTime done);
  VirtualTime check_chain(const Flow& flow, const TimedWaits& waits, VirtualTime done);

  const TrafficSettings& traffic_;
  const bool checks_chains_;
  const Topology& topology_;
  const uint32_t model_;
  const bool bounds_estimates_ = model_ > 7;  // of when a sender learnt that its wait was over
  const Timings timings_;
  RestatedJobs jobs_;
  std::map<FlowClass, Chain> paths_;
  Awaited<Ending> endings_;
  WaitEnds wait_ends_;
  std::optional<TableFile> table_;
  std::vector<Row> rows_;       // not yet written
  uint64_t request_bytes_ = 0;  // of the latest, whose reply comes next
  std::optional<std::string> early_reply_, broken_wait_, broken_chain_;
};

}  // namespace slowlight::earlier
