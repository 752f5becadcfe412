// Jobs: each collective, and each class of a file's flows. A job is done when its last flow is.
//
// Its ideal is the later of two bounds: the last of its flows at their own best, and the time that the
// busiest host's link needs for the job's bytes. job_flows.csv holds what both follow from, and each flow's
// wait.
#pragma once

#include <map>
#include <nlohmann/json_fwd.hpp>
#include <unordered_map>

#include "experiment/ideal_time.hpp"
#include "results/output.hpp"
#include "results/table_file.hpp"
#include "results/wait_ends.hpp"

namespace slowlight {

inline constexpr const char* kJobFlowsName = "job_flows.csv";

// The chain of flows, each awaited by the next, that ends with a job's last. Its parts add up to the job's
// completion time.
struct CriticalPath {
  Duration waiting{};  // until its first flow was due
  Duration compute{};
  Duration queueing{};  // all that its flows took beyond `transfer`
  Duration transfer{};  // what the chain would take alone
};

struct JobSummary {
  std::string kind;
  VirtualTime start;
  std::optional<Duration> completion;  // from the start; none unless all its flows are finished
  std::optional<Duration> ideal;       // none if a flow would start after `stop`
  uint64_t flows = 0;                  // with those that would start after `stop`
  uint64_t finished = 0;
  CriticalPath path;  // if it has a completion
};

class Jobs {
 public:
  // Only for traffic that has some.
  explicit Jobs(const OutputContext& context);

  // When a flow's wait was over, or kNever.
  struct Release {
    VirtualTime due;    // by the reports
    VirtualTime known;  // to its sender: an acknowledgement's trip apart, if the other end reported
  };

  void add_epoch(const Segment& records) { wait_ends_.add_epoch(records); }

  // Takes each flow that is in a job, in order, with kNever for one that is unfinished at the run's end.
  // `latency` is IdealTimes'.
  Release add(const Flow& flow, const Waits& waits, VirtualTime done, const IdealFlow& ideal,
              Duration latency);

  void flush();

  // After the last add(). In the order of their starts.
  std::vector<JobSummary> summaries() const;

  // Says so if a flow was done before its sender could begin it: the job would look quicker than it can be.
  const std::optional<std::string>& broken_wait() const { return broken_wait_; }

  // Likewise if, before any such flow, one was done sooner than the links allow after those that it waits
  // for.
  const std::optional<std::string>& broken_chain() const { return broken_chain_; }

 private:
  // Flows of one job, each awaited by the next.
  struct Chain {
    CriticalPath parts(VirtualTime start, VirtualTime done) const;

    VirtualTime from;
    Duration compute{}, ideal{};
  };

  struct Job {
    uint64_t flows = 0, started = 0, finished = 0;
    VirtualTime start = kNever, done, ideal_done;
    VirtualTime listed_start = kNever;
    Chain chain;
    std::unordered_map<uint32_t, SharedLink> links;  // by host and direction

    // A collective's flows wait only for those within its reach. So after each stretch of so many, none is to
    // come that could begin before all of them.
    uint64_t reach = 0;
    VirtualTime settled, stretch_begins = kNever;
  };

  // How a flow's wait ended.
  struct Beginning {
    Release release;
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

  Duration acknowledgement_trip(Duration latency) const;
  Duration lag_of(const Ending& awaited, const Flow& flow) const;
  Beginning beginning_of(const Flow& flow, const Waits& waits) const;
  Term term_of(const Flow& flow, const Waits& waits, size_t place) const;
  Term last_awaited(const Flow& flow, const Waits& waits) const;
  void check_wait(const Flow& flow, const Waits& waits, VirtualTime done);
  VirtualTime check_chain(const Flow& flow, const Waits& waits, VirtualTime done);

  const TrafficSettings& traffic_;
  const bool checks_chains_;
  const Topology& topology_;
  const Duration bus_delays_;  // which an RDMA NIC's acknowledgement is spared
  std::map<FlowClass, Job> jobs_;
  Awaited<Ending> endings_;
  WaitEnds wait_ends_;
  TableFile table_;
  std::vector<Row> rows_;  // not yet written
  std::optional<std::string> broken_wait_, broken_chain_;
};

// The summary's `jobs`.
nlohmann::ordered_json jobs_json(std::span<const JobSummary> jobs, bool with_paths);

std::string format_job_table(std::span<const JobSummary> jobs, bool with_paths);

}  // namespace slowlight
