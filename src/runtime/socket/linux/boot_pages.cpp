#include "runtime/socket/linux/boot_pages.hpp"

#include <sys/mman.h>

#include <algorithm>

#include "contract/kernel_config.hpp"
#include "freestanding/packed_page.hpp"
#include "runtime/link/link.hpp"

namespace slowlight::runtime {
namespace {

// A boot touches none beyond, but for large tables of modules.
constexpr uint32_t kBootPages = 4096;

// And the kernel's descriptions of its pages, which begin so far from its end.
constexpr uint32_t kDescriptions = block::kKernel.bytes / kPageBytes - 4096;

// Each may cut a mapping in three.
constexpr uint32_t kPagesMax = KernelConfig::kMappingsMax / 2;

uint64_t address_of(uint64_t page) {
  return plot::kernel_range(link::port().config.id).offset + page * kPageBytes;
}

std::span<uint64_t, packed_page::kWords> words_of(uint64_t page) {
  return std::span<uint64_t, packed_page::kWords>(reinterpret_cast<uint64_t*>(address_of(page)),
                                                  packed_page::kWords);
}

// The kernel's memory, never protected. The packed bytes lie at its start, where the kernel sees its code.
uint8_t* in_block(uint64_t offset) { return link::port().at(block::kKernel.offset + offset); }

void free_pages(uint64_t first, uint64_t end) {
  link::real_syscall(SYS_madvise, in_block(first * kPageBytes), (end - first) * kPageBytes, MADV_REMOVE);
}

void protect(uint64_t first, uint64_t end, int protection) {
  link::protect(address_of(first), (end - first) * kPageBytes, protection);
}

}  // namespace

// Reading a page that is not resident would give it memory. One that is swapped out stays as it is.
void BootPages::pack_resident(uint32_t first, uint32_t end, uint64_t room, uint32_t& used) {
  uint8_t is_resident[kBootPages] = {};
  link::real_syscall(SYS_mincore, in_block(first * kPageBytes), (end - first) * kPageBytes, is_resident);
  for (uint32_t number = first; number < end; ++number) {
    if (pages_.size() == kPagesMax || used + packed_page::kBytesMax > room) return;
    if ((is_resident[number - first] & 1) == 0) continue;
    pages_.push_back({number, used});
    used = packed_page::pack(words_of(number), in_block(used)) - in_block(0);
  }
}

void BootPages::pack(uint64_t shared_bytes) {
  uint32_t used = 0;
  pages_.reserve(kPagesMax);
  pack_resident(std::min<uint64_t>(shared_bytes / kPageBytes, kBootPages), kBootPages, shared_bytes, used);
  pack_resident(kDescriptions, kDescriptions + 64, shared_bytes, used);
  for (size_t first = 0, last = 0; first < pages_.size(); first = ++last) {
    while (last + 1 < pages_.size() && pages_[last + 1].number == pages_[last].number + 1) ++last;
    free_pages(pages_[first].number, pages_[last].number + 1);
    protect(pages_[first].number, pages_[last].number + 1, PROT_NONE);
  }
}

BootPages::Page* BootPages::first_from(uint64_t number) {
  return std::ranges::lower_bound(pages_, number, {}, &Page::number);
}

void BootPages::bring_back(Page& page) {
  protect(page.number, page.number + 1, PROT_READ | PROT_WRITE | PROT_EXEC);
  if (page.is_packed) packed_page::unpack(in_block(page.place), words_of(page.number));
  drop(page);
}

// Gives back the pages that held its packed bytes, unless they hold another's.
void BootPages::drop(Page& page) {
  if (!std::exchange(page.is_packed, false) || &page == &pages_.back()) return;
  uint64_t begin = page_floor(page.place), end = page_ceil((&page)[1].place);
  for (const Page* other = &page; other != pages_.begin() && other->place > begin; --other) {
    if (other[-1].is_packed) begin += kPageBytes;
  }
  for (const Page* other = &page + 1; other != pages_.end() && other->place < end; ++other) {
    if (other->is_packed) end -= kPageBytes;
  }
  if (begin < end) free_pages(begin / kPageBytes, end / kPageBytes);
}

bool BootPages::bring_back(const void* address) {
  const uint64_t number = (reinterpret_cast<uint64_t>(address) - address_of(0)) / kPageBytes;
  Page* page = first_from(number);
  if (page == pages_.end() || page->number != number) return false;
  bring_back(*page);
  return true;
}

void BootPages::bring_all_back() {
  for (Page& page : pages_) bring_back(page);
  if (!pages_.empty()) free_pages(0, pages_[0].number);
}

void BootPages::discard(const void* pages, uint64_t bytes) {
  const uint64_t offset = reinterpret_cast<uint64_t>(pages) - address_of(0);
  const uint64_t first = page_ceil(offset) / kPageBytes, end = (offset + bytes) / kPageBytes;
  if (first >= end) return;
  for (Page* page = first_from(first); page != pages_.end() && page->number < end; ++page) drop(*page);
  free_pages(first, end);
}

}  // namespace slowlight::runtime
