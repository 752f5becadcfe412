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

// From when the flows before `traffic.start` are all done until then.
int64_t wait_for_start_ns(const Path& folder, const verify::Settings& settings, int64_t end_ns) {
  if (!settings.time_ps("traffic.duration")) return 0;
  const int64_t start_ns = std::min<int64_t>(settings.time_ps("traffic.start").value_or(0) / 1000, end_ns);
  std::optional<int64_t> done_ns;
  try {
    TableReader flow(folder / "flows.csv", "flow,src,dst,bytes,class,start_ns,fct_ns");
    while (flow.next() && flow.integer(5) < start_ns) {
      if (flow.text(6).empty()) return 0;
      done_ns = std::max(done_ns.value_or(0), flow.integer(5) + flow.integer(6));
    }
  } catch (const BadRecord&) {  // which the audit names
    return 0;
  }
  return std::max<int64_t>(start_ns - done_ns.value_or(start_ns), 0);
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
  const int64_t end_ns = std::min(summary[end].get<int64_t>(), summary.at("virtual_ns").get<int64_t>());
  load.ns = end_ns - start_of_load_ns(folder, settings, summary.at("flows")) -
            wait_for_start_ns(folder, settings, end_ns);
  return load;
}

}  // namespace slowlight
