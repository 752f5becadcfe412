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
void BootPages::pack(uint64_t shared_bytes) {
  uint8_t is_resident[kBootPages] = {};
  link::real_syscall(SYS_mincore, in_block(0), kBootPages * kPageBytes, is_resident);
  uint32_t used = 0;
  for (uint32_t number = shared_bytes / kPageBytes; number < kBootPages; ++number) {
    if (pages_.size() == kPagesMax || used + packed_page::kBytesMax > shared_bytes) break;
    if ((is_resident[number] & 1) == 0) continue;
    pages_.push_back({number, used});
    used = packed_page::pack(words_of(number), in_block(used)) - in_block(0);
  }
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
  if (page.place != kGone)
    packed_page::unpack(in_block(std::exchange(page.place, kGone)), words_of(page.number));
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
  for (Page* page = first_from(first); page != pages_.end() && page->number < end; ++page)
    page->place = kGone;
  free_pages(first, end);
}

}  // namespace slowlight::runtime
