#include "experiment/units.hpp"

#include <fmt/core.h>

#include <charconv>
#include <cmath>
#include <span>
#include <utility>

#include "experiment/text.hpp"

namespace slowlight {
namespace {

struct Unit {
  std::string_view name;
  uint64_t scale;
};

constexpr uint64_t kKilo = 1000, kMega = kKilo * kKilo, kGiga = kKilo * kMega, kTera = kKilo * kGiga;

// Each list begins with the spellings that we write, ascending; from then on the scale falls back.
// clang-format off
constexpr Unit kTimeUnits[] = {
    {"ps", 1}, {"ns", kKilo}, {"us", kMega}, {"ms", kGiga}, {"s", kTera},
    {"\u00b5s", kMega}, {"\u03bcs", kMega}, {"sec", kTera}, {"min", 60 * kTera}, {"h", 3600 * kTera}};
constexpr Unit kSizeUnits[] = {
    {"B", 1}, {"kB", kKilo}, {"MB", kMega}, {"GB", kGiga}, {"TB", kTera},
    {"bytes", 1}, {"KB", kKilo}, {"KiB", 1 << 10}, {"MiB", 1 << 20}, {"GiB", 1 << 30}};
constexpr Unit kRateUnits[] = {
    {"bps", 1}, {"kbps", kKilo}, {"Mbps", kMega}, {"Gbps", kGiga}, {"Tbps", kTera},
    {"b/s", 1}, {"kb/s", kKilo}, {"Mb/s", kMega}, {"Gb/s", kGiga}, {"Tb/s", kTera},
    {"bit/s", 1}, {"kbit/s", kKilo}, {"Mbit/s", kMega}, {"Gbit/s", kGiga}, {"Tbit/s", kTera},
    {"Kbps", kKilo}, {"gbps", kGiga}, {"kbit", kKilo}, {"Mbit", kMega}, {"Gbit", kGiga}};
// clang-format on
constexpr size_t kWrittenUnits = 5;

std::optional<uint64_t> parse_quantity(std::string_view text, std::span<const Unit> units) {
  for (const Unit& unit : units) {
    if (!text.ends_with(unit.name)) continue;
    if (auto value = parse_scaled(trim(text.substr(0, text.size() - unit.name.size())), unit.scale))
      return value;
  }
  if (parse_scaled(text, 1) == 0) return 0;
  return {};
}

std::string format_quantity(uint64_t value, std::span<const Unit> units) {
  const Unit* best = &units[0];
  for (const Unit& unit : units.subspan(1, kWrittenUnits - 1)) {
    if (value >= unit.scale && value % (unit.scale / kKilo) == 0) best = &unit;
  }
  std::string number =
      fmt::format("{}.{:03}", value / best->scale, value % best->scale * kKilo / best->scale);
  number.erase(number.find_last_not_of('0') + 1);
  if (number.ends_with('.')) number.pop_back();
  return number.append(best->name);
}

template <class T>
std::optional<T> read_whole(std::string_view text) {
  if (text.starts_with('+')) text.remove_prefix(1);
  T value{};
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  if (error != std::errc{} || end != text.end()) return {};
  return value;
}

}  // namespace

std::optional<uint64_t> parse_scaled(std::string_view number, uint64_t scale, Rounding rounding) {
  uint64_t plain = 0;
  if (const auto [end, error] = std::from_chars(number.begin(), number.end(), plain);
      error == std::errc{} && end == number.end() && !__builtin_mul_overflow(plain, scale, &plain))
    return plain;
  // The value is digits * 10^exponent. It is worked out in integers, since 0.1 ms must be 100 us exactly.
  int exponent = 0;
  if (const size_t mark = number.find_first_of("eE"); mark != number.npos) {
    const auto given = read_whole<int8_t>(number.substr(mark + 1));
    if (!given) return {};
    exponent = int{*given};
    number = number.substr(0, mark);
  }
  if (number.starts_with('+')) number.remove_prefix(1);
  constexpr __uint128_t kDigitsMax = __uint128_t{kTera} * kGiga;  // leaves room to multiply by any scale
  __uint128_t digits = 0;
  bool in_fraction = false;
  for (char c : number) {
    if (c == '.' && !std::exchange(in_fraction, true)) continue;
    if (c == '_') continue;
    if (c < '0' || c > '9') return {};
    if (digits < kDigitsMax) {
      digits = digits * 10 + (c - '0');
      exponent -= in_fraction;
    } else if (!in_fraction || (c != '0' && rounding == Rounding::kRefuse)) {
      return {};
    }
  }
  if (number.find_first_of("0123456789") == number.npos) return {};
  digits *= scale;
  for (; exponent < 0; ++exponent) {
    if (digits % 10 != 0 && rounding == Rounding::kRefuse) return {};
    digits = (digits + (exponent == -1 ? 5 : 0)) / 10;
  }
  for (; exponent > 0 && digits <= UINT64_MAX; --exponent) digits *= 10;
  if (digits > UINT64_MAX) return {};
  return static_cast<uint64_t>(digits);
}

std::optional<uint64_t> parse_host(std::string_view text) {
  text = trim(text);
  return parse_scaled(text.starts_with('h') ? text.substr(1) : text, 1);
}

std::optional<double> parse_number(std::string_view text) {
  const auto value = read_whole<double>(text);
  if (!value || !std::isfinite(*value)) return {};
  return value;
}

std::optional<Duration> parse_duration(std::string_view text) {
  const auto time_ps = parse_quantity(text, kTimeUnits);
  if (!time_ps || *time_ps > INT64_MAX) return {};
  return Duration{*time_ps};
}

std::optional<uint64_t> parse_bytes(std::string_view text) { return parse_quantity(text, kSizeUnits); }

std::optional<Rate> parse_rate(std::string_view text) {
  const auto bits_per_second = parse_quantity(text, kRateUnits);
  if (!bits_per_second) return {};
  return Rate{*bits_per_second};
}

std::string format_duration(Duration duration) {
  return duration == Duration::zero() ? "0ns" : format_quantity(to_ps(duration), kTimeUnits);
}

std::string format_bytes(uint64_t bytes) { return format_quantity(bytes, kSizeUnits); }
std::string format_rate(Rate rate) { return format_quantity(rate.bits_per_second, kRateUnits); }

}  // namespace slowlight
