// /dev/vfio/N: the right to one NIC, which one program has at a time. It hands out that NIC's device.
#pragma once

#include "netstack/vf/card.hpp"
#include "runtime/vfio/container.hpp"

namespace slowlight::runtime::vfio {

class PciDevice;

class Group final : public File {
 public:
  static long open(uint32_t index, int flags, FileRef& file);
  ~Group() override;

  long ioctl(uint32_t request, uintptr_t argument) override;

  Container& container() const { return static_cast<Container&>(*container_); }

  const uint32_t index;         // of the NIC
  PciDevice* device = nullptr;  // while that is open, it holds this

 private:
  Group(uint32_t index, int flags) : File(FileKind::kOther, flags), index(index) {}

  long open_device(GuestString name);

  FileRef container_;
};

// What VFIO shows of a PCI device: its configuration, its registers, and eventfds for its interrupts.
class PciDevice final : public File, private netstack::vf::Bus {
 public:
  explicit PciDevice(Group& group);
  ~PciDevice() override;

  long ioctl(uint32_t request, uintptr_t argument) override;
  long read_at(Buffers& buffers, uint64_t offset) override;
  long write_at(Buffers& buffers, uint64_t offset) override;
  long backing(uint64_t offset, bool, Backing& backing) override;
  bool fill_hole(uint64_t offset) override { return offset < netstack::vf::kRegisterBytes; }
  void store_register(uint64_t offset, uint32_t value) override { card_.store(offset, value); }

  netstack::vf::Card& card() { return card_; }

 private:
  Group& group() const { return static_cast<Group&>(*group_); }
  long set_interrupts(uintptr_t argument);

  std::span<uint8_t> reach(uint64_t address, bool writes) override {
    return group().container().reach(address, writes);
  }
  void interrupt(uint32_t vector) override;
  void refuse(std::string_view what, long number) override { note_unsupported(what, number); }

  const FileRef group_;
  char* const registers_;
  uint16_t command_ = 0;  // the one part of the configuration that can be written
  FileRef interrupts_[netstack::vf::kVectors];
  netstack::vf::Card card_;
};

// The NIC with index 0 is 0000:10:00.0, and the next 0000:11:00.0, counted in decimal digits.
inline constexpr uint32_t kFirstBus = 10;

}  // namespace slowlight::runtime::vfio
