// The patterns that a group of hosts plays together. All of one's flows have its start, and follow each other
// by iteration, and then as its schedule has them, with no gap in their ids.
#include <algorithm>
#include <map>
#include <numeric>

#include "traffic/pattern.hpp"

namespace slowlight {
namespace {

using Indices = CollectiveSchedule::Indices;

class Collective : public Pattern {
 public:
  Collective(const TrafficSettings& traffic, const CollectiveSettings& settings)
      : traffic_(traffic),
        settings_(settings),
        count_(settings.hosts.size()),
        schedule_(schedule_of(settings)),
        transfers_(schedule_->transfers()) {
    next_start_ = settings.start;
  }

  // A few at a time, so that nobody need hold them all.
  void emit(const FlowSink& sink) override {
    if (position_ == 0) begin();
    const uint64_t flows = settings_.iterations * transfers_;
    for (const uint64_t end = std::min(position_ + count_, flows); position_ < end; ++position_)
      first_id_ = sink(flow_at(position_)) - position_;
    if (position_ == flows) next_start_ = kNever;
  }

  // A flow is made for each of its ends, so this pays for up to half of the ranks.
  uint64_t emit_only(const HostShare& share, FlowId first_id, VirtualTime /*until*/) override {
    const auto is_wanted = [&](HostId host) { return share.has[host]; };
    if (position_ != 0 || 2 * static_cast<size_t>(std::ranges::count_if(settings_.hosts, is_wanted)) > count_)
      return 0;
    begin();
    first_id_ = first_id;
    std::map<HostId, Indices> ranks;
    for (size_t rank = 0; rank < count_; ++rank) {
      if (const HostId host = settings_.hosts[members_[rank]]; is_wanted(host)) ranks[host].push_back(rank);
    }
    Indices senders(targets_.size());
    for (size_t rank = 0; rank < targets_.size(); ++rank) senders[targets_[rank]] = rank;
    for (const auto& [host, its_ranks] : ranks) {
      const Indices own = transfers_of(its_ranks, senders);
      for (uint64_t iteration = 0; iteration < settings_.iterations; ++iteration) {
        for (const uint64_t index : own) share.visit(host, flow_at(iteration * transfers_ + index));
      }
    }
    next_start_ = kNever;
    return settings_.iterations * transfers_;
  }

  double expected_flows() const override { return settings_.iterations * static_cast<double>(transfers_); }

 private:
  void begin() {
    Random random = own_stream();
    members_.resize(count_);
    std::iota(members_.begin(), members_.end(), 0);
    if (settings_.is_shuffled) shuffle_front(members_, count_, random);
    if (settings_.shape == CollectiveShape::kPermutation) draw_targets(random);
    if (settings_.iterations == 1) return;
    first_of_last_.resize(count_);
    for (size_t rank = 0; rank < count_; ++rank) {
      Indices last;
      schedule_->add_last(rank, last);
      const uint64_t first = std::ranges::min(last);
      first_of_last_[targets_.empty() ? rank : size_t{targets_[first]}] = first;
    }
  }

  // Keyed by its name, so that another collective changes nothing in it.
  Random own_stream() const {
    Random random = stream_of(traffic_, static_cast<FlowClass>(settings_.shape));
    if (settings_.kind <= FlowClass::kAllReduce) return random;
    for (const char letter : traffic_.classes.name_of(settings_.kind))
      random = Random(random.next() + letter);
    return random;
  }

  // Each rank sends one flow and receives one, from another host if there is one.
  void draw_targets(Random& random) {
    targets_.resize(count_);
    std::iota(targets_.begin(), targets_.end(), 0);
    const std::vector<HostId> own = targets_;
    do {
      shuffle_front(targets_, count_, random);  // about e times, until no rank is its own target
    } while (!std::ranges::equal(targets_, own, std::not_equal_to{}));
    traffic_.ends->keep_apart(settings_.hosts, targets_, random);
  }

  // Ascending. `senders` is the inverse of `targets_`.
  Indices transfers_of(const Indices& ranks, const Indices& senders) const {
    Indices own;
    for (const uint64_t rank : ranks) {
      if (senders.empty()) {
        schedule_->add_own(rank, own);
      } else {
        own.insert(own.end(), {rank, senders[rank]});
      }
    }
    std::ranges::sort(own);
    own.erase(std::unique(own.begin(), own.end()), own.end());
    return own;
  }

