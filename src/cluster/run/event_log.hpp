// Tells the user what happens to a run: on the terminal, and in the output folder's two logs.
#pragma once

#include "cluster/protocol/executor.hpp"
#include "cluster/protocol/run_services.hpp"
#include "cluster/run/output_folder.hpp"
#include "cluster/run/progress.hpp"

namespace slowlight {

class EventLog final : public RunLog {
 public:
  // The references outlive it. `prefix` begins each line on the terminal.
  EventLog(OutputFolder& folder, Executor& executor, ProgressLine& progress, std::string prefix)
      : folder_(folder), executor_(executor), progress_(progress), prefix_(std::move(prefix)) {}

  void notify(const std::string& text) override;
  void note_costs(EpochNumber epoch, VirtualTime start, VirtualTime end,
                  std::span<const EpochCosts> costs) override;

  static std::string line_of(const std::string& text);  // with the time

  // Only in the folder.
  void record(const std::string& text);

  // While the folder may not be this run's, what is notified is written there only once it is released.
  void hold_back() { holds_back_ = true; }
  void release();

 private:
  void append(std::string_view name, std::string_view header, std::string lines);

  OutputFolder& folder_;
  Executor& executor_;
  ProgressLine& progress_;
  std::string prefix_;
  bool holds_back_ = false;
  std::vector<std::string> held_back_;
};

}  // namespace slowlight
