// A shift: some elements change partitions between two epochs, with no disk and no new connection.
//
// What leaves is saved as for a checkpoint, and sent to its new owner as a letter. Hosts that stay are not
// touched. The engine, the boundary and the bodies' codecs all depend on who owns what, so every partition
// makes them afresh, and passes its switches and the packets under way to itself in the same form.
#include <cereal/types/map.hpp>
#include <set>

#include "base/check.hpp"
#include "base/codec.hpp"
#include "sync/partition_run.hpp"

namespace slowlight {

// Some elements' chunks, and the pages that they refer to.
struct PartitionRun::Luggage {
  std::map<ElementId, Bytes> chunks;
  std::map<BundleId, Bytes> bundles;

  void serialize(auto& archive) { archive(chunks, bundles); }
};

// Returns all that this partition has under `next`, or nothing if anybody cannot save a host.
std::optional<PartitionRun::Luggage> PartitionRun::hand_over(const placement::Placement& next) {
  std::map<PartitionId, std::vector<ElementId>> by_heir;
  for (const ElementId element : plan_.elements) by_heir[next.owners[element]].push_back(element);
  Bodies bodies = driver_->gather_bodies();
  std::map<PartitionId, Luggage> packed;
  window::Share vote;
  try {
    for (const auto& [heir, elements] : by_heir) {
      Luggage& luggage = packed[heir];
      std::mutex mutex;
      PageStore pages(plan_.self, [&](BundleId id, size_t /*plain_bytes*/, Bytes bundle) {
        const std::lock_guard lock(mutex);
        luggage.bundles.emplace(id, std::move(bundle));
      });
      luggage.chunks = save(elements, bodies, pages, /*with_images=*/heir != plan_.self);
    }
  } catch (const supervisor::NoCheckpoint&) {
    vote.flags = window::Share::kCannotShift;
  }
  if (driver_->round(vote).has(window::Share::kCannotShift)) return std::nullopt;

  Luggage own = std::move(packed[plan_.self]);
  packed.erase(plan_.self);
  for (auto& [heir, luggage] : packed) links_.letters.send(heir, encode(std::exchange(luggage, {})));
  driver_->round();
  std::set<PartitionId> givers;
  for (const ElementId element : next.elements_of(plan_.self)) givers.insert(plan_.placement.owners[element]);
  givers.erase(plan_.self);
  for (const PartitionId giver : givers) {
    auto luggage = decode<Luggage>(links_.letters.take(giver));
    own.chunks.merge(luggage.chunks);
    own.bundles.merge(luggage.bundles);
  }
  return own;
}

bool PartitionRun::shift_to(const Shift& shift, VirtualTime now) {
  CHECK(shift.placement.cut == plan_.placement.cut);
  times_.next_ns = to_ns(now);  // for the work that is about to come here
  std::optional<Luggage> luggage = hand_over(shift.placement);
  if (!luggage) return false;
  engine_options_.pool = engine_->retire();
  costs_.reset();
  windows_.reset();
  engine_.reset();
  driver_.reset();
  plan_.follow(shift.placement);
  driver_.emplace(plan_, links_, lanes_, now);
  driver_->round();  // so that no body goes to a peer that still has its old codecs

  PageReader pages([&](BundleId id) {
    const auto bundle = luggage->bundles.find(id);
    return bundle != luggage->bundles.end() ? bundle->second
                                            : throw DecodeError("a shift lacks some of its pages");
  });
  const SavedPartition saved = decode_partition(plan_, std::move(luggage->chunks), pages);
  hosts_->change_hosts(plan_.hosts, saved.images, pages, shift.traffic());
  unchanged_hosts_ = {};
  start_engine(saved, now);
  return true;
}

}  // namespace slowlight
