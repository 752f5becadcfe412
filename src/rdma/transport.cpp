#include "rdma/transport.hpp"

#include <bit>
#include <utility>

#include "rdma/sandbox.hpp"
#include "rdma/wire.hpp"

extern "C" const nic_transport dcqcn_transport, hpcc_transport, swift_transport, nscc_transport;

namespace slowlight::rdma {
namespace {

constexpr uint32_t kStateBytesMax = 1 << 20;

class NativeTransport final : public Transport {
 public:
  explicit NativeTransport(const nic_transport& hooks)
      : hooks_(hooks),
        of_device_{hooks.setup, hooks.start, hooks.device_timer},
        of_connection_{hooks.open, hooks.close, hooks.posted, hooks.transmit, hooks.receive, hooks.timer} {}

  const nic_transport* built_in() const override {
    constexpr const nic_transport* kAll[] = {&dcqcn_transport, &hpcc_transport, &swift_transport,
                                             &nscc_transport};
    return std::ranges::count(kAll, &hooks_) != 0 ? &hooks_ : nullptr;
  }

  void call(Hook hook, std::span<char> memory, uint32_t device, uint32_t connection) const override {
    auto* its_device = reinterpret_cast<nic_device*>(&memory[device]);
    if (const auto index = static_cast<size_t>(hook); index < std::size(of_device_)) {
      if (of_device_[index]) of_device_[index](its_device);
    } else if (const auto function = of_connection_[index - std::size(of_device_)]) {
      function(its_device, reinterpret_cast<nic_connection*>(&memory[connection]));
    }
  }

