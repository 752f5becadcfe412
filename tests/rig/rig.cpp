#include "rig/rig.hpp"

#include <algorithm>
#include <numeric>

#include "experiment/program_classes.hpp"

namespace slowlight {
namespace {

constexpr size_t kBatchHosts = 16;

FilePolicy policy_for(const Experiment& experiment) {
  FilePolicy policy{.experiment_folder = experiment.folder, .shown = experiment.show};
  for (const ProgramSettings& program : experiment.programs) policy.programs.push_back(program.executable);
  policy.launch_ns = std::chrono::nanoseconds(std::chrono::system_clock::now().time_since_epoch()).count();
  return policy;
}

}  // namespace

Rig::Rig(Experiment experiment, const Path& folder)
    : experiment_(std::move(experiment)),
      folder_(folder),
      topology_(experiment_.topology),
      hosts_(topology_.hosts()),
      store_(policy_for(experiment_), folder / "store"),
      in_flight_(hosts_.size()) {
  std::iota(hosts_.begin(), hosts_.end(), 0);
  if (experiment_.traffic) traffic_.emplace(*experiment_.traffic, hosts_, folder_);
  start({});
}

void Rig::start(const std::vector<Bytes>& checkpoints, VirtualTime passed_until) {
  pool_.reset();
  FlowsSource flows;
  if (traffic_)
    flows =
        std::bind_front(&TrafficFiles::pieces, &traffic_files_.emplace(experiment_, topology_, *traffic_));
  cache_ = std::make_unique<FileCache>(
      folder_ / fmt::format("cache{}", starts_++),
      [this](ByteView question) { return store_.answer(question); }, flows);
  cache_->add_flow_lists(std::bind_front(class_list_paths, std::cref(experiment_)));
  const supervisor::HostPool::Options options{
      .hosts = hosts_, .images = checkpoints, .pages = &pages_.reader, .passed_until = passed_until};
  pool_ = supervisor::start_hosts(experiment_, topology_, traffic_ ? &*traffic_ : nullptr, *cache_, options);
}

VirtualTime Rig::next_work(HostId host) const {
  return std::min(pool_->wake(host), in_flight_[host].empty() ? kNever : in_flight_[host].begin()->first);
}

bool Rig::run_until(VirtualTime limit) {
  while (now_ < limit) {
    VirtualTime next = kNever;
    for (HostId host : hosts_) next = std::min(next, next_work(host));
    const supervisor::HostsStatus status = pool_->status();
    if (next == kNever || status.first_failure != kNever || (traffic_ && status.flows_outstanding == 0))
      return false;
    now_ = std::min(next + 2 * topology_.link(0).latency, limit);
    std::vector<HostId> due;
    std::ranges::copy_if(hosts_, back_inserter(due), [&](HostId host) { return next_work(host) < now_; });
    for (size_t i = 0; i < due.size(); i += kBatchHosts) {
      step(std::span(due).subspan(i, std::min(kBatchHosts, due.size() - i)), now_);
    }
  }
  return true;
}

void Rig::step(std::span<const HostId> hosts, VirtualTime horizon) {
  std::vector<std::vector<supervisor::Delivery>> arrivals(hosts.size());
  std::vector<supervisor::Activation> batch;
  for (HostId host : hosts) {
    for (const auto& [time, packet] : in_flight_[host]) {
      if (time >= horizon) break;
      arrivals[batch.size()].push_back(packet.delivery);
    }
    batch.push_back({host, horizon, arrivals[batch.size()]});
  }
  pool_->run(0, batch);
  for (const supervisor::Activation& activation : batch) {
    auto& queue = in_flight_[activation.host];
    for (; !queue.empty() && queue.begin()->first < horizon; queue.erase(queue.begin())) {
      const InFlight& packet = queue.begin()->second;
      if (!packet.copy) pool_->release(host_of(packet.delivery.source), packet.handle);
    }
    for (const supervisor::Sent& sent : activation.departures) {
      const supervisor::Delivery delivery{sent.end + experiment_.base_round_trip / 2,
                                          pool_->body(activation.host, sent.body),
                                          sent.sequence,
                                          nic_of(activation.host),
                                          sent.bytes,
                                          sent.tos,
                                          sent.ttl};
      in_flight_[host_of(sent.destination)].emplace(delivery.time, InFlight{delivery, sent.body});
    }
  }
}

void Rig::run() {
  run_until(experiment_.stop);
  if (!pool_->failure()) pool_->finish(now_);
}

std::vector<Bytes> Rig::checkpoint() {
  std::vector<Bytes> images(hosts_.size());
  pool_->checkpoint(hosts_, page_store_,
                    [&](size_t index, Bytes image) { images[index] = std::move(image); });
  page_store_.end_checkpoint();
  return images;
}

std::vector<Bytes> Rig::move_hosts(VirtualTime passed_until) {
  records();
  for (auto& queue : in_flight_) {
    for (auto& [time, packet] : queue) {
      packet.copy = std::make_shared<Bytes>(packet.delivery.body.joined(packet.delivery.bytes));
      packet.delivery.body = {packet.copy->data()};
    }
  }
  std::vector<Bytes> checkpoints = checkpoint();
  start(checkpoints, passed_until);
  return checkpoints;
}

const Segment& Rig::records() {
  records_.hosts.clear();
  pool_->close_epoch(records_);
  return records_;
}

std::string Rig::text(HostId host, std::string_view file) {
  std::string text;
  for (const FileOp& operation : records().file_ops) {
    if (operation.host == host && operation.path == file) text += operation.data;
  }
  return text;
}

}  // namespace slowlight
