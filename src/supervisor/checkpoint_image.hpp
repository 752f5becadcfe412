// A host's checkpoint: its block and its processes' memory, less what is zero, dead or in a file. The
// image says where each page belongs, and a PageStore has the bytes.
//
// Registers are in that memory too, since a host saves them as it pauses. Nothing here names a
// machine: addresses are the same everywhere, and files are blobs.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "base/pages.hpp"
#include "supervisor/process/runtime_image.hpp"

namespace slowlight::supervisor {

struct Extent {
  uint64_t at = 0;  // an offset in the block, or an address
  Pages pages;

  void serialize(auto& archive) { archive(at, pages); }
};

struct MappingImage {
  enum class Kind : uint8_t { kZeros, kBlock, kFile };

  Kind kind{};
  AddressRange range;
  int protection = 0;
  uint64_t offset = 0;  // in the block or the file
  std::string file;     // in the blob folder
  std::vector<Extent> changes;

  void serialize(auto& archive) { archive(kind, range, protection, offset, file, changes); }
};

struct ProcessImage {
  uint32_t slot = 0;
  std::vector<MappingImage> mappings;

  void serialize(auto& archive) { archive(slot, mappings); }
};

struct HostImage {
  uint64_t runtime = runtime_hash();
  HostId host = 0;
  Bytes worker_side;  // the encoded Host
  std::vector<Extent> block;
  std::vector<ProcessImage> processes;

  void serialize(auto& archive) { archive(runtime, host, worker_side, block, processes); }
};

// Versioned, compressed and checksummed.
Bytes pack_image(const HostImage& image);

// Throws Error unless the bytes are whole, of this version and runtime, and all that they place is in bounds.
HostImage unpack_image(ByteView bytes);

// Shows `take` the extent's bytes, a little at a time, each piece with its place.
void read_extent(const Extent& extent, PageReader& pages,
                 const std::function<void(uint64_t at, ByteView)>& take);

}  // namespace slowlight::supervisor
