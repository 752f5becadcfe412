// Runs a researcher's transport or switch. journal/own-rdma-transports.md says why in this way.
#include "rdma/sandbox.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <csetjmp>
#include <csignal>
#include <cstring>

#include "rdma/sandbox_call.h"

namespace slowlight::rdma {
namespace {

// Only the sandbox's own frames lie between the two ends of this jump.
constinit thread_local std::jmp_buf sandbox_exit{};
constinit thread_local const char* sandbox_deed = nullptr;

[[noreturn]] void sandbox_stop(const char* deed) {
  sandbox_deed = deed;
  _longjmp(sandbox_exit, 1);
}

// A sandbox has its own C library, and takes from this one only what has one exact result.
// The rest is for the native build under gdb.
const LoadedCode::Symbols& offered_symbols() {
  using Unary = double (*)(double);
  using Binary = double (*)(double, double);
#define OFFER(name, ...) \
  { #name, reinterpret_cast < void*>(__VA_ARGS__(name)) }
#define OFFER_MATH(name, ...) OFFER(name, __VA_ARGS__), OFFER(name##f)
  static const LoadedCode::Symbols symbols{OFFER(sandbox_stop),
                                           OFFER(memcpy),
                                           OFFER(memmove),
                                           OFFER(memset),
                                           OFFER(memcmp),
                                           OFFER(strlen),
                                           OFFER(strcmp),
                                           OFFER(snprintf),
                                           OFFER(qsort),
                                           OFFER(abort),
                                           OFFER(abs, static_cast<int (*)(int)>),
                                           OFFER(llabs),
                                           OFFER(labs),
                                           OFFER(strncmp),
                                           OFFER(strcpy),
                                           OFFER(strncpy),
                                           OFFER(strcat),
                                           OFFER_MATH(sqrt, Unary),
                                           OFFER_MATH(floor, Unary),
                                           OFFER_MATH(ceil, Unary),
                                           OFFER_MATH(trunc, Unary),
                                           OFFER_MATH(nearbyint, Unary),
                                           OFFER_MATH(rint, Unary),
                                           OFFER_MATH(round, Unary),
                                           OFFER_MATH(cbrt, Unary),
                                           OFFER_MATH(exp, Unary),
                                           OFFER_MATH(exp2, Unary),
                                           OFFER_MATH(expm1, Unary),
                                           OFFER_MATH(log, Unary),
                                           OFFER_MATH(log2, Unary),
                                           OFFER_MATH(log10, Unary),
                                           OFFER_MATH(log1p, Unary),
                                           OFFER_MATH(sin, Unary),
                                           OFFER_MATH(cos, Unary),
                                           OFFER_MATH(tan, Unary),
                                           OFFER_MATH(asin, Unary),
                                           OFFER_MATH(acos, Unary),
                                           OFFER_MATH(atan, Unary),
                                           OFFER_MATH(sinh, Unary),
                                           OFFER_MATH(cosh, Unary),
                                           OFFER_MATH(tanh, Unary),
                                           OFFER_MATH(erf, Unary),
                                           OFFER_MATH(erfc, Unary),
                                           OFFER_MATH(pow, Binary),
                                           OFFER_MATH(fmod, Binary),
                                           OFFER_MATH(fmin, Binary),
                                           OFFER_MATH(fmax, Binary),
                                           OFFER_MATH(fdim, Binary),
                                           OFFER_MATH(hypot, Binary),
                                           OFFER_MATH(atan2, Binary),
                                           OFFER_MATH(ldexp, static_cast<double (*)(double, int)>),
                                           OFFER_MATH(fma, static_cast<double (*)(double, double, double)>)};
#undef OFFER_MATH
  return symbols;
}

class SandboxedTransport final : public Transport {
 public:
  SandboxedTransport(ByteView elf, const LoadedCode::Symbols& offered, std::span<const char* const> hooks)
      : hooks_(hooks), code_(elf, offered), run_(code_.function<void(const sandbox_call*)>("sandbox_run")) {
    if (_setjmp(sandbox_exit) != 0) throw TransportError("{}", sandbox_deed);
    image_.resize(code_.function<uint32_t(char*)>("sandbox_start")(image_.data()));
  }

  ByteView image() const override { return image_; }

  void call(Hook hook, std::span<char> memory, uint32_t device, uint32_t connection) const override {
    const sandbox_call call{reinterpret_cast<uint8_t*>(memory.data()), static_cast<uint32_t>(memory.size()),
                            static_cast<uint32_t>(hook), device, connection};
    if (_setjmp(sandbox_exit) != 0) throw TransportError("{} in `{}`", sandbox_deed, hooks_[call.hook]);
    run_(&call);
  }

 private:
  std::span<const char* const> hooks_;
  LoadedCode code_;
  void (*run_)(const sandbox_call*);
  Bytes image_ = Bytes(SANDBOX_IMAGE_BYTES_MAX, '\0');
};

// For one thread, under gdb. Each NIC's globals are swapped in for its hooks.
class DebuggedTransport final : public Transport {
 public:
  DebuggedTransport(ByteView elf, const LoadedCode::Symbols& offered)
      : code_(elf, offered, OwnCode::kDebuggedAt),
        run_(code_.function<void(uint32_t, char*, char*)>("nic_call_hook")),
        image_(code_.variables().begin(), code_.variables().end()) {
    image_.resize((image_.size() + 7) / 8 * 8);
    std::raise(SIGTRAP);  // breakpoints can now be set
  }

  ByteView image() const override { return image_; }

  void call(Hook hook, std::span<char> memory, uint32_t device, uint32_t connection) const override {
    const std::span<char> globals = code_.variables();
    std::ranges::copy(memory.first(globals.size()), globals.begin());
    run_(static_cast<uint32_t>(hook), &memory[device], memory.data() + connection);
    std::ranges::copy(globals, memory.begin());
  }

 private:
  LoadedCode code_;
  void (*run_)(uint32_t, char*, char*);
  Bytes image_;
};

}  // namespace

std::unique_ptr<Transport> load_sandbox(const OwnCode& code, LoadedCode::Symbols calls,
                                        std::span<const char* const> hooks) {
  calls.insert(offered_symbols().begin(), offered_symbols().end());
  if (code.sandboxed.empty()) return std::make_unique<DebuggedTransport>(code.debuggable, calls);
  return std::make_unique<SandboxedTransport>(code.sandboxed, calls, hooks);
}

std::unique_ptr<Transport> own_transport(const OwnCode& code) {
  static constexpr const char* kHooks[] = {"setup",  "start",    "device_timer", "open", "close",
                                           "posted", "transmit", "receive",      "timer"};
  return load_sandbox(
      code,
      {OFFER(nic_quantity), OFFER(nic_send), OFFER(nic_reply), OFFER(nic_accept), OFFER(nic_accepted),
       OFFER(nic_bytes_before), OFFER(nic_timed_out), OFFER(nic_find), OFFER(nic_log), OFFER(nic_fail)},
      kHooks);
}
#undef OFFER

double ParameterReader::read(uint32_t kind, const char* name, double fallback, double least, double most) {
  auto& [key, noted] = *asked.try_emplace(name, AskedParameter{kind}).first;
  const auto found = parameters.find(key);
  if (found == parameters.end()) {
    if (fallback >= least && fallback <= most) noted.default_taken = fallback;
    return fallback;
  }
  if (found->second >= least && found->second <= most) return found->second;
  throw TransportError(
      "needs {} to be from {} to {}, and it is {}. Times count in picoseconds, and rates in bits a second",
      name, least, most, found->second);
}

void ParameterReader::refuse_unasked() const {
  for (const auto& [name, value] : parameters) {
    if (asked.contains(name)) continue;
    std::vector<std::string> names;
    for (const auto& known : asked) names.push_back(known.first);
    throw TransportError("has no parameter {}. It has {}", name,
                         asked.empty() ? "none" : fmt::to_string(fmt::join(names, ", ")));
  }
}

void check_log_row(std::string_view name, double value) {
  const auto is_plain = [](unsigned char c) { return std::isalnum(c) || std::strchr("_:. ", c); };
  if (name.empty() || name.size() > 64 || !std::ranges::all_of(name, is_plain))
    throw TransportError("logged under a name that is not 1 to 64 letters, digits, spaces and any of _:.");
  if (!std::isfinite(value)) throw TransportError("logged {} as {}", name, value);
}

}  // namespace slowlight::rdma
