// What files and their mappings tell each other.
#pragma once

#include "runtime/fs/node.hpp"

namespace slowlight::runtime {

// Records in the output what guests have stored through shared mappings, in the pages of this range.
void flush_stores(const Node& file, uint64_t offset = 0, uint64_t bytes = kFileBytesMax);

// The same for all files: at the end of a program, and of the run. A file also does it when it closes.
void flush_mapped_files();

enum class FileChange {
  kWritten,  // by a call
  kCopied,   // from the launching machine into the block
  kShrunk,
};

// Makes the file's mappings follow, in every process of the host. See memory/file_views.cpp.
void update_mappings(const Node& file, FileChange change);

}  // namespace slowlight::runtime
