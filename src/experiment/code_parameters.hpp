// The `parameters` of an RDMA transport, or of a switch's own code.
#pragma once

#include "experiment/setting.hpp"
#include "rdma/transport.hpp"

namespace slowlight {

rdma::Parameters read_code_parameters(const Setting& section);

// Refuses one that is written as another kind than the code asked for. It has asked for all.
void check_parameter_kinds(const Setting& section, const rdma::AskedParameters& asked);

}  // namespace slowlight
