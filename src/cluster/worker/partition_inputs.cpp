#include "cluster/worker/partition_inputs.hpp"

#include "cluster/inputs/flow_shares.hpp"
#include "cluster/store/local_disk.hpp"
#include "experiment/traffic_files.hpp"
#include "files/made_file.hpp"

namespace slowlight {

void PartitionInputs::clear() {
  loaded_.reset();
  flows_ = {};
  inputs_ = {};
}

void PartitionInputs::load_experiment(const Briefing& briefing) {
  auto wanted = std::pair(briefing.run.id, briefing.run.inputs);
  if (loaded_ == wanted) return;
  clear();
  inputs_ = decode_inputs_for_workers(briefing.run.inputs);
  loaded_ = std::move(wanted);
}

void PartitionInputs::load(const Briefing& briefing, PartitionId partition, const Ask& ask) {
  load_experiment(briefing);
  const auto& settings = experiment().traffic;
  if (!settings) return;
  if (auto flows = flows_lacking(briefing.placement.hosts_of(partition, settings->hosts), ask))
    take(std::move(*flows));
}

std::optional<PartitionInputs::Flows> PartitionInputs::flows_lacking(std::vector<HostId> hosts,
                                                                     const Ask& ask) const {
  const auto& settings = experiment().traffic;
  if (!settings || (traffic() && std::ranges::includes(flows_.hosts, hosts))) return std::nullopt;
  if (!settings->is_fetched()) return Flows{hosts, std::make_unique<Traffic>(*settings, hosts, state_)};
  if (!ask) return Flows{};
  auto traffic = std::make_unique<Traffic>(*settings, state_);
  LocalDisk disk(state_);
  fetch_flows(*traffic, hosts, disk, RunFolder(loaded_.value().first).flows(), ask);
  return Flows{std::move(hosts), std::move(traffic)};
}

void PartitionInputs::prepare(const Briefing& briefing, PartitionId partition,
                              const std::atomic<bool>& cancelled) {
  if (cancelled) return;
  load(briefing, partition, {});
  if (!traffic()) return;
  const BlobFolder blobs(state_ / RunFolder(briefing.run.id).blobs());
  const Topology topology(experiment().topology);
  TrafficFiles files(experiment(), topology, *traffic());
  for (const HostId host : briefing.placement.hosts_of(partition, experiment().traffic->hosts)) {
    if (cancelled) return;
    const MadeFile list(std::bind_front(&TrafficFiles::pieces, &files, host, kFlowsPath),
                        stored_list_bytes_max(topology.hosts()), blobs);
  }
}

}  // namespace slowlight
