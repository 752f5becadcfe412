#include "cluster/store/checkpoint_file.hpp"

#include <algorithm>
#include <set>

#include "base/build.hpp"
#include "cluster/store/stored.hpp"

namespace slowlight {
namespace {

// Large enough to hide a round trip, when the file is on another machine. Buffers of megabytes would be
// mapped afresh each time, and their page faults were half of a copy's cost.
constexpr uint64_t kReadBytes = 512 << 10;
// Reading through a gap this long costs less than another request.
constexpr uint64_t kGapBytes = 128 << 10;

struct ElementRecord {
  std::vector<uint32_t> bundles;
  Bytes chunk;

  void serialize(auto& archive) { archive(bundles, chunk); }
};

std::string label_of(const std::string& file) {
  return fmt::format("{} of build {:016x}", file, build_hash());
}

Bytes head_of(const PartIndex& index) {
  const Bytes record = seal(encode(index));
  return encode(static_cast<uint32_t>(record.size())) + record;
}

struct File {
  Bytes read(uint64_t offset, uint64_t bytes) const {
    auto range = disk.read(name, offset, bytes);
    if (!range) throw Error("{} is missing", name);
    if (range->size() != bytes) damaged();
    return std::move(*range);
  }
  [[noreturn]] void damaged() const { throw Error("{} is damaged", name); }

  // Checks the elements or bundles at `places`, which count from `start`. Neighbours are read together.
  template <class Place>
  void for_each(std::span<const Place> places, uint64_t start, const auto& take) const {
    while (!places.empty()) {
      const uint64_t first = places[0].offset;
      uint64_t bytes = places[0].bytes;
      size_t count = 1;
      for (; count < places.size() && bytes < kReadBytes; ++count) {
        if (places[count].offset - first - bytes > kGapBytes) break;
        bytes = places[count].offset - first + places[count].bytes;
      }
      const Bytes range = read(start + first, bytes);
      for (const Place& place : places.first(count)) {
        if (place.offset - first > range.size()) damaged();
        const ByteView content = ByteView(range).substr(place.offset - first, place.bytes);
        if (checksum(content) != place.checksum) damaged();
        take(place, content);
      }
      places = places.subspan(count);
    }
  }

  ReadableDisk& disk;
  std::string name;
};

struct PartReader {
  PartReader(ReadableDisk& disk, std::string name) : file{disk, std::move(name)} {
    const auto size = decode<uint32_t>(file.read(0, sizeof(uint32_t)));
    const auto content = unseal(file.read(sizeof size, size));
    if (!content) file.damaged();
    index = decode<PartIndex>(*content);
    if (index.label.substr(0, index.label.find(' ')) != file.name) file.damaged();
    if (index.label != label_of(file.name))
      throw Error("{} was made by another build of Slowlight", file.name);
    chunks_offset = sizeof size + size;
  }

