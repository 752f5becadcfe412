// What files and their mappings tell each other.
#pragma once

#include "runtime/fs/node.hpp"

namespace slowlight::runtime {

// Before a file is first mapped so that stores reach it.
void watch_stores(Node& file);

// Looks for what guests have stored through shared mappings, in the pages of this range. It goes to the
// output, and changes the file's time.
void flush_stores(Node& file, uint64_t offset = 0, uint64_t bytes = kFileBytesMax);

// After a call has changed this range, so that the change is not taken for a store. Flush the range before.
void accept_change(Node& file, uint64_t offset, uint64_t bytes);

// Flushes all files of the working folder: at the end of a program, and of the run. A file also does it when
// it closes.
void flush_mapped_files();

enum class FileChange {
  kWritten,  // by a call
  kCopied,   // from the launching machine into the block
  kShrunk,
};

// Makes the file's mappings follow, in every process of the host. See memory/file_views.cpp.
void update_mappings(const Node& file, FileChange change);

}  // namespace slowlight::runtime
