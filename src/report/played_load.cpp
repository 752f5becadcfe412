#include "report/played_load.hpp"

#include "base/table_reader.hpp"
#include "verify/settings.hpp"

namespace slowlight {
namespace {

// The summary's period leaves out the warm-up, but the counts do not.
int64_t start_of_load_ns(const Path& folder, const verify::Settings& settings, const nlohmann::json& flows) {
  int64_t from_ns = flows.at("load_from_ns");
  if (from_ns > flows.at("measure_from_ns").get<int64_t>()) return from_ns;
  if (settings.time_ps("traffic.duration"))
    from_ns = std::min(from_ns, settings.time_ps("traffic.start").value_or(0) / 1000);
  try {
    TableReader first(folder / "flows.csv", "flow,src,dst,bytes,class,start_ns");
    return first.next() ? std::min(from_ns, first.integer(5)) : from_ns;
  } catch (const BadRecord&) {  // which the audit names
    return from_ns;
  }
}

}  // namespace

std::map<std::string, double> PlayedLoad::rates_in(const nlohmann::json& summary) const {
  std::map<std::string, double> rates;
  const auto add = [&](const std::string& column, const std::string& place) {
    const nlohmann::json::json_pointer pointer(place);
    if (ns > 0 && summary.contains(pointer) && summary[pointer].is_number())
      rates[column + kRateEnding] = rate_of(summary[pointer]);
  };
  add("packets_dropped", "/packets/dropped");
  for (const std::string name : {"marks", "trims", "pauses", "paused_ns", "retransmissions"})
    add(name, "/counters/" + name);
  return rates;
}

PlayedLoad played_load(const Path& folder, const nlohmann::json& summary) {
  const verify::Settings settings(folder);
  PlayedLoad load{settings.time_ps("traffic.cool_down") > 0};
  const auto end = "/flows/load_end_ns"_json_pointer;
  if (!summary.contains(end) || summary[end].is_null()) return load;
  load.ns = std::min(summary[end].get<int64_t>(), summary.at("virtual_ns").get<int64_t>()) -
            start_of_load_ns(folder, settings, summary.at("flows"));
  return load;
}

}  // namespace slowlight
