// Which of the launching machine's files guests may see. Workers can fetch nothing else.
// The rules are in docs/files.md.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/codec.hpp"
#include "base/file.hpp"

namespace slowlight {

// Marks the output folder of a replay, which is hidden as a run's is.
inline constexpr const char* kReplayMarker = ".slowlight-replay";

// Marks a folder that `report` made for its figures, likewise.
inline constexpr const char* kFiguresMarker = ".slowlight-figures";

// Marks a pack, likewise, and names its stand-ins.
inline constexpr const char* kPackMarker = ".slowlight-pack";

// Keeps a pack's empty folder in git. Guests do not see it.
inline constexpr const char* kEmptyFolderMarker = ".slowlight-keep";

// Marks the output folder of a sweep.
inline constexpr const char* kSweepTable = "sweep.csv";

// Fixed at launch and kept with the run, so that `resume` and `replay` apply the same rules. Paths are
// absolute.
struct FilePolicy {
  std::string experiment_folder;
  std::vector<std::string> programs;  // pinned at launch, with their libraries
  std::vector<std::string> words;     // the programs' arguments: files that they name are shown and pinned
  std::vector<std::string> shown;     // further files and folders that the experiment asks to show
  std::vector<std::string> hidden;    // the output folder, state folders and the token file
  std::vector<std::string> to_miss;   // the experiment's `hide`
  int64_t launch_ns = 0;              // CLOCK_REALTIME

  // These three are not stored. The first is where the experiment's folder lay when the run began.
  std::string launch_folder;
  // A file that Slowlight built lies in a private cache. Its copy is for whoever can read its sources.
  std::map<std::string, std::vector<std::string>> sources;
  std::set<std::string> bundled;  // of the programs

  void serialize(auto& archive) {
    archive(experiment_folder, programs, words, shown, hidden, to_miss, launch_ns);
  }
};

}  // namespace slowlight
