#include "cluster/inputs/run_inputs.hpp"

#include "earlier/inputs.hpp"

namespace slowlight {
namespace {

Bytes heading() { return fmt::format("slowlight inputs {}\n", kInputsFormat); }

}  // namespace

Bytes encode_inputs(const RunInputs& inputs) {
  Bytes bytes = heading();
  // With room for some waits. A long list would otherwise be copied again and again.
  if (const auto& traffic = inputs.experiment.traffic)
    bytes.reserve(2 * sizeof(Flow) * traffic->listed.size());
  Encoder{bytes}(inputs);
  return bytes;
}

RunInputs decode_inputs(ByteView stored) {
  if (stored.starts_with(heading())) return decode<RunInputs>(stored.substr(heading().size()));
  auto [experiment, policy, description, model, is_private] = earlier::decode_inputs(stored);
  return {std::move(experiment), std::move(policy), std::move(description), model, is_private};
}

}  // namespace slowlight
