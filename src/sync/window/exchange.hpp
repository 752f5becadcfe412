// The Reduction on the Mesh, in whichever shape these machines run fastest.
//
// Data for a peer of the schedule leaves with its message, and a little data for any other is relayed along
// the schedule. So in a light window a partition sends no other frames, and talks to few, steady peers.
//
// The shapes are timed at start-up, which avoids one that is several times worse. From then on the first
// partition holds a contest among them (contest.hpp), and each round names the shape of the next.
// The links are timed too, to decide whether to park bodies (mesh.hpp).
#pragma once

#include <deque>
#include <mutex>
#include <span>
#include <vector>

#include "sync/window/contest.hpp"
#include "sync/window/reduction.hpp"
#include "transport/mesh.hpp"

namespace slowlight::window {

class Exchange {
 public:
  explicit Exchange(transport::Mesh& mesh);

  // All partitions at once. `neighbours` are the connected peers that this one may send packets to.
  void tune(std::span<const Shape> candidates, std::span<const PartitionId> neighbours);

  // Instead of that: what an earlier timing chose. Likewise all partitions at once.
  void keep(std::span<const Shape> candidates, Shape shape, bool parks_bodies);

  // Or else: always this schedule. Connects to its peers.
  void use(Schedule schedule);

  // Whether post() sends all that this partition has to send in the next round.
  bool has_one_step() const { return way_->schedule.steps.size() == 1; }

  // The peer must have what was written to it before it finishes the next round.
  void sent_data(PartitionId peer) { has_data_[peer] = true; }

  // The same for bytes that mean nothing, to time an exchange.
  void send_filler(PartitionId peer, size_t bytes);

  // Calls `job(i)` for each i below `count`, on whichever threads it has.
  using Spread = std::function<void(size_t count, const std::function<void(size_t)>& job)>;

  // Starts a round, and waits for it. No peer then needs another poll here to finish it too. Buffers that
  // are due before `bodies_due` leave as well, but the round does not wait for the large ones.
  // Several frames are sealed and sent through `spread`, if there is one.
  void post(const Share& share, VirtualTime bodies_due = kTimeZero, const Spread& spread = {});

  // Calls `meanwhile` before each look for more frames. It must not read the mesh. Prompt frames may be left
  // unsent.
  Share await_total(const std::function<void()>& meanwhile = {});

  // The same, and sends those.
  Share finish() {
    const Share total = await_total();
    mesh_.carrier().send_prompt_frames();
    return total;
  }

  // The window whose round has just finished took so long, from its start.
  void on_window(WallDuration took) {
    if (contest_) contest_->on_window(last_shape_, took);
  }

  // On the first partition: whether shapes are taking turns.
  bool has_match() const { return contest_ && contest_->has_match(); }

  Share round(const Share& share = {}) {
    post(share);
    return finish();
  }

  // By partition, since the last call: the seconds of the rounds in which this one waited for it last.
  std::vector<float> take_awaited_s() {
    return std::exchange(awaited_s_, std::vector<float>(awaited_s_.size()));
  }

  // The same on all partitions. The name is that of the best shape so far.
  bool parks_bodies() const { return parks_bodies_; }
  const std::string& shape_name() const { return shape_name_; }

 private:
  struct Timing {
    uint32_t least_us, median_us;
  };

  // A schedule, with its route in the mesh.
  struct Way {
    Schedule schedule;
    size_t route;
    std::vector<bool> gets_message;  // by partition
  };
  struct Rival {
    Shape shape;
    const Way* way;
  };

  size_t enter(Shape shape);
  void crown(size_t rival);
  Timing time_rounds(std::span<const PartitionId> neighbours, size_t bytes_each);
  transport::WallClock::time_point begin_awaiting();
  bool rides_along(PartitionId peer);
  void write(const Reduction::Message& message);
  void send(std::span<const Reduction::Message> messages);

  transport::Mesh& mesh_;
  std::deque<Way> ways_;
  const Way* way_ = nullptr;  // of the next round
  std::vector<Rival> rivals_;
  std::optional<Contest> contest_;  // among those, on the first partition
  size_t last_shape_ = 0;           // the rival of the last round
  std::vector<bool> has_data_ = std::vector<bool>(mesh_.partitions());
  std::string shape_name_;
  bool parks_bodies_ = false;

  std::mutex mutex_;  // Notices are read by whichever thread polls.
  Reduction reduction_;
  transport::WallClock::time_point awaits_from_ = transport::WallClock::time_point::max();

  transport::WallClock::time_point finished_at_ = transport::WallClock::now();
  std::vector<float> awaited_s_ = std::vector<float>(mesh_.partitions());
};

}  // namespace slowlight::window
