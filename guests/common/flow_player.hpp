// One host's side of the flow contract: says when each flow of its list is due, and reports completions. It
// knows nothing of how the bytes travel, and holds only the flows that are under way or next, and a few bits
// for each other.
#pragma once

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

  // When take_due() next has something, as far as is known.
  Nanos next_start() const { return next_start_; }

  // Sleep no longer than until this is readable, and then call take_due(). It is -1, which poll() passes
  // over, if none of the host's flows waits.
  int starts_descriptor() const { return starts_; }
  bool awaits_starts() const { return unreleased_ != 0; }

  // A flow that this host should now begin to send, or null.
  Flow* take_due(Nanos now) {
    if (awaits_starts() && now != starts_read_at_) read_starts(now);
    return now < next_start_ ? nullptr : take_next();
  }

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

  Flow& hold(const Flow& flow) { return held_.emplace(flow.id, flow).first->second; }
  Flow* take_next();
  void look_ahead();
  void read_starts(Nanos now);

  uint32_t host_;
  bool sender_reports_, both_report_;
  int completions_;
  FlowList list_;
  FlowList::Cursor sending_ = list_.begin();  // has passed the flows that were held, and those that wait
  std::vector<bool> is_finished_ = std::vector<bool>(list_.places());
  uint32_t last_finished_ = 0;  // no greater id is
  std::unordered_map<uint32_t, Flow> held_;
  std::priority_queue<Flow*, std::vector<Flow*>, StartsLater> ready_;  // these wait only for their start
  Nanos next_start_ = kNever;
  Nanos read_until_ = 0;  // no row that `sending_` has left gives an earlier start
  size_t unfinished_ = list_.own_count();
  size_t unreleased_ = list_.own_waiting_count();
  int starts_ = -1;
  Nanos starts_read_at_ = -1;
};

}  // namespace guest
