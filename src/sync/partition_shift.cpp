// A shift: some elements change partitions between two epochs, with no disk. Partitions may thereby leave the
// team, or join it.
//
// What leaves is saved as for a checkpoint, and sent to its new owner meanwhile. Hosts that stay are not
// touched. The engine, the boundary and the bodies' codecs all depend on who owns what, so every member makes
// them afresh, and passes its switches and the packets under way to itself in the same form. The slowest
// giver decides how long a shift takes, so the others do all that they can before they wait for it.
#include <malloc.h>

#include <set>

#include "base/check.hpp"
#include "base/codec.hpp"
#include "base/seconds.hpp"
#include "sync/partition_run.hpp"

namespace slowlight {

// Of an epoch, for the newcomers of its shift.
struct PartitionRun::Outcome {
  VirtualTime end;
  Ending ending = Ending::kNone;
  bool shifts = false;
  std::string shape;
  bool parks_bodies = false;

  void serialize(auto& archive) { archive(end, ending, shifts, shape, parks_bodies); }
};

void PartitionRun::join_team(bool is_new) {
  if (is_new) {
    links_.reset();
    transport::Carrier& team = switchboard_.form_team(plan_.team);
    if (plan_.sits_out()) return void(times_.next_ns = to_ns(kNever));
    links_.emplace(team, plan_.self, plan_.placement.partitions);
    switchboard_.catch_up();
  }
  if (!plan_.sits_out()) driver_.emplace(plan_, *links_, lanes_, reached_);
}

// A newcomer finds its peers while the last epoch without it runs.
void PartitionRun::meet(const placement::Placement& next) {
  const std::vector<PartitionId> team = next.team();
  std::vector<PartitionId> both;
  std::ranges::set_union(team, plan_.team, back_inserter(both));
  carrier_.depend_on(both);
  for (const PartitionId listener : listeners(next)) carrier_.seek(listener);
  if (!plan_.sits_out() || team.size() > window::kFullMeshUpTo) return;
  for (const PartitionId peer : team) {
    if (peer < plan_.partition || std::ranges::binary_search(plan_.team, peer)) carrier_.seek(peer);
  }
}

void PartitionRun::send_letter(PartitionId to, ByteView letter) {
  everybody_.letters.send(to, letter);
  everybody_.mesh.flush(to);
}

Bytes PartitionRun::await_letter(PartitionId from) {
  carrier_.wait_until([&] { return everybody_.letters.has_come(from); }, transport::Wait::kAlone);
  return everybody_.letters.take(from);
}

// The newcomers that this member tells how the epoch ended.
std::vector<PartitionId> PartitionRun::listeners(const placement::Placement& next) const {
  std::vector<PartitionId> ids = next.team();
  std::erase_if(ids, [this](PartitionId id) {
    return id % plan_.team.size() != plan_.self || std::ranges::binary_search(plan_.team, id);
  });
  return ids;
}

void PartitionRun::follow(VirtualTime end, const placement::Placement* shifted) {
  CHECK(plan_.sits_out());
  // Only now, since the team would have waited for it.
  if (const auto traffic = std::exchange(has_left_, std::nullopt)) {
    PageReader none([](BundleId) { return Bytes(); });
    hosts_->change_hosts({}, {}, none, *traffic);
  }
  times_.clock_ns = to_ns(reached_ = end);
  if (shifted) shift_to({*shifted}, {}, {});
}

PartitionRun::Outcome PartitionRun::await_call(EpochResult& result) {
  const auto called = transport::WallClock::now();
  auto outcome = decode<Outcome>(await_letter(plan_.team[plan_.partition % plan_.team.size()]));
  result.segment.start = reached_;
  result.segment.end = outcome.end;
  result.ending = outcome.ending;
  if (outcome.ending != Ending::kGuestFailed) times_.clock_ns = to_ns(outcome.end);
  idle_since_ = transport::WallClock::now();
  result.costs.wall_s = to_seconds(idle_since_ - called);
  return outcome;
}

bool PartitionRun::agree_to_shift() {
  window::Share vote;
  if (!hosts_->can_checkpoint()) vote.flags = window::Share::kCannotShift;
  return !driver_->round(vote).has(window::Share::kCannotShift);
}

// Returns what stays. That is packed last, while the rest is on its way.
Luggage PartitionRun::hand_over(const Shift& shift, Bodies bodies) {
  std::map<PartitionId, std::vector<ElementId>> by_heir;
  for (const ElementId element : plan_.elements) by_heir[shift.placement.owners[element]].push_back(element);
  const auto staying = by_heir.extract(plan_.partition);
  for (const auto& [heir, elements] : by_heir) {
    const auto send = [this, heir = heir](BundleId id, size_t /*plain_bytes*/, const Bytes& bundle) {
      porter_.send_bundle(heir, id, bundle);
    };
    PageStore pages(plan_.partition, send, /*tightly=*/shift.is_far);
    porter_.send_chunks(heir, save(elements, bodies, pages, /*with_images=*/true));
  }
  Luggage own;
  if (!staying) return own;
  std::mutex mutex;
  PageStore pages(plan_.partition, [&](BundleId id, size_t /*plain_bytes*/, Bytes bundle) {
    const std::lock_guard lock(mutex);
    own.bundles.emplace(id, std::move(bundle));
  });
  own.chunks = save(staying.mapped(), bodies, pages, /*with_images=*/false);
  return own;
}

void PartitionRun::end_epoch(EpochResult& result, const Shift* shift) {
  Outcome outcome;
  if (plan_.sits_out()) {
    outcome = await_call(result);
  } else {
    const bool shifts = shift && result.ending == Ending::kNone && agree_to_shift();
    outcome = {result.segment.end, result.ending, shifts, result.costs.shape, result.costs.parks_bodies};
    for (const PartitionId listener : shift ? listeners(shift->placement) : std::vector<PartitionId>())
      send_letter(listener, encode(outcome));
  }
  reached_ = outcome.end;
  const auto start = plan_.sits_out() ? idle_since_ : costs_->epoch_start();
  if (!outcome.shifts) return;

  transport::CompactReader::require(shift != nullptr);
  Luggage own = plan_.sits_out() ? Luggage{} : hand_over(*shift, driver_->gather_bodies());
  carrier_.send_prompt_frames();
  shift_to(*shift, std::move(own), outcome);
  malloc_trim(0);  // or the luggage would still count as the worker's
  idle_since_ = plan_.sits_out() ? transport::WallClock::now() : costs_->epoch_start();
  result.costs.move_s = std::max(to_seconds(idle_since_ - start), 1e-9);
  result.costs.wall_s += result.costs.move_s;
}

void PartitionRun::shift_to(const Shift& shift, Luggage luggage, const Outcome& outcome) {
  CHECK(shift.placement.cut == plan_.placement.cut);
  std::set<PartitionId> givers;
  for (const ElementId element : shift.placement.elements_of(plan_.partition))
    givers.insert(plan_.team[plan_.placement.owners[element]]);
  givers.erase(plan_.partition);
  const bool has_played = !plan_.sits_out();
  if (has_played) engine_options_.pool = engine_->retire();
  costs_.reset();
  windows_.reset();
  engine_.reset();
  driver_.reset();
  unchanged_hosts_ = {};
  const std::vector<PartitionId> last_team = plan_.team;
  plan_.follow(shift.placement);
  if (!plan_.sits_out()) times_.next_ns = to_ns(reached_);  // for the work that has come here
  join_team(/*is_new=*/plan_.team != last_team);
  if (plan_.sits_out()) {
    if (has_played) has_left_ = shift.traffic();
    return;
  }
  driver_->keep_shape(outcome.shape, outcome.parks_bodies);
  driver_->begin_round();  // so that no body goes to a peer that still has its old codecs
  porter_.receive(givers, luggage);
  PageReader pages([&](BundleId id) {
    const auto bundle = luggage.bundles.find(id);
    return bundle != luggage.bundles.end() ? bundle->second
                                           : throw DecodeError("a shift lacks some of its pages");
  });
  const SavedPartition saved = decode_partition(plan_, std::move(luggage.chunks), pages);
  hosts_->change_hosts(plan_.hosts, saved.images, pages, shift.traffic());
  make_engine();
  driver_->end_round();
  start_engine(saved, reached_);
}

}  // namespace slowlight
