// Runs a scenario on real engines, one for each partition, in one process, and audits every epoch.
#pragma once

#include "engine/scenario.hpp"
#include "fabric/layout.hpp"

namespace slowlight {

struct ToyPlacement {
  uint64_t seed = 1;  // of the owners, which are random for each element, and of the epochs' ends
  uint32_t partitions = 1;
  unsigned threads = 1;
  bool causal = false;
  bool jitter = false;
  bool restores = false;  // under new owners, after each epoch
  bool epochs = true;
  bool whole_racks = false;    // have one owner each
  bool short_windows = false;  // than any link, so that the engines run shards; not with `causal`
  bool whole_pods = false;
  Cut cut = Cut::kPods;  // if the network allows it
  bool whole_planes = false;
  const Experiment* promised_for = nullptr;  // the switches promise as if they had this one's settings
  bool overlaps = true;                      // what no peer waits for is done after the exchange
  double head_starts = 0.5;     // the share of the windows in which ToRs get one, under the cut by planes
  Duration tors_overpromise{};  // by so much
};

struct ToyResult : Observed {
  uint64_t activations = 0;
  uint64_t advances = 0;  // by each engine
  uint64_t overlaps = 0;  // by all
  uint64_t surveys = 0;
  uint64_t changes_of_form = 0;
};

ToyResult run_on_engines(const Scenario& scenario, const ToyPlacement& placement = {});

}  // namespace slowlight
