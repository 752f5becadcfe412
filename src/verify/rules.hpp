// What a folder is held to. These are today's rules; whoever knows an earlier model's gives those instead.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <vector>

namespace slowlight::verify {

class Jobs;
class Loads;
class Settings;
struct Record;
struct Summary;

struct LoadRow {
  int64_t offered = 0;
  int64_t goodput = 0;
  int64_t carried = 0;
  int64_t run_goodput = 0, run_opaque = 0;
};

using JobSizes = std::map<std::string, int64_t>;  // how many flows each has, by its class

struct Rules {
  virtual ~Rules() = default;

  // loads.csv, by host.
  virtual std::vector<LoadRow> read_loads(const Record& record) const;

  // Where its period ends, in a run with flows. It is kNoEnd for a burst that is measured to its end.
  virtual int64_t load_to_ns(const Summary& summary) const;

  virtual std::unique_ptr<Loads> loads(const Record& record) const;
  virtual std::unique_ptr<Jobs> jobs(const Record& record, const Settings& settings) const;

  JobSizes job_sizes;  // with the flows after `stop`, which are in no table; empty if they are not known

  bool lists_jobs = true;
  bool names_periods = true;  // of its loads, and leaves out the flows that were never due
  bool records_skew = true;
  bool sums_up_skew = true;       // by its widest bound, and not its last
  bool slows_both_ways = true;    // a `rate` fault of a switch
  bool slows_nics = true;         // a `rate` fault
  bool cuts_intervals = true;     // where the measuring begins and ends
  bool numbers_rise = true;       // of a host's packets, without wrapping
  bool awaits_jobs = true;        // in a cool-down
  bool is_due_until_stop = true;  // a flow that the programs left undone
  bool loads_leave_out_icmp = true;
  bool has_counters_and_means = true;
  bool links_keep_every_backlog = true;
  bool offers_replies_when_due = true;  // on an empty network
  bool bursts_go_by_flows = true;       // that wait, and not by kinds of traffic that may
  bool counts_reports = true;           // of a host's players, in carried.csv
  bool has_rounds = true;               // and critical paths
};

}  // namespace slowlight::verify
