// A researcher's code (slowlight_switch.h) at work in one switch, and the memory that it is given.
#pragma once

#include "rdma/transport.hpp"
extern "C" {
#include "rdma/switch_call.h"
}

namespace slowlight::rdma {

std::unique_ptr<Transport> load_switch_code(const OwnCode& code);

// Answers switch_ask() and switch_log(). They throw TransportError.
class SwitchServices {
 public:
  virtual uint32_t answer(uint32_t what, uint32_t first, int64_t second) = 0;
  virtual void log(std::string_view name, double value) = 0;

 protected:
  ~SwitchServices() = default;
};

// The code can write all of its memory, so believe none of it. All calls may throw TransportError.
class SwitchInstance {
 public:
  SwitchInstance(const Transport& code, const switch_device& facts, std::span<const switch_port> ports);

  // Once, before any other hook. `asked` is told what the code asked for.
  void start(SwitchServices& services, const Parameters& parameters, AskedParameters& asked);
  void call(SwitchServices* services, uint32_t hook);

  const switch_traits& traits() const { return traits_; }
  bool has(uint32_t hook) const { return traits_.hooks >> hook & 1; }
  switch_device& device() { return *reinterpret_cast<switch_device*>(&memory_[device_]); }
  switch_call& question() { return *reinterpret_cast<switch_call*>(&memory_[call_]); }

  size_t memory_bytes() const { return memory_.size(); }
  void serialize(auto& archive) { archive(memory_); }

 private:
  const Transport& code_;
  Bytes memory_;
  uint32_t call_, device_;  // offsets
  switch_traits traits_{};
};

}  // namespace slowlight::rdma