  std::pair<NicId, NicId> ends_of(size_t from, size_t to, uint64_t turn) const {
    const HostId source = settings_.hosts[from], destination = settings_.hosts[to];
    if (settings_.nics.empty()) return traffic_.nics_between(source, destination, turn);
    return {nic_of(source, settings_.nics[from]), nic_of(destination, settings_.nics[to])};
  }

  Flow flow_at(uint64_t position) {
    const uint64_t index = position % transfers_, iteration_id = first_id_ + position - index;
    const CollectiveSchedule::Transfer transfer = schedule_->at(index);
    const size_t to = targets_.empty() ? transfer.to : size_t{targets_[transfer.from]};
    const uint64_t bytes =
        settings_.relays() ? schedule_->bytes_of(transfer, settings_.bytes) : settings_.bytes;
    const auto [source, destination] =
        ends_of(members_[transfer.from], members_[to], schedule_->turn_of(transfer));
    Flow flow = make_flow(source, destination, bytes, settings_.kind);
    flow.id = first_id_ + position;
    flow.origin = FlowOrigin::kCollective;
    flow.position = position;
    awaited_.clear();
    schedule_->add_awaited(index, awaited_);
    if (!awaited_.empty()) {
      flow.after = iteration_id + std::ranges::min(awaited_);
    } else if (position >= transfers_) {
      flow.after = iteration_id - transfers_ + first_of_last_[transfer.from];
    }
    return flow;
  }

  const TrafficSettings& traffic_;
  const CollectiveSettings& settings_;
  const size_t count_;
  const std::unique_ptr<CollectiveSchedule> schedule_;
  const uint64_t transfers_;     // in an iteration
  std::vector<HostId> members_;  // by rank, as places in the settings' lists
  std::vector<HostId> targets_;  // of a permutation, as ranks
  Indices first_of_last_;        // by rank: the first of the transfers that end its iteration
  Indices awaited_;              // kept only for its memory
  uint64_t position_ = 0;        // of the next flow
  FlowId first_id_ = 0;
};

}  // namespace

// With k ranks on a host, drawing anew would take e^k times. All hosts have as many, so some swap fits.
void FlowEnds::keep_apart(std::span<const HostId> hosts, std::span<HostId> targets, Random& random) const {
  if (hosts.front() == hosts.back()) return;
  for (size_t rank = 0; rank < hosts.size(); ++rank) {
    while (hosts[targets[rank]] == hosts[rank]) {
      const size_t other = random.below(hosts.size());
      if (hosts[other] != hosts[rank]) std::swap(targets[rank], targets[other]);
    }
  }
}

void add_collective_patterns(const TrafficSettings& settings, Patterns& patterns) {
  for (const CollectiveSettings& collective : settings.collectives)
    patterns.push_back(std::make_unique<Collective>(settings, collective));
}

uint64_t CollectiveSettings::flows() const { return iterations * schedule_of(*this)->transfers(); }

// If any flow waits, the last one does.
bool CollectiveSettings::has_waits() const {
  if (iterations > 1) return true;
  const auto schedule = schedule_of(*this);
  Indices awaited;
  schedule->add_awaited(schedule->transfers() - 1, awaited);
  return !awaited.empty();
}

uint64_t CollectiveSettings::wait_reach() const { return schedule_of(*this)->reach(); }

Waits CollectiveSettings::waits_of(const Flow& flow) const {
  if (shape == CollectiveShape::kPermutation) return {{flow.after}, compute};
  const auto schedule = schedule_of(*this);
  const uint64_t index = flow.position % schedule->transfers();
  uint64_t iteration_id = flow.id - index;
  Waits waits{.delay = schedule->delay_of(index)};
  Indices awaited;
  schedule->add_awaited(index, awaited);
  if (awaited.empty()) {
    schedule->add_last(schedule->at(index).from, awaited);
    iteration_id -= schedule->transfers();
    waits.delay = compute;
  } else if (const auto entry = schedule->entry_of(index);
             entry && (index != flow.position || !phases.empty())) {
    waits.entry = iteration_id + *entry;
  }
  if (!std::ranges::is_sorted(awaited)) std::ranges::sort(awaited);
  waits.after.reserve(awaited.size());
  for (const uint64_t other : awaited) waits.after.push_back(iteration_id + other);
  if (const auto longer = schedule->longer_delay_of(index); longer.by != 0ns) {
    waits.slower = iteration_id + longer.after;
    waits.slower_by = longer.by;
  }
  return waits;
}

}  // namespace slowlight
