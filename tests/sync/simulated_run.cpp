#include "sync/simulated_run.hpp"

#include <algorithm>

namespace slowlight {
namespace {

constexpr Duration kLookahead = 2ns;
constexpr uint32_t kSeeds = 6, kGenerations = 12;

void require(bool holds, const char* promise) {
  if (!holds) throw BrokenPromise(promise);
}

}  // namespace

SimulatedRun::SimulatedRun(uint64_t model, uint64_t seed, Bug bug)
    : model_(model), random_(mix(model, seed)), bug_(bug) {
  rules_ = {.stop = kTimeZero + (model % 4 == 0 ? 40ns : 1h),
            .skew_bound = kLookahead,
            .settle = 2 * kLookahead,
            .has_traffic = model % 4 == 1};
  const uint32_t count = 1 + random_.below(14);
  const window::Shape shape{static_cast<window::Shape::Kind>(random_.below(5)),
                            static_cast<uint32_t>(2 + random_.below(4))};
  for (PartitionId id = 0; id < count; ++id)
    partitions_.push_back({window::Reduction(id, count), window::make_schedule(shape, id, count)});
}

// The top byte of an event's key is its element.
PartitionId SimulatedRun::owner_of(const Event& event) const {
  return PartitionId((event.key >> 56) % partitions_.size());
}

// The first seed's line of descent, through its local children, is the one flow. Its last event reports it.
void SimulatedRun::start() {
  window::Share total{.flags = window::Share::kFlowsOutstanding};
  for (uint32_t i = 0; i < kSeeds; ++i) {
    const Event event{kTimeZero + i * 700ns / 1000, (mix(model_, i) & ~1ULL) | (i == 0), kGenerations};
    Partition& owner = partitions_[owner_of(event)];
    owner.events.insert(event);
    if (i == 0) owner.status.flags = window::Share::kFlowsOutstanding;
    unfinished_.insert(event.time);
    total.next = std::min(total.next, event.time);
  }
  for (Partition& partition : partitions_)
    partition.synchronizer.emplace(rules_, kTimeZero, total).begin_epoch(kNever);
}

void SimulatedRun::handle(PartitionId id, const Event& event, VirtualTime& earliest_sent) {
  Partition& self = partitions_[id];
  unfinished_.erase(unfinished_.find(event.time));
  digest_ += mix(event.key, to_ps(event.time));
  self.status.last_activity = event.time;
  const bool is_flow = (event.key & 1) != 0;
  if (event.generations_left == 0) {
    if (is_flow)
      self.status = {
          .first_failure = self.status.first_failure, .last_report = event.time, .last_activity = event.time};
    return;
  }
  Random draws(event.key);
  if (model_ % 8 == 2 && draws.below(40) == 0)
    self.status.first_failure = std::min(self.status.first_failure, event.time);
  // Mostly delays on a coarse grid, so that events often fall exactly on a cap; now and then a long idleness.
  const auto delay = [&] { return draws.below(30) == 0 ? Duration(1ms) : Duration(500 * draws.below(5)); };
  if (is_flow || draws.below(3) == 0) {
    const uint64_t key = (event.key >> 56 << 56) | (draws.next() >> 9 << 1) | uint64_t{is_flow};
    unfinished_.insert(
        self.events.insert({event.time + delay(), key, event.generations_left - 1}).first->time);
  }
  if (draws.below(6) == 0) return;
  const Event packet{event.time + kLookahead + delay(), draws.next() & ~1ULL, event.generations_left - 1};
  const PartitionId peer = owner_of(packet);
  unfinished_.insert(packet.time);
  if (peer == id) {
    self.events.insert(packet);
    return;
  }
  links_[{id, peer}].push_back(packet);
  earliest_sent = std::min(earliest_sent, packet.time);
  if (bug_ != Bug::kDataNotAwaited) self.reduction.sent_data(self.schedule, peer);
  send_messages(id);
}

void SimulatedRun::run_window(PartitionId id, window::Window window) {
  Partition& self = partitions_[id];
  if (bug_ == Bug::kHorizonOneTickTooFar) window.cap += Duration{1};
  require(window.cap >= self.clock, "a clock went back");
  self.clock = window.cap;
  check_skew();
  VirtualTime earliest_sent = kNever;
  while (!self.events.empty() && self.events.begin()->time < window.cap) {
    handle(id, self.events.extract(self.events.begin()).value(), earliest_sent);
  }
  window::Share local = self.status;
  if (!self.events.empty()) local.next = self.events.begin()->time;
  if (random_.below(8 * partitions_.size()) == 0) local.flags |= window::Share::kOverBudget;
  const window::Share share =
      window::Synchronizer::share(local, bug_ == Bug::kSentPacketsNotCounted ? kNever : earliest_sent);
  require(share.next <= earliest_sent, "a partition's next leaves out a packet that it sent");
  self.reduction.post(self.schedule, share);
  send_messages(id);
}

void SimulatedRun::send_messages(PartitionId id) {
  for (const auto& message : partitions_[id].reduction.take_messages()) {
    Bytes bytes;
    message.notice.write(bytes);
    links_[{id, message.peer}].push_back(bytes);
  }
}

// One turn of the WindowLoop. False if the partition must wait.
bool SimulatedRun::step(PartitionId id) {
  Partition& self = partitions_[id];
  if (self.done) return false;
  if (self.reduction.unfinished() > 0) {
    const auto total = self.reduction.finish();
    if (!total) return false;
    for (const Event& event : std::exchange(self.inbound, {})) {
      require(event.time >= self.clock, "a packet arrived in a partition's past");
      self.events.insert(event);
    }
    require(unfinished_.empty() || total->next <= *unfinished_.begin(),
            "the global minimum missed some work");
    self.synchronizer->on_total(*total);
  } else if (const auto window = self.synchronizer->next_window()) {
    run_window(id, *window);
  } else {
    const VirtualTime end = self.epoch_ends.emplace_back(self.synchronizer->epoch_end());
    require(unfinished_.empty() || *unfinished_.begin() >= end, "an epoch ended with work undone");
    self.done = self.synchronizer->ending() != Ending::kNone;
    if (!self.done) self.synchronizer->begin_epoch(self.epoch_ends.size() % 3 == 0 ? end + 3ns : kNever);
  }
  return true;
}

// Links keep their order, as TCP does, but any may lag without limit.
bool SimulatedRun::deliver_one() {
  if (links_.empty()) return false;
  const auto link = std::next(links_.begin(), random_.below(links_.size()));
  const auto [from, to] = link->first;
  uint64_t& stalled_until = stalls_[link->first];
  if (random_.below(100) == 0 && stalled_until < steps_) stalled_until = steps_ + random_.below(1000);
  if (std::max(stalled_until, partitions_[to].paused_until) > steps_) return true;
  const Frame frame = std::move(link->second.front());
  link->second.pop_front();
  if (link->second.empty()) links_.erase(link);
  if (const auto* event = std::get_if<Event>(&frame)) {
    require(event->time >= partitions_[to].clock, "a packet arrived in a partition's past");
    partitions_[to].inbound.push_back(*event);
  } else {
    transport::CompactReader in(std::get<Bytes>(frame));
    partitions_[to].reduction.receive(from, window::Notice::read(in));
    send_messages(to);
  }
  return true;
}

void SimulatedRun::check_skew() const {
  const VirtualTime clock = std::ranges::max_element(partitions_, {}, &Partition::clock)->clock;
  require(unfinished_.empty() || clock - *unfinished_.begin() <= kLookahead,
          "clocks differ by more than a window");
}

SimulatedRun::Outcome SimulatedRun::run() {
  start();
  while (!std::ranges::all_of(partitions_, &Partition::done)) {
    ++steps_;
    const PartitionId id(random_.below(partitions_.size()));
    if (random_.below(2000) == 0) partitions_[id].paused_until = steps_ + random_.below(3000);
    if (partitions_[id].paused_until > steps_) continue;
    if ((random_.below(3) == 0 && step(id)) || deliver_one()) continue;
    bool moved = false;
    for (PartitionId other = 0; other < partitions_.size() && !moved; ++other) moved = step(other);
    require(moved, "deadlock");
  }
  for (const Partition& partition : partitions_) {
    require(partition.epoch_ends == partitions_[0].epoch_ends, "partitions disagree on the epochs");
  }
  const window::Synchronizer& any = *partitions_[0].synchronizer;
  // After a failure only its time is reported, and other partitions may have gone a little further.
  return {any.ending() == Ending::kGuestFailed ? 0 : digest_, any.epoch_end(), any.ending()};
}

}  // namespace slowlight
