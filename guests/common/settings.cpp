#include "common/settings.hpp"

#include <algorithm>
#include <cerrno>
#include <cstdarg>
#include <cstdio>
#include <cstdlib>
#include <string_view>
#include <vector>

namespace guest {
namespace {

uint64_t number(const char* what, const char* text, uint64_t min, uint64_t max) {
  char* end = nullptr;
  const uint64_t value = strtoull(text, &end, 10);
  if (end == text || *end != '\0' || value < min || value > max)
    die("%s is \"%s\"; give a whole number from %lu to %lu", what, text, min, max);
  return value;
}

uint64_t hint(const char* name, uint64_t otherwise, uint64_t min) {
  const char* text = getenv(name);
  return text != nullptr ? number(name, text, min, INT64_MAX) : otherwise;
}

bool hint_is(const char* name, std::string_view value) {
  const char* text = getenv(name);
  return text != nullptr && text == value;
}

[[noreturn]] void show_usage(const std::vector<Option>& options) {
  fprintf(stderr, "usage: %s INDEX FLOWS.csv [--NAME NUMBER]...\n", program_invocation_short_name);
  for (const Option& option : options) fprintf(stderr, "  %-14s %s\n", option.name, option.help);
  exit(2);
}

}  // namespace

void die(const char* format, ...) {
  va_list arguments;
  va_start(arguments, format);
  fprintf(stderr, "%s: ", program_invocation_short_name);
  vfprintf(stderr, format, arguments);
  fputc('\n', stderr);
  va_end(arguments);
  exit(1);
}

Settings::Settings(int argc, char** argv, std::initializer_list<Option> own_options)
    : sender_reports(hint_is("SLOWLIGHT_COMPLETION", "sender")),
      fresh_payload(hint_is("SLOWLIGHT_PAYLOAD", "fresh")),
      mtu(hint("SLOWLIGHT_MTU", 1500, 256)),
      ns_per_byte(8e9 / static_cast<double>(hint("SLOWLIGHT_RATE_BPS", 10'000'000'000, 1))),
      round_trip(static_cast<Nanos>(hint("SLOWLIGHT_RTT_NS", 100'000, 0)) + 1),
      switches(hint("SLOWLIGHT_SWITCHES", 0, 0)) {
  std::vector<Option> options = {
      {"--payload", "bytes of a flow in each packet (4096, or what the MTU allows)", &payload_bytes},
      {"--port", "host 0's port; the others count up from it (10000)", &first_port}};
  options.insert(options.end(), own_options);
  if (argc < 3 || argc % 2 == 0) show_usage(options);
  index = number("INDEX", argv[1], 0, UINT16_MAX);
  flows_path = argv[2];
  for (int i = 3; i < argc; i += 2) {
    const auto option = std::ranges::find(options, std::string_view(argv[i]), &Option::name);
    if (option == options.end()) show_usage(options);
    *option->value = number(argv[i], argv[i + 1], option->least, UINT16_MAX);
  }
}

}  // namespace guest
