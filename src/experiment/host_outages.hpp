// One host's part of the faults that pause or crash hosts.
#pragma once

#include <vector>

#include "base/ids.hpp"
#include "base/period.hpp"

namespace slowlight {

struct Experiment;

// As in contract::Outages.
struct HostOutages {
  HostOutages(const Experiment& experiment, HostId host);

  bool empty() const { return pauses.empty() && crashes.empty(); }

  std::vector<Period> pauses, crashes;
};

}  // namespace slowlight
