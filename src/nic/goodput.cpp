#include "nic/goodput.hpp"

namespace slowlight::nic {

GoodputMeter::GoodputMeter(contract::Port& port, Arena& arena, void (*flush_port)())
    : watch_(port.config.goodput_watch),
      arena_(arena),
      flush_port_(flush_port),
      port_(port),
      hosts_(port.config.host_count) {
  for (uint32_t program = 0; program < port.config.program_count; ++program) {
    const bool plays = port.config.programs[program].plays_flows;
    has_others_ |= !plays && port.config.has_traffic;
    if (plays && port.config.nic_owner != contract::NicOwner::kStack)
      owners().note_socket(program, true, DatagramOwners::kAnyProtocol);
  }
  const Duration packet_time_max =
      std::min_element(port.config.link_rates, port.config.link_rates + port.config.nics)
          ->serialization(port.config.mtu);
  only_in_load_ = {tabulates() ? kNever : watch_.load.from + packet_time_max, watch_.load.to};
  if (!tabulates()) watched_ = {watch_.load.from, watch_.load.to + packet_time_max};
}

Period GoodputMeter::coming_in(const Bearer& bearer) const {
  return {bearer.time - port_.config.link_rates[bearer.nic].serialization(bearer.packet_bytes), bearer.time};
}

DatagramOwners& GoodputMeter::owners() {
  if (owners_ == nullptr) owners_ = arena_.create<DatagramOwners>(arena_);
  return *owners_;
}

[[gnu::noinline]] uint32_t GoodputMeter::place_exactly(Bearer bearer, uint32_t bytes, bool is_opaque) {
  const auto in_load = static_cast<uint32_t>(contract::share_during(watch_.load, coming_in(bearer), bytes));
  port_.goodput.load_bytes += in_load;
  if (is_opaque && tabulates()) bearer.flow.basis = owners().basis_of(bearer.flow);
  tabulate(bearer, bytes);
  return in_load;
}

[[gnu::noinline]] void GoodputMeter::tabulate(Bearer bearer, uint32_t bytes) {
  watch_.for_each_share(coming_in(bearer), bytes, [&](VirtualTime start, uint64_t share) {
    list({start, share, bearer.flow});
  });
  if (bearer.flow.basis != contract::GoodputBasis::kAwaitsReport) return;
  port_.last_for_player = std::max(port_.last_for_player, bearer.time);
  if (const uint64_t late = contract::share_during({watch_.window.to}, coming_in(bearer), bytes))
    list({watch_.start_for_reports(bearer.time - Duration{1}), late, bearer.flow});
}

[[gnu::cold, gnu::noinline]] void GoodputMeter::sort_load(contract::FlowKey flow, uint32_t bytes) {
  const contract::GoodputBasis basis = owners().basis_of(flow);
  if (bytes != 0 && basis != contract::GoodputBasis::kAwaitsReport) list({kNever, bytes, {.basis = basis}});
}

void GoodputMeter::count_late(VirtualTime came, uint64_t bytes) {
  using enum contract::GoodputBasis;
  list({kNever, bytes, {.basis = load_.covers(came) ? kLateOut : kLateIn}});
}

bool GoodputMeter::count_reporter(int process) {
  const auto [came, read] = streams_.take_bytes_of(process);
  if (came != 0) list({kNever, came, {.basis = contract::GoodputBasis::kToReporter}});
  if (read != 0) list({kNever, read, {.basis = contract::GoodputBasis::kReadByReporter}});
  return came + read != 0;
}

void GoodputMeter::count_late_streams(int process) {
  const auto [came, read] = streams_.take_bytes_of(process);
  if (came != read)
    count_late(came > read ? load_.from : kNever, std::max(came, read) - std::min(came, read));
}

void GoodputMeter::note_unread(const Bearer& bearer, uint32_t bytes, bool is_datagram) {
  const contract::FlowKey& flow = bearer.flow;
  if (flow.protocol != contract::kProtocolUdp || bearer.time >= load_.to) return;
  if (owners_ != nullptr && owners_->is_players_port(flow.destination_port))
    unread_.add(flow.destination_port, bearer.time < load_.from, bytes, is_datagram);
}

void GoodputMeter::note_read(uint16_t port, uint64_t bytes, VirtualTime time) {
  const auto [early, inside] = unread_.take(port, bytes);
  const uint64_t late = load_.covers(time) ? early : inside;
  if (late != 0) count_late(load_.covers(time) ? kNever : load_.from, late);
}

void GoodputMeter::count_report(VirtualTime time, contract::FlowKey flow, uint64_t bytes) {
  flow.basis = contract::GoodputBasis::kReport;
  list({time < watch_.window.from ? kNever : watch_.start_for_reports(time), bytes, flow});
}

void GoodputMeter::list(const contract::Receipt& receipt) {
  if (port_.receipt_count != 0) {
    contract::Receipt& last = port_.receipts[port_.receipt_count - 1];
    if (last.start == receipt.start && last.flow == receipt.flow) return void(last.bytes += receipt.bytes);
  }
  if (port_.receipt_count == contract::Port::kReceiptsMax) flush_port_();
  port_.receipts[port_.receipt_count++] = receipt;
}

GoodputMeter::Holds& GoodputMeter::holds_at(VirtualTime time) {
  const VirtualTime start = interval_start(time);
  const uint32_t index = holds_.partition_point([&](const Holds& holds) { return holds.start < start; });
  if (index == holds_.size() || holds_[index].start != start) holds_.insert(arena_, index, {start, 0});
  return holds_[index];
}

[[gnu::noinline]] void GoodputMeter::hold(VirtualTime arrival) {
  if (!tabulates()) return;
  ++holds_at(arrival).count;
  port_.goodput_pending_from = holds_.front().start;
}

[[gnu::noinline]] void GoodputMeter::release(VirtualTime arrival) {
  if (!tabulates()) return;
  --holds_at(arrival).count;
  while (!holds_.empty() && holds_.front().count == 0) holds_.pop_front();
  port_.goodput_pending_from = holds_.empty() ? kNever : holds_.front().start;
}

}  // namespace slowlight::nic
