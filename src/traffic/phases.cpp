#include "traffic/phases.hpp"

#include <algorithm>
#include <array>
#include <deque>
#include <utility>

namespace slowlight {
namespace {

using Phases = std::vector<CollectivePhase>;

uint64_t groups_of(const CollectivePhase& phase) { return phase.ranks / phase.algorithm.ranks; }

uint64_t end_of(const CollectivePhase& phase) {
  return phase.first_index + groups_of(phase) * phase.schedule->transfers();
}

bool is_collective(const CollectivePhase& phase) {
  return phase.algorithm.shape != CollectiveShape::kPermutation;
}

// In a phase, the groups take turns: each has its first transfer, then each its second.
class PhasedSchedule : public CollectiveSchedule {
 public:
  // Only a training step begins with markers.
  explicit PhasedSchedule(const Phases& phases)
      : phases_(phases), awaits_sends_(!phases.empty() && !is_collective(phases.front())) {}

  uint64_t transfers() const override { return end_of(phases_.back()); }
  uint64_t pieces() const override { return 1; }

  uint64_t reach() const override {
    uint64_t most = 1;
    for (const CollectivePhase& phase : phases_) {
      for (const uint32_t earlier : phase.after)
        most = std::max(most, end_of(phase) - phases_[earlier].first_index);
      if (!awaits_sends_ || phase.delay == 0ns) continue;
      for_each_since_computing(
          phase, [&](const CollectivePhase& own) { most = std::max(most, end_of(phase) - own.first_index); });
    }
    return most;
  }

  Transfer at(uint64_t index) const override {
    const Place place = place_of(index);
    const Transfer inner = place.phase.schedule->at(place.index);
    return {place.phase.first_sender + place.rank_of(inner.from),
            place.phase.first_receiver + place.rank_of(inner.to), 0,
            place.phase.schedule->bytes_of(inner, place.phase.algorithm.bytes)};
  }

  void add_awaited(uint64_t index, Indices& awaited) const override {
    const Place place = place_of(index);
    const size_t known = awaited.size();
    place.phase.schedule->add_awaited(place.index, awaited);
    if (awaited.size() == known) {
      const uint64_t rank = place.rank_of(place.phase.schedule->at(place.index).from);
      for (const uint32_t earlier : place.phase.after) add_last_of(phases_[earlier], rank, awaited);
      if (awaits_sends_ && place.phase.delay != 0ns) add_sent_before(place.phase, rank, awaited);
      return;
    }
    renumber(place.phase, place.group, known, awaited);
  }

  std::optional<uint64_t> entry_of(uint64_t index) const override {
    const Place place = place_of(index);
    Indices awaited;
    if (!place.phase.after.empty()) place.phase.schedule->add_awaited(place.index, awaited);
    const auto entry = awaited.empty() ? std::nullopt : place.phase.schedule->entry_of(place.index);
    if (!entry) return {};
    return place.phase.first_index + *entry * groups_of(place.phase) + place.group;
  }

  Duration delay_of(uint64_t index) const override {
    const Place place = place_of(index);
    Indices awaited;
    if (place.phase.delay != 0ns) place.phase.schedule->add_awaited(place.index, awaited);
    return awaited.empty() ? place.phase.delay : 0ns;
  }

  LongerDelay longer_delay_of(uint64_t index) const override {
    const Place place = place_of(index);
    const auto passes = static_cast<int64_t>(place.phase.silent_passes());
    if (passes == 0 || delay_of(index) == 0ns) return {};
    const uint64_t rank = place.rank_of(place.phase.schedule->at(place.index).from);
    Indices sent;
    add_last_of(phases_[place.phase.after.front()], rank, sent);
    return {sent.front(), passes * backward_pass_before(phases_[place.phase.after.back()])};
  }

  void add_last(uint64_t rank, Indices& last) const override {
    const auto is_own = [&](const CollectivePhase& phase) { return rank - phase.first_sender < phase.ranks; };
    const CollectivePhase& phase = *std::find_if(phases_.rbegin(), phases_.rend(), is_own);
    add_last_of(phase, rank - phase.first_sender, last);
  }

  void add_own(uint64_t rank, Indices& own) const override {
    for (const CollectivePhase& phase : phases_) {
      const uint64_t place = std::min(rank - phase.first_sender, rank - phase.first_receiver);
      if (place < phase.ranks) add_in(phase, &CollectiveSchedule::add_own, place, own);
    }
  }

 private:
  struct Place {
    const CollectivePhase& phase;
    uint64_t group, index;

    // Counted from the phase's first.
    uint64_t rank_of(uint64_t member) const {
      return (group / phase.stride * phase.algorithm.ranks + member) * phase.stride + group % phase.stride;
    }
  };

  Place place_of(uint64_t index) const {
    const CollectivePhase& phase =
        std::ranges::upper_bound(phases_, index, {}, &CollectivePhase::first_index)[-1];
    index -= phase.first_index;
    return {phase, index % groups_of(phase), index / groups_of(phase)};
  }

