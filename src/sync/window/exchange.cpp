#include "sync/window/exchange.hpp"

#include <algorithm>
#include <limits>

#include "base/lab.hpp"
#include "base/seconds.hpp"

namespace slowlight::window {
namespace {

// A fast network gets more trials, since one interruption outweighs a whole trial there.
size_t trials_after(WallDuration spent) { return spent < 8ms ? 41 : spent < 200ms ? 5 : 3; }

// Among many partitions one round is long enough to be timed.
uint32_t rounds_per_trial(const transport::Mesh& mesh) { return mesh.partitions() > kFullMeshUpTo ? 1 : 3; }

constexpr size_t kLightBytes = 256;        // to each neighbour in a round
constexpr size_t kHeavyBytes = 256 << 10;  // to all of them together

// 2.4 Gb/s. Parking gains on links of 1.5 Gb/s, and loses at 10, where the frames only go cold in the cache.
// The timing includes both ends' processor time, so that even loopback shows only 5 to 10.
constexpr size_t kFastBytesPerUs = 300;

// Where hops are slow, a shape with more of them must win clearly: the timing is noisy, and a wrong choice is
// dear. Where a whole round can be quicker than this, it is the shapes with many messages that are dear.
constexpr double kHandicapPerHop = 0.2;
constexpr uint32_t kSlowRoundUs = 1000;

// A slow network's delays come in bursts that outlast a timing, so one hop that loses there is timed again.
constexpr size_t kRematchesMax = 2;
constexpr double kRematchWithin = 2;

// Up to here, passing a frame on costs less than the system calls for sending it directly.
constexpr size_t kRelayBytesMax = 16 << 10;

void share_out(size_t count, const Exchange::Spread& spread, const std::function<void(size_t)>& job) {
  if (spread && count > 1) return spread(count, job);
  for (size_t i = 0; i < count; ++i) job(i);
}

}  // namespace

Exchange::Exchange(transport::Mesh& mesh) : mesh_(mesh), reduction_(mesh.self(), mesh.partitions()) {
  mesh.on_record(transport::RecordKind::kFiller,
                 [](PartitionId, transport::CompactReader& in) { in.bytes(); });
  mesh.on_record(transport::RecordKind::kNotice, [this](PartitionId peer, transport::CompactReader& in) {
    const Notice notice = Notice::read(in);
    const std::lock_guard lock(mutex_);
    reduction_.receive(peer, notice, transport::WallClock::now() > awaits_from_);
    send(reduction_.take_messages());
  });
  mesh.on_record(transport::RecordKind::kEarlyMark, [this](PartitionId peer, transport::CompactReader& in) {
    const std::lock_guard lock(mutex_);
    early_heard_[peer] = in.number();
  });
}

void Exchange::use(Schedule schedule) {
  mesh_.carrier().connect(schedule.peers());
  mesh_.add_route(schedule.next_hops(mesh_.partitions()));
  std::vector<bool> gets_message(mesh_.partitions());
  for (PartitionId peer = 0; peer < mesh_.partitions(); ++peer) gets_message[peer] = schedule.sends_to(peer);
  way_ = &ways_.emplace_back(Way{std::move(schedule), ways_.size(), std::move(gets_message)});
  contest_.reset();
}

// Uses the shape, and returns its place among the rivals.
size_t Exchange::enter(Shape shape) {
  const size_t rival = std::ranges::find(rivals_, shape, &Rival::shape) - rivals_.begin();
  if (rival == rivals_.size()) {
    use(make_schedule(shape, mesh_.self(), mesh_.partitions()));
    rivals_.push_back({shape, way_});
  }
  way_ = rivals_[rival].way;
  contest_.reset();
  return rival;
}

void Exchange::crown(size_t rival) {
  shape_name_ = rivals_[rival].shape.name();
  if (mesh_.self() == 0 && rivals_.size() > 1) contest_.emplace(rivals_.size(), rival);
}

// Gives all partitions the same figures: the highest of theirs.
Exchange::Timing Exchange::time_rounds(std::span<const PartitionId> neighbours, size_t bytes_each) {
  round();
  std::vector<uint32_t> trial_us;
  const auto begin = transport::WallClock::now();
  for (Share total; trial_us.size() < trials_after(total.compute_us * 1us);) {
    const auto start = transport::WallClock::now();
    for (uint32_t i = 0; i < rounds_per_trial(mesh_); ++i) {
      for (const PartitionId peer : neighbours) send_filler(peer, bytes_each);
      total = round({.compute_us = static_cast<uint32_t>((transport::WallClock::now() - begin) / 1us)});
    }
    trial_us.push_back((transport::WallClock::now() - start) / 1us);
  }
  std::ranges::sort(trial_us);
  const auto highest = [&](uint32_t us) { return round({.compute_us = us}).compute_us; };
  return {highest(trial_us.front()), highest(trial_us[trial_us.size() / 2])};
}

void Exchange::tune(std::span<const Shape> candidates, std::span<const PartitionId> neighbours) {
  mesh_.carrier().keeps_polling(true);
  Shape best;
  Timing light{};
  std::optional<double> handicap_per_hop;  // by the first shape
  double best_score = std::numeric_limits<double>::infinity(), ring_hop_us = 0;
  std::vector<Shape> shapes(candidates.begin(), candidates.end());
  for (size_t turn = 0; turn < shapes.size(); ++turn) {
    const Shape shape = shapes[turn];
    const size_t hops = make_schedule(shape, mesh_.self(), mesh_.partitions()).steps.size();
    const auto handicap = [&] { return 1 + handicap_per_hop.value_or(0) * (hops - 1); };
    // A grid's hop has more messages than a ring's. If it loses even so, its many peers are not dialed.
    if (shape.kind == Shape::Kind::kGrid && mesh_.partitions() > kFullMeshUpTo &&
        ring_hop_us * hops * handicap() > best_score)
      continue;
    enter(shape);
    if (shape.kind == Shape::Kind::kAhead) continue;  // only real windows can show its gain
    const Timing timing = time_rounds(neighbours, kLightBytes);
    if (shape.kind == Shape::Kind::kRing) ring_hop_us = static_cast<double>(timing.median_us) / hops;
    if (!handicap_per_hop)
      handicap_per_hop = timing.least_us > rounds_per_trial(mesh_) * kSlowRoundUs ? kHandicapPerHop : 0;
    if (timing.median_us * handicap() >= best_score) {
      if (hops == 1 && *handicap_per_hop > 0 && timing.least_us < kRematchWithin * best_score &&
          shapes.size() < candidates.size() + kRematchesMax)
        shapes.push_back(shape);
      continue;
    }
    best = shape;
    light = timing;
    best_score = timing.median_us * handicap();
  }
  const size_t champion = enter(best);
  // An interruption can make a fast link look slow, but not the other way round.
  const Timing heavy = time_rounds(neighbours, kHeavyBytes / std::max<size_t>(neighbours.size(), 1));
  parks_bodies_ = heavy.least_us > light.least_us + rounds_per_trial(mesh_) * kHeavyBytes / kFastBytesPerUs;
  mesh_.carrier().keeps_polling(false);
  crown(champion);
  round();
}

// Where not all pairs are connected, the other shapes' peers are not worth dialing again.
void Exchange::keep(std::span<const Shape> candidates, Shape shape, bool parks_bodies) {
  if (mesh_.partitions() <= kFullMeshUpTo) {
    for (const Shape other : candidates) enter(other);
  }
  crown(enter(shape));
  parks_bodies_ = parks_bodies;
  round();
}

void Exchange::write(const Reduction::Message& message) {
  mesh_.write(message.peer, transport::RecordKind::kNotice, [&](Bytes& out) { message.notice.write(out); });
}

void Exchange::send(std::span<const Reduction::Message> messages) {
  for (const Reduction::Message& message : messages) {
    write(message);
    mesh_.flush(message.peer, transport::Mesh::Flush::kPrompt);
  }
}

bool Exchange::rides_along(PartitionId peer) {
  return way_->gets_message[peer] || mesh_.relay(peer, way_->route, kRelayBytesMax / way_->schedule.funnel);
}

void Exchange::send_filler(PartitionId peer, size_t bytes) {
  for (size_t piece = 0; bytes > 0; bytes -= piece) {
    piece = std::min(bytes, transport::Mesh::kRecordBytesMax / 8);
    const bool flushed = mesh_.write(peer, transport::RecordKind::kFiller, [&](Bytes& out) {
      transport::put_number(out, piece);
      out.append(piece, '\0');
    });
    if (flushed) mesh_.keep_up(peer);
  }
  sent_data(peer);
}

// What is read within an eighth of this partition's own time has more likely waited than been waited for.
transport::WallClock::time_point Exchange::begin_awaiting() {
  const auto now = transport::WallClock::now();
  const std::lock_guard lock(mutex_);
  awaits_from_ = now + (now - finished_at_) / 8;
  return now;
}

void Exchange::post(const Share& share, VirtualTime bodies_due, const Spread& spread) {
  std::vector<PartitionId> marked, direct;
  for (PartitionId peer = 0; peer < mesh_.partitions(); ++peer) {
    const bool has_data = has_data_[peer], is_due = mesh_.due(peer) < bodies_due;
    has_data_[peer] = false;
    if ((!has_data && !is_due) || rides_along(peer)) continue;
    if (has_data) marked.push_back(peer);
    if (is_due) direct.push_back(peer);
  }
  if (!has_one_step()) begin_awaiting();  // what it passes on may be read while it computes
  Share own = share;
  own.next_shape = contest_ ? contest_->wanted() + 1 : 0;
  for (size_t i = 0; contest_ && i < rivals_.size(); ++i)
    if (rivals_[i].shape.name().starts_with(lab::get().shape)) { own.next_shape = i + 1; break; }
  own.best_shape = contest_ ? contest_->champion() + 1 : 0;
  std::unique_lock lock(mutex_);
  for (const PartitionId peer : marked) reduction_.sent_data(way_->schedule, peer);
  reduction_.post(way_->schedule, own);
  const std::vector<Reduction::Message> prompt = reduction_.take_messages();
  for (const Reduction::Message& message : prompt) write(message);
  lock.unlock();

  const size_t count = prompt.size() + direct.size();
  share_out(count, spread, [&](size_t i) {
    if (i < prompt.size()) return mesh_.flush(prompt[i].peer, transport::Mesh::Flush::kPrompt);
    mesh_.flush(direct[i - prompt.size()]);
  });
}

void Exchange::post_early(std::span<const PartitionId> peers, const Spread& spread) {
  ++early_posts_;
  share_out(peers.size(), spread, [&](size_t i) {
    mesh_.write(peers[i], transport::RecordKind::kEarlyMark,
                [&](Bytes& out) { transport::put_number(out, early_posts_); });
    mesh_.flush(peers[i]);
  });
}

void Exchange::await_early(std::span<const PartitionId> peers, const std::function<void()>& meanwhile) {
  const auto start = transport::WallClock::now();
  std::optional<PartitionId> last;
  const auto have_come = [&] {
    std::unique_lock lock(mutex_);
    while (!peers.empty() && early_heard_[peers.front()] >= early_posts_) peers = peers.subspan(1);
    lock.unlock();
    if (peers.empty()) return true;
    last = peers.front();
    if (meanwhile) meanwhile();
    return false;
  };
  mesh_.carrier().poll();
  mesh_.carrier().wait_until(have_come, transport::Wait::kAlone);
  if (last) awaited_s_[*last] += to_seconds(transport::WallClock::now() - start);
}

Share Exchange::finish(const std::function<void()>& meanwhile) {
  const auto start = begin_awaiting();
  std::optional<Share> total;
  std::vector<PartitionId> missed;
  const auto is_over = [&] {
    const std::lock_guard lock(mutex_);
    if (!total) total = reduction_.finish();
    if (!total && missed.empty()) {
      missed = reduction_.stragglers();
      for (const PartitionId peer : missed) mesh_.carrier().miss(peer, reduction_.leader());
    }
    return total && mesh_.has_read_all() && mesh_.carrier().has_sent_prompt_frames();
  };
  mesh_.carrier().wait_until(
      [&] {
        if (is_over()) return true;
        if (meanwhile) meanwhile();
        return false;
      },
      transport::Wait::kAlone);
  mesh_.trust_relays();
  last_shape_ = std::ranges::find(rivals_, way_, &Rival::way) - rivals_.begin();
  if (total->next_shape > 0) {
    way_ = rivals_.at(std::exchange(total->next_shape, 0) - 1).way;
    shape_name_ = rivals_.at(std::exchange(total->best_shape, 0) - 1).shape.name();
  }
  finished_at_ = transport::WallClock::now();
  const std::lock_guard lock(mutex_);
  awaits_from_ = transport::WallClock::time_point::max();
  awaited_s_[reduction_.last()] += to_seconds(finished_at_ - start);
  return *total;
}

}  // namespace slowlight::window
