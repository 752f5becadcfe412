// The files that tell a host's programs of its flows and of the paths to their other ends.
#pragma once

#include <array>
#include <map>
#include <memory>
#include <mutex>

#include "base/guest_paths.hpp"
#include "experiment/detour_times.hpp"
#include "experiment/ideal_time.hpp"
#include "traffic/traffic.hpp"

namespace slowlight {

// Of any flow of the experiment, as a host's list of paths gives them.
Duration longest_round_trip_of_flows(const Experiment& experiment, const Topology& topology);

// Safe to call from any thread. What it is made from must outlive it.
class TrafficFiles {
 public:
  TrafficFiles(const Experiment& experiment, const Topology& topology, const Traffic& traffic)
      : experiment_(experiment), topology_(topology), traffic_(traffic) {}

  // `path` is kPathsPath, kDetoursPath, kFlowsPath, or one of class_list_paths(). `take` gets its pieces from
  // number `first` on, until it returns false. Only a list of flows has more than one.
  void pieces(HostId host, std::string_view path, size_t first, const std::function<bool(ByteView)>& take);

 private:
  using ByRack = std::vector<LongestPaths>;
  using Surveys = std::array<std::shared_ptr<const ByRack>, kHostNicsMax>;  // from one host's NICs

  using Way = std::tuple<HostId, NicId, NicId>;  // a peer, the host's own NIC, and the peer's

  std::vector<Way> ways_of(HostId host) const;  // ascending
  Bytes waits_of(HostId host) const;
  std::string paths_csv(HostId host);
  std::string detours_csv(HostId host);
  std::shared_ptr<const ByRack> survey_from(NicId nic);
  FlowPath path_of(HostId host, const Flow& flow, Surveys& surveys);

  const Experiment& experiment_;
  const Topology& topology_;
  const Traffic& traffic_;
  std::once_flag finding_detours_;
  std::optional<DetourTimes> detours_;
  std::mutex mutex_;                                           // guards the next
  std::map<uint32_t, std::shared_ptr<const ByRack>> surveys_;  // by the rack that they start from
};

}  // namespace slowlight
