// Answers what a run's workers ask for: the experiment, their flows, the files that guests read, and the
// copies of checkpoints that the output folder holds.
#pragma once

#include "cluster/inputs/flow_shares.hpp"
#include "cluster/protocol/run_services.hpp"
#include "cluster/run/file_calls.hpp"
#include "cluster/run/run_contents.hpp"

namespace slowlight {

class InputServer final : public InputSource {
 public:
  // Both outlive it. `file_patience` is as for FileCalls.
  InputServer(OutputFolder& folder, const RunContents& run, WallDuration file_patience)
      : copies_(folder.copies()),
        files_(run.files()),
        flows_(run.inputs(), folder.path()),
        file_calls_(file_patience) {}

  Bytes inputs_for_workers() override { return flows_.inputs_for_workers(); }
  Bytes answer(ByteView question) override;
  Pins take_new_pins() override { return file_calls_.take_new_pins(files_); }

  // ---- On the coordinator's thread.

  // Tells of a file that a guest has awaited for longer than `patience`, once.
  void watch(WallDuration patience, RunLog& log);
  const std::string& hindrance() const { return hindrance_; }

  // The run is ending, so such a file is no longer waited for.
  void give_up() { file_calls_.give_up(); }

 private:
  LocalDisk& copies_;
  std::shared_ptr<FileStore> files_;
  FlowShares flows_;
  FileCalls file_calls_;
  std::string hindrance_;  // as the user was last told
};

}  // namespace slowlight
