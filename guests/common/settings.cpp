#include "common/settings.hpp"

#include <algorithm>
#include <cerrno>
#include <cstdarg>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <string>
#include <string_view>
#include <vector>

#include "common/rows.hpp"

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

Extent extent_hint(const char* name) {
  if (hint_is(name, "none")) return Extent::kNone;
  return hint_is(name, "some") ? Extent::kSome : hint_is(name, "all") ? Extent::kAll : Extent::kUnknown;
}

std::vector<Path> read_paths(Nanos network_round_trip) {
  const char* file = getenv("SLOWLIGHT_PATHS");
  std::string_view rows = file != nullptr ? map_file(file) : "";
  std::vector<Path> paths;
  for (take_row(rows); !rows.empty();) {
    std::string_view row = take_row(rows);
    if (row.empty()) continue;
    Path path;
    if (!take_number(row, path.first_host) || !take_number(row, path.round_trip) ||
        !take_number(row, path.switches) || path.round_trip <= 0 ||
        (!paths.empty() && path.first_host <= paths.back().first_host))
      die("the rows of %s are not first_host,rtt_ns,switches, by first_host", file);
    paths.push_back(path);
  }
  if (paths.empty()) paths.push_back({.round_trip = network_round_trip});
  paths.front().first_host = 0;
  return paths;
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

int must(int result, const char* call) {
  if (result < 0) die("%s: %s", call, strerror(errno));
  return result;
}

Settings Settings::for_nic(uint32_t nic, uint32_t address, FlowPlayer& shared) const {
  Settings settings = *this;
  settings.nic_address = address;
  settings.player = &shared;
  settings.ns_per_byte = ns_per_byte_of(nic);
  return settings;
}

double Settings::ns_per_byte_of(uint32_t nic) const {
  const uint64_t rate = nic == 0 ? 0 : hint(("SLOWLIGHT_RATE_BPS_" + std::to_string(nic)).c_str(), 0, 1);
  return rate != 0 ? 8e9 / static_cast<double>(rate) : ns_per_byte;
}

void Settings::refuse_priority() const {
  if (priority) {
    die("it chooses each packet's priority itself, and cannot send at priority %u; remove `priority` from "
        "the "
        "program and its backgrounds, or play those with tcp, sctp, ndp or hpcc",
        *priority);
  }
}

uint16_t Settings::port_of(uint32_t host) const {
  const uint32_t port = first_port + host % 20'000;
  if (port > UINT16_MAX)
    die("--port is %u, which leaves host %u no port; give at most %u", first_port, host,
        UINT16_MAX - host % 20'000);
  return port;
}

const Path& Settings::path_to(uint32_t host) const {
  return *(std::ranges::upper_bound(paths, host, {}, &Path::first_host) - 1);
}

Nanos Settings::longest_round_trip() const {
  return std::ranges::max(paths, {}, &Path::round_trip).round_trip;
}

Settings::Settings(int argc, char** argv, std::initializer_list<Option> own_options)
    : sender_reports(hint_is("SLOWLIGHT_COMPLETION", "sender")),
      fresh_payload(hint_is("SLOWLIGHT_PAYLOAD", "fresh")),
      mtu(hint("SLOWLIGHT_MTU", 1500, 256)),
      ns_per_byte(8e9 / static_cast<double>(hint("SLOWLIGHT_RATE_BPS", 10'000'000'000, 1))),
      network_round_trip(static_cast<Nanos>(hint("SLOWLIGHT_RTT_NS", 100'000, 0)) + 1),
      rdma_round_trip(static_cast<Nanos>(hint("SLOWLIGHT_RDMA_RTT_NS", network_round_trip - 1, 0)) + 1),
      flows_round_trip(static_cast<Nanos>(hint("SLOWLIGHT_FLOWS_RTT_NS", 0, 0))),
      fastest_bps(static_cast<double>(hint("SLOWLIGHT_FASTEST_BPS", 0, 0))),
      slowest_bps(static_cast<double>(hint("SLOWLIGHT_SLOWEST_BPS", 0, 0))),
      switches(hint("SLOWLIGHT_SWITCHES", 0, 0)),
      usual_switches(hint("SLOWLIGHT_USUAL_SWITCHES", switches, 0)),
      lossless(hint("SLOWLIGHT_LOSSLESS", 0, 0)),
      unmarked(hint("SLOWLIGHT_UNMARKED", 0, 0)),
      spraying(extent_hint("SLOWLIGHT_SPRAY")),
      marking(extent_hint("SLOWLIGHT_ECN")),
      trimming(extent_hint("SLOWLIGHT_TRIM")),
      load_from(static_cast<Nanos>(hint("SLOWLIGHT_LOAD_FROM_NS", 0, 0))),
      load_to(static_cast<Nanos>(hint("SLOWLIGHT_LOAD_TO_NS", 0, 0))),
      paths(read_paths(network_round_trip)) {
  if (const char* text = getenv("SLOWLIGHT_PRIORITY")) priority = number("SLOWLIGHT_PRIORITY", text, 0, 7);
  std::vector<Option> options = {
      {"--payload",
       "bytes of a flow in each packet (what the MTU allows; 4096 under the default MTU, and for rdma)",
       &payload_bytes},
      {"--port", "host 0's port; the others count up from it (10000)", &first_port}};
  options.insert(options.end(), own_options);
  if (argc < 3 || argc % 2 == 0) show_usage(options);
  index = number("INDEX", argv[1], 0, UINT32_MAX);
  flows_path = argv[2];
  for (int i = 3; i < argc; i += 2) {
    const auto option = std::ranges::find(options, std::string_view(argv[i]), &Option::name);
    if (option == options.end()) show_usage(options);
    *option->value = number(argv[i], argv[i + 1], option->least, option->most);
    is_payload_given |= option->value == &payload_bytes;
  }
}

}  // namespace guest
