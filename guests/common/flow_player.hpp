// One host's side of the flow contract: says when each flow of its list is due, and reports completions. It
// knows nothing of how the bytes travel, and holds only the flows that are under way or next, and a few bits
// for each other.
#pragma once

#include <deque>
#include <queue>
#include <unordered_map>
#include <vector>

#include "common/flow_list.hpp"

namespace guest {

class FlowPlayer {
 public:
  explicit FlowPlayer(const Settings& settings);

  const FlowList& list() const { return list_; }

  // Null unless this host has yet to receive all of that flow.
  Flow* find_incoming(uint32_t id);
  bool has_received(uint32_t id) const;

  // When take_due() next has something.
  Nanos next_start() const { return next_start_; }

  // A flow that this host should now begin to send, or null.
  Flow* take_due(Nanos now) { return now < next_start_ ? nullptr : take_next(now); }

  // The last byte has been read, or at the sender, acknowledged. Reports it if that falls to this end, and
  // destroys `flow`. A flow inside the host is finished once, for both its ends.
  void finish(const Flow& flow, Nanos now);

  bool all_finished() const { return unfinished_ == 0; }

 private:
  struct StartsLater {
    bool operator()(const Flow* a, const Flow* b) const {
      return std::pair(a->start, a->id) > std::pair(b->start, b->id);
    }
  };

  // Rows that start together and wait for ever later flows, as a collective's do. A row is read once a flow
  // is finished that is late enough to release it.
  struct Backlog {
    FlowList::Cursor rows;
    size_t count = 0;
    uint32_t next_awaited = 0, last_awaited = 0;  // the least id and the greatest that may release one
  };

  struct Waiter {
    uint32_t id;
    Nanos lead;
  };

  Flow& hold(const Flow& flow) { return held_.emplace(flow.id, flow).first->second; }
  std::optional<Flow> find_finished(uint32_t id) const;
  bool counts_as_done(uint32_t id) const;
  Flow* take_next(Nanos now);
  void look_ahead();
  bool admit(const Flow& row);
  bool release(Flow& flow);
  void put_off_next_rows();
  void admit_from(Backlog& backlog, uint32_t id);
  void keep_time(uint32_t id, Nanos done, Nanos now);
  void count_as_done(const Flow& flow, Nanos done, Nanos now, bool reports_waits);

  uint32_t host_;
  bool sender_reports_;
  int completions_;
  const int wait_ends_;  // or -1
  FlowList list_;
  FlowList::Cursor sending_ = list_.begin();  // has passed the flows that were held or put off
  std::vector<Backlog> backlogs_;
  std::vector<bool> is_finished_ = std::vector<bool>(list_.places());
  std::vector<bool> counts_as_done_ = is_finished_;  // a marker does from when it begins
  uint32_t last_finished_ = 0;                       // no greater id is, or counts as done
  std::unordered_map<uint32_t, Flow> held_;
  std::unordered_map<uint32_t, std::vector<Waiter>> waiters_;   // by the id that they wait for
  std::unordered_map<uint32_t, std::vector<Flow*>> followers_;  // by their entry, which is all that they lack
  std::unordered_map<uint32_t, Nanos>
      done_at_;                 // while a delay from then could put off a row that is not yet read
  std::deque<uint32_t> timed_;  // those, the oldest first
  std::priority_queue<Flow*, std::vector<Flow*>, StartsLater> ready_;  // these wait only for their start
  Nanos next_start_ = kNever;
  Nanos read_until_ = 0;  // no row that `sending_` has left starts earlier
  size_t unfinished_ = list_.own_count();
};

}  // namespace guest
