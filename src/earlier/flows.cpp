#include "earlier/flows.hpp"

#include "earlier/estimated_waits.hpp"
#include "earlier/loads.hpp"

namespace slowlight::earlier {

Flows::Flows(const OutputContext& context, uint32_t model)
    : FlowResults(context, std::make_unique<Loads>(context, model),
                  std::make_unique<EstimatedWaits>(context, model),
                  model > 2 ? extras_of(context.experiment.traffic.value()) : Extras{}),
      traffic_(context.experiment.traffic.value()),
      model_(model) {}

// Under model 2 no flow was due after the run's end, even if the programs had left it undone.
void Flows::note_complete() {
  if (model_ > 2) FlowResults::note_complete();
}

// Its cool-down did not wait for jobs.
bool Flows::awaits(const Flow& flow) const {
  return model_ > 2 ? FlowResults::awaits(flow) : traffic_.cool_down == 0ns || traffic_.measures(flow);
}

// Nor did it list the jobs that would start after `stop`.
void Flows::finish(VirtualTime end) {
  FlowResults::finish(end);
  if (model_ <= 2) std::erase_if(figures().jobs, [](const JobSummary& job) { return !job.ideal; });
  for (SlowdownRow& row : figures().slowdown) row.mean.reset();
}

}  // namespace slowlight::earlier
