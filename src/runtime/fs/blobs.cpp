#include "runtime/fs/blobs.hpp"

#include <algorithm>
#include <cerrno>
#include <cstring>

namespace slowlight::runtime {
namespace {

FileAnswer ask(const FileRequest& fields, std::string_view path = "") {
  auto* request =
      static_cast<char*>(__builtin_alloca(sizeof fields + path.size()));  // short, to spare stack pages
  std::memcpy(request, &fields, sizeof fields);
  std::memcpy(request + sizeof fields, path.data(), path.size());
  const std::string_view reply = link::ask_files({request, sizeof fields + path.size()});
  FileReply answer;
  std::memcpy(&answer, reply.data(), sizeof answer);
  return {answer, {reply.data() + sizeof answer, reply.size() - sizeof answer}};
}

void read_through_worker(BlobId blob, bool is_made, char* to, uint64_t bytes, uint64_t offset) {
  for (uint64_t done = 0; done < bytes; done += kSmallBlobBytesMax) {
    const auto size = static_cast<uint32_t>(std::min(bytes - done, kSmallBlobBytesMax));
    ask({FileQuestion::kBytes, blob, offset + done, size, is_made}).link_target.copy(to + done, size);
  }
}

}  // namespace

FileAnswer ask_about(FileQuestion question, std::string_view path) { return ask({question}, path); }

void fetch_blob(BlobId blob) { ask({FileQuestion::kBlob, blob}); }

void read_made(BlobId blob, void* to, uint64_t bytes, uint64_t offset) {
  read_through_worker(blob, true, static_cast<char*>(to), bytes, offset);
}

void read_blob(BlobId blob, uint64_t blob_bytes, void* to, uint64_t bytes, uint64_t offset) {
  if (bytes == 0) return;
  if (blob_bytes <= kSmallBlobBytesMax)
    return read_through_worker(blob, false, static_cast<char*>(to), bytes, offset);
  fetch_blob(blob);
  if (const long count = link::read_blob(blob, to, bytes, offset); count != static_cast<long>(bytes))
    link::exhausted("read a file in the worker's state folder", count < 0 ? -count : EIO);
}

}  // namespace slowlight::runtime
