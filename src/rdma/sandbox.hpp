// What a NIC's transport and a switch's code have in common as they run in the sandbox.
#pragma once

#include <exception>

#include "rdma/loaded_code.hpp"
#include "rdma/transport.hpp"

namespace slowlight::rdma {

// `calls` are what the code may call beyond the C library, and `hooks` outlive it and name its hooks.
std::unique_ptr<Transport> load_sandbox(const OwnCode& code, LoadedCode::Symbols calls,
                                        std::span<const char* const> hooks);

// No exception may pass through the code's frames. The first is kept in `error` until the hook returns.
template <class Call>
auto guarded(std::exception_ptr& error, const Call& call) -> decltype(call()) {
  if (error) return decltype(call())();
  try {
    return call();
  } catch (...) {
    if (!error) error = std::current_exception();
    return decltype(call())();
  }
}

// These all throw TransportError.
struct ParameterReader {
  // As nic_quantity().
  double read(uint32_t kind, const char* name, double fallback, double least, double most);
  void refuse_unasked() const;

  const Parameters& parameters;
  AskedParameters& asked;
};
void check_log_row(std::string_view name, double value);

}  // namespace slowlight::rdma
