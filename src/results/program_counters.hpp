// What programs count for themselves, and append to a file in their working folder as `name,value`.
#pragma once

#include <map>

#include "results/output.hpp"

namespace slowlight {

inline constexpr const char* kProgramCounterTableName = "program_counters.csv";

class ProgramCounters {
 public:
  struct Count {
    int64_t sum = 0;
    size_t rows =
        0;  // for a host with several programs, no more than one for each that owes one and wrote any
  };
  using Counts = std::map<std::string, Count, std::less<>>;

  // Once the hosts' folders are complete. Writes the table of them all.
  explicit ProgramCounters(const OutputContext& context);

  Count of(HostId host, std::string_view name) const;

  // How many of the host's programs could send packets whose repeats only they know.
  uint32_t owing(HostId host) const { return owing_[host]; }

  const Counts& totals() const { return totals_; }
  const std::optional<std::string>& warning() const { return warning_; }

 private:
  bool can_take(const Counts& counts) const;

  std::vector<Counts> hosts_;
  std::vector<uint32_t> owing_;
  Counts totals_;
  std::optional<std::string> warning_;  // of the first file that was ignored
};

}  // namespace slowlight
