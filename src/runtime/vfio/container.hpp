// /dev/vfio/vfio: the addresses by which a program's devices reach its memory.
//
// That memory must be shared, as huge pages and all of DPDK's are. It then lies in the host's block, where a
// device reaches it whichever process runs, and a checkpoint needs nothing more.
#pragma once

#include <span>

#include "freestanding/vector.hpp"
#include "runtime/fd/file.hpp"
#include "runtime/kernel.hpp"

namespace slowlight::runtime::vfio {

long refuse(std::string_view what, long number = -1, long error = -EINVAL);

// For the argument of an ioctl, which begins with its own size. Older programs know only the first `bytes`.
long read_request(auto& request, uintptr_t argument, size_t bytes) {
  if (!copy_from_guest(&request, GuestPtr<const void>(argument), bytes)) return -EFAULT;
  return request.argsz < bytes ? -EINVAL : 0;
}
long write_answer(const auto& request, uintptr_t argument, size_t bytes) {
  return copy_to_guest(GuestPtr<void>(argument), &request, bytes) ? 0 : -EFAULT;
}

class Container final : public File {
 public:
  explicit Container(int flags) : File(FileKind::kDmaContainer, flags) {}
  ~Container() override { unmap(0, UINT64_MAX); }

  long ioctl(uint32_t request, uintptr_t argument) override;

  void add_group() { ++groups_; }
  void remove_group();
  bool has_iommu() const { return has_iommu_; }

  // As vf::Bus::reach.
  std::span<uint8_t> reach(uint64_t address, bool writes);

 private:
  struct Region {
    uint64_t end() const { return address + bytes; }

    uint64_t address, bytes;
    File* file;  // held
    uint64_t offset;
    uint32_t access;
  };

  long map(uintptr_t argument);
  uint64_t unmap(uint64_t begin, uint64_t end);  // returns the bytes
  size_t first_ending_after(uint64_t address) const;

  Vector<Region> regions_{arena()};  // ascending
  uint32_t groups_ = 0;
  bool has_iommu_ = false;
};

}  // namespace slowlight::runtime::vfio
