// All that the rest of the runtime knows of host.nic_owner: dpdk, under which the NICs are PCI devices.
#pragma once

#include <span>

namespace slowlight::runtime {

struct Builtin;

// What lies in /dev/vfio and /sys. None on other hosts.
std::span<const Builtin> pci_files();

}  // namespace slowlight::runtime
