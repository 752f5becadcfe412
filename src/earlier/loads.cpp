#include "earlier/loads.hpp"

#include "base/error.hpp"
#include "contract/headers.hpp"
#include "results/measurements.hpp"
#include "results/table_file.hpp"

namespace slowlight::earlier {
namespace {

// A host's goodput in the epoch, as far as it lies in the measured part of the LoadPeriod.
struct LoadSample {
  static constexpr const char* kKind = "load";

  uint64_t host, bytes;
};

// All of a host's goodput in the epoch.
struct ReceiptSample {
  static constexpr const char* kKind = "receipts";

  uint64_t host, bytes;
  uint64_t opaque_bytes;  // of those, in protocols whose repeats the fabric could not see
};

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

LoadPeriod period_of(const OutputContext& context, uint32_t model) {
  const TrafficSettings& traffic = context.experiment.traffic.value();
  if (model > 3 || traffic.duration != Duration{}) {
    LoadPeriod period = load_period(context.experiment, context.topology);
    if (model <= 2) period.measured.from = std::max(traffic.start, measured_starts(traffic).from);
    return period;
  }
  const ListShape list = shape_of_list(traffic, context.topology);
  Period span = list.span_unless_above(ListShape::kLoadMax);
  if (model == 3 && !list.has_endless && traffic.may_wait()) span.to = kNever;
  if (model <= 2 && traffic.listed.empty()) span = {traffic.first_pattern_start(), kNever};
  return {span.within(measured_starts(traffic)), span.to};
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

Loads::Loads(const OutputContext& context, uint32_t model)
    : LoadFigures(context, period_of(context, model)),
      model_(model),
      is_open_(model <= 2 ? period().measured.to == kNever : period().is_burst()),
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
  for (const HostTotals& totals : records.hosts)
    host_of(totals).delivered = totals.bytes_delivered - totals.delivered * sizeof(contract::IpHeader);
  drops_ += records.drops.size();
}

void Loads::add(const Flow& flow, VirtualTime offered_at, VirtualTime done, bool was_due) {
  if (model_ <= 2 || (model_ == 3 && flow.is_endless())) offered_at = flow.start;
  hosts_[host_of(flow.src)].sendable += offer(flow, offered_at).sendable;
  const Period& period = this->period().measured;
  Host& receiver = hosts_[host_of(flow.dst)];
  if (was_due) receiver.due_to += flow.bytes;
  if (was_due) hosts_[host_of(flow.src)].due_from += flow.bytes;
  if (done != kNever) receiver.finished_to += flow.bytes;
  if (is_open_ && model_ > 2) last_done_ = std::max(last_done_, done);
  if (flow.start >= period.to) return;
  last_done_ = std::max(last_done_, done);
  if (was_due && done > period.from) receiver.under_way_to += flow.bytes;
  if (offered_at >= period.from && done < period.to) receiver.inside_to += flow.bytes;
  has_warm_up_ |= flow.start < period.from;
}

Load Loads::offered() const {
  if (model_ > 2) return LoadFigures::offered();
  return offered_until(is_open_ ? busiest_done() : period().measured.to);
}

bool Loads::is_in_doubt() const {
  uint64_t carried = 0, if_answers = 0, doubt = 0, repeats = 0;
  for (const Host& host : hosts_) {
    carried += host.carried();
    if_answers += host.carried_if_answers();
    doubt += host.doubt();
    repeats += std::min(host.doubt(), host.run_opaque);
  }
  const Experiment& experiment = context().experiment;
  const uint64_t apart = std::max(carried, if_answers) - std::min(carried, if_answers);
  if (model_ >= 5 && apart > carried / kDoubtDivisor) return true;
  const bool has_known_senders = model_ <= 4 || repeat_only_losses(experiment);
  if (model_ <= 3 || (has_known_senders && !may_reorder(experiment)))
    repeats = std::min(repeats, drops_ * kRepeatBytesMax);
  return (model_ >= 4 && has_other_programs(experiment) ? doubt : repeats) > carried / kDoubtDivisor;
}

Load Loads::carried(VirtualTime run_end) const {
  Period period = this->period().measured;
  if (last_done_ == kNever || (is_open_ && has_warm_up_ && model_ <= 3)) {
    period.to = std::min(period.to, run_end);
  } else if (is_open_) {
    period.to = std::min(period.to, last_done_);
  }
  Load load = load_of(period, [this](HostId host) { return hosts_[host].carried(); });
  if (!has_goodput_ || is_in_doubt()) load.share.reset();
  return load;
}

void Loads::write_table() const {
  if (!has_goodput_) return;
  std::string header = "host,offered_bytes,goodput_bytes,carried_bytes";
  if (model_ >= 3) header += ",run_goodput_bytes,run_opaque_bytes";
  TableFile table(context().files, kLoadTableName, header);
  for (HostId id = 0; id < hosts_.size(); ++id) {
    const Host& host = hosts_[id];
    table.add_row("{},{},{},{}{}\n", id, offered_to(id), host.goodput, host.carried(),
                  model_ <= 2 ? "" : fmt::format(",{},{}", host.run_goodput, host.run_opaque));
  }
  table.flush();
}

}  // namespace slowlight::earlier