  // From a group's own numbers to the job's, for all but the first `known`.
  static void renumber(const CollectivePhase& phase, uint64_t group, size_t known, Indices& indices) {
    for (; known < indices.size(); ++known)
      indices[known] = phase.first_index + indices[known] * groups_of(phase) + group;
  }

  static void add_last_of(const CollectivePhase& phase, uint64_t rank, Indices& last) {
    add_in(phase, &CollectiveSchedule::add_last, rank, last);
  }

  // The last stage makes a forward pass before it too, as long as that with which the job begins.
  Duration backward_pass_before(const CollectivePhase& gradient) const {
    const bool is_last_stages = phases_[gradient.after.back()].first_sender == gradient.first_receiver;
    return gradient.delay - (is_last_stages ? phases_[1].delay : 0ns);
  }

  // The phases in which its ranks have sent since they last computed, the latest first.
  void for_each_since_computing(const CollectivePhase& phase, const auto& visit) const {
    for (const CollectivePhase* own = &phase; !own->after.empty();) {
      own = &phases_[own->after.front()];
      if (own->first_sender != phase.first_sender) return;  // a stage's first input
      visit(*own);
      if (own->delay != 0ns) return;
    }
  }

  void add_sent_before(const CollectivePhase& phase, uint64_t rank, Indices& sent) const {
    for_each_since_computing(phase, [&](const CollectivePhase& own) {
      if (is_collective(own)) add_in(own, &CollectiveSchedule::add_last_sent, rank, sent);
    });
  }

  // Asks the schedule of the rank's group.
  static void add_in(const CollectivePhase& phase, void (CollectiveSchedule::*add)(uint64_t, Indices&) const,
                     uint64_t rank, Indices& indices) {
    const uint64_t row = rank / phase.stride, members = phase.algorithm.ranks;
    const size_t known = indices.size();
    (*phase.schedule.*add)(row % members, indices);
    renumber(phase, row / members * phase.stride + rank % phase.stride, known, indices);
  }

  const Phases& phases_;
  bool awaits_sends_;  // a rank computes only once all its flows are acknowledged
};

void assign_iteration(Phases& phases, size_t first, uint32_t iteration) {
  for (; first < phases.size(); ++first) phases[first].iteration = iteration;
}

// Adjacent ranks that do the same things, one at a time.
class Stage {
 public:
  Stage(Phases& phases, uint32_t first, uint32_t ranks) : phases_(phases), first_(first), ranks_(ranks) {}

  bool is_computing() const { return delay_ != 0ns; }
  void compute(Duration time) { delay_ += time; }
  void play(const CollectiveAlgorithm& algorithm, uint32_t stride) { add(algorithm, stride, first_); }

  // Each rank to its counterpart. Returns what the other must receive().
  uint32_t send(const Stage& other, uint64_t bytes) {
    add({CollectiveShape::kPermutation, 1, bytes}, 1, other.first_);
    return after_.front();
  }

  // What is being computed becomes one of the next phase's silent_passes().
  void receive(uint32_t phase) {
    after_.push_back(phase);
    delay_ = 0ns;
  }

 private:
  void add(const CollectiveAlgorithm& algorithm, uint32_t stride, uint32_t first_receiver) {
    const auto number = static_cast<uint32_t>(phases_.size());
    phases_.push_back({algorithm, ranks_, stride, first_, first_receiver, std::exchange(after_, {number}),
                       std::exchange(delay_, 0ns), number == 0 ? 0 : end_of(phases_.back())});
    phases_.back().make_schedule();
  }

  Phases& phases_;
  uint32_t first_, ranks_;
  std::vector<uint32_t> after_;
  Duration delay_{};
};

// Each stage makes as many forward passes as there are stages from it on, and then one of each kind in turn.
class Pipeline {
 public:
  Pipeline(const TrainingShape& shape, Phases& phases)
      : shape_(shape), phases_(phases), inboxes_(shape.pipeline.ranks) {
    const uint32_t ranks = shape.tensor.ranks * shape.data.ranks;
    for (uint32_t stage = 0; stage < shape.pipeline.ranks; ++stage)
      stages_.emplace_back(phases, stage * ranks, ranks);
  }

  // Only flows have times, so flows of one byte mark where the first computation begins and the last ends.
  void play() {
    if (stages_.size() > 1) {
      stages_[0].receive(stages_[1].send(stages_[0], 1));
    } else if (shape_.data.ranks > 1) {
      stages_[0].play({CollectiveShape::kPermutation, shape_.data.ranks, 1}, shape_.tensor.ranks);
    } else {
      stages_[0].play({CollectiveShape::kPermutation, shape_.tensor.ranks, 1}, 1);
    }
    for (uint32_t iteration = 0; iteration < shape_.iterations; ++iteration) {
      const size_t first = phases_.size();
      play_step();
      assign_iteration(phases_, first, iteration);
    }
    if (stages_[0].is_computing() && stages_.size() > 1) stages_[0].send(stages_[1], 1);
    phases_.back().iteration = shape_.iterations - 1;
  }

