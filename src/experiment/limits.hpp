// The sizes beyond which input is refused, all well above real use. docs/experiment.md lists them.
#pragma once

#include <chrono>
#include <cstdint>

#include "base/rate.hpp"

namespace slowlight {

inline constexpr uint64_t kExperimentFileBytesMax = 8'000'000;
inline constexpr uint64_t kDataFileBytesMax = 1'000'000'000;
inline constexpr uint64_t kLineBytesMax = 1'000'000;  // in a data file
inline constexpr uint32_t kIncludesMax = 100;
inline constexpr uint32_t kNestingMax = 32;
inline constexpr uint32_t kValuesMax = 1'000'000;  // in an experiment file, with its aliases expanded
inline constexpr uint64_t kTextBytesMax =
    16'000'000;  // likewise; and of all programs, with their placeholders filled
inline constexpr uint64_t kLaunchesMax = 10'000'000;  // programs, counted on each of their hosts

inline constexpr uint32_t kSwitchesMax = 32'768;
inline constexpr uint32_t kSwitchOverridesMax = 1'000;
inline constexpr uint64_t kOverriddenHostsMax = 16'000'000;  // summed over host.overrides
inline constexpr uint32_t kCablesMax = 1'000'000;
inline constexpr uint32_t kSwitchPortsMax = 8'192;
inline constexpr uint64_t kGraphRoutesMax = 64'000'000;  // switches × racks: 4 bytes each, on every worker

inline constexpr uint32_t kFaultsMax = 1'000;      // entries
inline constexpr uint32_t kEpisodesMax = 100'000;  // that their rules make
inline constexpr uint32_t kOutagesMax = 10'000;    // of those; each may need routes of its own
inline constexpr uint32_t kEpisodeLinksMax = 4'000'000;

inline constexpr uint64_t kFlowsMax = 100'000'000;
inline constexpr uint64_t kWaitsMax = 200'000'000;   // of one flow for another, in a file or in an all-to-all
inline constexpr uint32_t kFlowClassesMax = 65'000;  // a flow has 16 bits for it
inline constexpr uint32_t kPhasesMax = 200'000;      // of one job; each worker holds them all
inline constexpr uint32_t kStagesMax = 1'024;        // of a pipeline
inline constexpr uint32_t kBackgroundsMax = 1'000;
inline constexpr uint64_t kFlowBytesMax = 1'000'000'000'000;
inline constexpr uint32_t kTraceRanksMax = 1'048'576;
inline constexpr uint64_t kTraceStepsMax = 20'000'000;  // with the flows of its collectives
inline constexpr uint64_t kTraceWaitsMax = 100'000'000;

inline constexpr Duration kDurationMax = std::chrono::days{30};
inline constexpr Duration kLatencyMax = 10s;
inline constexpr uint32_t kMtuMin = 256;
inline constexpr uint32_t kMtuMax = 65'535;
inline constexpr Rate kRateMin{1'000};
inline constexpr Rate kRateMax{100'000'000'000'000};

}  // namespace slowlight
