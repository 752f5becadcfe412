// The `priority` of a program's entry, which every way into the network gives the packets that name none.
#pragma once

#include "runtime/sched/host.hpp"

namespace slowlight::runtime {

inline uint8_t program_priority() {
  return this_host().port->config.programs[this_process().program].priority;
}

}  // namespace slowlight::runtime
