// The paths that are the same in every guest's file system. Usable without libc.
#pragma once

#include <string_view>

namespace slowlight {

// Every program starts here, wherever the experiment's folder really is.
inline constexpr std::string_view kWorkingFolder = "/experiment";

// Shells and Python take ".." out of a path's text. So programs are told this name for the same folder, in
// which _N is the folder that lies N above the experiment's.
inline constexpr std::string_view kDeepWorkingFolder = "/_9/_8/_7/_6/_5/_4/_3/_2/_1/_0";
inline constexpr int kDeepLevels = 9;

// Where the bundled guests lie: beside the program in a build tree, and beside its folder once installed.
// They are told the third place instead, since libc lays their heap out by its length.
inline constexpr std::string_view kBuiltGuests = "/guests", kInstalledGuests = "/libexec/slowlight";
inline constexpr std::string_view kToldGuests = "/usr/local/libexec/slowlight";

// What `{flows}` expands to.
inline constexpr std::string_view kFlowsPath = "/slowlight/flows.csv";

// The round trips to the other ends of those flows.
inline constexpr std::string_view kPathsPath = "/slowlight/paths.csv";

// When faults make those longer.
inline constexpr std::string_view kDetoursPath = "/slowlight/detours.csv";

// Only if some flow waits: what the runtime resolves, and where it tells each player of the flows' starts.
inline constexpr std::string_view kWaitsPath = "/slowlight/waits";
inline constexpr std::string_view kStartsPath = "/slowlight/starts";

// The file in the working folder to which programs report their flows.
inline constexpr std::string_view kCompletionsFile = "completions.csv";

// And that to which they append how many of their flows' bytes came in the load's period.
inline constexpr std::string_view kCarriedFile = "carried.csv";

// On a host with several programs, the emulator copies there what each writes to that. The name is this and
// the program's place among the host's, from 0.
inline constexpr std::string_view kCarriedByFile = "carried.by.";

// Likewise named, an empty file marks each of several players that may get its flows' bytes outside streams.
inline constexpr std::string_view kDatagramsByFile = "datagrams.by.";

// That to which such players append which of their bytes were new, for goodput.csv.
inline constexpr std::string_view kNewBytesFile = "new_bytes.csv";

// And that to which they append counters of their own. A plainer name would meet a monitor's own file.
inline constexpr std::string_view kCountersFile = "program_counters.csv";

// On a host with several programs, the emulator copies there what each writes to that. Named like the
// copies above.
inline constexpr std::string_view kCountersByFile = "counters.by.";

// Likewise named, an empty file marks each of them that could send packets whose repeats no stack counts.
inline constexpr std::string_view kUncountedByFile = "uncounted.by.";

// The file in a host's output folder that has what its Linux printed.
inline constexpr std::string_view kKernelLogFile = "dmesg";

// And that which has what its RDMA transport logs.
inline constexpr std::string_view kNicSeriesFile = "nic-series.csv";

}  // namespace slowlight
