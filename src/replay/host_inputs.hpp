// The files and flows that some hosts of a stored run read.
#pragma once

#include "experiment/experiment.hpp"
#include "experiment/traffic_files.hpp"
#include "files/file_cache.hpp"
#include "files/file_store.hpp"
#include "supervisor/host_pool.hpp"
#include "traffic/traffic.hpp"

namespace slowlight::replay {

class HostInputs {
 public:
  // It keeps its own files in `folder`. The references outlive it.
  HostInputs(const Experiment& experiment, FileStore& store, const Path& folder, std::vector<HostId> hosts);

  const Topology& topology() const { return topology_; }

  // It outlives them.
  std::unique_ptr<supervisor::HostPool> start_hosts(supervisor::HostPool::Options options);

 private:
  const Experiment& experiment_;
  std::vector<HostId> hosts_;
  Topology topology_;
  std::optional<Traffic> traffic_;
  std::optional<TrafficFiles> traffic_files_;
  std::optional<FileCache> cache_;
};

}  // namespace slowlight::replay
