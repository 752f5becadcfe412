// One worker's part of one incarnation of a run: its hosts, its engine and its links to the other partitions.
// It reaches those only through the Carrier, and guests only through the HostPool, so a simulation can stand
// in for both. One thread builds it, calls it and destroys it; that thread also works as the engine's first.
//
// Every call may throw what the carrier does, or Error if this machine fails. After that it can only be
// destroyed. No call has a time limit: a paused peer is waited for, until the carrier gives up.
//
// A partition that owns nothing sits out. It has no engine and is in no round, and nobody depends on it. It
// is only told how each epoch ended, until a shift calls it into the team.
#pragma once

#include "engine/saved_bodies.hpp"
#include "results/unchanged_hosts.hpp"
#include "sync/cost_meter.hpp"
#include "sync/porter.hpp"
#include "sync/window_loop.hpp"
#include "transport/switchboard.hpp"

namespace slowlight {

// A checkpoint's chunks taken apart, by who gets what. Empty for a run from time zero.
struct SavedPartition {
  struct Bodies {
    std::vector<std::pair<bodies::BodyKey, uint32_t>> keys;  // with their sizes
    SavedBodies bytes;
  };

  PageReader* pages = nullptr;
  std::vector<Bytes> images;  // for the HostPool, by PartitionPlan::hosts
  std::vector<Bodies> bodies;
  std::vector<Bytes> elements;  // for the Engine, by PartitionPlan::elements
};

SavedPartition decode_partition(const PartitionPlan& plan, std::map<ElementId, Bytes> chunks,
                                PageReader& pages);

class PartitionRun {
 public:
  // Connects to the peers, with lanes for so many threads. The references outlive it.
  PartitionRun(const Experiment& experiment, transport::Carrier& carrier, PublishedTimes& times,
               const placement::Placement& placement, PartitionId self, unsigned threads, VirtualTime start);

  const PartitionPlan& plan() const { return plan_; }

  // Before begin(): the exchange's shape in the last incarnation, as its EpochCosts named it.
  void keep_shape(std::string name, bool parks_bodies) {
    if (driver_) driver_->keep_shape(std::move(name), parks_bodies);
  }

  void rely_on_warm_cores() { plan_.has_warm_cores = true; }

  // Takes hosts that were started from `saved.images`, and restores the rest. It then times the exchanges, so
  // it returns on all the team at about the same time. A simulation may have fewer `threads` than lanes.
  void begin(std::unique_ptr<supervisor::HostPool> pool, const SavedPartition& saved, unsigned threads,
             bool pin_threads);

  // ---- From then on.

  // A change of placement among the same partitions. Only the hosts that change hands are saved and started.
  struct Shift {
    placement::Placement placement;
    std::function<const Traffic*()> traffic;  // called once it is certain: the flows of the hosts to come
    bool is_far = false;  // the pages cross a network, which takes longer than packing them tightly
  };

  // All the team at once, with any newcomers of the shift. `pages` is given if the order asks for a
  // checkpoint. The `shift` follows the epoch, unless the run ends or some host cannot be saved. Its time is
  // then in the costs.
  EpochResult run_epoch(const EpochOrder& order, PageStore* pages = nullptr, const Shift* shift = nullptr);

  // All partitions at once, after an epoch whose order was `last`. If that allows it, the team begins the
  // next, and returns once all have the order for that, or have gone as far as they may.
  void run_on(const EpochOrder& last, const std::function<bool()>& has_order);

  // After every report, and any running on. It goes on sending and reading: a peer may be waiting for its
  // last frames to leave, and the next order for that peer. If one is lost, the next call throws that.
  void rest(const std::function<bool()>& has_order);

  // While it sits out, after each epoch: where that ended, and any shift that followed without this one.
  void follow(VirtualTime end, const placement::Placement* shifted);

  // Before it begins. The run then ends there at the latest, and programs get no SIGTERM.
  void cut_at(VirtualTime time) { cut_ = time; }

  supervisor::HostPool& hosts() { return *hosts_; }

  // ---- Unless it sits out.

  const window::Exchange& exchange() const { return links_->exchange; }
  const FormKeeper* forms() const { return windows_->forms(); }
  uint64_t overlaps() const { return windows_->overlaps(); }

 private:
  void make_engine();
  void start_engine(const SavedPartition& saved, VirtualTime start);
  void close_epoch(EpochResult& result);
  EpochResult play(const EpochOrder& order, PageStore* pages, bool may_shift);

  // The state between two epochs, as a chunk for each element, so that any placement can take it up. All
  // partitions save at once, which may throw NoCheckpoint. A round must follow.
  std::map<ElementId, Bytes> save(PageStore& pages);
  using Bodies = std::map<HostId, bodies::RemoteBodies::Waiting>;
  // Of some `elements`, ascending. Without `with_images`, the hosts themselves are left out.
  std::map<ElementId, Bytes> save(std::span<const ElementId> elements, Bodies& bodies, PageStore& pages,
                                  bool with_images);
  void restore(const SavedPartition& saved);

  // partition_shift.cpp: all that concerns those outside the team too.
  struct Outcome;
  void join_team(bool is_new);
  void meet(const placement::Placement& next);
  void send_letter(PartitionId to, ByteView letter);
  Bytes await_letter(PartitionId from);
  std::vector<PartitionId> listeners(const placement::Placement& next) const;
  Outcome await_call(EpochResult& result);
  void depend_on_team() { carrier_.depend_on(plan_.sits_out() ? std::vector<PartitionId>() : plan_.team); }
  bool agree_to_shift();
  Luggage hand_over(const Shift& shift, Bodies bodies);
  void end_epoch(EpochResult& result, const Shift* shift);
  void shift_to(const Shift& shift, Luggage luggage, const Outcome& outcome);

  PartitionPlan plan_;
  transport::Carrier& carrier_;
  PublishedTimes& times_;
  VirtualTime reached_;
  const unsigned lanes_;
  transport::Switchboard switchboard_;
  PeerLinks everybody_;  // for letters and luggage alone
  Porter porter_{everybody_.mesh};
  std::optional<PeerLinks> links_;  // of the team
  std::optional<ExchangeDriver> driver_;
  EngineOptions engine_options_;
  std::unique_ptr<supervisor::HostPool> hosts_;
  std::unique_ptr<Engine> engine_;
  std::unique_ptr<WindowLoop> windows_;
  std::unique_ptr<CostMeter> costs_;
  struct Begun {
    VirtualTime latest_end;
    WallDuration took{};
    EpochResult result;
  };
  std::optional<Begun> begun_;  // the epoch that awaits its order
  UnchangedHosts unchanged_hosts_;
  std::optional<const Traffic*> has_left_;       // the team in the last epoch, and still has its hosts
  transport::WallClock::time_point idle_since_;  // while it sits out: when it was last called
  VirtualTime cut_ = kNever;
};

}  // namespace slowlight
