// What a worker needs to take up a partition.
#pragma once

#include <string>
#include <vector>

#include "cluster/store/lost_run.hpp"
#include "placement/placement.hpp"
#include "results/epoch.hpp"

namespace slowlight {

// What all the workers of an incarnation are told alike.
struct Briefing {
  RunRecord run;  // with the inputs for workers
  placement::Placement placement;
  std::vector<std::string> addresses;     // by partition
  std::vector<uint32_t> threads;          // likewise
  std::vector<uint32_t> machine_threads;  // likewise: of all the workers on its machine
  VirtualTime start;
  VirtualTime committed;  // the end of the history
  WallOrigin origin;      // for the segments of the team's first
  Tenancy tenancy;
  std::string shape;          // of the exchange, if it has been chosen for as many partitions
  bool parks_bodies = false;  // chosen with it

  void serialize(auto& archive) {
    archive(run, placement, addresses, threads, machine_threads, start, committed, origin, tenancy, shape);
    archive(parks_bodies);
  }
};

// In place of a worker's address, as the holder of a file.
inline constexpr const char* kOwnDisk = "";
inline constexpr const char* kCoordinatorsDisk = "coordinator";

// Where a worker finds some of its elements.
struct RestoreSource {
  PartitionId part = 0;
  std::vector<ElementId> elements;   // ascending
  std::vector<std::string> holders;  // to try in turn

  void serialize(auto& archive) { archive(part, elements, holders); }
};

}  // namespace slowlight
