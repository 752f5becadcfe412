#include "earlier/loads.hpp"

#include "base/error.hpp"
#include "contract/headers.hpp"
#include "results/loads.hpp"
#include "results/measurements.hpp"
#include "results/table_file.hpp"

namespace slowlight::earlier {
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
  return !std::ranges::all_of(
      experiment.programs, [](const ProgramSettings& program) { return uses_placeholder(program, "flows"); });
}

LoadPeriod period_of(const OutputContext& context, uint32_t model) {
  const TrafficSettings& traffic = context.experiment.traffic.value();
  const Period starts = measured_starts(traffic);
  if (model <= 2 && traffic.duration == 0ns) {
    const Period span = traffic.listed.empty()
                            ? Period{traffic.first_pattern_start(), kNever}
                            : shape_of_list(traffic, context.topology).span_unless_above(ListShape::kLoadMax);
    return {span.within(starts), span.to};
  }
  LoadPeriod period = load_period(context.experiment, context.topology);
  if (model <= 2) period.measured.from = std::max(traffic.start, starts.from);
  // Before model 10, traffic of a kind that may wait was a burst even if no flow did.
  const auto is_endless = [&](const Flow& flow) { return flow.is_endless() && flow.start < traffic.stop; };
  if (model < 10 && traffic.duration == 0ns && traffic.may_wait() &&
      std::ranges::none_of(traffic.listed, is_endless))
    return {Period{period.measured.from, kNever}.within(starts), kNever};
  return period;
}

// Up to model 5.
class Loads final : public LoadFigures {
 public:
  Loads(const OutputContext& context, uint32_t model);

  void add_epoch(const Segment& records) override;
  uint64_t goodput_of(HostId host) const override {
    return model_ <= 2 ? hosts_[host].delivered : hosts_[host].run_goodput;
  }
  void add(const Flow& flow, VirtualTime offered_at, VirtualTime done, bool was_due) override;
  Load offered() const override;
  Load carried(VirtualTime run_end) const override;
  void write_table() const override;

 private:
  struct Host {
    uint64_t sendable = 0;      // of the bytes that it offers, before the period ends
    uint64_t under_way_to = 0;  // of the flows that were under way in the period
    uint64_t inside_to = 0;     // of those that began and were done in the period
    uint64_t finished_to = 0, due_to = 0, due_from = 0;  // of all flows
    uint64_t goodput = 0;                                // in the period
    uint64_t run_goodput = 0, run_opaque = 0;            // in model 5
    uint64_t delivered = 0;                              // all but IP's headers

    uint64_t carried_max() const { return std::min(goodput, under_way_to); }
    uint64_t carried() const;
    uint64_t carried_if_answers() const;  // if all that is not the flows' answered what this host sent
    uint64_t doubt() const;               // how much of carried_max() may not be the flows'
  };

  bool is_in_doubt() const;

  uint32_t model_;
  bool is_open_;  // the period ends with the flows
  std::vector<Host> hosts_;
  uint64_t drops_ = 0;
  VirtualTime last_done_;     // of the flows that start before the period ends
  bool has_warm_up_ = false;  // some start before it
  bool has_goodput_ = false;  // the records of model 1 hold none
};

// It called all that the stack had taken goodput, with a player's headers and repeats, and took reports
// whatever pauses had done to them.
struct Model14Loads : slowlight::Loads {
  using Loads::Loads;
  uint64_t unseen_max(HostId) const override { return 0; }

  bool is_straddled(HostId) const override { return false; }
  void write_table() const override {
    if (hosts().empty()) return;
    TableFile table(context().files, kLoadTableName,
                    "host,offered_bytes,goodput_bytes,carried_bytes,run_goodput_bytes,run_opaque_bytes");
    for (HostId id = 0; id < hosts().size(); ++id) {
      const Host& host = hosts()[id];
      table.add_row("{},{},{},{},{},{}\n", id, offered_to(id), host.goodput, host.carried(), host.run_goodput,
                    host.run_opaque);
    }
    table.flush();
  }
};

// It offered a reply with its request, and took any player's report for its host's.
struct Model7Loads final : Model14Loads {
  using Model14Loads::Model14Loads;

  void add(const Flow& flow, VirtualTime offered_at, VirtualTime done, bool was_due) override {
    Loads::add(flow, flow.origin == FlowOrigin::kArrival ? flow.start : offered_at, done, was_due);
  }
  bool have_all_reported(const Path&, std::span<const uint32_t>) const override { return true; }
};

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
  if (model_ <= 2 || flow.origin == FlowOrigin::kArrival) offered_at = flow.start;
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
  if (model_ == 5 && apart > carried / kDoubtDivisor) return true;
  if (model_ <= 2 || (repeat_only_losses(experiment) && !may_reorder(experiment)))
    repeats = std::min(repeats, drops_ * kRepeatBytesMax);
  return (model_ == 5 && has_other_programs(experiment) ? doubt : repeats) > carried / kDoubtDivisor;
}

Load Loads::carried(VirtualTime run_end) const {
  Period period = this->period().measured;
  if (last_done_ == kNever || (is_open_ && has_warm_up_ && model_ <= 2)) {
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
  if (model_ == 5) header += ",run_goodput_bytes,run_opaque_bytes";
  TableFile table(context().files, kLoadTableName, header);
  for (HostId id = 0; id < hosts_.size(); ++id) {
    const Host& host = hosts_[id];
    table.add_row("{},{},{},{}{}\n", id, offered_to(id), host.goodput, host.carried(),
                  model_ <= 2 ? "" : fmt::format(",{},{}", host.run_goodput, host.run_opaque));
  }
  table.flush();
}

}  // namespace

std::unique_ptr<LoadFigures> loads_of(const OutputContext& context, uint32_t model) {
  if (model <= 5) return std::make_unique<Loads>(context, model);
  if (model == 7) return std::make_unique<Model7Loads>(context, period_of(context, model));
  return std::make_unique<Model14Loads>(context, period_of(context, model));
}

std::unique_ptr<LoadFigures> model_14_loads(const OutputContext& context) {
  return std::make_unique<Model14Loads>(context, load_period(context.experiment, context.topology));
}

}  // namespace slowlight::earlier
