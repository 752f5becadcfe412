#include "runtime/fs/file_data.hpp"

#include <sys/mman.h>
#define XXH_INLINE_ALL
#define XXH_NO_XXH3
#include <xxhash.h>

#include <algorithm>
#include <bit>
#include <cstring>

#include "runtime/fs/process_files.hpp"
#include "runtime/link/link.hpp"

namespace slowlight::runtime {
namespace {

constexpr size_t kDoublings = 8;
constexpr uint64_t kExtentBytesMax = kPageBytes << kDoublings;

// Extent 0 is the first page, and each of the next kDoublings doubles the file.
size_t extent_at(uint64_t offset) {
  return offset < kExtentBytesMax ? std::bit_width(offset / kPageBytes)
                                  : kDoublings + offset / kExtentBytesMax;
}

uint64_t start_of(size_t extent) {
  if (extent > kDoublings) return (extent - kDoublings) * kExtentBytesMax;
  return extent == 0 ? 0 : kPageBytes << (extent - 1);
}

uint64_t bytes_of(size_t extent) { return start_of(extent + 1) - start_of(extent); }

char* aligned(char* memory) {
  return reinterpret_cast<char*>(page_ceil(reinterpret_cast<uintptr_t>(memory)));
}

uint64_t checksum_bytes_of(size_t extent) { return bytes_of(extent) / kPageBytes * sizeof(uint64_t); }

// Whole pages, which then read as zeros and take no memory.
void punch(char* pages, uint64_t bytes) {
  if (link::real_syscall(SYS_madvise, pages, bytes, MADV_REMOVE) < 0) std::memset(pages, 0, bytes);
}

}  // namespace

std::span<char> FileData::find(uint64_t offset) const {
  const size_t extent = extent_at(offset);
  const bool is_hole = extent >= extents_.size() || extents_[extent].memory == nullptr;
  return {is_hole ? nullptr : aligned(extents_[extent].memory) + (offset - start_of(extent)),
          start_of(extent + 1) - offset};
}

std::span<char> FileData::claim(uint64_t offset) {
  if (offset >= kFileBytesMax) return {};
  const size_t extent = extent_at(offset);
  if (extent >= extents_.size()) extents_.resize(extent + 1);
  if (char*& memory = extents_[extent].memory; memory == nullptr) {
    uint64_t& written_bytes = current.host->files->written_bytes;
    if (written_bytes + bytes_of(extent) > kWrittenBytesMax) return {};
    written_bytes += bytes_of(extent);
    const size_t high_water = arena().high_water_bytes();
    memory = static_cast<char*>(arena().allocate(bytes_of(extent) + kPageBytes));
    // Memory that was never handed out is zero, and takes no room until it is written.
    if (arena().high_water_bytes() == high_water) punch(aligned(memory), bytes_of(extent));
  }
  return find(offset);
}

void FileData::clear_from(uint64_t offset) {
  for (size_t extent = extent_at(offset); extent < extents_.size(); ++extent) {
    auto& [memory, checksums] = extents_[extent];
    if (memory == nullptr) continue;
    if (start_of(extent) < offset) {
      const std::span<char> rest = find(offset);
      std::memset(rest.data(), 0, rest.size());
      forget_pages(offset, rest.size());
    } else {
      punch(aligned(memory), bytes_of(extent));
      arena().free(std::exchange(memory, nullptr), bytes_of(extent) + kPageBytes);
      arena().free(std::exchange(checksums, nullptr), checksum_bytes_of(extent));
      current.host->files->written_bytes -= bytes_of(extent);
    }
  }
}

bool FileData::note_page(uint64_t offset, std::span<const char> page) {
  const size_t extent = extent_at(offset);
  uint64_t*& checksums = extents_[extent].checksums;
  if (checksums == nullptr) {
    checksums = static_cast<uint64_t*>(arena().allocate(checksum_bytes_of(extent)));
    std::memset(checksums, 0, checksum_bytes_of(extent));
  }
  const uint64_t checksum = XXH64(page.data(), page.size(), 0) | 1;
  return std::exchange(checksums[(offset - start_of(extent)) / kPageBytes], checksum) != checksum;
}

void FileData::forget_pages(uint64_t offset, uint64_t bytes) {
  const size_t extent = extent_at(offset);
  if (extent >= extents_.size() || extents_[extent].checksums == nullptr) return;
  const uint64_t within = offset - start_of(extent);
  std::fill(extents_[extent].checksums + within / kPageBytes,
            extents_[extent].checksums + page_ceil(within + bytes) / kPageBytes, 0);
}

}  // namespace slowlight::runtime
