#include "files/made_file.hpp"

#include <algorithm>

#include "traffic/disk_lists.hpp"

namespace slowlight {

// A real file is quicker to read, and costs a guest no memory. So those are used up to half a gigabyte in
// all.
uint64_t stored_list_bytes_max(uint32_t hosts) {
  return std::clamp<uint64_t>((512 << 20) / hosts, 64 << 10, 16 << 20);
}

MadeFile::MadeFile(const Pieces& pieces, uint64_t stored_bytes_max, const BlobFolder& blobs) {
  BlobHash hash;
  const auto is_long = [&] { return ends_.size() > 1 && pin_.size > stored_bytes_max; };
  pieces(0, [&](ByteView piece) {
    hash.add(piece);
    ends_.push_back(pin_.size += piece.size());
    if (!is_long()) text_ += piece;
    return true;
  });
  pin_.blob = hash.value();
  if (!is_long()) ends_.clear();
  if (!needs_no_blob()) blobs.put(text_);
  if (is_made_as_read() || !needs_no_blob()) text_.clear();
  ends_.shrink_to_fit();
  text_.shrink_to_fit();
}

Bytes MadeFile::read(const Pieces& pieces, uint64_t offset, uint64_t bytes) const {
  if (offset >= pin_.size) return {};
  if (!is_made_as_read()) return text_.substr(offset, bytes);
  const size_t first = std::ranges::upper_bound(ends_, offset) - ends_.begin();
  size_t skipped = offset - (first == 0 ? 0 : ends_[first - 1]);
  Bytes text;
  text.reserve(bytes);
  pieces(first, [&](ByteView piece) {
    text += piece.substr(std::exchange(skipped, 0), bytes - text.size());
    return text.size() < bytes;
  });
  return text;
}

void store_pieces(const Pieces& pieces, const BlobFolder& blobs) {
  ScratchFile text(blobs.folder());
  pieces(0, [&](ByteView piece) {
    text.append(piece);
    return true;
  });
  text.seal();
  blobs.put({text.data(), text.size()});
}

}  // namespace slowlight
