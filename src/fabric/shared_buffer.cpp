#include "fabric/shared_buffer.hpp"

#include <algorithm>
#include <bit>
#include <numeric>

namespace slowlight {

SharedBuffer::SharedBuffer(const SwitchSettings& settings, const std::vector<Fault>& faults,
                           const Topology& topology, NodeId node)
    : rule_(settings, topology, node), free_bytes_(rule_.all_bytes) {
  const TierSettings& tier = settings.of(topology, node);
  if (tier.pfc) {
    resume_offset_bytes_ = tier.pfc->resume_offset_bytes;
    lossless_ = tier.pfc->priorities;
    for (const LinkId port : topology.links_of(node)) {
      const LinkId input = topology.link(port).reverse;
      inputs_.emplace_back().headroom_bytes_max =
          std::min<uint64_t>(settings.headroom(topology, input), INT32_MAX);
      inputs_.back().pauses_late = slowest_rate(faults, topology, port) < topology.link(port).rate;
      inputs_.back().lossless = settings.lossless_on(topology, input);
      if (inputs_.back().lossless != lossless_) unpausable_bytes.resize(topology.links_of(node).size());
    }
    if (tier.own && tier.own->sends) {  // its messages come by one more input, which it cannot pause
      inputs_.emplace_back();
      unpausable_bytes.resize(topology.links_of(node).size());
    }
  }
}

bool SharedBuffer::surely_admits(std::span<const uint64_t> bytes_by_input, uint64_t queue_bytes_max) const {
  if (!unpausable_bytes.empty()) return false;
  uint64_t bytes_max = queue_bytes_max;
  // The up ports of a split switch have only its first inputs.
  for (size_t index = 0; index < std::min(inputs_.size(), bytes_by_input.size()); ++index) {
    if (bytes_by_input[index] != 0)
      bytes_max = std::max(bytes_max, inputs_[index].held_max() + bytes_by_input[index]);
  }
  const uint64_t total = std::reduce(bytes_by_input.begin(), bytes_by_input.end());
  return total <= free_bytes_ && bytes_max <= rule_.threshold_with(free_bytes_ - total);
}

// Usually one input might hold all that is queued, which spares a look at each.
bool SharedBuffer::surely_admits(uint32_t inputs, uint64_t bytes_each, uint64_t queue_bytes_max) const {
  if (!unpausable_bytes.empty() || inputs * bytes_each > free_bytes_) return false;
  const uint64_t threshold = rule_.threshold_with(free_bytes_ - inputs * bytes_each);
  const auto has_room = [&](const InputState& input) { return input.held_max() + bytes_each <= threshold; };
  return queue_bytes_max <= threshold &&
         (rule_.all_bytes - free_bytes_ + bytes_each <= threshold || std::ranges::all_of(inputs_, has_room));
}

void SharedBuffer::add_held(std::span<uint64_t> by_input) const {
  for (size_t index = 0; const InputState& input : inputs_) by_input[index++] += input.held_max();
}

void SharedBuffer::resume_senders() {
  resume_threshold_min_ = UINT64_MAX;
  for (InputState& input : inputs_) {
    for (uint32_t left = input.to_pause; left != 0; left &= left - 1) {
      const uint64_t needed = resume_threshold(input.accounts[std::countr_zero(left)]);
      if (needed <= threshold()) {
        input.to_pause &= ~(left & -left);
      } else {
        resume_threshold_min_ = std::min(resume_threshold_min_, needed);
      }
    }
  }
}

}  // namespace slowlight
