#include "netstack/test_host.hpp"

#include <sys/mman.h>

#include <cstring>
#include <set>
#include <stdexcept>

#include "base/check.hpp"

namespace slowlight::netstack::testing_net {
namespace {

constexpr uint8_t kWiped = 0xdd;
constexpr uint64_t kStaging = block::kJournal.offset;  // which no stack uses, nor the regions after it

std::set<TestHost*> live_hosts;  // the stack's hooks carry no context

Port& map_block(const HostConfig& config) {
  void* memory = mmap(nullptr, block::kBytes, PROT_READ | PROT_WRITE,
                      MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  CHECK(memory != MAP_FAILED);
  Port& port = *static_cast<Port*>(memory);
  port.config = config;
  port.staging = port.at(kStaging);
  return port;
}

}  // namespace

HostConfig config_for(HostId id) {
  HostConfig config{};
  config.id = id;
  config.host_count = 4;
  config.seed = 1;
  config.link_rates[0] = {100'000'000'000};
  config.mtu = 1500;
  return config;
}

TestHost::TestHost(const HostConfig& config)
    : port_(map_block(config)), arena_(port_.at(block::kArena.offset), block::kArena.bytes) {
  const nic::HostHooks hooks{[] {
                               for (TestHost* host : live_hosts) host->flush();
                             },
                             [](const char* reason) { throw std::runtime_error(reason); }};
  port_.nics[0].id = nic_of(config.id);
  nic_ = std::make_unique<nic::Nic>(port_.nics[0], nic::HostContext{port_, arena_, timers_, now_}, hooks);
  stack_ = std::make_unique<Stack>(*nic_);
  live_hosts.insert(this);
}

TestHost::~TestHost() {
  live_hosts.erase(this);
  stack_.reset();
  nic_.reset();
  munmap(&port_, block::kBytes);
}

size_t TestHost::buffers_in_use() const {
  size_t count = 0;
  for (PoolLayout::Buffer buffer = 0; buffer < 1 << 16; ++buffer)
    count += (*port_.at(PoolLayout::state_offset(buffer)) | *port_.at(PoolLayout::kept_offset(buffer))) != 0;
  return count;
}

void TestHost::will_receive(VirtualTime time, PacketBytes packet, uint8_t paused) {
  CHECK(time >= now_);
  waiting_.emplace(time, Waiting{std::move(packet), paused});
}

VirtualTime TestHost::next_work() const {
  return std::min(
      {nic_->next_event(), timers_.next_time(), waiting_.empty() ? kNever : waiting_.begin()->first});
}

// Returns the horizon, which is earlier if they do not all fit.
VirtualTime TestHost::stage_arrivals(VirtualTime horizon) {
  constexpr uint32_t kBatch = 40;
  uint32_t offset = 0;
  for (port_.nics[0].arrival_count = 0; !waiting_.empty() && waiting_.begin()->first < horizon;
       waiting_.erase(waiting_.begin())) {
    const auto& [time, item] = *waiting_.begin();
    if (port_.nics[0].arrival_count >= kBatch &&
        time > port_.nics[0].arrivals[port_.nics[0].arrival_count - 1].time)
      return time;
    CHECK(port_.nics[0].arrival_count < contract::NicPort::kArrivalsMax);
    std::ranges::copy(item.packet, port_.at(kStaging + uint64_t{Arrival::kAlignment} * offset));
    port_.nics[0].arrivals[port_.nics[0].arrival_count++] = {
        time, arrivals_++, 0, 0, 0, offset, item.paused, static_cast<uint16_t>(item.packet.size())};
    offset += item.packet.size() / Arrival::kAlignment + 1;
  }
  return horizon;
}

void TestHost::run_until(VirtualTime horizon, const std::function<void()>& program) {
  for (VirtualTime end = kTimeZero; end < horizon; now_ = end) {
    end = stage_arrivals(horizon);
    nic_->begin_activation();
    stack_->begin_activation();
    for (VirtualTime next; (next = std::min(nic_->next_event(), timers_.next_time())) < end; program()) {
      now_ = std::max(now_, next);
      nic_->next_event() == next ? nic_->run_event(*stack_) : timers_.fire_next(now_);
    }
    stack_->end_activation();
    for (uint32_t i = 0; i < port_.nics[0].arrival_count; ++i)
      std::memset(port_.at(kStaging + uint64_t{Arrival::kAlignment} * port_.nics[0].arrivals[i].offset),
                  kWiped, port_.nics[0].arrivals[i].bytes);
    flush();
  }
}

void TestHost::flush() {
  const PoolLayout layout(port_.config.mtu);
  for (const Departure& departure :
       std::span(port_.nics[0].departures, std::exchange(port_.nics[0].departure_count, 0))) {
    uint8_t* bytes = port_.at(layout.data_offset(departure.buffer));
    const uint32_t mark = PoolLayout::tail_mark(departure.buffer);
    const uint32_t own = mark != 0 ? PoolLayout::kSmallBytes : departure.bytes;
    const uint8_t* rest = port_.at(mark == 0 || PoolLayout::is_slice(departure.buffer)
                                       ? PoolLayout::slice_offset(departure.buffer)
                                       : layout.tail_offset(mark - 1));
    sent_.push_back({departure.time, {bytes, bytes + own}});
    sent_.back().bytes.insert(sent_.back().bytes.end(), rest, rest + (departure.bytes - own));
    if (*port_.at(PoolLayout::kept_offset(PoolLayout::plain(departure.buffer))) == 0)
      std::memset(bytes, kWiped, own);
    *port_.at(PoolLayout::state_offset(departure.buffer)) = PoolLayout::kFree;
  }
  drops.insert(drops.end(), port_.nics[0].drops,
               port_.nics[0].drops + std::exchange(port_.nics[0].drop_count, 0));
}

std::vector<Sent> TestHost::take_sent() {
  flush();
  return std::exchange(sent_, {});
}

}  // namespace slowlight::netstack::testing_net
