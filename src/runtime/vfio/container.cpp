#include "runtime/vfio/container.hpp"

#include <linux/vfio.h>

#include "runtime/memory/address_space.hpp"
#include "runtime/text.hpp"

namespace slowlight::runtime::vfio {
namespace {

bool is_known_iommu(uintptr_t type) { return type == VFIO_TYPE1_IOMMU || type == VFIO_TYPE1v2_IOMMU; }

bool is_page_range(uint64_t begin, uint64_t bytes) {
  return (begin | bytes) % kPageBytes == 0 && begin + bytes > begin;
}

}  // namespace

long refuse(std::string_view what, long number, long error) {
  note_unsupported((Text() << "VFIO: " << what).view(), number);
  return error;
}

long Container::ioctl(uint32_t request, uintptr_t argument) {
  switch (request) {
    case VFIO_GET_API_VERSION:
      return VFIO_API_VERSION;
    case VFIO_CHECK_EXTENSION:
      return is_known_iommu(static_cast<uint32_t>(argument));
    case VFIO_SET_IOMMU:
      if (groups_ == 0 || has_iommu_) return -EINVAL;
      has_iommu_ = is_known_iommu(static_cast<uint32_t>(argument));
      return has_iommu_ ? 0 : -ENODEV;
    case VFIO_IOMMU_MAP_DMA:
      return has_iommu_ ? map(argument) : -EINVAL;
    case VFIO_IOMMU_UNMAP_DMA: {
      constexpr size_t kBytes = offsetof(vfio_iommu_type1_dma_unmap, size) + sizeof(uint64_t);
      vfio_iommu_type1_dma_unmap range;
      if (const long error = read_request(range, argument, kBytes)) return error;
      if (range.flags != 0) return refuse("flags of VFIO_IOMMU_UNMAP_DMA", range.flags);
      if (!is_page_range(range.iova, range.size)) return -EINVAL;
      range.size = unmap(range.iova, range.iova + range.size);
      return write_answer(range, argument, kBytes);
    }
    default:
      return refuse("a container's ioctl", request, -ENOTTY);
  }
}

void Container::remove_group() {
  if (--groups_ != 0) return;
  unmap(0, UINT64_MAX);
  has_iommu_ = false;
}

size_t Container::first_ending_after(uint64_t address) const {
  return std::ranges::upper_bound(regions_, address, {}, &Region::end) - regions_.begin();
}

long Container::map(uintptr_t argument) {
  constexpr uint32_t kAnyAccess = VFIO_DMA_MAP_FLAG_READ | VFIO_DMA_MAP_FLAG_WRITE;
  vfio_iommu_type1_dma_map range;
  if (const long error = read_request(range, argument, sizeof range)) return error;
  if (range.flags == 0 || (range.flags & ~kAnyAccess) || !is_page_range(range.iova, range.size) ||
      !is_page_range(range.vaddr, range.size))
    return -EINVAL;
  size_t index = first_ending_after(range.iova);
  if (index < regions_.size() && regions_[index].address < range.iova + range.size) return -EEXIST;
  const int needed = range.flags & VFIO_DMA_MAP_FLAG_WRITE ? PROT_WRITE : PROT_READ;
  for (uint64_t done = 0; done < range.size;) {
    const Mapping* whole = current.space->find(range.vaddr + done);
    const bool is_allowed = whole && (whole->protection & needed);
    if (!is_allowed || !whole->shared || !whole->is_view || whole->is_of_device()) {
      unmap(range.iova, range.iova + done);
      return is_allowed ? refuse("DMA to memory that is not MAP_SHARED", -1, -EFAULT) : -EFAULT;
    }
    const Mapping part = whole->part(range.vaddr + done, range.vaddr + range.size, needed);
    part.file->retain();
    regions_.insert(index++, {range.iova + done, part.bytes(), part.file, part.offset, range.flags});
    done += part.bytes();
  }
  return 0;
}

// As in Linux, a region goes whole if it begins within the range.
uint64_t Container::unmap(uint64_t begin, uint64_t end) {
  uint64_t bytes = 0;
  const size_t index = std::ranges::lower_bound(regions_, begin, {}, &Region::address) - regions_.begin();
  for (; index < regions_.size() && regions_[index].address < end; regions_.erase(index)) {
    bytes += regions_[index].bytes;
    regions_[index].file->release();
  }
  return bytes;
}

std::span<uint8_t> Container::reach(uint64_t address, bool writes) {
  const size_t index = first_ending_after(address);
  if (index == regions_.size() || regions_[index].address > address) return {};
  const Region& region = regions_[index];
  if (!(region.access & (writes ? VFIO_DMA_MAP_FLAG_WRITE : VFIO_DMA_MAP_FLAG_READ))) return {};
  const uint64_t page = page_floor(region.offset + (address - region.address)), within = address % kPageBytes;
  Backing extent;
  region.file->backing(page, false, extent);
  if (!extent.memory && region.file->fill_hole(page)) region.file->backing(page, false, extent);
  if (!extent.memory) return {};
  return {reinterpret_cast<uint8_t*>(extent.memory) + within,
          std::min(extent.bytes - within, region.end() - address)};
}

}  // namespace slowlight::runtime::vfio
