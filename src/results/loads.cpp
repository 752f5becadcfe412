#include "results/loads.hpp"

#include "base/error.hpp"
#include "results/measurements.hpp"
#include "results/table_file.hpp"

namespace slowlight {
namespace {

// What a sender may repeat for one lost packet: a few round trips' worth at 100 Gb/s.
constexpr uint64_t kRepeatBytesMax = 1'000'000;

// The carried load is given only if what is not the flows' cannot be more than this part of it.
constexpr uint64_t kDoubtDivisor = 10;

bool may_reorder(const Experiment& experiment) {
  return std::ranges::any_of(experiment.switches.tiers,
                             [](const TierSettings& tier) { return tier.routing != Routing::kEcmp; });
}

// Any other program may repeat by a timeout what is only late.
bool repeat_only_losses(const Experiment& experiment) {
  return std::ranges::all_of(experiment.programs, [&](const ProgramSettings& program) {
    std::string name = program.argv.front();
    for (const auto& [var, value] : experiment.vars) {
      if (program.argv.front() == "{" + var + "}") name = value;
    }
    return name == "transport" || name == "ndp" || name == "hpcc" || name == "tcp";
  });
}

// Beside those that are given the flows.
bool has_other_programs(const Experiment& experiment) {
  return !std::ranges::all_of(experiment.programs, [](const ProgramSettings& program) {
    return uses_placeholder({program}, "flows");
  });
}

}  // namespace

uint64_t Loads::Host::carried() const {
  if (due_to >= run_goodput) return carried_max();
  const auto of_flows = static_cast<uint64_t>(__uint128_t{goodput} * due_to / run_goodput);
  return std::min(carried_max(), std::max(of_flows, inside_to));
}

uint64_t Loads::Host::carried_if_answers() const {
  if (due_to >= run_goodput || due_from == 0) return carried();
  const auto answers =
      static_cast<uint64_t>(__uint128_t{run_goodput - due_to} * std::min(sendable, due_from) / due_from);
  return std::min(carried_max(), std::max(goodput - std::min(answers, goodput), inside_to));
}

uint64_t Loads::Host::doubt() const {
  return std::min(carried_max() - std::min(inside_to, carried_max()),
                  run_goodput - std::min(finished_to, run_goodput));
}

Loads::Loads(const OutputContext& context)
    : context_(context),
      period_(load_period(context.experiment, context.topology)),
      has_model_2_figures_(context.experiment.traffic.value().has_model_2_figures),
      is_open_(has_model_2_figures_ ? period_.measured.to == kNever : period_.is_burst()),
      hosts_(context.topology.hosts()) {}

void Loads::add_epoch(const Segment& records) {
  const auto host_of = [&](const auto& sample) -> Host& {
    if (sample.host >= hosts_.size()) throw Error("a segment measures an unknown host");
    return hosts_[sample.host];
  };
  for (const LoadSample& sample : measurements_of<LoadSample>(records)) {
    host_of(sample).goodput += sample.bytes;
    has_goodput_ = true;
  }
  for (const ReceiptSample& sample : measurements_of<ReceiptSample>(records)) {
    host_of(sample).run_goodput += sample.bytes;
    host_of(sample).run_opaque += sample.opaque_bytes;
  }
  drops_ += records.drops.size();
}

void Loads::add(const Flow& flow, VirtualTime offered_at, VirtualTime done, bool was_due) {
  const Period& period = period_.measured;
  const Rate rate = context_.topology.uplink(flow.src).rate;
  Host& receiver = hosts_[flow.dst];
  if (was_due) receiver.due_to += flow.bytes;
  if (was_due) hosts_[flow.src].due_from += flow.bytes;
  if (done != kNever) receiver.finished_to += flow.bytes;
  if (has_model_2_figures_) {
    offered_at = flow.start;
  } else if (is_open_) {
    const Duration sending = std::chrono::ceil<std::chrono::nanoseconds>(transfer_time(rate, flow.bytes));
    if (offered_at >= period.from)
      last_offer_ = std::max(last_offer_, offered_at < period.to ? offered_at + sending : period.to);
    last_done_ = std::max(last_done_, done);
  }
  if (flow.start >= period.to) return;
  last_done_ = std::max(last_done_, done);
  if (was_due && done > period.from) receiver.under_way_to += flow.bytes;
  if (offered_at >= period.from && done < period.to) receiver.inside_to += flow.bytes;
  has_warm_up_ |= flow.start < period.from;
  uint64_t bytes = period.covers(offered_at) ? flow.bytes : 0;
  if (period.to == kNever && !flow.is_endless()) {
    hosts_[flow.src].sendable += bytes;
  } else {
    const __uint128_t ns = to_ns(period.within({offered_at}).length());
    const __uint128_t bytes_max = ns * rate.bits_per_second / 8'000'000'000;
    if (flow.is_endless()) bytes = bytes_max;
    hosts_[flow.src].sendable += std::min<__uint128_t>(bytes, bytes_max);
  }
  hosts_[flow.src].offered_from += bytes;
  receiver.offered_to += bytes;
}

Load Loads::load_of(Period period, const auto& bytes_of_host) const {
  if (period.is_empty()) return {{period.from, period.from}};
  double bits = 0, capacity_bps = 0;
  for (HostId host = 0; host < hosts_.size(); ++host) {
    bits += 8 * static_cast<double>(std::invoke(bytes_of_host, hosts_[host]));
    capacity_bps += static_cast<double>(context_.topology.uplink(host).rate.bits_per_second);
  }
  return {period, bits / capacity_bps / std::chrono::duration<double>(period.length()).count()};
}

Load Loads::offered() const {
  Period period = period_.measured;
  if (is_open_) {
    Duration busiest{};
    for (HostId host = 0; host < hosts_.size(); ++host) {
      const uint64_t bytes = std::max(hosts_[host].offered_from, hosts_[host].offered_to);
      busiest = std::max(busiest, transfer_time(context_.topology.uplink(host).rate, bytes));
    }
    period.to = std::max(period.from + std::chrono::ceil<std::chrono::nanoseconds>(busiest), last_offer_);
  }
  Load load = load_of(period, &Host::offered_to);
  load.period.to = std::min(load.period.to, std::max(period_.measured.to, period.from));
  return load;
}

bool Loads::is_in_doubt() const {
  uint64_t carried = 0, if_answers = 0, doubt = 0, repeats = 0;
  for (const Host& host : hosts_) {
    carried += host.carried();
    if_answers += host.carried_if_answers();
    doubt += host.doubt();
    repeats += std::min(host.doubt(), host.run_opaque);
  }
  const Experiment& experiment = context_.experiment;
  const uint64_t apart = std::max(carried, if_answers) - std::min(carried, if_answers);
  if (!experiment.has_model_4_figures && apart > carried / kDoubtDivisor) return true;
  const bool is_current = !experiment.has_model_3_figures;
  const bool has_known_senders = experiment.has_model_4_figures || repeat_only_losses(experiment);
  if (!is_current || (has_known_senders && !may_reorder(experiment)))
    repeats = std::min(repeats, drops_ * kRepeatBytesMax);
  return (is_current && has_other_programs(experiment) ? doubt : repeats) > carried / kDoubtDivisor;
}

Load Loads::carried(VirtualTime run_end) const {
  Period period = period_.measured;
  if (last_done_ == kNever || (is_open_ && has_warm_up_ && context_.experiment.has_model_3_figures)) {
    period.to = std::min(period.to, run_end);
  } else if (is_open_) {
    period.to = std::min(period.to, last_done_);
  }
  Load load = load_of(period, &Host::carried);
  if (!has_goodput_ || is_in_doubt()) load.share.reset();
  return load;
}

void Loads::write_table() const {
  if (!has_goodput_) return;
  std::string header = "host,offered_bytes,goodput_bytes,carried_bytes";
  if (!has_model_2_figures_) header += ",run_goodput_bytes,run_opaque_bytes";
  TableFile table(context_.files, kLoadTableName, header);
  for (HostId id = 0; id < hosts_.size(); ++id) {
    const Host& host = hosts_[id];
    table.add_row("{},{},{},{}{}\n", id, host.offered_to, host.goodput, host.carried(),
                  has_model_2_figures_ ? "" : fmt::format(",{},{}", host.run_goodput, host.run_opaque));
  }
  table.flush();
}

}  // namespace slowlight
