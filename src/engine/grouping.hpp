// A partition's elements in groups, and the groups in work units.
//
// A group is a run of neighbouring elements of one stage, which share an inbox and run to the same horizon.
// group_tuner.hpp decides how many there are. A work unit is what a thread takes, and most are one group. But
// in a fat tree with split switches, three groups make a rack unit: the hosts of some whole racks, and their
// switches' down and up ports. Nothing outside it can reach its hosts in less than about twice the delay
// between two of them, so it runs them twice in a row, and finds their memory still in the cache.
// Without coupling a window is too short for that, and each unit is one group.
#pragma once

#include <vector>

#include "engine/group_tuner.hpp"
#include "fabric/layout.hpp"
#include "fabric/outbox.hpp"

namespace slowlight {

using GroupId = uint32_t;
using UnitId = uint32_t;

class Grouping {
 public:
  // The distance between units that no path joins. Adding it to any time cannot overflow.
  static constexpr Duration kUnreachable{INT64_MAX / 4};

  struct Group {
    std::vector<ElementId> elements;
    Stage stage = Stage::kHost;
    UnitId unit = 0;

    // How far its time is ahead of the unit's. In a rack unit that is the hosts' time, which the down
    // ports trail by a link's delay and the up ports lead.
    Duration lead{};
    Duration feed_delay_min = kUnreachable;
  };

  struct WorkUnit {
    enum Member : uint8_t { kDown, kHosts, kUp, kMembersMax };  // of a rack unit

    std::span<const GroupId> members() const { return {groups.data(), size}; }
    bool is_racks() const { return size == kMembersMax; }

    std::array<GroupId, kMembersMax> groups{};
    uint32_t size = 0;
    bool has_hosts = false;
    uint8_t half = 0;   // of the pods, if there are rack units for several threads; see steps.hpp
    unsigned home = 0;  // the thread that starts out with it
  };

  // A link from another partition.
  struct Feed {
    ElementId from = 0;
    GroupId to = 0;
    Duration delay{};

    auto operator<=>(const Feed&) const = default;
  };

  // A unit with a link to another, and the distance from it.
  struct Source {
    UnitId unit = 0;
    Duration distance{};
  };

  struct StageShape {
    size_t groups = 0;            // as asked for; more come of a limit on their size
    size_t groups_min = 0;        // by that limit
    size_t groups_when_busy = 0;  // 0 if the stage has no elements, or its groups follow those of the hosts
  };

  // `is_local` and `recent_ns`, the recent work, are indexed by element.
  Grouping(const Layout& layout, const std::vector<bool>& is_local, unsigned threads,
           const GroupCounts& counts, std::span<const uint64_t> recent_ns,
           Coupling coupling = Coupling::kByHorizons);

  // Joins the groups of `fine`, which has all elements, into at most `count` in each stage. Cores make one.
  Grouping(const Layout& layout, const Grouping& fine, size_t count);

  Coupling coupling() const { return coupling_; }
  std::bitset<kStages> by_work() const { return by_work_; }
  const StageShape& stage(size_t index) const { return stages_[index]; }

  size_t size() const { return groups_.size(); }
  const Group& operator[](GroupId id) const { return groups_[id]; }
  std::span<const WorkUnit> units() const { return units_; }

  // By element. Those of other partitions all count as one more group, after the last.
  std::span<const Position> positions() const { return positions_; }
  uint32_t remote_group() const { return groups_.size(); }

  // By unit, and in the units' times: the least delay over local paths from there to `to`. From `to` itself
  // that is its shortest loop, but for those within a rack unit. Only with coupling.
  std::span<const Duration> distances_to(UnitId to) const {
    return {&distances_[to * units_.size()], units_.size()};
  }

  // Only with coupling.
  std::span<const Source> sources_of(UnitId to) const { return sources_[to]; }
  std::span<const Feed> feeds() const { return feeds_; }

 private:
  using Stages = std::array<std::vector<ElementId>, kStages>;

  std::vector<double> weigh(const Layout& layout, std::span<const ElementId> members, unsigned threads,
                            const GroupCounts& counts, std::span<const uint64_t> recent_ns);
  void choose_units(const Layout& layout, const Stages& stages, std::span<const double> shares,
                    unsigned threads);
  size_t inseparable(Stage stage, std::span<const double> shares, size_t first, unsigned threads) const;
  void split(const Layout& layout, std::span<const ElementId> members, std::span<const double> shares,
             unsigned threads);
  void add_rack_switches(const Layout& layout, const Stages& stages);
  void find_homes(unsigned threads);
  void find_positions(size_t elements);
  void find_links(const Layout& layout);
  void find_paths();

  Coupling coupling_;
  std::bitset<kStages> by_work_;
  size_t rack_hosts_ = 0;           // 0 unless there are rack units
  uint32_t middle_pod_ = kNowhere;  // the first of the second half
  std::array<StageShape, kStages> stages_;
  std::vector<Group> groups_;
  std::vector<WorkUnit> units_;
  std::vector<Position> positions_;
  std::vector<Duration> distances_;
  std::vector<std::vector<Source>> sources_;  // by unit
  std::vector<Feed> feeds_;
};

}  // namespace slowlight
