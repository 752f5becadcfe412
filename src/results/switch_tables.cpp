#include "results/switch_tables.hpp"

#include <algorithm>
#include <cstring>

namespace slowlight {

SwitchTables::SwitchTables(const OutputContext& context)
    : context_(context), series_(context.files, "switch-series.csv", "time_ns,switch,name,value") {}

void SwitchTables::add_epoch(const CommittedEpoch& epoch) {
  totals_ = measurements_of<SwitchTotals>(epoch.records);
  std::vector<SwitchRow> rows = measurements_of<SwitchRow>(epoch.records);
  std::ranges::stable_sort(rows, {}, [](const SwitchRow& row) { return std::pair(row.time, row.node); });
  for (const SwitchRow& row : rows) {
    series_.add_row("{},{},{},{}\n", to_ns(row.time), context_.node_names.at(row.node),
                    ByteView(row.name.data(), strnlen(row.name.data(), row.name.size())),
                    std::bit_cast<double>(row.value_bits));
  }
  series_.flush();
}

void SwitchTables::finish(VirtualTime /*end*/) {
  std::ranges::sort(totals_, {}, &SwitchTotals::node);
  std::string text = "switch,node,sent,received\n";
  for (const auto& [node, sent, received] : totals_)
    text += fmt::format("{},{},{},{}\n", context_.node_names.at(node), node, sent, received);
  context_.files.create(kMessageTableName, text);
}

}  // namespace slowlight