 private:
  enum Pass : uint8_t { kForward, kBackward };

  void play_step() {
    const uint32_t batches = shape_.microbatches;
    std::vector<std::array<uint32_t, 2>> passes(stages_.size());
    while (passes[0][kBackward] < batches) {
      for (size_t stage = 0; stage < stages_.size(); ++stage) {
        auto& done = passes[stage];
        if (done[kBackward] == batches) continue;
        const bool is_ahead = done[kForward] - done[kBackward] == stages_.size() - stage;
        const Pass pass = is_ahead || done[kForward] == batches ? kBackward : kForward;
        done[pass] += try_pass(stage, pass);
        if (done[kBackward] == batches) all_reduce(stages_[stage], shape_.data, shape_.tensor.ranks);
      }
    }
  }

  // False if its input has not been sent yet. Only the first stage receives while it computes: one gradient
  // after another, which the second stage has taken as long to compute.
  bool try_pass(size_t number, Pass pass) {
    Stage& stage = stages_[number];
    const size_t from = pass == kForward ? number - 1 : number + 1, to = 2 * number - from;
    if (from < stages_.size()) {
      std::deque<uint32_t>& inbox = inboxes_[number][pass];
      if (inbox.empty()) return false;
      stage.receive(inbox.front());
      inbox.pop_front();
    }
    const int64_t time_ns = to_ns(pass == kForward ? shape_.forward : shape_.backward);
    for (uint32_t layer = 0; layer < shape_.layers; ++layer) {
      stage.compute(std::chrono::nanoseconds((time_ns + layer) / shape_.layers));
      all_reduce(stage, shape_.tensor, 1);
      for (int way = 0; way < 2 && shape_.expert.has_flows(); ++way)
        stage.play({CollectiveShape::kAllToAll, shape_.expert.ranks, shape_.expert.bytes},
                   shape_.tensor.ranks);
    }
    if (to < stages_.size()) inboxes_[to][pass].push_back(stage.send(stages_[to], shape_.pipeline.bytes));
    return true;
  }

  static void all_reduce(Stage& stage, const TrainingShape::Parallelism& among, uint32_t stride) {
    if (among.has_flows()) stage.play({CollectiveShape::kRingAllReduce, among.ranks, among.bytes}, stride);
  }

  const TrainingShape& shape_;
  Phases& phases_;
  std::vector<Stage> stages_;
  std::vector<std::array<std::deque<uint32_t>, 2>> inboxes_;  // phases not yet received, by stage and Pass
};

}  // namespace

void CollectivePhase::make_schedule() { schedule = schedule_of(algorithm); }

Phases hierarchical_phases(const CollectiveSettings& flat, uint32_t host_ranks) {
  using enum CollectiveShape;
  const uint32_t hosts = flat.hosts.size() / host_ranks;
  CollectiveAlgorithm on_rails = flat.algorithm();
  on_rails.ranks = hosts;
  on_rails.bytes = flat.relays() ? (flat.bytes - 1) / host_ranks + 1 : flat.bytes * host_ranks;
  Phases phases;
  Stage all(phases, 0, flat.hosts.size());
  for (uint32_t iteration = 0; iteration < flat.iterations; ++iteration) {
    const size_t first = phases.size();
    if (!flat.relays()) all.play({kAllToAll, host_ranks, flat.bytes * hosts}, 1);
    if (flat.relays() && flat.shape != kAllGather) all.play({kReduceScatter, host_ranks, flat.bytes}, 1);
    all.play(on_rails, host_ranks);
    if (flat.relays() && flat.shape != kReduceScatter) all.play({kAllGather, host_ranks, flat.bytes}, 1);
    all.compute(flat.compute);
    assign_iteration(phases, first, iteration);
  }
  return phases;
}

double TrainingShape::phases_max() const {
  const double in_pass = 1.0 + layers * (tensor.has_flows() + 2.0 * expert.has_flows());
  return 2 + (2 * in_pass * microbatches + 1) * pipeline.ranks * iterations;
}

Phases training_phases(const TrainingShape& shape) {
  Phases phases;
  Pipeline(shape, phases).play();
  return phases;
}

std::unique_ptr<CollectiveSchedule> schedule_of(const Phases& phases) {
  return std::make_unique<PhasedSchedule>(phases);
}

double expected_waits(const Phases& phases) {
  const PhasedSchedule schedule(phases);
  double sum = 0;
  for (const CollectivePhase& phase : phases) {
    CollectiveSchedule::Indices first, last;
    schedule.add_awaited(phase.first_index, first);
    schedule.add_awaited(end_of(phase) - 1, last);
    sum += static_cast<double>(phase.ranks * first.size()) +
           static_cast<double>(end_of(phase) - phase.first_index - phase.ranks) *
               static_cast<double>(last.size());
  }
  return sum;
}

}  // namespace slowlight
