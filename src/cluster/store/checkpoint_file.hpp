// One partition's part of a checkpoint, on a disk.
//
// The part's own file has an index, and then a small chunk for each element. The chunks' pages
// (base/pages.hpp) lie in *page files*: one with what was new in this checkpoint, and those of earlier ones
// that still hold some. No file changes, so a copy needs only the files that it lacks. Each chunk and bundle
// has its own checksum, so a new owner reads only what its elements need, from whichever machine holds a
// copy.
#pragma once

#include <map>
#include <span>
#include <string>

#include "base/pages.hpp"
#include "cluster/store/state_folder.hpp"

namespace slowlight {

using Chunks = std::map<ElementId, Bytes>;

struct PartName {
  RunFolder folder;
  CheckpointId checkpoint;
  PartitionId part = 0;

  std::string file() const { return folder.part(checkpoint, part); }
};

struct PartIndex {
  struct PageFile {
    CheckpointId checkpoint;  // that wrote it
    uint64_t bytes = 0;
    uint64_t checksum = 0;
    void serialize(auto& archive) { archive(checkpoint, bytes, checksum); }
  };
  struct Bundle {
    using Plain = void;
    uint32_t number = 0;
    uint32_t file = 0;  // a place in `files`
    uint64_t offset = 0;
    uint64_t bytes = 0;
    uint64_t checksum = 0;
  };
  struct Element {
    using Plain = void;
    ElementId element = 0;
    uint32_t bytes = 0;   // of its chunk and the list of its bundles
    uint64_t offset = 0;  // from the end of the index
    uint64_t checksum = 0;
  };

  std::string label;  // its name and its build, so that no file can stand in for another
  std::vector<PageFile> files;
  std::vector<Bundle> bundles;  // by file and offset
  std::vector<Element> elements;

  void serialize(auto& archive) { archive(label, files, bundles, elements); }
};

// Writes the part's own file, once its page files are durable. It is durable on return. `index` lacks only
// the label and the elements, and `bundles` has the numbers of those that each element needs.
void store_part(Disk& disk, const PartName& name, PartIndex index, const Chunks& chunks,
                const std::map<ElementId, std::vector<uint32_t>>& bundles);

// Whether that file is there at its full length.
bool has_page_file(ReadableDisk& disk, const PartName& name, const PartIndex::PageFile& file);

// The calls below throw Error if a file is missing, damaged or of another build, and hold only a few
// megabytes of pages.

// The chunks of these elements, which ascend. `take` is shown each bundle that they need, with its place.
using TakeBundle =
    std::function<void(BundleId id, ByteView bundle, const std::string& file, uint64_t offset)>;
Chunks load_chunks(ReadableDisk& disk, const PartName& name, std::span<const ElementId> elements,
                   const TakeBundle& take);

// Checks what it copies.
void copy_part(ReadableDisk& from, Disk& to, const PartName& name);

// Removes the checkpoints that were begun no later than `newest`, other than `kept`, and the page files that
// only they needed.
void prune_checkpoints(Disk& disk, const RunFolder& folder, CheckpointId newest,
                       const std::vector<CheckpointId>& kept);

}  // namespace slowlight
