#include "supervisor/host_rdma.hpp"

#include "experiment/ideal_time.hpp"
#include "fabric/draws.hpp"
#include "fabric/present_paths.hpp"
#include "supervisor/process/machine.hpp"
#include "supervisor/process/raw.hpp"

namespace slowlight::supervisor {

// The engine looks for no name before a slice's tail. That of zeros() is always the same, as its bytes are.
static_assert(contract::PoolLayout::is_slice(rdma::Frames::kOwnTail));

namespace {

rdma::PathTimes survey_exchange(PresentPaths& paths, const rdma::Exchange& exchange, VirtualTime now) {
  const FaultPlan::Period period = paths.faults().period_at(now);
  const auto round_trips = [&](const rdma::Exchange& of) -> std::optional<Crossings> {
    const auto out = paths.crossings({of.from, of.to, of.ip_bytes, of.port, of.service_port}, period.number);
    const auto back =
        paths.crossings({of.to, of.from, of.reply_ip_bytes, of.reply_port, of.service_port}, period.number);
    if (!out || !back) return std::nullopt;
    return Crossings{out->quickest + back->quickest, out->slowest + back->slowest};
  };
  rdma::PathTimes times{.until = period.until};
  const std::optional<Crossings> full = round_trips(exchange);
  if (!full) return times;
  times.round_trip = exchange.port ? full->slowest : full->quickest;
  if (period.number != 0)
    times.slowest_round_trip =
        round_trips({exchange.from, exchange.to, paths.mtu(), kUdpHeaderBytes}).value().slowest;
  times.ways_differ = exchange.port && full->quickest != full->slowest;
  return times;
}

}  // namespace

std::unique_ptr<rdma::Common> make_rdma_common(const Experiment& experiment, const Topology& topology) {
  if (!experiment.host.rdma) return nullptr;
  auto common = common_for_starting(experiment, topology);
  common->reaches = [&topology](NicId from, NicId to) {
    return topology.has(to) && topology.connects(from, to);
  };
  const auto paths = std::make_shared<PresentPaths>(experiment, topology);
  common->survey = [paths](const rdma::Exchange& exchange, VirtualTime now) {
    return survey_exchange(*paths, exchange, now);
  };
  common->sending_rate = [paths, &topology](NicId nic, VirtualTime now) {
    return paths->faults().rate_spell(topology.link_of(nic), now);
  };
  common->sending_time = [paths, &topology](NicId nic, uint32_t ip_bytes, VirtualTime start) {
    return paths->faults().serialization(topology.link_of(nic), ip_bytes, start);
  };
  common->wins_tie = [seed = experiment.seed, &topology](NicId first, NicId second, VirtualTime time) {
    const auto rank = [&](NicId nic) {
      const LinkId link = topology.uplink(nic).reverse;
      return std::pair(draws::tie(seed, time, link), link);
    };
    return rank(first) < rank(second);
  };
  return common;
}

namespace {

std::vector<Rate> link_rates_of(HostId host, const Topology& topology) {
  std::vector<Rate> rates(topology.host_nics());
  for (uint32_t index = 0; Rate & rate : rates) rate = topology.uplink(nic_of(host, index++)).rate;
  return rates;
}

}  // namespace

HostRdma::HostRdma(Context& context, HostId id, const Block& block, HostGoodput& goodput)
    : context_(context),
      goodput_(goodput),
      id_(id),
      goodput_watch_(context.experiment.measure.goodput_watch_of(id, context.load_period)),
      packet_time_max_(
          std::ranges::min(link_rates_of(id, context.topology)).serialization(context.rdma->mtu)),
      nics_(*context.rdma, *this, id, link_rates_of(id, context.topology),
            may_use("nic_shortcuts") && !context.is_replay &&
                std::ranges::count(context.experiment.trace.arrivals, id) == 0,
            context.experiment.host.first_seq),
      block_(block),
      port_(*reinterpret_cast<contract::rdma::RdmaPort*>(block.at(contract::block::kRdma.offset))) {}

// Of the times before, in and after the load's period, that in which a run ends. It leaves out the arrivals
// that may have begun in another.
Period HostRdma::summed_period(VirtualTime horizon) const {
  const Period load = goodput_watch_.load;
  if (goodput_watch_.interval != Duration{}) return {kNever, kNever};
  if (load.is_empty()) return {};
  if (horizon <= load.from) return {kTimeZero, load.from};
  return horizon <= load.to ? Period{load.from + packet_time_max_, load.to}
                            : Period{load.to + packet_time_max_};
}

void HostRdma::begin(const Activation& activation, Run& run) {
  run_ = &run;
  prefetch_line(&goodput_);
  run.horizon = activation.horizon;
  run.for_sockets.clear();
  run.cables.summing = summed_period(run.horizon);
  uint64_t packets = 0, bytes = 0;
  run.cables.lay(activation.arrivals, nics_.count(), [&](const Delivery& packet) {
    if (packet.brief == 0 && packet.bytes != 0 && !rdma::is_from_rdma_nic(packet.body.head)) {
      run.for_sockets.push_back(packet);
      return false;
    }
    packets += packet.bytes != 0;
    bytes += packet.bytes;
    return true;
  });
  delivered_ += packets;
  bytes_delivered_ += bytes;
  const auto precedes = [this](const Delivery& first, const Delivery& second) {
    if (first.time != second.time || first.nic == second.nic) return first.time < second.time;
    return context_.rdma->wins_tie(nic_of(id_, first.nic), nic_of(id_, second.nic), first.time);
  };
  if (!std::ranges::is_sorted(run.for_sockets, precedes)) std::ranges::stable_sort(run.for_sockets, precedes);
  run.sockets_left = run.for_sockets;
}

std::span<const Sent> HostRdma::end() {
  rdma::Cables& cables = run_->cables;
  if (cables.summed_goodput != 0) {
    goodput_.count_sum(std::exchange(cables.summed_goodput, 0),
                       goodput_watch_.load.covers(cables.summing.from));
  }
  sent_ += cables.departures.size();
  return cables.departures;
}

// A host that has failed, or whose NICs have, only takes its arrivals.
std::optional<Activation> HostRdma::advance(VirtualTime host_wake, bool host_has_failed) {
  Run& run = *run_;
  const VirtualTime due =
      std::min(host_wake, run.sockets_left.empty() ? kNever : run.sockets_left.front().time);
  try {
    if (!is_broken_) {
      const std::optional<VirtualTime> horizon = nics_.advance(run.cables, run.horizon, due);
      if (!horizon) return std::nullopt;
      if (host_has_failed) nics_.events().take(*horizon, Bytes(rdma::Events::kListBytesMax, '\0').data());
      choose_for_host(*horizon);
      return Activation{id_, *horizon, run.for_host};
    }
  } catch (const rdma::TransportError& error) {
    is_broken_ = true;
    context_.progress.fail({nics_.time_of_error(), id_,
                            fmt::format("h{}'s RDMA transport {} {}", id_,
                                        context_.experiment.host.rdma->transport, error.what())});
  }
  if (due >= run.horizon) return std::nullopt;
  return Activation{id_, run.horizon, std::exchange(run.sockets_left, {})};
}

void HostRdma::choose_for_host(VirtualTime horizon) {
  std::span<const Delivery>& packets = run_->sockets_left;
  rdma::Queue<rdma::Pause>& pauses = nics_.pauses();
  run_->for_host.clear();
  for (;;) {
    const VirtualTime pause = pauses.empty() ? kNever : pauses.front().time;
    if (!packets.empty() && packets.front().time < std::min(horizon, pause)) {
      run_->for_host.push_back(std::exchange(packets, packets.subspan(1)).front());
    } else if (pause < horizon) {
      const rdma::Pause frame = pauses.pop();
      run_->for_host.push_back({.time = frame.time, .tos = frame.priorities, .nic = frame.nic});
    } else {
      return;
    }
  }
}

void HostRdma::stage(const Interval& interval, Staging& staging) {
  char* list = staging.all + staging.offset;
  staged_ = {list, is_broken_ ? 0 : nics_.events().take(std::min(interval.horizon, interval.end), list)};
  port_.events = reinterpret_cast<const uint8_t*>(contract::staging::kAddress + staging.offset);
  port_.event_bytes = staged_.size();
  staging.offset += staged_bytes(staged_.size());
}

bool HostRdma::take_lists(const Interval& interval, std::vector<Sent>& departures) {
  const uint32_t bytes = read_once(port_.command_bytes);
  port_.command_bytes = 0;
  const bool has_unsealed = read_once(port_.has_unsealed) != 0;
  port_.has_unsealed = 0;
  if (interval.is_after_end() || is_broken_) return true;
  if (bytes > sizeof port_.commands ||
      !nics_.take_commands({reinterpret_cast<const char*>(port_.commands), bytes}))
    return false;
  if (has_unsealed) nics_.forget_seals();
  for (const Sent& sent : departures) {
    const rdma::Outgoing packet{
        0,        sent.destination, sent.bytes, sent.source_port, sent.destination_port, sent.protocol,
        sent.tos, sent.ttl,         sent.nic};
    const Body body = context_.spilled.find(block_.view(), context_.pool, sent.body);
    if (!nics_.take_packet(sent.start, packet, body.joined(sent.bytes))) return false;
    context_.spilled.release(block_.view(), sent.body);
  }
  departures.clear();
  return true;
}

void HostRdma::end_activation() { nics_.events().watch(read_once(port_.watch)); }

void HostRdma::drop(const rdma::Arrival& arrival, DropReason reason) {
  --delivered_;
  bytes_delivered_ -= arrival.bytes;
  drops_.push_back({arrival.time, arrival.sequence, node_of(id_), arrival.source, nic_of(id_, arrival.nic),
                    arrival.bytes, arrival.tos, reason});
}

void HostRdma::count_goodput(const rdma::Arrival& arrival, uint32_t bytes, bool is_datagram) {
  if (!context_.topology.has(arrival.source)) return;  // a switch's message
  const Period whole{arrival.time - nics_.rate(arrival.nic).serialization(arrival.bytes), arrival.time};
  goodput_.count(goodput_watch_, whole, bytes, is_datagram);
  if (goodput_watch_.interval == Duration{}) return;
  const NicId from = nic_of(host_of(arrival.source)), to = nic_of(id_);  // the table goes by hosts
  const contract::UdpHeader udp =
      arrival.brief != 0
          ? contract::UdpHeader{rdma::brief::port(arrival.brief), rdma::kRocePort}
          : *reinterpret_cast<const contract::UdpHeader*>(arrival.body.head + sizeof(contract::IpHeader));
  goodput_.count_for_flow(
      goodput_watch_, whole, bytes,
      {whole.from, from, to, udp.source_port, udp.destination_port, contract::kProtocolUdp});
}

void HostRdma::log(VirtualTime time, uint8_t nic, std::string_view name, double value) {
  const std::string label = context_.topology.host_nics() == 1
                                ? ""
                                : fmt::format("{}nic {}", name.find(':') == name.npos ? ':' : ' ', nic);
  fmt::format_to(back_inserter(series_), "{},{}{},{}\n", to_ns(time + context_.experiment.host.uptime), name,
                 label, value);
}

void HostRdma::close_epoch(HostTotals& totals, Segment& segment) {
  totals.digest = mix(totals.digest, nics_.digest());
  totals.sent = sent_;
  totals.delivered += delivered_;
  totals.bytes_delivered += bytes_delivered_;
  std::ranges::copy(std::exchange(drops_, {}), back_inserter(segment.drops));
  for (uint32_t index = 0; index < context_.topology.host_nics(); ++index) {
    const contract::TransportCounts& counts = nics_.counts(index);
    if (counts.retransmissions != 0 || counts.out_of_order != 0)
      add_measurement(segment, RdmaCounts{id_, index, counts});
  }
  if (nics_.exhausted_pairs() != 0) add_measurement(segment, ExhaustedPairs{id_, nics_.exhausted_pairs()});
  if (!series_.empty())
    segment.file_ops.push_back(
        {id_, FileOp::Kind::kAppend, std::string(kNicSeriesFile), 0, std::exchange(series_, {})});
}

}  // namespace slowlight::supervisor
