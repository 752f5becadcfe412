// What Linux shows of PCI devices that are bound to vfio-pci, each in an IOMMU group of its own.
#include "runtime/fs/builtin.hpp"
#include "runtime/pci.hpp"
#include "runtime/vfio/group.hpp"

namespace slowlight::runtime {
namespace vfio {
namespace {

constexpr uint32_t kContainerNumber = 10 << 8 | 196, kFirstGroupNumber = 243 << 8;

long open_container(Node&, int flags, FileRef& file) {
  file = FileRef(new Container(flags));
  return 0;
}

long open_group_file(Node& node, int flags, FileRef& file) {
  return Group::open(node.builtin->number, flags, file);
}

// Start, end and flags of each of the six regions.
void print_resources(Printer& out, int index) {
  const uint64_t start = 0xc000'0000 + index * netstack::vf::kRegisterBytes;
  out << "0x" << Printer::Hex{start, 16} << " 0x"
      << Printer::Hex{start + netstack::vf::kRegisterBytes - 1, 16} << " 0x0000000000040200\n";
  for (int region = 1; region < 6; ++region)
    out << "0x0000000000000000 0x0000000000000000 0x0000000000000000\n";
}

// Only the preprocessor can join literals.
#define PCI_PATH(bus, rest) "/sys/bus/pci/devices/0000:" #bus ":00.0/" rest
// clang-format off
#define PCI_FILES(n, bus)                                                                       \
  Builtin{.path = "/dev/vfio/" #n, .type = NodeType::kDevice, .device = kFirstGroupNumber + (n), \
          .open = open_group_file, .number = (n)},                                              \
  fixed_file(PCI_PATH(bus, "class"), "0x020000\n"),                                             \
  fixed_file(PCI_PATH(bus, "device"), "0x1889\n"),                                              \
  fixed_link(PCI_PATH(bus, "driver"), "../../drivers/vfio-pci"),                                \
  fixed_link(PCI_PATH(bus, "iommu_group"), "../../../../kernel/iommu_groups/" #n),              \
  fixed_file(PCI_PATH(bus, "numa_node"), "0\n"),                                                \
  Builtin{.path = PCI_PATH(bus, "resource"), .print_numbered = print_resources, .number = (n)}, \
  fixed_file(PCI_PATH(bus, "subsystem_device"), "0x0000\n"),                                    \
  fixed_file(PCI_PATH(bus, "subsystem_vendor"), "0x8086\n"),                                    \
  fixed_file(PCI_PATH(bus, "vendor"), "0x8086\n"),                                              \
  fixed_link("/sys/kernel/iommu_groups/" #n "/devices/0000:" #bus ":00.0", PCI_PATH(bus, ""))

constexpr size_t kFilesOfHost = 4;
constexpr Builtin kPciFiles[] = {
    {.path = "/dev/vfio/vfio", .type = NodeType::kDevice, .device = kContainerNumber, .open = open_container},
    {"/sys/bus/pci/drivers/vfio-pci", NodeType::kFolder},
    fixed_file("/sys/module/vfio/parameters/enable_unsafe_noiommu_mode", "N\n"),
    {"/sys/module/vfio_pci", NodeType::kFolder},
    PCI_FILES(0, 10), PCI_FILES(1, 11), PCI_FILES(2, 12), PCI_FILES(3, 13),
    PCI_FILES(4, 14), PCI_FILES(5, 15), PCI_FILES(6, 16), PCI_FILES(7, 17),
    PCI_FILES(8, 18), PCI_FILES(9, 19), PCI_FILES(10, 20), PCI_FILES(11, 21),
    PCI_FILES(12, 22), PCI_FILES(13, 23), PCI_FILES(14, 24), PCI_FILES(15, 25)};
// clang-format on

#undef PCI_FILES
#undef PCI_PATH

constexpr size_t kFilesOfNic = (std::size(kPciFiles) - kFilesOfHost) / kHostNicsMax;
static_assert(kFilesOfHost + kHostNicsMax * kFilesOfNic == std::size(kPciFiles));

}  // namespace
}  // namespace vfio

std::span<const Builtin> pci_files() {
  const HostConfig& config = current.host->port->config;
  if (config.nic_owner != NicOwner::kDpdk) return {};
  return {vfio::kPciFiles, vfio::kFilesOfHost + config.nics * vfio::kFilesOfNic};
}

}  // namespace slowlight::runtime
