// Works out the summary's `jobs` again, and which of their flows were due, from flows.csv, job_flows.csv and
// trace_ends.csv.
#pragma once

#include <map>
#include <optional>
#include <unordered_map>

#include "base/side_by_side.hpp"
#include "base/table_reader.hpp"
#include "verify/flow_table.hpp"
#include "verify/record.hpp"
#include "verify/settings.hpp"

namespace slowlight::verify {

struct Wait {
  int64_t due_ns = 0;       // when it was over, or kNoEnd
  int64_t earliest_ns = 0;  // on an empty network
  bool is_in_job = false;
  bool is_for_flows = false;

  static Wait none(const FlowRow& flow) { return {flow.start_ns, flow.start_ns}; }
};

class Jobs {
 public:
  Jobs(const Record& record, const Settings& settings);
  virtual ~Jobs() = default;

  void open(const Settings& settings);               // job_flows.csv
  bool has_any() const { return row_.has_value(); }  // before the first take()

  // Takes every flow, in order.
  Wait take(const FlowRow& flow);

  // Returns how many jobs there are.
  size_t check();

 protected:
  struct Job;

  // How a wait ended: `delay_ns` after a host's report of a flow, or else of computing since the job's start.
  struct Link {
    int64_t due_ns = kNoEnd, after = -1, delay_ns = 0;
  };

  struct Past {
    int64_t id = 0, done_ns = 0, earliest_ns = 0;
    uint32_t source = 0, destination = 0;
    int64_t alone_ns = 0, trip_ns = 0;  // what it adds to a chain, and its acknowledgement's time
    const Job* job = nullptr;
    Link link;
    int64_t begun_ns = kNoEnd;
  };

  // Gives `own` its link and beginning.
  virtual Wait read_wait(const FlowRow& flow, const TableReader& row, Past& own);
  virtual void check_links() const;  // once all flows are taken
  virtual bool marks_cut_jobs() const { return true; }

  const Past* find(int64_t id) const;

  // From the report that flows.csv has until `host` knows, if no acknowledgement queues.
  int64_t lag_ns_at(uint64_t host, const Past& awaited) const;

  // Bytes that a host's link cannot begin to carry sooner.
  struct Backlog {
    int64_t from_ns = 0, wire_bytes = 0;
  };

  struct Way {
    std::vector<Backlog> flows;
    int64_t latency_ns = kNoEnd;
  };

  struct Job {
    void add_end(const Past& end, int64_t ideal_ns);

    int64_t flows = 0, finished = 0;
    int64_t start_ns = kNoEnd, done_ns = 0, ideal_done_ns = 0;
    Past last;  // the first of its flows, or of its trace's ends, to be done then
    alignas(64) std::unordered_map<uint64_t, Way> ways;  // twice the host, and one more for what it receives
  };

  virtual void put_in_order(std::vector<Backlog>& flows) const;
  virtual void check_rounds() const;

 private:
  // Of its two hosts' links, by a flow.
  struct Use {
    Job* job = nullptr;
    uint64_t source_link = 0, destination_link = 0;
    int64_t from_ns = 0, bytes = 0, latency_ns = 0;
  };

  void book_uses();
  static Link link_in(const TableReader& row, size_t column);  // from its `after` on
  std::optional<const char*> fault_in_link(const Past& own) const;
  void check_plan(const FlowRow& flow, const TableReader& row, const Past& own);
  void take_trace_ends();
  void check_path(const std::string& key, const Job& job, bool is_done) const;
  void check_table(const char* name, const std::string& labels) const;
  void check_traced(const TableReader& row, size_t column) const;
  __int128_t free_ps(uint64_t way, int64_t from_ns, int64_t wire_bytes) const;
  __int128_t all_carried_ps(uint64_t way, std::vector<Backlog> flows) const;
  int64_t all_carried_ns(const Job& job) const;

  const Record& record_;
  const int64_t mtu_;
  const int64_t stop_ps_;
  const int64_t bus_ns_;
  const bool sender_reports_;
  const bool has_file_, has_trace_;
  bool has_collectives_ = false;
  std::optional<TableReader> row_;  // at the next flow that is in a job; none after the last
  std::unique_ptr<PlannedFlows> planned_;
  std::vector<Past> past_;  // of those before it
  std::map<std::string, Job, std::less<>> jobs_;
  std::vector<Use> uses_;  // that are yet to be booked
  Aside booking_;          // alone changes the jobs' ways
};

}  // namespace slowlight::verify
