// A guest reads a device's registers as memory. Its stores to them fault, and are carried out here.
// Translated code knows nothing of this, so other programs pay nothing.
#pragma once

#include "contract/effect.hpp"
#include "runtime/exec/executor.hpp"

namespace slowlight::runtime {

bool is_store_to_device(const Fault& fault);

// For the running thread's instruction, which has so faulted. False unless it moves one register's four
// bytes. It costs what a read of the time-stamp counter does, so events and other threads may run.
bool store_to_device(const Fault& fault, const contract::Effect& effect, uint32_t length);

}  // namespace slowlight::runtime
