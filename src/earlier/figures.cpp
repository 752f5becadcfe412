#include "earlier/figures.hpp"

#include "base/model.hpp"
#include "earlier/inputs.hpp"
#include "earlier/loads.hpp"
#include "earlier/model_1_flows.hpp"
#include "results/fabric_tables.hpp"

namespace slowlight::earlier {
namespace {

// Up to model 14 a report after the window counted for nothing, and each was taken to be whole.
class TrustingGoodput : public GoodputTable {
 public:
  explicit TrustingGoodput(const OutputContext& context)
      : GoodputTable(context, {context.experiment.measure.to, 1}) {}

 private:
  void check_reports(VirtualTime) override {}
};

// Model 1 took rates over whole intervals, even where the run or the measuring ended in one.
class WholeIntervalGoodput final : public TrustingGoodput {
 public:
  explicit WholeIntervalGoodput(const OutputContext& context)
      : TrustingGoodput(context), interval_(context.experiment.measure.interval) {}

 private:
  Duration measured_length(VirtualTime, VirtualTime) const override { return interval_; }

  Duration interval_;
};

class EarlierFigures final : public Figures {
 public:
  EarlierFigures(uint32_t model, StoredEpochs epochs) : model_(model), epochs_(std::move(epochs)) {}

  std::unique_ptr<FlowResults> flows(const OutputContext& context) const override {
    if (model_ == 1) return std::make_unique<Model1Flows>(context);
    if (model_ == 14) {
      return std::make_unique<FlowResults>(context, model_14_loads(context),
                                           model_14_ideals(context.experiment, context.topology));
    }
    return std::make_unique<Flows>(context, model_, epochs_);
  }
  std::unique_ptr<Output> ports(const OutputContext& context) const override {
    return model_ == 1 ? std::make_unique<PortTable>(context, Period{}) : Figures::ports(context);
  }
  std::unique_ptr<Output> goodput(const OutputContext& context) const override {
    return model_ == 1 ? std::make_unique<WholeIntervalGoodput>(context)
                       : std::make_unique<TrustingGoodput>(context);
  }
  bool has_counters() const override { return model_ > 5; }
  bool lists_log() const override { return false; }

 private:
  uint32_t model_;
  StoredEpochs epochs_;
};

}  // namespace

std::unique_ptr<Figures> figures_of(uint32_t model, const StoredEpochs& epochs) {
  require_known(model);
  return model == kModel ? std::make_unique<Figures>() : std::make_unique<EarlierFigures>(model, epochs);
}

}  // namespace slowlight::earlier
