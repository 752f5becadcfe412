// How flows and their figures follow from the settings. These are today's rules; whoever rebuilds an earlier
// model's tables gives that model's. They are never stored.
#pragma once

namespace slowlight {

struct TrafficRules {
  bool relays_follow_entry = true;  // and a ring ends with all its pieces
  bool steps_await_sends = true;    // a training step's rank, before it computes
  bool permutations_leave_hosts = true;
  bool links_keep_every_backlog = true;
  bool offers_replies_when_due = true;  // on an empty network
  bool counts_reports = true;           // of a host's players, in carried.csv
  bool deals_equal_nics = true;
  bool draws_nics_by_own_hosts = true;
  bool bursts_go_by_flows = true;  // that wait, and not by kinds of traffic that may
  bool marks_cut_jobs =
      true;  // that have flows after `stop`: no ideal, and a row for each traced collective begun
};

}  // namespace slowlight
