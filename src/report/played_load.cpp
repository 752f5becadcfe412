#include "report/played_load.hpp"

#include "verify/settings.hpp"

namespace slowlight {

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
            settings.time_ps("traffic.start").value_or(0) / 1000;
  return load;
}

}  // namespace slowlight
