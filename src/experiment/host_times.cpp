#include "experiment/host_times.hpp"

#include <optional>
#include <tuple>

namespace slowlight {

Duration read_host_time(const Setting& setting) {
  const Duration time = setting.duration();
  if (time > 1s) setting.fail("is {}, but must be at most 1s.\nCheck its unit.", setting.text());
  return time;
}

Duration read_drawn_time(const Setting& setting, contract::Spread& spread) {
  constexpr auto& kShares = contract::Spread::kShares;
  std::array<std::optional<Duration>, kShares.size()> given;
  if (setting.is_map()) {
    const Setting::Names names = {"min", "p10", "p25",  "p50",   "p75", "p90",
                                  "p95", "p99", "p999", "p9999", "max"};
    setting.allow_keys(names);
    if (!setting["min"] || !setting["max"])
      setting.fail("needs `min` and `max`.\nFor example {{min: 1us, p50: 2us, p99: 10us, max: 50us}}.");
    Duration last{};
    for (size_t place = 0; const std::string_view name : names) {
      if (const Setting point = setting[name]) {
        given[place] = read_host_time(point);
        if (given[place] < last) point.fail("is {}, below a lower percentile.\nRaise it.", point.text());
        last = given[place].value();
      }
      ++place;
    }
  } else {
    std::tie(given.front(), given.back()) = setting.range([&] { return read_host_time(setting); });
  }
  const Duration least = given.front().value();
  for (size_t low = 0, high = 1; high < given.size(); ++high) {
    if (!given[high]) continue;
    const Duration rise = given[high].value() - least - spread.values[low];
    for (size_t place = low + 1; place <= high; ++place) {
      spread.values[place] =
          spread.values[low] + rise * (kShares[place] - kShares[low]) / (kShares[high] - kShares[low]);
    }
    low = high;
  }
  return least;
}

}  // namespace slowlight
