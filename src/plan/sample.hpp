// What one short run says about the cost of a window, read from its output folder.
#pragma once

#include "base/file.hpp"
#include "base/time.hpp"
#include "sync/pacing/cost_table.hpp"

namespace slowlight {

// Means over the loaded windows of one short run.
struct Sample {
  uint32_t machines = 1;
  double threads = 1;           // of each
  double stride_s = 0;          // the virtual time that a window gained
  double compute_s = 0;         // a window's, on the mean machine
  double critical_s = 0;        // and on its slowest
  double exchange_s = 0;        // the rest of a window
  double latency_s = 0;         // an empty exchange
  double frames = 0;            // that a machine sent in a window
  double bytes = 0;             // likewise
  double flow_bytes_per_s = 0;  // delivered in a second of virtual time, in all
  double memory_bytes = 0;      // on all machines
  double setup_s = 0;
};

// What whole epochs say, of which some has windows. A machine that sits out counts as one without load.
Sample mean_window(std::span<const pacing::CostRow> rows);

// Leaves out the first epochs after `load_start`, in which memory is touched for the first time and the links
// are still filling, unless the others lack the load.
Sample read_sample(const Path& output, VirtualTime load_start, double threads);

}  // namespace slowlight
