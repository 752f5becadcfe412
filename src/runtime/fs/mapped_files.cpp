#include "runtime/fs/mapped_files.hpp"

#include <algorithm>

#include "runtime/fs/file_system.hpp"
#include "runtime/fs/node_file.hpp"

namespace slowlight::runtime {
namespace {

void visit_changed_pages(Node& file, uint64_t offset, uint64_t bytes, const auto& visit) {
  if (file.data == nullptr || !file.data->is_watched || file.parent == nullptr) return;
  const uint64_t end = std::min(offset + bytes, file.size);
  for (offset = page_floor(offset); offset < end;) {
    const std::span<char> extent = file.data->find(offset);
    const size_t size = std::min(extent.data() != nullptr ? kPageBytes : extent.size(), file.size - offset);
    if (extent.data() != nullptr && file.data->note_page(offset, extent.first(size)))
      visit(offset, std::string_view(extent.data(), size));
    offset += size;
  }
}

}  // namespace

void watch_stores(Node& file) {
  if (file.data->is_huge) return;  // as in hugetlbfs, stores do not change its time
  if (!std::exchange(file.data->is_watched, true)) accept_change(file, 0, file.size);
}

void flush_stores(Node& file, uint64_t offset, uint64_t bytes) {
  visit_changed_pages(file, offset, bytes, [&](uint64_t at, std::string_view page) {
    file.record(JournalRecord::Kind::kWrite, at, page);
    file.touch();
  });
}

void accept_change(Node& file, uint64_t offset, uint64_t bytes) {
  visit_changed_pages(file, offset, bytes, [](uint64_t, std::string_view) {});
}

void flush_mapped_files() {
  for (const NodeFile& file : file_system().mapped_for_writing) {
    if (file.node.zone == Zone::kWorking) flush_stores(file.node);
  }
}

}  // namespace slowlight::runtime
