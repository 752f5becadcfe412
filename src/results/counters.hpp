// counters.csv and the summary's `counters`: what each switch, host and NIC did in the whole run, measured or
// not.
#pragma once

#include <map>

#include "results/host_flows.hpp"
#include "results/measurements.hpp"
#include "results/program_counters.hpp"

namespace slowlight {

inline constexpr const char* kCounterTableName = "counters.csv";

// The table's columns after `node` and `nic`. The summary has a key for each.
const std::vector<std::string>& counter_names();

class Counters final : public Output {
 public:
  explicit Counters(const OutputContext& context);

  void add_epoch(const CommittedEpoch& epoch) override;
  void finish(VirtualTime end) override;
  void describe(nlohmann::ordered_json& summary) const override;
  std::optional<std::string> warning() const override;

  // Says so if the cost of calls held some host back. `flows` is by host, or empty without traffic.
  std::optional<std::string> blame_calls(std::span<const HostFlows> flows) const;

 private:
  struct Row {
    NodeCounts counts;  // since time zero
    contract::TransportCounts rdma;
    std::array<uint64_t, kDropReasons> drops{};
    QueuePeaks::ByPriority peaks{};
  };
  using Cells = std::vector<std::optional<__uint128_t>>;  // as counter_names(); none where unknown

  // A host with one NIC has one row for both.
  size_t place_of(uint64_t node) const;
  size_t place_of(uint64_t node, uint32_t nic) const;

  std::optional<uint64_t> with_programs(HostId host, std::string_view name, uint64_t of_stack) const;
  double share_held_back(HostId host, const HostFlows& flows) const;
  void fill(size_t place, Cells& cells) const;

  const OutputContext& context_;
  std::vector<Row> rows_;  // by node, and then by NIC if hosts have several
  std::vector<HostCounts> hosts_;
  std::vector<Duration> pressed_ = std::vector<Duration>(hosts_.size());
  std::map<uint64_t, contract::Cover> strains_;  // by host; earlier models recorded none
  std::optional<ProgramCounters> programs_;      // once the run has ended
  VirtualTime end_;
};

}  // namespace slowlight
