#include "supervisor/checkpoint_image.hpp"

#include <sys/mman.h>

#include "base/codec.hpp"
#include "base/compress.hpp"
#include "contract/port.hpp"
#include "files/blob_folder.hpp"

namespace slowlight::supervisor {
namespace {

constexpr std::string_view kMagic = "slowlight host 2\n";
constexpr size_t kImageBytesMax = 4ULL << 30;
constexpr size_t kPagesAtOnce = 64;

void require(bool condition, std::string_view what) {
  if (!condition) throw DecodeError("a host's checkpoint has {}", what);
}

void check(const std::vector<Extent>& extents, AddressRange bounds) {
  for (const Extent& extent : extents) {
    require(bounds.contains({extent.at, extent.at + size_of(extent.pages)}), "bytes out of bounds");
  }
}

void check(const MappingImage& mapping) {
  using Kind = MappingImage::Kind;
  require(mapping.kind <= Kind::kFile, "a mapping of an unknown kind");
  const AddressRange bounds{0, contract::kGuestAddresses.end()};
  require(bounds.contains(mapping.range) && mapping.range.bytes() != 0, "a mapping out of bounds");
  require((mapping.range.begin | mapping.range.end | mapping.offset) % contract::kPageBytes == 0,
          "a mapping of part of a page");
  require((mapping.protection & ~(PROT_READ | PROT_WRITE | PROT_EXEC)) == 0, "an unknown protection");
  require(mapping.kind != Kind::kBlock || mapping.offset < contract::block::kBytes,
          "a mapping beyond its block");
  require(mapping.kind == Kind::kFile ? blob_named(mapping.file).has_value() : mapping.file.empty(),
          "a file that is no blob");
  check(mapping.changes, mapping.range);
  for (const Extent& change : mapping.changes) {
    require(change.at % contract::kPageBytes == 0 &&
                size_of(change.pages) == change.pages.size() * contract::kPageBytes,
            "a change to part of a page");
  }
}

}  // namespace

Bytes pack_image(const HostImage& image) {
  return Bytes(kMagic).append(compress(encode(image), Effort::kHasty));
}

HostImage unpack_image(ByteView bytes) {
  require(bytes.starts_with(kMagic), "an unknown format");
  auto image = decode<HostImage>(decompress(bytes.substr(kMagic.size()), kImageBytesMax));
  require(image.runtime == runtime_hash(), "the code of another build of Slowlight");
  check(image.block, {0, contract::block::kBytes});
  require(!image.processes.empty(), "no process");
  uint32_t next_slot = 0;
  for (const ProcessImage& process : image.processes) {
    require(process.slot >= next_slot && process.slot < contract::Port::kProcessesMax,
            "a process out of place");
    next_slot = process.slot + 1;
    for (const MappingImage& mapping : process.mappings) check(mapping);
  }
  return image;
}

void read_extent(const Extent& extent, PageReader& pages,
                 const std::function<void(uint64_t, ByteView)>& take) {
  Bytes bytes;
  uint64_t at = extent.at;
  for (size_t first = 0; first < extent.pages.size(); first += kPagesAtOnce, at += bytes.size()) {
    bytes.clear();
    pages.read(std::span(extent.pages).subspan(first, std::min(kPagesAtOnce, extent.pages.size() - first)),
               bytes);
    take(at, bytes);
  }
}

}  // namespace slowlight::supervisor
