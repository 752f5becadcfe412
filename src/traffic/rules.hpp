// How flows and their figures follow from the settings. These are today's rules; whoever rebuilds an earlier
// model's tables gives that model's. They are never stored.
#pragma once

namespace slowlight {

struct TrafficRules {
  bool relays_follow_entry = true;    // and a ring ends with all its pieces
  bool steps_await_sends = true;      // a training step's rank, before it computes
  bool steps_keep_every_pass = true;  // after a late acknowledgement
  bool permutations_leave_hosts = true;
  bool links_keep_every_backlog = true;
  bool nics_may_spread = true;
  bool spreading_holds_throughout = true;  // and not only for the later flows of the class that showed it
  bool offers_replies_when_due = true;     // on an empty network
  bool counts_reports = true;              // of a host's players, in carried.csv
  bool bounds_estimates = true;            // of when a sender learnt that its wait was over
  bool draws_nics_by_own_hosts = true;
  bool ideals_leave_out_bus_inside = true;
  bool bursts_go_by_flows = true;  // that wait, and not by kinds of traffic that may
  bool marks_cut_jobs =
      true;  // that have flows after `stop`: no ideal, and a row for each traced collective begun
};

}  // namespace slowlight
