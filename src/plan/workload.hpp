// How much work an experiment holds, and a short sample of it that costs as much per packet as the whole.
#pragma once

#include "experiment/experiment.hpp"

namespace slowlight {

struct Workload {
  Duration length{};      // of virtual time, to the run's likely end
  double flow_bytes = 0;  // zero without traffic: the cost then follows the length alone

  // The length on an empty network, if there are jobs or flows that wait, and all would be done before the
  // stop. Congestion adds to it by an amount that only the run can tell.
  std::optional<Duration> least_length;
};

// Without running it: each host's link serves its flows in turn, from when their waits could end.
Workload estimate_workload(const Experiment& experiment);

inline constexpr double kSamplePackets = 50'000;

// Long enough for the load to outweigh what a run costs without any, however slow the links or rare the
// flows. Without flows, only a run can tell that, and this is the least.
Duration sample_length(const Experiment& experiment, const Workload& workload);

struct LoadProfile {
  VirtualTime typical;  // the middle of a load, or the part of a job in which half of its bytes have begun
  Duration busy{};      // the run's length, less the silences of jobs that a sample is too short to show
};

// For a sample of this length.
LoadProfile profile_load(const Experiment& experiment, const Workload& workload, Duration length);

// An experiment that runs for `length` after its programs have started. Long flows take milliseconds to build
// up to the offered load, and a job may begin by computing. So the sample opens with the flows that would be
// under way at the `typical` time.
Experiment sample_of(Experiment experiment, VirtualTime typical, Duration length);

}  // namespace slowlight
