// An experiment's hosts on one thread, with no fabric and no cluster: every packet arrives half the longest
// round trip after it has left. For testing and profiling the path through a host by itself.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "base/held_pages.hpp"
#include "experiment/experiment.hpp"
#include "experiment/traffic_files.hpp"
#include "files/file_cache.hpp"
#include "files/file_store.hpp"
#include "supervisor/host_pool.hpp"
#include "traffic/traffic.hpp"

namespace slowlight {

class Rig {
 public:
  // Keeps its blobs under `folder`.
  Rig(Experiment experiment, const Path& folder);

  // Runs all that comes before `limit`. False if the run is over before that, or has failed.
  bool run_until(VirtualTime limit);

  // Runs to the end, and ends the programs.
  void run();

  // By host. Follows records().
  std::vector<Bytes> checkpoint();

  // Replaces the hosts by ones restored from their checkpoints, in a new blob folder. Returns the
  // checkpoints.
  std::vector<Bytes> move_hosts(VirtualTime passed_until = kTimeZero);

  supervisor::HostPool& pool() { return *pool_; }
  HeldPages& pages() { return pages_; }
  const Experiment& experiment() const { return experiment_; }
  const Topology& topology() const { return topology_; }
  VirtualTime now() const { return now_; }

  // All that has happened so far. Its `hosts` are the latest totals.
  const Segment& records();

  // What the host has appended or written to this file, in order.
  std::string text(HostId host, std::string_view file = "stdout");

 private:
  struct InFlight {
    supervisor::Delivery delivery;
    supervisor::BodyHandle handle;
    std::shared_ptr<Bytes> copy;  // if its sender's pool has gone
  };

  void start(const std::vector<Bytes>& checkpoints, VirtualTime passed_until = kTimeZero);
  VirtualTime next_work(HostId host) const;
  void step(std::span<const HostId> hosts, VirtualTime horizon);

  Experiment experiment_;
  Path folder_;
  Topology topology_;
  std::vector<HostId> hosts_;
  std::optional<Traffic> traffic_;
  std::optional<TrafficFiles> traffic_files_;
  FileStore store_;
  unsigned starts_ = 0;
  HeldPages pages_;
  PageStore& page_store_ = pages_.new_store();
  std::unique_ptr<FileCache> cache_;
  std::unique_ptr<supervisor::HostPool> pool_;
  std::vector<std::multimap<VirtualTime, InFlight>> in_flight_;  // by destination
  VirtualTime now_;
  Segment records_;
};

}  // namespace slowlight
