#include "runtime/fs/mapped_files.hpp"

#include <algorithm>

#include "runtime/fs/file_system.hpp"
#include "runtime/fs/node_file.hpp"

namespace slowlight::runtime {

void flush_stores(const Node& file, uint64_t offset, uint64_t bytes) {
  if (file.data == nullptr || !file.data->mapped || file.zone != Zone::kWorking || file.parent == nullptr)
    return;
  for (const uint64_t end = std::min(offset + bytes, file.size); offset < end;) {
    const std::span<char> extent = file.data->find(offset);
    const size_t size = std::min(extent.data() != nullptr ? kPageBytes : extent.size(), file.size - offset);
    if (extent.data() != nullptr && file.data->note_page(offset, extent.first(size)))
      file.record(JournalRecord::Kind::kWrite, offset, {extent.data(), size});
    offset += size;
  }
}

void flush_mapped_files() {
  for (const NodeFile& file : file_system().mapped_for_writing) flush_stores(file.node);
}

}  // namespace slowlight::runtime
