#include <linux/pci_regs.h>
#include <linux/vfio.h>

#include <array>

#include "runtime/fd/descriptors.hpp"
#include "runtime/fd/eventfd.hpp"
#include "runtime/sched/program_priority.hpp"
#include "runtime/socket/model/model_stack.hpp"
#include "runtime/vfio/group.hpp"

namespace slowlight::runtime::vfio {
namespace {

// Each region has so many bytes of the device's file. The first is the registers.
constexpr uint64_t kRegionBytes = 1ULL << 40;
constexpr uint64_t kConfigurationOffset = VFIO_PCI_CONFIG_REGION_INDEX * kRegionBytes;

// The table of MSI-X is said to lie in a region that cannot be mapped, since only the kernel would use it.
std::array<uint8_t, PCI_CFG_SPACE_SIZE> configuration(uint16_t command) {
  constexpr uint32_t kMsixPlace = 0x70, kMsixRegion = 3, kEthernetClass = 0x0200;
  const std::pair<uint32_t, uint16_t> words[] = {
      {PCI_VENDOR_ID, vf::kVendor},
      {PCI_DEVICE_ID, vf::kDevice},
      {PCI_COMMAND, command},
      {PCI_STATUS, PCI_STATUS_CAP_LIST},
      {PCI_CLASS_DEVICE, kEthernetClass},
      {PCI_SUBSYSTEM_VENDOR_ID, vf::kVendor},
      {PCI_CAPABILITY_LIST, kMsixPlace},
      {kMsixPlace, PCI_CAP_ID_MSIX},
      {kMsixPlace + PCI_MSIX_FLAGS, vf::kVectors - 1},
      {kMsixPlace + PCI_MSIX_TABLE, kMsixRegion},
  };
  std::array<uint8_t, PCI_CFG_SPACE_SIZE> bytes{};
  for (const auto& [place, word] : words) std::memcpy(&bytes[place], &word, sizeof word);
  return bytes;
}

long describe_device(uintptr_t argument) {
  constexpr size_t kBytes = offsetof(vfio_device_info, num_irqs) + sizeof(uint32_t);
  vfio_device_info info;
  if (const long error = read_request(info, argument, kBytes)) return error;
  info = {info.argsz, VFIO_DEVICE_FLAGS_PCI | VFIO_DEVICE_FLAGS_RESET, VFIO_PCI_NUM_REGIONS,
          VFIO_PCI_NUM_IRQS};
  return write_answer(info, argument, kBytes);
}

long describe_region(uintptr_t argument) {
  constexpr uint32_t kOpen = VFIO_REGION_INFO_FLAG_READ | VFIO_REGION_INFO_FLAG_WRITE;
  vfio_region_info info;
  if (const long error = read_request(info, argument, sizeof info)) return error;
  if (info.index >= VFIO_PCI_NUM_REGIONS) return -EINVAL;
  info = {.argsz = info.argsz, .index = info.index, .offset = info.index * kRegionBytes};
  if (info.index == VFIO_PCI_BAR0_REGION_INDEX) {
    info.flags = kOpen | VFIO_REGION_INFO_FLAG_MMAP;
    info.size = vf::kRegisterBytes;
  } else if (info.index == VFIO_PCI_CONFIG_REGION_INDEX) {
    info.flags = kOpen;
    info.size = PCI_CFG_SPACE_SIZE;
  }
  return write_answer(info, argument, sizeof info);
}

long describe_interrupts(uintptr_t argument) {
  vfio_irq_info info;
  if (const long error = read_request(info, argument, sizeof info)) return error;
  if (info.index >= VFIO_PCI_NUM_IRQS) return -EINVAL;
  info.count = info.index == VFIO_PCI_MSIX_IRQ_INDEX ? vf::kVectors : info.index == VFIO_PCI_REQ_IRQ_INDEX;
  info.flags = VFIO_IRQ_INFO_EVENTFD;
  return write_answer(info, argument, sizeof info);
}

}  // namespace

PciDevice::PciDevice(Group& group)
    : File(FileKind::kRegisters, O_RDWR),
      group_(&group),
      registers_(static_cast<char*>(arena().allocate_pages(vf::kRegisterBytes))),
      card_(stack().ip(), group.index, *this, reinterpret_cast<uint32_t*>(registers_), program_priority()) {
  group.device = this;
}

PciDevice::~PciDevice() {
  group().device = nullptr;
  arena().free_pages(registers_, vf::kRegisterBytes);
}

long PciDevice::ioctl(uint32_t request, uintptr_t argument) {
  switch (request) {
    case VFIO_DEVICE_GET_INFO:
      return describe_device(argument);
    case VFIO_DEVICE_GET_REGION_INFO:
      return describe_region(argument);
    case VFIO_DEVICE_GET_IRQ_INFO:
      return describe_interrupts(argument);
    case VFIO_DEVICE_SET_IRQS:
      return set_interrupts(argument);
    case VFIO_DEVICE_RESET:
      card_.reset();
      return 0;
    default:
      return vfio::refuse("a device's ioctl", request, -ENOTTY);
  }
}

long PciDevice::set_interrupts(uintptr_t argument) {
  vfio_irq_set set;
  if (const long error = read_request(set, argument, sizeof set)) return error;
  if (set.index == VFIO_PCI_REQ_IRQ_INDEX) return 0;  // nobody will ask to have the device back
  if (set.index != VFIO_PCI_MSIX_IRQ_INDEX) return vfio::refuse("interrupts other than MSI-X");
  if (set.flags == (VFIO_IRQ_SET_DATA_NONE | VFIO_IRQ_SET_ACTION_TRIGGER) && set.count == 0) {
    for (FileRef& file : interrupts_) file = {};
    return 0;
  }
  if (set.flags != (VFIO_IRQ_SET_DATA_EVENTFD | VFIO_IRQ_SET_ACTION_TRIGGER))
    return vfio::refuse("flags of VFIO_DEVICE_SET_IRQS", set.flags);
  if (uint64_t{set.start} + set.count > vf::kVectors) return -EINVAL;
  for (uint32_t i = 0; i < set.count; ++i) {
    int fd = -1;
    if (!read_guest(fd, GuestPtr<const int>(argument + sizeof set) + i)) return -EFAULT;
    FileRef file = file_at(fd);
    if (fd >= 0 && (!file || file->kind != FileKind::kEvents)) return file ? -EINVAL : -EBADF;
    interrupts_[set.start + i] = std::move(file);
  }
  return 0;
}

void PciDevice::interrupt(uint32_t vector) {
  if (interrupts_[vector]) count_event(*interrupts_[vector]);
}

long PciDevice::read_at(Buffers& buffers, uint64_t offset) {
  const size_t bytes = buffers.left();
  const auto put = [&](const void* region, uint64_t size, uint64_t place) -> long {
    if (place > size || bytes > size - place) return -EINVAL;
    return buffers.put(static_cast<const char*>(region) + place, bytes) ? static_cast<long>(bytes) : -EFAULT;
  };
  if (offset < kRegionBytes) return put(registers_, vf::kRegisterBytes, offset);
  return put(configuration(command_).data(), PCI_CFG_SPACE_SIZE, offset - kConfigurationOffset);
}

long PciDevice::write_at(Buffers& buffers, uint64_t offset) {
  if (offset == kConfigurationOffset + PCI_COMMAND && buffers.left() == sizeof command_)
    return buffers.take(&command_, sizeof command_) ? long{sizeof command_} : -EFAULT;
  uint32_t value = 0;
  if (offset >= vf::kRegisterBytes || offset % sizeof value != 0 || buffers.left() != sizeof value)
    return vfio::refuse("a write to a device, of anything but one register");
  if (!buffers.take(&value, sizeof value)) return -EFAULT;
  store_register(offset, value);
  return sizeof value;
}

long PciDevice::backing(uint64_t offset, bool, Backing& backing) {
  if (offset >= vf::kRegisterBytes) return -EINVAL;
  backing = {.memory = registers_ + offset, .bytes = vf::kRegisterBytes - offset};
  return 0;
}

}  // namespace slowlight::runtime::vfio
