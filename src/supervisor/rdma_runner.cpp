#include "supervisor/rdma_runner.hpp"

namespace slowlight::supervisor {

void RdmaRunner::run(std::span<Activation> batch, std::span<const std::unique_ptr<Host>> hosts,
                     HostRunner& runner) {
  if (runs_.size() < batch.size()) runs_.resize(batch.size());
  unfinished_.clear();
  for (const Activation& activation : batch) {
    unfinished_.emplace_back(hosts[activation.host].get())->prefetch();
    for (const Delivery& packet : activation.arrivals) prefetch_line(packet.body.head);
  }
  for (int step = 0; step < rdma::HostNics::kPrefetchSteps; ++step) {
    for (const Host* host : unfinished_) host->rdma()->prefetch(step);
  }
  for (size_t i = 0; i < batch.size(); ++i) unfinished_[i]->rdma()->begin(batch[i], runs_[i]);
  for (;;) {
    turns_.clear();
    std::erase_if(unfinished_, [&](const Host* host) {
      const std::optional<Activation> turn = host->rdma()->advance(host->wake(), host->has_failed());
      if (turn) turns_.push_back(*turn);
      return !turn;
    });
    if (turns_.empty()) break;
    runner.run(turns_);
  }
  for (size_t i = 0; i < batch.size(); ++i) {
    const Host& host = *hosts[batch[i].host];
    batch[i].departures = runs_[i].departures;
    batch[i].wake = host.wake_with_nics();
    runner.note_activity(host);
  }
}

}  // namespace slowlight::supervisor
