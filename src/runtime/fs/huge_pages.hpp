// host.huge_pages. They are ordinary pages, since a page's size takes no virtual time. A file or an anonymous
// mapping of them takes its size from the host's pool, and nothing from the room for other files.
#pragma once

#include <span>
#include <string_view>

#include "runtime/fs/builtin.hpp"

namespace slowlight::runtime {

inline constexpr std::string_view kHugePageFolder = "/dev/hugepages";

// Whether the host has those of the size that the flags of mmap or memfd_create name, or leave open.
bool has_huge_pages(uint32_t flags);
uint64_t free_huge_pages();
bool are_huge_pages_free(uint64_t pages);  // or else the run's summary names the lack

// Those that all processes' private anonymous mappings take. Defined in memory/.
uint64_t private_huge_pages();

// Whether new files in this folder consist of huge pages.
bool holds_huge_pages(const Node& folder);

std::span<const Builtin> huge_page_files();

}  // namespace slowlight::runtime
