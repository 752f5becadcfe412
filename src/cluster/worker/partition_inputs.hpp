// What a worker derives from the experiment for its share of the hosts. No failure can spoil it, so it is
// kept from one incarnation to the next, and a spare that knows whose share it will take makes it beforehand.
#pragma once

#include <atomic>

#include "cluster/inputs/run_inputs.hpp"
#include "cluster/protocol/messages.hpp"
#include "traffic/traffic.hpp"

namespace slowlight {

// One thread at a time may change it.
class PartitionInputs {
 public:
  using Ask = std::function<Bytes(ByteView question)>;

  explicit PartitionInputs(Path state) : state_(std::move(state)) {}

  // The first step of load(). Other threads may then read the experiment beside the rest.
  void load_experiment(const Briefing& briefing);

  // Does nothing if it has those of the same run, for all these hosts.
  void load(const Briefing& briefing, PartitionId partition, const Ask& ask);

  // The same, as far as it needs no coordinator, and it also writes the hosts' files of flows.
  void prepare(const Briefing& briefing, PartitionId partition, const std::atomic<bool>& cancelled);

  struct Flows {
    std::vector<HostId> hosts;  // ascending
    std::unique_ptr<Traffic> traffic;
  };

  // After load(): those of `hosts`, unless it has them all. It changes nothing, so any thread may call it.
  std::optional<Flows> flows_lacking(std::vector<HostId> hosts, const Ask& ask) const;
  void take(Flows flows) { flows_ = std::move(flows); }

  void clear();

  const Experiment& experiment() const { return inputs_.experiment; }
  VirtualTime cut() const { return inputs_.cut; }
  const Traffic* traffic() const { return flows_.traffic.get(); }

 private:
  Path state_;
  std::optional<std::pair<RunId, Bytes>> loaded_;
  RunInputs inputs_;
  Flows flows_;
};

}  // namespace slowlight
