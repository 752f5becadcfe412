// An output folder may be a stranger's, and the code of its RDMA transport or its switches would run in the
// workers. So that is run only if this user's Slowlight has built it.
#pragma once

#include "cluster/inputs/stored_inputs.hpp"
#include "experiment/transport_builder.hpp"

namespace slowlight {

// Gives `visit` the code, the kind and the source of each that the experiment has.
void visit_own_code(auto& experiment, const auto& visit) {
  if (auto& rdma = experiment.host.rdma; rdma && rdma->code)
    visit(*rdma->code, kTransportCode, rdma->transport);
  for (auto& [source, code] : experiment.switches.codes) visit(code, kSwitchCode, source);
}

// `stored` itself, or else what its source among `answers` gives here. Throws InputError.
rdma::OwnCode trusted_code(rdma::OwnCode stored, const CodeKind& kind, const Path& source,
                           const InputAnswers& answers);

// For the run in `folder`, which is to be repeated or to go on: the source must give the very code that it
// ran. Throws InputError.
void require_own_code(Experiment& experiment, const Path& folder, const RunRecord& run);

}  // namespace slowlight
