// The flows of some hosts: what a worker needs to give each its {flows} file and to check its reports.
#pragma once

#include <array>
#include <deque>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "traffic/flow_lists.hpp"
#include "traffic/settings.hpp"
#include "traffic/wait_graph.hpp"

namespace slowlight {

// What a program is told of the way to the other end of a flow.
struct FlowPath {
  int64_t rtt_ns = 0;
  uint32_t switches = 0;

  auto operator<=>(const FlowPath&) const = default;
};

struct ListForm {
  std::function<FlowPath(const Flow&)> path_of;
  std::vector<bool> left_out;  // by FlowClass, or empty
};

// Immutable once it is sealed, so threads share it. Every `host` below is one of those that it was built for.
class Traffic {
 public:
  // Keeps the flows that `hosts` send or receive on the disk of `folder`. `settings` must outlive it.
  Traffic(const TrafficSettings& settings, std::span<const HostId> hosts, const Path& folder);

  // For flows that come from elsewhere. Each host's are added as pack_flows_of() gives them, and then it is
  // sealed.
  Traffic(const TrafficSettings& settings, const Path& folder);
  void add_packed(HostId host, ByteView packed);
  void seal();

  // Throws Error if the disk has damaged the lists.
  void check(size_t threads) const;

  CompletionRule completion() const { return settings_.completion; }
  bool has_waits() const { return has_waits_; }
  bool awaits(const Flow& flow) const { return settings_.awaits(flow); }

  // What a host's CLOCK_MONOTONIC shows at `time`.
  int64_t clock_ns(VirtualTime time) const { return to_ns(time + settings_.uptime); }

  // How many flows this host must report before the run may end. The end of its part of a trace counts as
  // one.
  uint32_t reports_due(HostId host) const { return reports_due_[host]; }

  // Among the flows that the host sends or receives: how many, the position of one, and the one at a
  // position. A search is quickest if the flow is `near` that position.
  size_t flow_count(HostId host) const { return flows_[part_of(host)].size(host); }
  std::optional<size_t> find(HostId host, uint64_t id, size_t near = 0) const;
  Flow flow(HostId host, size_t position) const { return flows_[part_of(host)].at(host, position).flow; }

  void for_each_flow(HostId host, const auto& visit) const {
    std::array<ListedFlow, FlowLists::kPieceFlows> room;
    for (size_t position = 0; position < flow_count(host); position += room.size()) {
      for (const ListedFlow& each : flows_[part_of(host)].piece_from(host, position, room)) visit(each.flow);
    }
  }

  // Gives `take` the pieces of the host's list from number `first` on, until that returns false.
  void flows_csv(HostId host, const ListForm& form, size_t first,
                 const std::function<bool(ByteView)>& take) const;

  // What the flows that the host sends wait for. It has no players yet.
  WaitGraph wait_graph(HostId host) const;

 private:
  // Neighbours are in one part, since their counts of reports share a cache line.
  size_t part_of(HostId host) const { return parts_[host / 64]; }
  void add(HostId host, const Flow& flow, bool has_listed_waits);

  // Calls `visit(flow, waits)` for each of the host's flows, in order. The Waits are empty but for a file's.
  void for_each_listed(HostId host, const std::function<void(const Flow&, const Waits&)>& visit) const;

  const TrafficSettings& settings_;
  const Path folder_;
  const bool has_waits_ = settings_.has_waits();
  std::deque<FlowLists> flows_;  // parts that are made side by side; by HostId, each ascending
  std::vector<uint8_t> parts_ = std::vector<uint8_t>(settings_.hosts / 64 + 1);  // of each 64 hosts
  DiskBytes waits_;  // by HostId, packed: those of a withheld list's flows
  const bool has_computations_;
  DiskBytes computations_;             // by HostId, packed, each with its waits
  std::vector<uint32_t> reports_due_;  // by HostId
};

// Appends to `lists` the computations and flows of each of `hosts`, which are adjacent, by its place among
// them.
void pack_flows_of(const TrafficSettings& settings, std::span<const HostId> hosts, DiskBytes& lists);

// "198.18.0.1" for NIC 0.
std::string address_text(NicId nic);

}  // namespace slowlight
