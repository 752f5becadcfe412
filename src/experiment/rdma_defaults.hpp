// The record of the numbers that an RDMA transport chose itself, which ends the resolved experiment.
//
// They may follow each NIC's rate and the network, so they are no settings, and a run of that file chooses
// them afresh. Results are derived from the record, since a stored transport may be a stranger's code.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "rdma/transport.hpp"

namespace slowlight {

inline constexpr const char* kRdmaDefaultsKey = "rdma_defaults";

class RdmaDefaults {
 public:
  void add(const rdma::AskedParameters& of_nic);

  // Empty if there are none. One in which the NICs differ reads "LEAST to MOST".
  std::string to_yaml() const;

  // Of a plain number. Nothing if the record lacks it, as those before model 10 do.
  static std::optional<double> greatest(std::string_view resolved_yaml, std::string_view name);

 private:
  struct Range {
    uint32_t kind;
    double least, most;
  };

  std::map<std::string, Range> ranges_;
};

}  // namespace slowlight
