#include "sync/window/exchange.hpp"

#include <algorithm>
#include <limits>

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
constexpr size_t kRelayBytesMax = 8 << 10;

}  // namespace

Exchange::Exchange(transport::Mesh& mesh) : mesh_(mesh), reduction_(mesh.self(), mesh.partitions()) {
  mesh.on_record(transport::RecordKind::kFiller,
                 [](PartitionId, transport::CompactReader& in) { in.bytes(); });
  mesh.on_record(transport::RecordKind::kNotice, [this](PartitionId, transport::CompactReader& in) {
    const Notice notice = Notice::read(in);
    const std::lock_guard lock(mutex_);
    reduction_.receive(notice, transport::WallClock::now() > awaits_from_);
    send(reduction_.take_messages());
  });
}

void Exchange::use(Schedule schedule) {
  mesh_.carrier().connect(schedule.peers());
  schedule_ = std::move(schedule);
  mesh_.set_routes(schedule_.next_hops(mesh_.partitions()));
  gets_message_.resize(mesh_.partitions());
  for (PartitionId peer = 0; peer < mesh_.partitions(); ++peer)
    gets_message_[peer] = schedule_.sends_to(peer);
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
    Schedule schedule = make_schedule(shape, mesh_.self(), mesh_.partitions());
    const size_t hops = schedule.steps.size();
    const auto handicap = [&] { return 1 + handicap_per_hop.value_or(0) * (hops - 1); };
    // A grid's hop has more messages than a ring's. If it loses even so, its many peers are not dialed.
    if (shape.kind == Shape::Kind::kGrid && mesh_.partitions() > kFullMeshUpTo &&
        ring_hop_us * hops * handicap() > best_score)
      continue;
    use(std::move(schedule));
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
  use(make_schedule(best, mesh_.self(), mesh_.partitions()));
  shape_name_ = best.name();
  // An interruption can make a fast link look slow, but not the other way round.
  const Timing heavy = time_rounds(neighbours, kHeavyBytes / std::max<size_t>(neighbours.size(), 1));
  parks_bodies_ = heavy.least_us > light.least_us + rounds_per_trial(mesh_) * kHeavyBytes / kFastBytesPerUs;
  mesh_.carrier().keeps_polling(false);
  round();
}

void Exchange::keep(Shape shape, bool parks_bodies) {
  use(make_schedule(shape, mesh_.self(), mesh_.partitions()));
  shape_name_ = shape.name();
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
  return gets_message_[peer] || mesh_.relay(peer, kRelayBytesMax / schedule_.funnel);
}

void Exchange::sent_data(PartitionId peer) {
  if (rides_along(peer)) return;
  std::unique_lock lock(mutex_);
  reduction_.sent_data(schedule_, peer);
  const std::vector<Reduction::Message> mark = reduction_.take_messages();
  lock.unlock();  // so that threads can send to several peers at once
  send(mark);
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

void Exchange::post(const Share& share, VirtualTime bodies_due, const Spread& spread) {
  std::vector<PartitionId> direct;
  for (PartitionId peer = 0; peer < mesh_.partitions(); ++peer) {
    if (mesh_.due(peer) < bodies_due && !rides_along(peer)) direct.push_back(peer);
  }
  std::unique_lock lock(mutex_);
  reduction_.post(schedule_, share);
  const std::vector<Reduction::Message> prompt = reduction_.take_messages();
  for (const Reduction::Message& message : prompt) write(message);
  lock.unlock();

  const size_t count = prompt.size() + direct.size();
  const auto flush = [&](size_t i) {
    if (i < prompt.size()) return mesh_.flush(prompt[i].peer, transport::Mesh::Flush::kPrompt);
    mesh_.flush(direct[i - prompt.size()]);
  };
  if (spread && count > 1) return spread(count, flush);
  for (size_t i = 0; i < count; ++i) flush(i);
}

Share Exchange::finish(const std::function<void()>& meanwhile) {
  // What is read within an eighth of this partition's own time has more likely waited than been waited for.
  const auto start = transport::WallClock::now();
  std::unique_lock before(mutex_);
  awaits_from_ = start + (start - finished_at_) / 8;
  before.unlock();
  std::optional<Share> total;
  const auto is_over = [&] {
    const std::lock_guard lock(mutex_);
    if (!total) total = reduction_.finish();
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
  finished_at_ = transport::WallClock::now();
  const std::lock_guard lock(mutex_);
  awaits_from_ = transport::WallClock::time_point::max();
  awaited_s_[reduction_.last()] += to_seconds(finished_at_ - start);
  return *total;
}

}  // namespace slowlight::window
