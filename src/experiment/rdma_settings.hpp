// The `host.rdma` section.
#pragma once

#include <map>
#include <memory>
#include <optional>

#include "experiment/setting.hpp"
#include "rdma/own_code.hpp"
#include "topology/topology.hpp"

namespace slowlight {

struct Experiment;

namespace rdma {
struct Common;
}

struct RdmaSettings {
  std::string transport = "dcqcn";    // a built-in one's name, or the absolute path of a C file
  std::optional<rdma::OwnCode> code;  // of such a file
  // The transport's own, as far as they were given. Times are in picoseconds, sizes in bytes, and rates in
  // bits a second.
  std::map<std::string, double> parameters;
  Duration pcie_delay = 500ns;  // from the host to its NIC, and back again
  Duration poll_cost = 100ns;   // of each ibv_poll_cq, in place of host.call_cost

  void serialize(auto& archive) { archive(transport, code, parameters, pcie_delay, poll_cost); }
};

// Nothing if the section is absent. Paths start from `folder`.
std::optional<RdmaSettings> read_rdma_settings(const Setting& section, const Path& folder);

// All but `reaches` and `survey`. The topology must outlive it.
std::unique_ptr<rdma::Common> common_for_starting(const Experiment& experiment, const Topology& topology);

// Starts the transport as each NIC's would be. See rdma_defaults.hpp.
std::string record_rdma_defaults(const Experiment& experiment, const Topology& topology);

// Starts the transport as h0's would be, to refuse parameters that it does not take, and switches that lack
// what it needs. Gives them default marks if it wants those. Returns whether it relies on marks.
bool fit_switches_to_rdma(const Setting& section, const Setting& switches, Experiment& experiment,
                          const Topology& topology);

}  // namespace slowlight
