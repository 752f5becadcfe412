// Gathers a partition's records at the end of an epoch.
#include <atomic>
#include <utility>

#include "base/check.hpp"
#include "engine/partition.hpp"
#include "engine/thread_pool.hpp"

namespace slowlight {
namespace {

// The ports of a split core share their inputs, and may be in the hands of different threads.
void add_atomically(Tally& sum, const Tally& part) {
  if (part.packets == 0) return;
  std::atomic_ref(sum.packets).fetch_add(part.packets, std::memory_order_relaxed);
  std::atomic_ref(sum.checksum).fetch_add(part.checksum, std::memory_order_relaxed);
}

// A partition has few of a large network's links, so only the stretches that it has used are looked through.
constexpr size_t kStretchLinks = 16;

// `audits` is by link, and `used` by stretch.
void close_group(Partition& partition, GroupId group, VirtualTime end, Workspace& workspace,
                 std::span<LinkAudit> audits, std::span<std::atomic<bool>> used) {
  const auto audit_of = [&](size_t link) -> LinkAudit& {
    used[link / kStretchLinks].store(true, std::memory_order_relaxed);
    return audits[link];
  };
  const Layout& layout = partition.network.layout;
  CHECK(partition.nexts[group] >= end);
  for (const ElementId id : (*partition.grouping)[group].elements) {
    if (partition.is_host(id)) {
      for (const auto& link : partition.links_of(host_of_element(id))) link->close_epoch(workspace.records);
    } else {
      partition.switches[id]->close_epoch(end, workspace);
    }
  }
  for (const LinkAudit& record : workspace.records.links) {
    add_atomically(audit_of(record.link).sent, record.sent);
    add_atomically(audit_of(record.link).received, record.received);
  }
  workspace.records.links.clear();

  partition.collect_mail(group);
  partition.groups[group].inbox.visit([&](const Packet& packet) {
    if (packet.has(Packet::kPause)) return;
    Tally one;
    one.add(packet.id(), packet.time - layout.latency_at(layout.element(packet.to.element()).node));
    add_atomically(audit_of(layout.input(packet.to).link).on_wire, one);
  });
}

}  // namespace

void Engine::unpin_caller() { pool_->unpin_caller(); }

void Engine::close_epoch(Segment& segment) {
  Partition& partition = *partition_;
  partition.epoch_start = segment.end;
  std::vector<LinkAudit>& audits = partition.audits;
  audits.resize(partition.network.topology.links().size());
  std::vector<std::atomic<bool>> used(audits.size() / kStretchLinks + 1);
  parallel_for(partition.groups.size(), [&](unsigned thread, size_t group) {
    close_group(partition, group, segment.end, partition.threads[thread].workspace, audits, used);
  });
  pool_->unpin_caller();  // the caller may start threads next
  segment.links.reserve(segment.links.size() + std::count(used.begin(), used.end(), true) * kStretchLinks);
  for (size_t stretch = 0; stretch < used.size(); ++stretch) {
    if (!used[stretch]) continue;
    const size_t end = std::min<size_t>((stretch + 1) * kStretchLinks, audits.size());
    for (LinkId link(stretch * kStretchLinks); link < end; ++link) {
      if (audits[link] == LinkAudit{}) continue;
      segment.links.push_back(std::exchange(audits[link], {}));
      segment.links.back().link = link;
    }
  }

  size_t drops = segment.drops.size(), trace = segment.trace.size();
  for (const ThreadState& thread : partition.threads) {
    drops += thread.workspace.records.drops.size();
    trace += thread.workspace.records.trace.size();
  }
  segment.drops.reserve(drops);
  segment.trace.reserve(trace);

  std::vector<PortSample> samples;
  for (ThreadState& thread : partition.threads) {
    Workspace& workspace = thread.workspace;
    samples.insert(samples.end(), workspace.port_samples.begin(), workspace.port_samples.end());
    workspace.port_samples.clear();
    workspace.port_samples_kept = 0;
    // Its list of links is empty, and keeps its memory.
    segment.absorb(std::exchange(workspace.records, Segment{.links = std::move(workspace.records.links)}));
  }
  keep_busiest(samples, partition.network.experiment.measure.busiest);
  for (const PortSample& sample : samples) add_measurement(segment, sample);
}

}  // namespace slowlight
