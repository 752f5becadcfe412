// A job whose tasks run a partition's groups. Hosts run in their own processes, which follow a trade of
// cores.
#pragma once

#include "engine/partition.hpp"
#include "engine/thread_pool.hpp"

namespace slowlight {

class PartitionJob : public ThreadPool::Job {
 protected:
  PartitionJob(Partition& partition, ThreadPool& pool) : partition_(partition), pool_(pool) {}

  Partition& partition_;
  ThreadPool& pool_;

 private:
  void attract(unsigned stalled) final {
    const GroupId group = partition_.threads[stalled].running_hosts;
    if (group == ThreadState::kNoGroup) return;
    for (const ElementId id : (*partition_.grouping)[group].elements)
      partition_.hosts.attract(host_of_element(id));
  }
};

}  // namespace slowlight
