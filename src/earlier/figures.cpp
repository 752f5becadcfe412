#include "earlier/figures.hpp"

#include "base/model.hpp"
#include "earlier/estimated_waits.hpp"
#include "earlier/flows.hpp"
#include "earlier/ideal_times.hpp"
#include "earlier/model_1_flows.hpp"
#include "earlier/model_7_flows.hpp"
#include "results/fabric_tables.hpp"

namespace slowlight::earlier {
namespace {

// The run under the rules of its model.
struct Restated {
  Restated(const OutputContext& todays, uint32_t model)
      : experiment(todays.experiment), context{todays.files, experiment, Topology(experiment.topology)} {
    TrafficSettings& traffic = experiment.traffic.value();
    traffic.follow({.relays_follow_entry = model > 7,
                    .steps_await_sends = model > 8,
                    .permutations_leave_hosts = model > 7,
                    .links_keep_every_backlog = model > 7,
                    .offers_replies_when_due = model > 9,
                    .counts_reports = model > 7,
                    .deals_equal_nics = false,
                    .draws_nics_by_own_hosts = model > 7,
                    .bursts_go_by_flows = model > 8,
                    .marks_cut_jobs = model > 7});
    if (model == 1) traffic.stop = kNever;  // it gave its guests the flows that start after the stop, too
  }

  Experiment experiment;
  OutputContext context;
};

template <class Results>
class RestatedFlows final : private Restated, public Results {
 public:
  RestatedFlows(const OutputContext& todays, uint32_t model, auto... more)
      : Restated(todays, model), Results(context, more...), model_(model) {
    start_with({});
  }

  // Model 10 wrote all rows again once it had learnt who spreads.
  void learn_from(const StoredEpochs& epochs) try {
    std::vector<VirtualTime> done;
    for (size_t epoch = 0; epoch < epochs.count; ++epoch) {
      const Segment records = epochs.read(epoch);
      ideals_->add_epoch(records);
      done.resize(Results::summary().total, kNever);
      for (const FlowDone& report : records.completions) done.at(report.flow) = report.done;
    }
    const TrafficSettings& traffic = experiment.traffic.value();
    for_each_flow(traffic, [&](const Flow& flow) {
      ideals_->note_done(flow.id < done.size() ? done[flow.id] : kNever);
      ideals_->next(flow, traffic.waits_of(flow));
    });
    start_with(ideals_->spreaders());
  } catch (const std::exception&) {
    start_with({});  // whoever adds that epoch meets its damage too
  }

  void add_epoch(const CommittedEpoch& epoch) override {
    ideals_->add_epoch(epoch.records);
    Results::add_epoch(epoch);
  }

 private:
  void start_with(Spreaders known) {
    auto ideals = std::make_unique<RoutedIdeals>(experiment, context.topology, model_, std::move(known));
    ideals_ = ideals.get();
    Results::time_by(std::move(ideals));
  }

  void count(const Flow& flow, VirtualTime done) override {
    ideals_->note_done(done);
    Results::count(flow, done);
  }

  uint32_t model_;
  RoutedIdeals* ideals_ = nullptr;
};

template <class Results>
class Estimated : public Results {
 public:
  Estimated(const OutputContext& context, uint32_t model)
      : Results(context, std::make_unique<EstimatedWaits>(context, model)) {}
};

class Model10Figures final : public Figures {
 public:
  explicit Model10Figures(StoredEpochs epochs) : epochs_(std::move(epochs)) {}

  std::unique_ptr<FlowResults> flows(const OutputContext& context) const override {
    auto flows = std::make_unique<RestatedFlows<Estimated<FlowResults>>>(context, 10, 10);
    flows->learn_from(epochs_);
    return flows;
  }

 private:
  StoredEpochs epochs_;
};

class Model7Figures final : public Figures {
 public:
  std::unique_ptr<FlowResults> flows(const OutputContext& context) const override {
    return std::make_unique<RestatedFlows<Estimated<Model7Flows>>>(context, 7, 7);
  }
};

class Model2To5Figures final : public Figures {
 public:
  explicit Model2To5Figures(uint32_t model) : model_(model) {}

  std::unique_ptr<FlowResults> flows(const OutputContext& context) const override {
    return std::make_unique<RestatedFlows<Flows>>(context, model_, model_);
  }
  bool has_counters() const override { return false; }

 private:
  uint32_t model_;
};

// It took rates over whole intervals, even where the run or the measuring ended in one.
class WholeIntervalGoodput final : public GoodputTable {
 public:
  explicit WholeIntervalGoodput(const OutputContext& context)
      : GoodputTable(context), interval_(context.experiment.measure.interval) {}

 private:
  Duration measured_length(VirtualTime /*start*/, VirtualTime /*run_end*/) const override {
    return interval_;
  }

  Duration interval_;
};

class Model1Figures final : public Figures {
 public:
  std::unique_ptr<FlowResults> flows(const OutputContext& context) const override {
    return std::make_unique<RestatedFlows<Model1Flows>>(context, 1);
  }
  std::unique_ptr<Output> ports(const OutputContext& context) const override {
    return std::make_unique<PortTable>(context, Period{});
  }
  std::unique_ptr<Output> goodput(const OutputContext& context) const override {
    return std::make_unique<WholeIntervalGoodput>(context);
  }
  bool has_counters() const override { return false; }
};

}  // namespace

std::unique_ptr<Figures> figures_of(uint32_t model, const StoredEpochs& epochs) {
  if (model == 1) return std::make_unique<Model1Figures>();
  if (model <= 5) return std::make_unique<Model2To5Figures>(model);
  if (model <= 7) return std::make_unique<Model7Figures>();
  if (model < kModel) return std::make_unique<Model10Figures>(epochs);
  return std::make_unique<Figures>();
}

}  // namespace slowlight::earlier
