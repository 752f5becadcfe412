#include "experiment/rdma_defaults.hpp"

#include <cmath>

#include "experiment/document.hpp"
#include "experiment/setting.hpp"
#include "experiment/units.hpp"

namespace slowlight {
namespace {

std::string format_parameter(uint32_t kind, double value) {
  if (value >= 0 && value < 0x1p63) {
    const int64_t whole = std::llround(value);
    if (kind == NIC_TIME) return format_duration(Duration(whole));
    if (kind == NIC_SIZE) return format_bytes(whole);
    if (kind == NIC_RATE) return format_rate({static_cast<uint64_t>(whole)});
  }
  return fmt::to_string(value);
}

}  // namespace

void RdmaDefaults::add(const rdma::AskedParameters& of_nic) {
  for (const auto& [name, asked] : of_nic) {
    if (!asked.default_taken) continue;
    const double value = *asked.default_taken;
    Range& range = ranges_.try_emplace(name, Range{asked.kind, value, value}).first->second;
    range.least = std::min(range.least, value);
    range.most = std::max(range.most, value);
  }
}

std::string RdmaDefaults::to_yaml() const {
  if (ranges_.empty()) return "";
  Document record;
  for (const auto& [name, range] : ranges_) {
    const std::string least = format_parameter(range.kind, range.least);
    const std::string most = format_parameter(range.kind, range.most);
    Setting(record)[kRdmaDefaultsKey][name].rewrite(least == most ? most
                                                                  : fmt::format("{} to {}", least, most));
  }
  return emit_document(record);
}

std::optional<double> RdmaDefaults::greatest(std::string_view resolved_yaml, std::string_view name) {
  const size_t begin = resolved_yaml.rfind(fmt::format("\n{}:", kRdmaDefaultsKey));
  if (begin == std::string_view::npos) return std::nullopt;
  Document record = parse_document(resolved_yaml.substr(begin), "experiment.yaml");
  const Setting range = Setting(record)[kRdmaDefaultsKey][name];
  return range ? parse_number(range.text().substr(range.text().rfind(' ') + 1)) : std::nullopt;
}

}  // namespace slowlight
