// Jobs: each collective, and each class of a file's flows. A job is done when its last flow is, and
// a trace when its last computation is too.
//
// Its ideal is the later of two bounds: the last of its flows at their own best, and the time that the
// busiest host's link needs for the job's bytes. job_flows.csv holds what both follow from, and each flow's
// wait.
#pragma once

#include <array>
#include <functional>
#include <map>
#include <nlohmann/json_fwd.hpp>
#include <unordered_map>

#include "experiment/ideal_time.hpp"

namespace slowlight {

inline constexpr const char* kJobFlowsName = "job_flows.csv";
inline constexpr const char* kTraceEndsName = "trace_ends.csv";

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

// Flows of one job, each awaited by the next.
struct Chain {
  CriticalPath parts(VirtualTime start, VirtualTime done) const;

  VirtualTime from;
  Duration compute{}, ideal{};
};

// What a flow adds to a chain's `ideal`.
Duration time_alone(const Flow& flow, const IdealFlow& ideal, VirtualTime done);

class Jobs {
 public:
  Jobs(const Experiment& experiment, const Topology& topology);
  virtual ~Jobs() = default;

  // Takes each flow that is in a job, in order, with kNever for one that is unfinished at the run's end.
  // `latency` is IdealTimes'. Both return whether it is its job's last so far.
  bool add(const Flow& flow, VirtualTime done, const IdealFlow& ideal, Duration latency);
  bool add_end(FlowClass kind, VirtualTime end, VirtualTime earliest);  // of a trace's computations

  bool has_finished_flows(FlowClass kind) const { return jobs_.at(kind).finished == jobs_.at(kind).flows; }

  // On an empty network, from job_flows.csv's latency_ns.
  Duration acknowledgement_trip(Duration latency) const;

  // Once all is added, in the order of their starts. `path_of` gives the chain that ends with a finished
  // job's last.
  std::vector<JobSummary> summaries(const std::function<Chain(FlowClass)>& path_of);

 private:
  virtual void note_added(SharedLink& /*link*/) const {}
  virtual void mark_cut(JobSummary& job) const { job.ideal.reset(); }  // a flow would start after `stop`

  struct Job {
    uint64_t flows = 0, started = 0, finished = 0;
    VirtualTime start = kNever, done, ideal_done;
    VirtualTime listed_start = kNever;

    // A collective's flows wait only for those within its reach. So after each stretch of so many, none is to
    // come that could begin before all of them.
    uint64_t reach = 0;
    VirtualTime settled, stretch_begins = kNever;
  };

  // Each job's use of the hosts' links, of which threads take a share each. It is booked a batch at a time.
  struct LinkShare {
    struct Use {
      std::pair<FlowClass, uint32_t> link;  // twice the NIC, and one more for what it receives
      SharedLink::Backlog flow;
      Duration latency{};
      VirtualTime settled;
    };

    std::vector<Use> unbooked;
    std::map<FlowClass, std::unordered_map<uint32_t, SharedLink>> links;
    std::map<FlowClass, VirtualTime> all_done;
  };

  void book(LinkShare& share) const;
  void for_each_share(const std::function<void(LinkShare&)>& work);

  const TrafficSettings& traffic_;
  const Topology& topology_;
  const Duration bus_delays_;  // which an RDMA NIC's acknowledgement is spared
  std::map<FlowClass, Job> jobs_;
  std::array<LinkShare, 13> shares_;  // a prime, so that no pattern of NICs favours one
  size_t flows_added_ = 0;
};

// The summary's `jobs`.
nlohmann::ordered_json jobs_json(std::span<const JobSummary> jobs, bool with_paths);

std::string format_job_table(std::span<const JobSummary> jobs, bool with_paths);

}  // namespace slowlight