 private:
  const nic_transport& hooks_;
  void (*of_device_[3])(nic_device*);
  void (*of_connection_[6])(nic_device*, nic_connection*);
};

// The hook that this thread is in.
struct Running {
  TransportInstance& instance;
  Services* services;
  std::exception_ptr error;
};
constinit thread_local Running* running = nullptr;
constinit thread_local ParameterReader* starting = nullptr;  // if that has no services

auto in_hook(const auto& call) { return guarded(running->error, call); }

Services& services() {
  if (!running->services) throw TransportError("called the NIC in `setup` or `start`");
  return *running->services;
}

double parameter(uint32_t kind, const char* name, double fallback, double least, double most) {
  if (running->services) throw TransportError("asked for the parameter {} after `start`", name);
  return starting->read(kind, name, fallback, least, most);
}

}  // namespace

std::unique_ptr<Transport> native_transport(const nic_transport& hooks) {
  return std::make_unique<NativeTransport>(hooks);
}

std::unique_ptr<Transport> load_transport(const std::string& name, const std::optional<OwnCode>& code) {
  if (code) return own_transport(*code);
  if (name == "dcqcn") return native_transport(dcqcn_transport);
  if (name == "hpcc") return native_transport(hpcc_transport);
  if (name == "swift") return native_transport(swift_transport);
  if (name == "nscc") return native_transport(nscc_transport);
  throw InputError("this build has no RDMA transport {}", name);
}

TransportInstance::TransportInstance(const Transport& transport, const Parameters& parameters,
                                     const nic_device& facts, AskedParameters* asked)
    : built_in_(transport.built_in()),
      device_(transport.image().size()),
      memory_(transport.image().begin(), transport.image().end()),
      transport_(transport),
      vacant_(std::bit_width(kStateBytesMax) + 1) {
  AskedParameters unwanted;
  ParameterReader start{parameters, asked ? *asked : unwanted};
  starting = &start;
  memory_.resize(device_ + sizeof facts);
  device() = facts;
  device().timer_at = NIC_NEVER;
  call(nullptr, Hook::kSetup);

  const nic_device& chosen = device();
  if (std::max(chosen.device_bytes, chosen.connection_bytes) > kStateBytesMax)
    throw TransportError("asked for a state of over {} bytes", kStateBytesMax);
  if (!chosen.extended && (chosen.data_words != 0 || chosen.telemetry_hops != 0))
    throw TransportError("asked for words or telemetry without the extended format");
  if (chosen.data_words > NIC_WORDS_MAX || chosen.telemetry_hops > NIC_HOPS_MAX ||
      extended_header_bytes(chosen.data_words, chosen.telemetry_hops) > kHeadBytes) {
    throw TransportError("asked for more words and telemetry than a packet has room for");
  }
  format_ = {chosen.extended != 0, uint8_t(chosen.data_words), uint8_t(chosen.telemetry_hops),
             chosen.needs_ecn != 0, chosen.wants_ecn != 0};
  connection_bytes_ = sizeof(nic_connection) + (chosen.connection_bytes + 7) / 8 * 8;
  memory_.resize(memory_.size() + (chosen.device_bytes + 7) / 8 * 8);
  call(nullptr, Hook::kStart);
  starting = nullptr;
  start.refuse_unasked();
  note_law();
}

void TransportInstance::note_law() {
  if (!device().is_law || format_.is_extended ||
      memory_.size() < device_ + sizeof(nic_device) + sizeof(struct law_nic))
    return;
  const struct law_nic& law = *law_nic(&device());
  format_.law_state_bytes = law.state_bytes;
  format_.is_roce_law =
      sizeof(nic_connection) + sizeof(law_connection) + law.state_bytes + sizeof(law_in_order) <=
      connection_bytes_;
  format_.may_be_steady = format_.is_roce_law && !law.hears_acks;
}

TransportInstance::Place TransportInstance::take_place(uint32_t extra_bytes) {
  std::vector<uint32_t>& vacant = vacant_[std::bit_width(extra_bytes)];
  const size_t bytes = connection_bytes_ + extra_bytes;
  if (vacant.empty()) {
    if (memory_.size() + bytes > UINT32_MAX) throw TransportError("needs over 4 GiB for its connections");
    vacant.push_back(memory_.size());
    memory_.resize(memory_.size() + bytes);
  }
  const Place place{vacant.back(), extra_bytes};
  vacant.pop_back();
  std::fill_n(&memory_[place.offset], bytes, 0);
  return place;
}

void TransportInstance::leave(Place place) {
  if (place.offset != 0) vacant_[std::bit_width(place.extra_bytes)].push_back(place.offset);
}

void TransportInstance::clear_connection(uint32_t id) {
  if (id >= places_.size()) places_.resize(id + 1);
  leave(places_[id]);
  places_[id] = take_place(0);
}

void TransportInstance::grow_connection(uint32_t id) {
  const auto wanted = static_cast<uint64_t>(connection(id).extra_bytes);
  if (wanted > kStateBytesMax) throw TransportError("needs `extra_bytes` to be from 0 to {}", kStateBytesMax);
  const Place old = std::exchange(places_[id], take_place(std::bit_ceil(std::max<uint32_t>(wanted, 8))));
  std::copy_n(&memory_[old.offset], connection_bytes_ + old.extra_bytes, &memory_[places_[id].offset]);
  leave(old);
}

void TransportInstance::call(Services* services, Hook hook, uint32_t id) {
  Running call{*this, services};
  running = &call;
  in_hook([&] { transport_.call(hook, memory_, device_, hook < Hook::kOpen ? 0 : places_[id].offset); });
  running = nullptr;
  if (call.error) std::rethrow_exception(call.error);
}

extern "C" {

double nic_quantity(uint32_t kind, const char* name, double fallback, double least, double most) {
  return in_hook([&] { return std::optional(parameter(kind, name, fallback, least, most)); })
      .value_or(fallback);
}
uint32_t nic_send(nic_packet* packet) {
  return in_hook([&] { return services().send(*packet); });
}
void nic_reply(uint32_t connection, const nic_packet* packet) {
  in_hook([&] { services().reply(connection, *packet); });
}
uint32_t nic_accept() {
  return in_hook([] { return services().accept(); });
}
uint64_t nic_accepted(uint32_t connection, int64_t first) {
  return in_hook([&] { return services().accepted(connection, first); });
}
int64_t nic_bytes_before(uint32_t connection, int64_t number) {
  return in_hook([&] { return services().bytes_before(connection, number); });
}
void nic_timed_out(uint32_t connection) {
  in_hook([&] { services().timed_out(connection); });
}
nic_connection* nic_find(uint32_t connection) {
  return in_hook([&] {
    services().visit(connection);
    return &running->instance.connection(connection);
  });
}
void nic_fail(const char* reason) {
  in_hook([&] { throw TransportError("failed: {:.200}", reason); });
}
void nic_log(const char* name, double value) {
  in_hook([&] { services().log(name, value); });
}
}

}  // namespace slowlight::rdma
