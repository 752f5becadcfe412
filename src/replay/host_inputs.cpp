#include "replay/host_inputs.hpp"

#include "cluster/store/ledger.hpp"
#include "experiment/program_classes.hpp"

namespace slowlight::replay {

HostInputs::HostInputs(const Experiment& experiment, FileStore& store, const Path& folder,
                       std::vector<HostId> hosts)
    : experiment_(experiment), hosts_(std::move(hosts)), topology_(experiment.topology) {
  FlowsSource flows;
  if (experiment.traffic) {
    traffic_.emplace(*experiment.traffic, hosts_, folder);
    flows = std::bind_front(&TrafficFiles::pieces, &traffic_files_.emplace(experiment, topology_, *traffic_));
  }
  cache_.emplace(
      folder / kBlobFolder, [&store](ByteView question) { return store.answer(question); }, flows);
  cache_->add_flow_lists(std::bind_front(class_list_paths, std::cref(experiment)));
}

std::unique_ptr<supervisor::HostPool> HostInputs::start_hosts(supervisor::HostPool::Options options) {
  options.hosts = hosts_;
  return supervisor::start_hosts(experiment_, topology_, traffic_ ? &*traffic_ : nullptr, *cache_, options);
}

}  // namespace slowlight::replay
