#include "experiment/host_clocks.hpp"

#include "base/random.hpp"
#include "base/trim.hpp"
#include "experiment/experiment.hpp"
#include "experiment/text.hpp"
#include "experiment/units.hpp"

namespace slowlight {
namespace {

// Reads a range whose ends may have signs.
std::pair<int64_t, int64_t> read_signed_range(const Setting& setting, const auto& parse, int64_t most,
                                              std::string_view remedy) {
  if (!setting) return {};
  const std::string given = setting.text();
  return setting.range([&] {
    std::string_view text = setting.text();
    const bool is_negative = text.starts_with('-');
    text.remove_prefix(is_negative || text.starts_with('+'));
    const std::optional<uint64_t> size = parse(text);
    if (!size || std::cmp_greater(*size, most)) setting.fail("is {}.\n{}", quoted_text(given), remedy);
    return static_cast<int64_t>(*size) * (is_negative ? -1 : 1);
  });
}

std::optional<uint64_t> parse_whole_ns(std::string_view text) {
  const std::optional<Duration> time = parse_duration(text);
  return time && *time % 1ns == 0ns ? std::optional<uint64_t>(to_ns(*time)) : std::nullopt;
}

std::optional<uint64_t> parse_ppb(std::string_view text) {
  for (const auto& [unit, scale] : {std::pair<std::string_view, uint64_t>("ppm", 1000), {"ppb", 1}}) {
    if (text.ends_with(unit)) return parse_scaled(trim(text.substr(0, text.size() - unit.size())), scale);
  }
  return text == "0" ? std::optional<uint64_t>(0) : std::nullopt;
}

bool are_all_true(const HostSettings& settings) {
  const auto is_true = [](const HostSettings& kind) { return kind.clock == ClockRange{}; };
  return is_true(settings) && std::ranges::all_of(settings.others, is_true);
}

}  // namespace

ClockRange read_clock_range(const Layers& section, Duration behind_max) {
  const Setting offset = section["clock_offset"];
  const auto [least_ns, most_ns] =
      read_signed_range(offset, parse_whole_ns, to_ns(HostClock::kOffsetMax),
                        "Write a time of whole nanoseconds within 24h, such as -5us, or a range: -5us..5us.");
  const auto [least_ppb, most_ppb] = read_signed_range(
      section["clock_drift"], parse_ppb, HostClock::kDriftPpbMax,
      "Write a rate of whole ppb within 100000ppm, such as 20ppm, or a range: -20ppm..20ppm.");
  if (-least_ns * 1ns > behind_max) {
    offset.fail("is {}, which would set a clock to before its host has booted.\nRaise host.uptime by {}.",
                offset.text(), format_duration(-least_ns * 1ns - behind_max));
  }
  return {{least_ns * 1ns, least_ppb}, {most_ns * 1ns, most_ppb}};
}

HostClock clock_of(const Experiment& experiment, HostId host) {
  constexpr uint64_t kClockStream = 0x63'6c6f'636b;  // "clock"
  Random random(mix(experiment.seed, kClockStream, host));
  const auto up_to = [&](int64_t most) { return static_cast<int64_t>(random.below(most + 1)); };
  const auto& [least, most] = experiment.host.of(host).clock;
  return {least.offset + up_to(to_ns(most.offset - least.offset)) * 1ns,
          least.drift_ppb + up_to(most.drift_ppb - least.drift_ppb)};
}

std::vector<HostClock> clocks_of(const Experiment& experiment, uint32_t hosts) {
  if (are_all_true(experiment.host)) return {};
  std::vector<HostClock> clocks;
  for (HostId host = 0; host < hosts; ++host) clocks.push_back(clock_of(experiment, host));
  return clocks;
}

void require_true_clocks_for_flows(const Setting& section, const Experiment& experiment) {
  if (are_all_true(experiment.host)) return;
  for (const ProgramSettings& program : experiment.programs) {
    if (!uses_placeholder(program, "flows")) continue;
    for (const HostId host : program.hosts) {
      if (experiment.host.of(host).clock == ClockRange{}) continue;
      section.fail(
          "gives h{} a clock of its own, but it plays {{flows}}, whose times must be true.\nGive "
          "clock_offset "
          "and clock_drift only to other hosts, in host.overrides.",
          host);
    }
  }
}

}  // namespace slowlight