  File file;
  PartIndex index;
  uint64_t chunks_offset = 0;
};

void copy_page_file(const File& from, Disk& to, const PartIndex::PageFile& file) {
  to.remove(from.name);  // if it was cut short
  NewFile copy(to, from.name);
  RunningChecksum sum;
  for (uint64_t offset = 0; offset < file.bytes; offset += kReadBytes) {
    const Bytes piece = from.read(offset, std::min(kReadBytes, file.bytes - offset));
    sum.add(piece);
    copy.append(piece);
  }
  if (sum.value() != file.checksum) from.damaged();
  copy.finish();
}

}  // namespace

void store_part(Disk& disk, const PartName& name, PartIndex index, const Chunks& chunks,
                const std::map<ElementId, std::vector<uint32_t>>& bundles) {
  const auto record_of = [&](ElementId element, const Bytes& chunk) {
    const auto needed = bundles.find(element);
    return encode(ElementRecord{needed == bundles.end() ? std::vector<uint32_t>() : needed->second, chunk});
  };
  index.label = label_of(name.file());
  uint64_t offset = 0;
  for (const auto& [element, chunk] : chunks) {
    const Bytes record = record_of(element, chunk);
    if (record.size() > UINT32_MAX) throw Error("the state of element {} is too large", element);
    index.elements.push_back({element, static_cast<uint32_t>(record.size()), offset, checksum(record)});
    offset += record.size();
  }
  NewFile file(disk, name.file());
  file.append(head_of(index));
  for (const auto& [element, chunk] : chunks) file.append(record_of(element, chunk));
  file.finish();
}

bool has_page_file(ReadableDisk& disk, const PartName& name, const PartIndex::PageFile& file) {
  return disk.read(name.folder.pages(file.checkpoint, name.part), file.bytes - 1, 2).value_or("").size() == 1;
}

Chunks load_chunks(ReadableDisk& disk, const PartName& name, std::span<const ElementId> elements,
                   const TakeBundle& take) {
  PartReader part(disk, name.file());
  std::erase_if(part.index.elements,
                [&](const auto& entry) { return !std::ranges::binary_search(elements, entry.element); });
  Chunks chunks;
  std::set<uint32_t> needed;
  part.file.for_each<PartIndex::Element>(part.index.elements, part.chunks_offset,
                                         [&](const auto& entry, ByteView bytes) {
                                           auto record = decode<ElementRecord>(bytes);
                                           needed.insert(record.bundles.begin(), record.bundles.end());
                                           chunks.emplace(entry.element, std::move(record.chunk));
                                         });
  if (chunks.size() != elements.size()) throw Error("{} lacks some elements", part.file.name);

  std::map<uint32_t, std::vector<PartIndex::Bundle>> by_file;
  for (const PartIndex::Bundle& bundle : part.index.bundles) {
    if (bundle.file < part.index.files.size() && needed.erase(bundle.number) > 0)
      by_file[bundle.file].push_back(bundle);
  }
  if (!needed.empty()) part.file.damaged();
  for (const auto& [place, bundles] : by_file) {
    const File file{disk, name.folder.pages(part.index.files[place].checkpoint, name.part)};
    file.for_each<PartIndex::Bundle>(bundles, 0, [&](const auto& bundle, ByteView bytes) {
      take({name.part, bundle.number}, bytes, file.name, bundle.offset);
    });
  }
  return chunks;
}

void copy_part(ReadableDisk& from, Disk& to, const PartName& name) {
  const PartReader part(from, name.file());
  for (const PartIndex::PageFile& file : part.index.files) {
    if (!has_page_file(to, name, file))
      copy_page_file({from, name.folder.pages(file.checkpoint, name.part)}, to, file);
  }
  NewFile copy(to, part.file.name);
  copy.append(head_of(part.index));
  part.file.for_each<PartIndex::Element>(part.index.elements, part.chunks_offset,
                                         [&](const auto&, ByteView bytes) { copy.append(bytes); });
  copy.finish();
}

void prune_checkpoints(Disk& disk, const RunFolder& folder, CheckpointId newest,
                       const std::vector<CheckpointId>& kept) {
  const auto is_later = [&](CheckpointId id) {
    return std::pair(id.incarnation, id.epoch) > std::pair(newest.incarnation, newest.epoch);
  };
  std::vector<RunFolder::Listed> parts;
  for (RunFolder::Listed& file : folder.part_files(disk)) {
    if (!is_later(file.id) && std::ranges::count(kept, file.id) == 0) {
      disk.remove(file.name);
    } else if (!NewFile::is_unfinished(file.name)) {
      parts.push_back(std::move(file));
    }
  }
  std::set<std::string> needed;
  std::set<PartitionId> in_doubt;
  for (const RunFolder::Listed& part : parts) {
    try {
      const PartReader reader(disk, part.name);
      for (const auto& file : reader.index.files) needed.insert(folder.pages(file.checkpoint, part.part));
    } catch (const Error&) {  // Perhaps a later prune has just removed it, and its successors are not listed.
      in_doubt.insert(part.part);
    }
  }
  for (const RunFolder::Listed& file : folder.page_files(disk)) {
    if (!is_later(file.id) && !needed.contains(file.name) && !in_doubt.contains(file.part))
      disk.remove(file.name);
  }
}

}  // namespace slowlight
