#include "runtime/fs/file_data.hpp"

#include <sys/mman.h>
#define XXH_INLINE_ALL
#define XXH_NO_XXH3
#include <xxhash.h>

#include <algorithm>
#include <bit>
#include <cstring>

#include "runtime/fs/huge_pages.hpp"
#include "runtime/fs/process_files.hpp"
#include "runtime/link/link.hpp"

namespace slowlight::runtime {
namespace {

constexpr size_t kDoublings = 8;
constexpr uint64_t kExtentBytesMax = kPageBytes << kDoublings;

// Whole pages, which then read as zeros and take no memory.
void punch(char* pages, uint64_t bytes) {
  if (link::real_syscall(SYS_madvise, pages, bytes, MADV_REMOVE) < 0) std::memset(pages, 0, bytes);
}

}  // namespace

// Extent 0 is the first page, and each of the next kDoublings doubles the file.
size_t FileData::extent_at(uint64_t offset) const {
  if (is_huge) return offset / kGuestHugePageBytes;
  return offset < kExtentBytesMax ? std::bit_width(offset / kPageBytes)
                                  : kDoublings + offset / kExtentBytesMax;
}

uint64_t FileData::start_of(size_t extent) const {
  if (is_huge) return extent * kGuestHugePageBytes;
  if (extent > kDoublings) return (extent - kDoublings) * kExtentBytesMax;
  return extent == 0 ? 0 : kPageBytes << (extent - 1);
}

bool FileData::reserve(uint64_t size) {
  if (!is_huge) return true;
  const uint64_t pages = (size + kGuestHugePageBytes - 1) / kGuestHugePageBytes;
  if (pages > huge_pages_ && !are_huge_pages_free(pages - huge_pages_)) return false;
  current.host->files->used_huge_pages += pages - std::exchange(huge_pages_, pages);
  return true;
}

std::span<char> FileData::find(uint64_t offset) const {
  const size_t extent = extent_at(offset);
  const bool is_hole = extent >= extents_.size() || extents_[extent].memory == nullptr;
  return {is_hole ? nullptr : extents_[extent].memory + (offset - start_of(extent)),
          start_of(extent + 1) - offset};
}

std::span<char> FileData::claim(uint64_t offset, uint64_t bytes) {
  if (offset >= kFileBytesMax) return {};
  const size_t extent = extent_at(offset);
  if (extent >= extents_.size()) extents_.resize(extent + 1);
  auto& [memory, checksums, charged] = extents_[extent];
  uint64_t& written_bytes = current.host->files->written_bytes;
  const uint64_t within = offset - start_of(extent);
  if (is_huge && extent >= huge_pages_ && !reserve(offset + 1)) return {};
  const uint64_t room = is_huge ? kGuestHugePageBytes : charged + kWrittenBytesMax - written_bytes;
  const uint64_t end = std::min({within + std::min(bytes, bytes_of(extent)), bytes_of(extent), room});
  if (end <= within) {
    note_unsupported("written files beyond a host's 1 GiB");
    return {};
  }
  if (end > charged && !is_huge) written_bytes += page_ceil(end) - std::exchange(charged, page_ceil(end));
  if (memory == nullptr) {
    const size_t high_water = arena().high_water_bytes();
    memory = static_cast<char*>(arena().allocate_pages(bytes_of(extent)));
    // Memory that was never handed out is zero, and takes no room until it is written.
    if (arena().high_water_bytes() == high_water) punch(memory, bytes_of(extent));
  }
  return find(offset).first(end - within);
}

bool FileData::claim_all(uint64_t offset, uint64_t end) {
  for (size_t claimed = 0; offset < end; offset += claimed) {
    if ((claimed = claim(offset, end - offset).size()) == 0) return false;
  }
  return true;
}

uint64_t FileData::charged_bytes() const {
  uint64_t bytes = huge_pages_ * kGuestHugePageBytes;
  for (const Extent& extent : extents_) bytes += extent.charged;
  return bytes;
}

void FileData::clear_from(uint64_t offset) {
  for (size_t extent = extent_at(offset); extent < extents_.size(); ++extent) {
    auto& [memory, checksums, charged] = extents_[extent];
    if (memory == nullptr) continue;
    const uint64_t within = offset - std::min(offset, start_of(extent)), kept = page_ceil(within);
    std::memset(memory + within, 0, kept - within);
    punch(memory + kept, bytes_of(extent) - kept);
    if (checksums != nullptr)
      std::fill(checksums + kept / kPageBytes, checksums + bytes_of(extent) / kPageBytes, 0);
    if (charged > kept) current.host->files->written_bytes -= std::exchange(charged, kept) - kept;
    if (kept != 0) continue;
    arena().free_pages(std::exchange(memory, nullptr), bytes_of(extent));
    arena().free(std::exchange(checksums, nullptr), checksum_bytes_of(extent));
  }
}

bool FileData::note_page(uint64_t offset, std::span<const char> page) {
  const size_t extent = extent_at(offset);
  uint64_t*& checksums = extents_[extent].checksums;
  if (checksums == nullptr) {
    checksums = static_cast<uint64_t*>(arena().allocate(checksum_bytes_of(extent)));
    std::memset(checksums, 0, checksum_bytes_of(extent));
  }
  while (!page.empty() && page.back() == 0)
    page = page.first(page.size() - 1);  // so that growth changes none
  const uint64_t checksum = page.empty() ? 0 : XXH64(page.data(), page.size(), 0) | 1;
  return std::exchange(checksums[(offset - start_of(extent)) / kPageBytes], checksum) != checksum;
}

}  // namespace slowlight::runtime
