#include "supervisor/rdma_runner.hpp"

namespace slowlight::supervisor {

void RdmaRunner::run(std::span<Activation> batch, std::span<const std::unique_ptr<Host>> hosts,
                     HostRunner& runner) {
  if (runs_.size() < batch.size()) runs_.resize(batch.size());
  unfinished_.clear();
  for (const Activation& activation : batch)
    unfinished_.emplace_back(hosts[activation.host].get())->prefetch_for_nics();
  for (const Host* host : unfinished_) host->rdma()->prefetch();

  // Each host's NICs are one step of prefetching behind the last one's, so that the misses overlap with work.
  const auto count = std::ssize(batch);
  const auto prepare = [&](ptrdiff_t running) {
    constexpr int kSteps = rdma::HostNics::kPrefetchSteps;
    for (int step = 1; step < kSteps; ++step) {
      const ptrdiff_t i = running + kSteps - step;
      if (i < 0 || i >= count) continue;
      if (step == 1) unfinished_[i]->rdma()->begin(batch[i], runs_[i]);
      unfinished_[i]->rdma()->prefetch(step);
    }
  };
  const auto advance = [this](Host*& host) {
    const std::optional<Activation> turn = host->rdma()->advance(host->wake(), host->has_failed());
    turn ? turns_.push_back(*turn) : void(host = nullptr);
  };
  for (ptrdiff_t i = -rdma::HostNics::kPrefetchSteps; i < count; ++i) {
    prepare(i);
    if (i >= 0) advance(unfinished_[i]);
  }
  while (!turns_.empty()) {
    runner.run(turns_);
    turns_.clear();
    std::erase(unfinished_, nullptr);
    std::ranges::for_each(unfinished_, advance);
  }
  for (size_t i = 0; i < batch.size(); ++i) {
    const Host& host = *hosts[batch[i].host];
    batch[i].departures = host.rdma()->end();
    batch[i].wake = host.wake_with_nics();
    runner.note_activity(host);
  }
}

}  // namespace slowlight::supervisor
