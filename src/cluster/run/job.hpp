// One run, as a command asks for it.
#pragma once

#include <functional>

#include "cluster/inputs/experiment_source.hpp"
#include "cluster/protocol/outcome.hpp"
#include "cluster/protocol/succession_messages.hpp"
#include "cluster/store/manifest.hpp"

namespace slowlight {

struct Job {
  Path output;
  // Called once, on another thread. With `resumes` it is optional, and says where unread files are now.
  std::function<LoadedExperiment()> load;
  bool resumes = false;            // the run that `output` holds, or held
  std::optional<RunId> named_run;  // if the user has said which that is
  Path repeats;  // the run of which `output` is a copy that must be run again, even if it is complete
  VirtualTime cut = kNever;                // as in RunInputs
  uint32_t workers = 0;                    // zero: as many as the options ask for
  bool chooses_workers = false;            // it starts on that many, and then uses as many as is fastest
  bool quiet = false;                      // no progress line and no closing table
  WallDuration launched{};                 // by wall_now(); zero: when the run begins
  bool takes_over = false;                 // it resumes the copy that this process has made as a standby
  std::optional<Outcome> ended;            // if so, and only the results are to be written
  std::optional<Interregnum> interregnum;  // if so, and it goes on
  Epochs followed;                         // likewise: those that it has noted as it stored them
  // Asked now and then of a run that is alone. Once it says so, the run ends for good at its last commit,
  // and its outcome counts as complete.
  std::function<bool()> has_shown_enough;
  // Called first, on another thread. It throws Error if `output` no longer lies in the folder that was meant.
  std::function<void()> check_place = [] {};
};

}  // namespace slowlight
