#include "earlier/flows.hpp"

#include "earlier/estimated_waits.hpp"
#include "earlier/loads.hpp"

namespace slowlight::earlier {
namespace {

// Of equally good pairs of NICs, the lowest had every turn.
struct Model10Ends : FlowEnds {
  std::pair<NicId, NicId> between(const NicChoice& nics, HostId from, HostId to, uint64_t) const override {
    return nics.best_between(from, to, -uint64_t{from} - uint64_t{to});
  }
};

struct Model7Ends final : Model10Ends {
  NicChoice among(const NicChoice& nics, std::span<const HostId>) const override { return nics.among({}); }
  void keep_apart(std::span<const HostId>, std::span<HostId>, Random&) const override {}
};

// No rank awaited its own flows. A ring's ranks passed pieces on before they had entered it, and ended with
// their last piece alone.
class Model7Schedule final : public CollectiveSchedule {
 public:
  static std::unique_ptr<CollectiveSchedule> of(const CollectiveAlgorithm& algorithm) {
    return std::make_unique<Model7Schedule>(algorithm);
  }

  explicit Model7Schedule(const CollectiveAlgorithm& algorithm)
      : today_(schedule_of(algorithm)),
        is_ring_(algorithm.shape >= CollectiveShape::kRingAllReduce &&
                 algorithm.shape <= CollectiveShape::kReduceScatter) {}

  uint64_t transfers() const override { return today_->transfers(); }
  uint64_t pieces() const override { return today_->pieces(); }
  uint64_t reach() const override { return today_->reach(); }
  Transfer at(uint64_t index) const override { return today_->at(index); }
  void add_awaited(uint64_t index, Indices& awaited) const override { today_->add_awaited(index, awaited); }
  void add_own(uint64_t rank, Indices& own) const override { today_->add_own(rank, own); }

  std::optional<uint64_t> entry_of(uint64_t index) const override {
    return is_ring_ ? std::nullopt : today_->entry_of(index);
  }

  void add_last(uint64_t rank, Indices& last) const override {
    const auto known = std::ssize(last);
    today_->add_last(rank, last);
    if (is_ring_) last.erase(last.begin() + known, last.end() - 1);
  }

 private:
  std::unique_ptr<CollectiveSchedule> today_;
  bool is_ring_;
};

const Model10Ends kModel10Ends;
const Model7Ends kModel7Ends;

void restate_traffic(TrafficSettings& traffic, uint32_t model) {
  traffic.ends = model == 10 ? &kModel10Ends : &kModel7Ends;
  if (model == 1) traffic.stop = kNever;  // it gave its guests the flows that start after the stop, too
  if (model == 10) return;
  for (CollectiveSettings& collective : traffic.collectives) {
    collective.scheduler = Model7Schedule::of;
    for (CollectivePhase& phase : collective.phases) phase.schedule = Model7Schedule::of(phase.algorithm);
  }
}

// Model 10 wrote all rows again once it had learnt who spreads.
Spreaders find_spreaders(const Restated& run, uint64_t flows, const StoredEpochs& epochs) try {
  RoutedIdeals ideals(run.experiment, run.context.topology, run.model);
  std::vector<VirtualTime> done(flows, kNever);
  for (size_t epoch = 0; epoch < epochs.count; ++epoch) {
    const Segment records = epochs.read(epoch);
    ideals.add_epoch(records);
    for (const FlowDone& report : records.completions) done.at(report.flow) = report.done;
  }
  for_each_flow(run.traffic, [&](const Flow& flow) {
    ideals.note_done(done[flow.id]);
    ideals.next(flow, run.traffic.waits_of(flow));
  });
  return ideals.spreaders();
} catch (const std::exception&) {
  return {};  // whoever adds that epoch meets its damage too
}

}  // namespace

Restated::Restated(const OutputContext& todays, uint32_t number)
    : model(number),
      experiment(todays.experiment),
      context{todays.files, experiment, Topology(experiment.topology)} {
  restate_traffic(experiment.traffic.value(), model);
}

Flows::Flows(const OutputContext& todays, uint32_t number, const StoredEpochs& epochs)
    : Restated(todays, number),
      FlowResults(context, loads_of(context, model), std::make_unique<EstimatedWaits>(context, model),
                  {.waited = model > 2 && traffic.may_wait(), .rounds = model > 5}) {
  const Spreaders known = model == 10 ? find_spreaders(*this, summary().total, epochs) : Spreaders{};
  auto ideals = std::make_unique<RoutedIdeals>(experiment, context.topology, model, known);
  ideals_ = ideals.get();
  time_by(std::move(ideals));
}

// Up to model 2 no flow was due after the run's end, even if the programs had left it undone.
void Flows::note_complete() {
  if (model > 2) FlowResults::note_complete();
}

// Its cool-down did not wait for jobs.
bool Flows::awaits(const Flow& flow) const {
  return model > 2 ? FlowResults::awaits(flow) : traffic.cool_down == 0ns || traffic.measures(flow);
}

// Nor did it list the jobs that would start after `stop`.
void Flows::finish(VirtualTime end) {
  FlowResults::finish(end);
  if (model <= 2) std::erase_if(figures().jobs, [](const JobSummary& job) { return !job.ideal; });
  if (model > 5) return;
  for (SlowdownRow& row : figures().slowdown) row.mean.reset();
}

}  // namespace slowlight::earlier
