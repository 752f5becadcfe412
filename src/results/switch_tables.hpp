// The records and tables of switches with own code.
#pragma once

#include "results/measurements.hpp"
#include "results/output.hpp"
#include "results/table_file.hpp"

namespace slowlight {

inline constexpr const char* kMessageTableName = "switch-messages.csv";

// A row that a switch has logged. Those of one switch and picosecond lie together, in their order.
struct SwitchRow {
  using Plain = void;
  static constexpr const char* kKind = "switch.log";

  VirtualTime time;
  uint64_t node = 0;
  uint64_t value_bits = 0;      // of a double
  std::array<char, 64> name{};  // filled up with zeros
};

// switch-series.csv and switch-messages.csv
class SwitchTables : public Output {
 public:
  explicit SwitchTables(const OutputContext& context);
  void add_epoch(const CommittedEpoch& epoch) override;
  void finish(VirtualTime end) override;

 private:
  const OutputContext& context_;
  TableFile series_;
  std::vector<SwitchTotals> totals_;
};

}  // namespace slowlight
