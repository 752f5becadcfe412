#include "runtime/fs/huge_pages.hpp"

#include <sys/mman.h>

#include "runtime/fs/process_files.hpp"

namespace slowlight::runtime {
namespace {

uint64_t all_huge_pages() { return current.host->port->config.huge_pages; }

void print_all(Printer& out) { out << all_huge_pages() << "\n"; }
void print_free(Printer& out) { out << free_huge_pages() << "\n"; }

constexpr Builtin kHugePageFiles[] = {
    {.path = kHugePageFolder, .type = NodeType::kFolder, .zone = Zone::kScratch},
    printed_file("/proc/sys/vm/nr_hugepages", print_all),
    printed_file("/sys/devices/system/node/node0/hugepages/hugepages-2048kB/free_hugepages", print_free),
    printed_file("/sys/devices/system/node/node0/hugepages/hugepages-2048kB/nr_hugepages", print_all),
    fixed_file("/sys/devices/system/node/node0/hugepages/hugepages-2048kB/surplus_hugepages", "0\n"),
    printed_file("/sys/kernel/mm/hugepages/hugepages-2048kB/free_hugepages", print_free),
    printed_file("/sys/kernel/mm/hugepages/hugepages-2048kB/nr_hugepages", print_all),
    fixed_file("/sys/kernel/mm/hugepages/hugepages-2048kB/nr_overcommit_hugepages", "0\n"),
    fixed_file("/sys/kernel/mm/hugepages/hugepages-2048kB/resv_hugepages", "0\n"),
    fixed_file("/sys/kernel/mm/hugepages/hugepages-2048kB/surplus_hugepages", "0\n"),
};

}  // namespace

bool has_huge_pages(uint32_t flags) {
  const uint32_t size_bits = flags >> MAP_HUGE_SHIFT;
  return all_huge_pages() != 0 && (size_bits == 0 || uint64_t{1} << size_bits == kGuestHugePageBytes);
}

uint64_t free_huge_pages() {
  const uint64_t used = current.host->files->used_huge_pages + private_huge_pages();
  return all_huge_pages() - std::min(used, all_huge_pages());
}

bool are_huge_pages_free(uint64_t pages) {
  if (pages <= free_huge_pages()) return true;
  note_unsupported("more huge pages than host.huge_pages");
  return false;
}

bool holds_huge_pages(const Node& folder) { return lies_in_builtin(folder, kHugePageFolder); }

std::span<const Builtin> huge_page_files() {
  return all_huge_pages() != 0 ? kHugePageFiles : std::span<const Builtin>();
}

}  // namespace slowlight::runtime
