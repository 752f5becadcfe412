#include "experiment/code_parameters.hpp"

#include "experiment/units.hpp"

namespace slowlight {
namespace {

double read_code_parameter(const Setting& setting) {
  const std::string& text = setting.text();
  if (const auto number = parse_number(text)) return *number;
  if (const auto time = parse_duration(text)) return static_cast<double>(time->count());
  if (const auto bytes = parse_bytes(text)) return static_cast<double>(*bytes);
  if (const auto rate = parse_rate(text)) return static_cast<double>(rate->bits_per_second);
  if (text.ends_with('%')) return setting.number(0, 1e6);
  if (text == "true" || text == "false") return setting.boolean() ? 1 : 0;
  setting.fail(
      "is {}, but must be a number, a time, a size or a rate.\nWrite it like 0.5, 55us, 10MB or 5Gbps.",
      text);
}

void check_parameter_kind(const Setting& setting, uint32_t kind) {
  const std::string& text = setting.text();
  if (kind == NIC_TIME) {
    setting.duration();
  } else if (kind == NIC_SIZE) {
    setting.bytes(0, UINT64_MAX);
  } else if (kind == NIC_RATE) {
    if (text != "0" && !parse_rate(text))
      setting.fail("is {}, but must be a rate.\nWrite it like 50Mbps.", text);
  } else if (kind == NIC_NUMBER) {
    if (!parse_number(text) && !text.ends_with('%'))
      setting.fail("is {}, but the code reads it as a plain number.\nWrite it without a unit.", text);
  } else if (text != "true" && text != "false") {
    setting.integer(0, UINT64_MAX);
  }
}

}  // namespace

rdma::Parameters read_code_parameters(const Setting& section) {
  rdma::Parameters parameters;
  for (const Setting& parameter : section.entries()) {
    if (parameter) parameters[parameter.key()] = read_code_parameter(parameter);
  }
  return parameters;
}

void check_parameter_kinds(const Setting& section, const rdma::AskedParameters& asked) {
  for (const Setting& parameter : section.entries()) {
    if (parameter) check_parameter_kind(parameter, asked.at(parameter.key()).kind);
    if (parameter.was_never_given() && !asked.contains(parameter.key()))
      parameter.fail(
          "is removed, but was never given, and the code has no such parameter.\nCheck its spelling.");
  }
}

}  // namespace slowlight
