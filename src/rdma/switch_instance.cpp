#include "rdma/switch_instance.hpp"

#include <algorithm>

#include "rdma/sandbox.hpp"

namespace slowlight::rdma {
namespace {

constexpr uint64_t kSwitchStateBytesMax = 64 << 20;

// The hook that this thread is in.
struct SwitchHook {
  SwitchServices* services = nullptr;
  std::exception_ptr error;
};
constinit thread_local SwitchHook* switch_hook = nullptr;
constinit thread_local ParameterReader* switch_parameters = nullptr;  // during `start`

SwitchServices& switch_services() {
  if (!switch_hook->services) throw TransportError("called the switch before `start`");
  return *switch_hook->services;
}

double quantity_for_switch(uint32_t kind, const char* name, double fallback, double least, double most) {
  const auto read = [&] {
    if (!switch_parameters) throw TransportError("asked for the parameter {} after `start`", name);
    return std::optional(switch_parameters->read(kind, name, fallback, least, most));
  };
  return guarded(switch_hook->error, read).value_or(fallback);
}
uint32_t ask_for_switch(uint32_t what, uint32_t first, int64_t second) {
  return guarded(switch_hook->error, [&] { return switch_services().answer(what, first, second); });
}
void log_for_switch(const char* name, double value) {
  guarded(switch_hook->error, [&] { switch_services().log(name, value); });
}
void fail_for_switch(const char* reason) {
  guarded(switch_hook->error, [&] { throw TransportError("failed: {:.200}", reason); });
}

uint32_t whole_words(uint32_t bytes) { return (bytes + 7) / 8 * 8; }

}  // namespace

std::unique_ptr<Transport> load_switch_code(const OwnCode& code) {
  static constexpr const char* kHooks[] = {"start",  "start", "route",   "admit",
                                           "depart", "lost",  "receive", "timer"};
  return load_sandbox(code,
                      {{"nic_quantity", reinterpret_cast<void*>(quantity_for_switch)},
                       {"switch_ask", reinterpret_cast<void*>(ask_for_switch)},
                       {"nic_log", reinterpret_cast<void*>(log_for_switch)},
                       {"nic_fail", reinterpret_cast<void*>(fail_for_switch)}},
                      kHooks);
}

SwitchInstance::SwitchInstance(const Transport& code, const switch_device& facts,
                               std::span<const switch_port> ports)
    : code_(code),
      memory_(code.image()),
      call_(memory_.size()),
      device_(call_ + sizeof(switch_call) + 2 * ports.size() * sizeof(uint32_t)) {
  memory_.resize(device_ + sizeof facts + ports.size_bytes());
  device() = facts;
  device().port_count = ports.size();
  std::ranges::copy(ports, device().ports);
  call(nullptr, SWITCH_HOOK_SETUP);
  traits_ = question().traits;
  traits_.queues = std::max(traits_.queues, 1U);
  if (traits_.queues > SWITCH_QUEUES_MAX)
    throw TransportError("asked for over {} queues on a port", int{SWITCH_QUEUES_MAX});
  if (traits_.port_state_bytes > SWITCH_PORT_STATE_BYTES_MAX)
    throw TransportError("asked for a port's state of over {} bytes", int{SWITCH_PORT_STATE_BYTES_MAX});
  if (traits_.rack_state_bytes > SWITCH_RACK_STATE_BYTES_MAX)
    throw TransportError("asked for a rack's state of over {} bytes", int{SWITCH_RACK_STATE_BYTES_MAX});
  device().port_state_bytes = whole_words(traits_.port_state_bytes);
  device().rack_state_bytes = whole_words(traits_.rack_state_bytes);
  const uint64_t state_bytes =
      ports.size() * device().port_state_bytes + uint64_t{facts.racks} * device().rack_state_bytes;
  if (state_bytes > kSwitchStateBytesMax)
    throw TransportError("needs over 64 MiB in one switch for the states of its ports and of the racks");
  memory_.resize(memory_.size() + state_bytes);
}

void SwitchInstance::start(SwitchServices& services, const Parameters& parameters, AskedParameters& asked) {
  ParameterReader reader{parameters, asked};
  switch_parameters = &reader;
  const auto forget = [](ParameterReader*) { switch_parameters = nullptr; };
  const std::unique_ptr<ParameterReader, decltype(forget)> scope(&reader);
  call(&services, SWITCH_HOOK_START);
}

void SwitchInstance::call(SwitchServices* services, uint32_t hook) {
  SwitchHook running{services};
  switch_hook = &running;
  guarded(running.error, [&] { code_.call(static_cast<Hook>(hook), memory_, device_, call_); });
  switch_hook = nullptr;
  if (running.error) std::rethrow_exception(running.error);
}

}  // namespace slowlight::rdma
