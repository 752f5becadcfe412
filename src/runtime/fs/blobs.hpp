// The launching machine's files, as the runtime gets them from its worker (contract/file_request.hpp).
#pragma once

#include <string_view>

#include "runtime/link/link.hpp"

namespace slowlight::runtime {

struct FileAnswer : FileReply {
  std::string_view link_target;  // lasts until the next question
};

FileAnswer ask_about(FileQuestion question, std::string_view path);

// Call it before each link::map_blob: the host may have moved to another worker since the last.
void fetch_blob(BlobId blob);

// Reads bytes that the blob has, into memory that is writable.
void read_blob(BlobId blob, uint64_t blob_bytes, void* to, uint64_t bytes, uint64_t offset);

// The same for one that the worker makes as it is read. What lies beyond its end is left as it is.
void read_made(BlobId blob, void* to, uint64_t bytes, uint64_t offset);

}  // namespace slowlight::runtime
