#include "supervisor/host_packets.hpp"

#include <algorithm>
#include <cstring>

#include "base/check.hpp"
#include "base/prefetch.hpp"
#include "fabric/header_flow.hpp"
#include "supervisor/process/raw.hpp"
#include "supervisor/staged_tails.hpp"

namespace slowlight::supervisor {
namespace {

// Arrivals of one instant stay together, since a horizon cannot come between them.
size_t count_that_fits(std::span<const Delivery> arrivals, uint32_t held) {
  static_assert(kHostNicsMax <= contract::NicPort::kArrivalsMax);
  size_t count = 0;
  for (uint64_t bytes = 0; count < std::min<size_t>(arrivals.size(), contract::NicPort::kArrivalsMax - held);
       ++count) {
    bytes += staged_bytes(arrivals[count].bytes);
    if (bytes > Staging::kHostBytesMax && arrivals[count].time != arrivals[0].time) break;
  }
  while (count != 0 && count < arrivals.size() && arrivals[count].time == arrivals[count - 1].time) --count;
  CHECK(count != 0 || arrivals.empty() || held != 0);
  return count;
}

bool has_ports(const contract::IpHeader& header) {
  constexpr uint8_t kProtocolSctp = 132;
  const uint8_t protocol = header.protocol;
  return (protocol == contract::kProtocolUdp || protocol == contract::kProtocolTcp ||
          protocol == kProtocolSctp) &&
         !header.is_fragment();
}

// Only the fabric's hash reads the protocol and the ports from here on, and it takes the NIC for the source.
[[gnu::noinline]] void put_flow_in_ports(const char* packet, Sent& sent) {
  contract::LinkIpv6Header header{};
  memcpy(&header, packet, std::min<size_t>(sent.bytes, sizeof header));
  const uint32_t flow = flow_of_header(header, sent.source_port, sent.destination_port);
  sent.source_port = flow >> 16;
  sent.destination_port = flow;
  sent.protocol = kFlowInPorts;
}

}  // namespace

HostPackets::HostPackets(Context& context, HostId id, const Block& block, HostOutput& output)
    : context_(context),
      block_(block),
      port_(block.port()),
      output_(output),
      id_(id),
      first_seq_(context.experiment.host.first_seq),
      first_cable_{context.topology.uplink(nic_of(id)).rate, nic_address(nic_of(id))} {
  for (uint32_t index = 1; index < context.topology.host_nics(); ++index)
    further_cables_.push_back(
        {context.topology.uplink(nic_of(id, index)).rate, nic_address(nic_of(id, index))});
  for (uint32_t index = 0; index < context.topology.host_nics() && !context.rdma; ++index) {
    const RateSpell first = context.faults.rate_spell(context.topology.link_of(nic_of(id, index)), kTimeZero);
    is_slowed_ |= first.rate != cable_of(index).rate || first.until != kNever;
  }
}

VirtualTime HostPackets::follow_rates(VirtualTime time) {
  VirtualTime until = kNever;
  for (uint32_t index = 0; index < context_.topology.host_nics(); ++index) {
    Cable& cable = cable_of(index);
    if (time >= cable.rate_until) {
      const RateSpell spell = context_.faults.rate_spell(context_.topology.link_of(nic_of(id_, index)), time);
      cable.rate = spell.rate;
      cable.rate_until = spell.until;
    }
    port_.sending_rates[index] = cable.rate;
    until = std::min(until, cable.rate_until);
  }
  return until;
}

// Both ends lie beyond the change of rate, and so beyond this activation.
[[gnu::noinline]] void HostPackets::correct_end(const contract::Departure& departure, VirtualTime start) {
  const LinkId link = context_.topology.link_of(nic_of(id_, departure.nic));
  const VirtualTime end = start + context_.faults.serialization(link, departure.bytes, start);
  port_.sending_ends[departure.nic] = cable_of(departure.nic).free = end;
  first_corrected_ = std::min(first_corrected_, end);
}

void HostPackets::prefetch_arrivals(std::span<const Delivery> arrivals) const {
  prefetch_line_to_write(&port_);
  prefetch_line_to_write(port_.buffer_states);
  prefetch_line_to_write(port_.nics[0].departures);
  for (size_t i = 0; i < std::min<size_t>(arrivals.size(), contract::NicPort::kArrivalsMax); ++i) {
    if (i % 2 == 0) prefetch_line_to_write(&port_.nics[0].arrivals[i]);
    prefetch_bytes(arrivals[i].body.head, std::min<size_t>(arrivals[i].bytes, Body::kHeadBytes));
    if (arrivals[i].body.tail != nullptr) prefetch_line(arrivals[i].body.tail);
  }
}

void HostPackets::prefetch_departures() const {
  if (read_once(port_.journal_bytes) != 0) {
    prefetch_bytes(block_.at(contract::block::kJournal.offset), 2 * kCacheLineBytes);
    prefetch_bytes_to_write(&output_, sizeof output_);
  }
  for (uint32_t i = 0;
       i < std::min(read_once(port_.nics[0].departure_count), contract::NicPort::kDeparturesMax); ++i) {
    prefetch_line(block_.at(context_.pool.data_offset(port_.nics[0].departures[i].buffer)));
  }
}

bool HostPackets::choose(std::span<const Delivery>& arrivals, VirtualTime horizon, uint32_t held) {
  staged_ = arrivals.first(count_that_fits(arrivals, held));
  while (is_slowed_ && !staged_.empty() && staged_.back().time >= horizon)
    staged_ = staged_.first(staged_.size() - 1);
  arrivals = arrivals.subspan(staged_.size());
  return !staged_.empty();
}

uint32_t HostPackets::list(std::span<const Delivery> staged, uint32_t held, const Interval& interval,
                           const Staging& staging) {
  VirtualTime last = interval.start;
  uint32_t offset = staging.offset;
  contract::Arrival* const first = port_.nics[0].arrivals + held;
  contract::Arrival* next = first;
  static_assert(contract::NicPort::kArrivalsMax <= 64);
  StagedTails tails;
  StagingHints hints{.upcoming = staging.upcoming};
  for (const Delivery& packet : staged) {
    CHECK(packet.time >= last && packet.time < interval.horizon);
    last = packet.time;
    const uint16_t tail_back = tails.refer(packet, offset);
    hints.heads_only |= uint64_t{tail_back != 0} << (next - first);
    *next++ = {packet.time,       packet.sequence, packet.source.number,
               packet.is_trimmed, packet.nic,      offset / contract::Arrival::kAlignment,
               packet.tos,        packet.bytes,    tail_back};
    offset += tail_back != 0 ? Body::kHeadBytes : staged_bytes(packet.bytes);
    delivered_ += packet.bytes != 0;
    bytes_delivered_ += packet.bytes;
  }
  arrivals_hash_.copy_and_add(staged, staging.all + staging.offset, ArrivalHash::widest(), hints);
  port_.staging = reinterpret_cast<const uint8_t*>(contract::staging::kAddress);
  port_.nics[0].arrival_count = held + staged.size();
  return offset;
}

const char* HostPackets::take_lists(const Interval& interval, std::vector<Sent>& departures) {
  const uint32_t departure_count = read_once(port_.nics[0].departure_count);
  const uint32_t drop_count = read_once(port_.nics[0].drop_count);
  port_.nics[0].departure_count = port_.nics[0].drop_count = 0;
  if (departure_count > contract::NicPort::kDeparturesMax || drop_count > contract::NicPort::kDropsMax)
    return "port";
  for (uint32_t i = 0; i < departure_count; ++i) {
    if (!take(read_once(port_.nics[0].departures[i]), interval, departures)) return "transmit queue";
  }
  for (uint32_t i = 0; i < drop_count; ++i) {
    if (!take(read_once(port_.nics[0].drops[i]), interval)) return "list of drops";
  }
  return nullptr;
}

bool HostPackets::take(const contract::Departure& departure, const Interval& interval,
                       std::vector<Sent>& departures) {
  const contract::PoolLayout& pool = context_.pool;
  if (!pool.contains(departure.buffer) || departure.bytes < sizeof(contract::IpHeader) ||
      departure.bytes > std::min(pool.capacity(departure.buffer), context_.topology.mtu()) ||
      departure.time < interval.start || departure.nic > further_cables_.size()) {
    return false;
  }
  if (interval.is_after_end()) {
    free_buffer(block_.view(), departure.buffer);
    return true;
  }
  BodyHandle body = departure.buffer;
  const char* packet = block_.at(pool.data_offset(body));
  if (!pool.may_stay_in_flight(body)) [[unlikely]] {
    body = context_.spilled.take(block_, pool, departure);
    packet = context_.spilled.get(body).head;
  }
  const contract::IpHeader header = read_once(*reinterpret_cast<const contract::IpHeader*>(packet));
  const NicId destination = nic_at(header.destination);
  Cable& cable = cable_of(departure.nic);
  const VirtualTime start = departure.time - cable.rate.serialization(departure.bytes);
  if (start < std::max(interval.start, cable.free) || start >= interval.horizon) return false;
  if (!context_.topology.has(destination) || host_of(destination) == id_) return false;
  contract::Be16 ports[2] = {0, 0};
  if (has_ports(header) && header.header_bytes() + sizeof ports <= departure.bytes) {
    memcpy(ports, packet + header.header_bytes(), sizeof ports);
  }
  cable.free = departure.time;
  if (is_slowed_ && cable.free > cable.rate_until) [[unlikely]]
    correct_end(departure, start);
  departures.push_back({start, cable.free, static_cast<uint32_t>(first_seq_ + sent_++), body, destination,
                        departure.bytes, ports[0], ports[1], header.protocol, header.tos, header.ttl,
                        static_cast<uint8_t>(departure.nic)});
  if (header.source != cable.address || header.protocol == kFlowInPorts) [[unlikely]]
    put_flow_in_ports(packet, departures.back());
  return true;
}

VirtualTime HostPackets::start_of(const contract::Departure& planned) const {
  return std::clamp(planned.time, kTimeZero, kNever) - first_cable_.rate.serialization(planned.bytes);
}

bool HostPackets::take_planned(const contract::Departure& planned, const Interval& interval,
                               std::vector<Sent>& departures) {
  using contract::PoolLayout;
  if (!context_.pool.contains(planned.buffer)) return false;
  *block_.at(PoolLayout::state_offset(planned.buffer)) =
      PoolLayout::state_byte(planned.buffer, PoolLayout::kDeparted);
  return take(planned, interval, departures);
}

bool HostPackets::take(const contract::HostDrop& drop, const Interval& interval) {
  if (interval.is_after_end()) return true;
  if (drop.time < interval.start || drop.time >= interval.horizon ||
      !context_.topology.can_send(drop.source) || drop.nic > further_cables_.size() || delivered_ == 0 ||
      drop.bytes > bytes_delivered_) {
    return false;
  }
  --delivered_;
  bytes_delivered_ -= drop.bytes;
  output_.add({drop.time, drop.sequence, node_of(id_), drop.source, nic_of(id_, drop.nic), drop.bytes,
               drop.tos, drop.reason});
  return true;
}

// The totals run ahead of the host's clock, as far as the horizon, on which no verdict may depend.
uint64_t HostPackets::payload_delivered_by(VirtualTime time) const {
  uint64_t bytes = bytes_delivered_ - delivered_ * sizeof(contract::IpHeader);
  const std::span<const Drop> drops = output_.drops();
  for (auto drop = drops.rbegin(); drop != drops.rend() && drop->time >= time; ++drop)
    bytes += drop->bytes - sizeof(contract::IpHeader);
  for (auto packet = staged_.rbegin(); packet != staged_.rend() && packet->time > time; ++packet)
    bytes -= packet->bytes == 0 ? 0 : packet->bytes - sizeof(contract::IpHeader);
  return bytes;
}

}  // namespace slowlight::supervisor
