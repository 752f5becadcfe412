#include "engine/engine.hpp"

#include "base/check.hpp"
#include "engine/bands.hpp"
#include "engine/head_start.hpp"
#include "engine/partition.hpp"
#include "engine/shards.hpp"
#include "engine/thread_assigner.hpp"

namespace slowlight {

Engine::Engine(const Experiment& experiment, const Layout& layout, supervisor::HostPool& hosts,
               ForeignBodies& bodies, EngineOptions options)
    : partition_(std::make_unique<Partition>(experiment, layout, hosts, bodies, std::move(options))),
      pool_(partition_->options.pool
                ? partition_->options.pool
                : std::make_shared<ThreadPool>(partition_->options.threads, partition_->options.pin)) {
  if (partition_->coupling == Coupling::kNone) {
    shards_ = std::make_unique<Shards>(*partition_, *pool_);
  } else if (partition_->coupling == Coupling::kByBands) {
    bands_ = std::make_unique<Bands>(*partition_, *pool_);
  } else {
    assigner_ = std::make_unique<ThreadAssigner>(*partition_, *pool_);
  }
  for (HostId host = 0; host < layout.topology().hosts(); ++host) {
    if (partition_->is_local(element_of(host))) partition_->set_wake(element_of(host), hosts.wake(host));
  }
}

Engine::~Engine() = default;

void Engine::start_switches() {
  for (ElementId id = 0; id < partition_->switches.size(); ++id) {
    const auto& element = partition_->switches[id];
    if (element && element->first_work() != kNever) partition_->set_wake(id, element->first_work());
  }
}

void Engine::advance_alone(VirtualTime cap, VirtualTime floor, const Extender& extend) {
  CHECK(partition_->owns_all() && !shards_);
  if (bands_) return advance(cap, floor);
  assigner_->slide(floor, cap, &extend);
  advance(cap, floor);
  assigner_->slide(floor, cap, nullptr);
}

void Engine::advance(VirtualTime cap, VirtualTime floor, const Imports& imports) {
  CHECK(cap - floor <= partition_->options.window_max);
  if (shards_ && imports.parts > 1) return shards_->run(cap, floor, imports);
  take(imports);
  if (shards_) return shards_->run(cap, floor, {});
  if (bands_) return bands_->run(cap);
  do {
    find_entries(floor);
    if (holds_hosts_) hold_hosts();
    partition_->horizons->begin(cap, entries_);
  } while (!assigner_->run(cap));
  progress_.clear();
}

// Whole switches send on the cables that they hear on, so the groups that are fed are all that export. Those
// behind them run a link or two ahead, on packets that the border will need only in the next window.
bool Engine::advance_border(VirtualTime cap, VirtualTime floor, const Imports& imports) {
  if (form().cut() == Cut::kPlanes && form().whole_tors()) return advance_switches(cap, floor, imports);
  if (!assigner_ || !form().whole_switches()) {
    advance(cap, floor, imports);
    return false;
  }
  find_entries(floor);
  VirtualTime border_end = floor;
  for (const VirtualTime entry : entries_) {
    if (entry < kNever) border_end = std::max(border_end, entry);
  }
  advance(std::min(cap, border_end), floor, imports);
  if (next() >= cap) return false;

  // Work that is put off holds the next floor down, so idle time would be jumped a window later. That costs
  // nothing if the border has work within such a part of a link's delay anyway.
  constexpr int kDelayParts = 8;
  for (GroupId id = 0; id < entries_.size(); ++id) {
    const Duration delay = (*partition_->grouping)[id].feed_delay_min;
    if (entries_[id] < kNever && partition_->nexts[id] - next() <= delay / kDelayParts) return true;
  }
  advance(cap, floor);
  return false;
}

// Behind whole ToRs, the hosts' last step before an exchange makes packets that are needed only after it.
// Under the cut by pods, hosts that lag would shorten the cores' promise. See journal/cut-by-planes.md.
bool Engine::advance_switches(VirtualTime cap, VirtualTime floor, const Imports& imports) {
  if (gives_head_starts_ && !head_start_) head_start_ = std::make_unique<HeadStart>(*partition_, *pool_);
  if (gives_head_starts_ && head_start_->is_possible(cap)) {
    advance(cap, floor, imports);
    head_start_->give(cap, std::bind_front(&Engine::group_progress, this));
    return false;
  }
  holds_hosts_ = true;
  advance(cap, floor, imports);
  holds_hosts_ = false;
  // As above, hosts that are put off must not be all that holds the next floor down.
  const Grouping& grouping = *partition_->grouping;
  VirtualTime hosts_next = kNever, switches_next = kNever;
  Duration step{};
  for (GroupId id = 0; id < grouping.size(); ++id) {
    const bool is_hosts = grouping[id].stage == Stage::kHost;
    VirtualTime& next = is_hosts ? hosts_next : switches_next;
    next = std::min(next, partition_->nexts[id]);
    if (is_hosts) step = std::max(step, grouping.distances_to(grouping[id].unit)[grouping[id].unit]);
  }
  if (hosts_next >= cap) return false;
  if (switches_next - hosts_next <= step) return true;
  advance(cap, floor);
  return false;
}

// Lets hosts that border on no other partition go only as far as some switch needs them. No switch's horizon
// or promise is then earlier than without this.
void Engine::hold_hosts() {
  const Grouping& grouping = *partition_->grouping;
  const auto distance = [&](GroupId from, GroupId to) {
    return grouping.distances_to(grouping[to].unit)[grouping[from].unit];
  };
  const auto is_held = [&](GroupId id) {
    return grouping[id].stage == Stage::kHost && grouping[id].feed_delay_min == Grouping::kUnreachable;
  };
  std::vector<VirtualTime> needed(grouping.size());
  for (GroupId to = 0; to < grouping.size(); ++to) {
    if (is_held(to)) continue;
    VirtualTime horizon = entries_[to];
    for (GroupId from = 0; from < grouping.size(); ++from)
      horizon = std::min(horizon, entries_[from] + distance(from, to));
    for (GroupId from = 0; from < grouping.size(); ++from)
      needed[from] = std::max(needed[from], horizon - distance(from, to));
  }
  for (GroupId id = 0; id < grouping.size(); ++id) {
    if (is_held(id)) entries_[id] = needed[id];
  }
}

void Engine::find_entries(VirtualTime floor) {
  const Grouping& grouping = *partition_->grouping;
  entries_.assign(grouping.size(), kNever);
  if (remote_progress_.empty()) {
    for (GroupId group = 0; group < grouping.size(); ++group) {
      entries_[group] = std::min(kNever, floor + grouping[group].feed_delay_min);
    }
  } else {
    for (const Grouping::Feed& feed : grouping.feeds()) {
      entries_[feed.to] =
          std::min(entries_[feed.to], std::max(floor, remote_progress_[feed.from]) + feed.delay);
    }
  }
}

VirtualTime Engine::next() const { return partition_->next(); }

Duration Engine::in_whole_steps(Duration window) const {
  if (shards_) return window;
  const Duration step = (bands_ ? bands_->steps() : partition_->horizons->steps()).short_step();
  return window <= step ? window : (window + step - Duration{1}) / step * step;
}

VirtualTime Engine::clock() const { return partition_->clock; }

VirtualTime Engine::last_drop() const {
  VirtualTime last;
  for (const ThreadState& thread : partition_->threads) last = std::max(last, thread.workspace.last_end);
  return last;
}

void Engine::accept(unsigned thread, const Parcel& parcel) {
  Partition& partition = *partition_;
  for (const Packet& packet : parcel.packets) {
    partition.validate(packet);
    const VirtualTime reached = partition.posted[partition.position(packet.to.element()).group].reached;
    if (packet.time < reached) {
      throw Error("packet {} of h{} came from another partition {} ps late", packet.sequence,
                  host_of(packet.source), to_ps(reached - packet.time));
    }
    if (Bodies::is_pooled(packet)) throw DecodeError("a packet from another partition has no body");
  }
  ThreadState& state = partition.threads[thread];
  Outbox& outbox = state.workspace.outbox;
  partition.bodies.unpack(parcel, state.workspace,
                          [&](const Packet& packet) { outbox.push(packet, packet.time, packet.to); });
  partition.deliver(outbox.close(), state.new_mail);
}

void Engine::take(const Imports& imports) {
  if (imports.parts == 0) return;
  if (imports.parts == 1) {
    imports.accept(0, 0);
  } else {
    parallel_for(imports.parts, imports.accept);
  }
  for (ThreadState& thread : partition_->threads) {
    if (!thread.new_mail.empty()) partition_->announce(thread.new_mail);
  }
}

void Engine::set_remote_progress(ElementId remote, VirtualTime time) {
  remote_progress_.resize(partition_->switches.size());
  remote_progress_.at(remote) = std::clamp(time, remote_progress_.at(remote), kNever);
}

VirtualTime Engine::progress(ElementId local) const {
  CHECK(partition_->is_local(local) && assigner_);
  const VirtualTime reached = group_progress(partition_->position(local).group);
  return head_start_ ? std::max(reached, head_start_->sent_until(local)) : reached;
}

VirtualTime Engine::group_progress(GroupId group) const {
  progress_.resize(partition_->groups.size());
  std::optional<VirtualTime>& known = progress_[group];
  if (!known) known = partition_->horizons->progress(group);
  return *known;
}

std::span<const uint64_t> Engine::work_ns() const {
  const Layout& layout = partition_->network.layout;
  IdTable<ElementId, uint64_t>& work_ns = partition_->work_ns;
  for (ElementId id = layout.first_rack_part(); id < work_ns.size(); ++id)
    work_ns[layout.fed_by(id)] += std::exchange(work_ns[id], 0);
  return work_ns;
}

unsigned Engine::threads() const { return partition_->options.threads; }

void Engine::keep_awake(std::chrono::nanoseconds time) { pool_->keep_awake(time); }

std::chrono::nanoseconds Engine::busy_time() const {
  return pool_->busy_time() - (bands_ ? bands_->idle_time() : 0ns);
}

void Engine::parallel_for(size_t count, const std::function<void(unsigned, size_t)>& job,
                          const std::function<void()>& meanwhile) {
  pool_->parallel_for(count, job, meanwhile);
}

}  // namespace slowlight
