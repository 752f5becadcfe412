// How a NIC runs a transport (slowlight_nic.h), and the memory that it gives it.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/bytes.hpp"
#include "base/error.hpp"
#include "rdma/own_code.hpp"
#include "rdma/slowlight_nic.h"

#define LAW_WITHOUT_HOOKS
#include "rdma/slowlight_law.h"
#undef LAW_WITHOUT_HOOKS

#include "rdma/law_layout.h"

namespace slowlight::rdma {

// A transport has broken a rule. The text says what it did, and follows "its transport".
class TransportError : public Error {
 public:
  template <class... Args>
  [[gnu::cold, gnu::noinline]] explicit TransportError(fmt::format_string<Args...> text, Args&&... args)
      : Error(text, std::forward<Args>(args)...) {}
};

// Times are in picoseconds, sizes in bytes, and rates in bits a second.
using Parameters = std::map<std::string, double>;

struct AskedParameter {
  uint32_t kind = 0;                    // as NIC_TIME
  std::optional<double> default_taken;  // one outside the parameter's range stands for none
};
using AskedParameters = std::map<std::string, AskedParameter>;

enum class Hook : uint8_t {
  kSetup,
  kStart,
  kDeviceTimer,
  kOpen,
  kClose,
  kPosted,
  kTransmit,
  kReceive,
  kTimer
};

// A transport's code. All NICs and threads share it, so it has no state.
class Transport {
 public:
  virtual ~Transport() = default;

  // How each NIC's memory begins, in a multiple of 8 bytes. The device and the connections follow.
  virtual ByteView image() const { return {}; }

  // The hooks of one of the four that come with the program. They call Nic::serving directly.
  virtual const nic_transport* built_in() const { return nullptr; }

  // `device` and `connection` are offsets in `memory`. May throw TransportError.
  virtual void call(Hook hook, std::span<char> memory, uint32_t device, uint32_t connection) const = 0;
};

// One that is compiled into this program.
std::unique_ptr<Transport> native_transport(const nic_transport& hooks);

std::unique_ptr<Transport> own_transport(const OwnCode& code);

// The one in `code`, or else the built-in one of this name.
std::unique_ptr<Transport> load_transport(const std::string& name, const std::optional<OwnCode>& code = {});

// The calls of slowlight_nic.h that only a NIC can answer. They throw TransportError.
class Services {
 public:
  virtual uint32_t send(nic_packet& packet) = 0;
  virtual void reply(uint32_t connection, const nic_packet& packet) = 0;
  virtual uint32_t accept() = 0;
  virtual uint64_t accepted(uint32_t connection, int64_t first) = 0;
  virtual int64_t bytes_before(uint32_t connection, int64_t number) = 0;
  virtual void timed_out(uint32_t connection) = 0;
  virtual void visit(uint32_t connection) = 0;
  virtual void log(std::string_view name, double value) = 0;

 protected:
  ~Services() = default;
};

// A transport at work in one NIC. The transport can write all of its memory, so believe none of it.
class TransportInstance {
 public:
  // What `setup` has chosen.
  struct Format {
    bool is_extended = false;
    uint8_t data_words = 0, telemetry_hops = 0;
    bool needs_ecn = false, wants_ecn = false;
    bool is_roce_law = false, may_be_steady = false;  // see nic_steady.cpp
    uint32_t law_state_bytes = 0;
  };

  // Calls `setup` and `start`. Throws TransportError, also for a parameter that is unknown or out of range.
  // `asked` is told what the transport asked for.
  TransportInstance(const Transport& transport, const Parameters& parameters, const nic_device& facts,
                    AskedParameters* asked = nullptr);

  bool is_sandboxed() const { return device_ != 0; }  // only then do globals come first
  const nic_transport* built_in() const { return built_in_; }
  const Format& format() const { return format_; }
  nic_device& device() { return *reinterpret_cast<nic_device*>(&memory_[device_]); }
  nic_connection& connection(uint32_t id) { return connection_at(place_of(id)); }
  nic_connection& connection_at(uint32_t place) {
    return *reinterpret_cast<nic_connection*>(&memory_[place]);
  }
  uint32_t place_of(uint32_t id) const { return places_[id].offset; }  // until one of the next two calls
  uint32_t connection_bytes() const { return connection_bytes_; }

  // Makes it all zeros. The memory may move, so not during a hook.
  void clear_connection(uint32_t id);

  // Gives it its `extra_bytes`. Likewise.
  void fit_connection(uint32_t id) {
    if (static_cast<uint64_t>(connection(id).extra_bytes) > places_[id].extra_bytes) grow_connection(id);
  }

  [[gnu::noinline]] void call(Services* services, Hook hook, uint32_t id = 0);

  void serialize(auto& archive) { archive(memory_, places_, vacant_); }

 private:
  struct Place {
    uint32_t offset = 0;       // 0 if there is none yet
    uint32_t extra_bytes = 0;  // 0 or a power of two

    void serialize(auto& archive) { archive(offset, extra_bytes); }
  };

  void note_law();
  Place take_place(uint32_t extra_bytes);  // all zeros
  void leave(Place place);
  [[gnu::noinline]] void grow_connection(uint32_t id);

  const nic_transport* built_in_;
  uint32_t device_ = 0;  // an offset
  uint32_t connection_bytes_ = 0;
  Format format_;
  std::vector<char> memory_;
  const Transport& transport_;
  std::vector<Place> places_;                  // by connection
  std::vector<std::vector<uint32_t>> vacant_;  // offsets, by the bit width of their extra bytes
};

}  // namespace slowlight::rdma
