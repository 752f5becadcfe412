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

  // Does nothing if it has those of the same run and hosts.
  void load(const Briefing& briefing, PartitionId partition, const Ask& ask);

  // The same, as far as it needs no coordinator, and it also writes the hosts' files of flows.
  void prepare(const Briefing& briefing, PartitionId partition, const std::atomic<bool>& cancelled);

  void clear();

  const Experiment& experiment() const { return inputs_.experiment; }
  bool is_cut() const { return inputs_.is_cut; }
  const Traffic* traffic() const { return traffic_ ? &*traffic_ : nullptr; }

 private:
  Path state_;
  std::optional<std::tuple<RunId, Bytes, std::vector<ElementId>>> loaded_;
  RunInputs inputs_;
  std::optional<Traffic> traffic_;
};

}  // namespace slowlight
