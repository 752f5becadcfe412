#include "cluster/store/checkpoint_file.hpp"

#include <algorithm>
#include <set>

#include "base/build.hpp"
#include "cluster/store/stored.hpp"

namespace slowlight {
namespace {

// Buffers of megabytes would be mapped afresh each time, and their page faults were half of a copy's cost.
constexpr uint64_t kReadBytes = 512 << 10;
// Reading through a gap this long costs less than another request.
constexpr uint64_t kGapBytes = 16 << 10;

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

using Range = ReadableDisk::Range;

[[noreturn]] void throw_damaged(const std::string& file) { throw Error("{} is damaged", file); }

Bytes in_full(const Range& range, std::optional<Bytes> bytes) {
  if (!bytes) throw Error("{} is missing", range.name);
  if (bytes->size() != range.bytes) throw_damaged(range.name);
  return std::move(*bytes);
}

// Elements or bundles that are to be read and checked. Neighbours are read together.
template <class Place>
class PlaceReader {
 public:
  // Its offset counts from `start`.
  void add(const std::string& file, uint64_t start, Place place) {
    place.offset += start;
    if (ranges_.empty() || ranges_.back().name != file || ranges_.back().bytes >= kReadBytes ||
        place.offset - ranges_.back().offset - ranges_.back().bytes > kGapBytes) {
      ranges_.push_back({file, place.offset});
      places_.emplace_back();
    }
    ranges_.back().bytes = place.offset - ranges_.back().offset + place.bytes;
    places_.back().push_back(place);
  }

  void read(ReadableDisk& disk, const auto& take) const {
    disk.read_each(ranges_, [&](size_t i, std::optional<Bytes> answer) {
      const Range& range = ranges_[i];
      const Bytes bytes = in_full(range, std::move(answer));
      for (const Place& place : places_[i]) {
        if (place.offset - range.offset > bytes.size()) throw_damaged(range.name);
        const ByteView content = ByteView(bytes).substr(place.offset - range.offset, place.bytes);
        if (checksum(content) != place.checksum) throw_damaged(range.name);
        take(place, content, range.name);
      }
    });
  }

 private:
  std::vector<Range> ranges_;
  std::vector<std::vector<Place>> places_;  // by range
};

struct PartReader {
  PartReader(ReadableDisk& disk, const std::string& file) : disk(disk), file(file) {
    const auto read = [&](uint64_t offset, uint64_t bytes) {
      return in_full({file, offset, bytes}, disk.read(file, offset, bytes));
    };
    const auto size = decode<uint32_t>(read(0, sizeof(uint32_t)));
    const auto content = unseal(read(sizeof size, size));
    if (!content) throw_damaged(file);
    index = decode<PartIndex>(*content);
    if (index.label.substr(0, index.label.find(' ')) != file) throw_damaged(file);
    if (index.label != label_of(file)) throw Error("{} was made by another build of Slowlight", file);
    chunks_offset = sizeof size + size;
  }

  void read_elements(const auto& take) const {
    PlaceReader<PartIndex::Element> elements;
    for (const PartIndex::Element& element : index.elements) elements.add(file, chunks_offset, element);
    elements.read(disk, [&](const auto& entry, ByteView bytes, const auto&) { take(entry.element, bytes); });
  }

  ReadableDisk& disk;
  std::string file;
  PartIndex index;
  uint64_t chunks_offset = 0;
};

void copy_page_file(ReadableDisk& from, Disk& to, const std::string& name, const PartIndex::PageFile& file) {
  to.remove(name);  // if it was cut short
  std::vector<Range> pieces;
  for (uint64_t offset = 0; offset < file.bytes; offset += kReadBytes)
    pieces.push_back({name, offset, std::min(kReadBytes, file.bytes - offset)});
  NewFile copy(to, name);
  RunningChecksum sum;
  from.read_each(pieces, [&](size_t i, std::optional<Bytes> answer) {
    const Bytes piece = in_full(pieces[i], std::move(answer));
    sum.add(piece);
    copy.append(piece);
  });
  if (sum.value() != file.checksum) throw_damaged(name);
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
  part.read_elements([&](ElementId element, ByteView bytes) {
    auto record = decode<ElementRecord>(bytes);
    needed.insert(record.bundles.begin(), record.bundles.end());
    chunks.emplace(element, std::move(record.chunk));
  });
  if (chunks.size() != elements.size()) throw Error("{} lacks some elements", part.file);

  std::vector<std::string> files;
  for (const auto& file : part.index.files) files.push_back(name.folder.pages(file.checkpoint, name.part));
  PlaceReader<PartIndex::Bundle> bundles;
  for (const PartIndex::Bundle& bundle : part.index.bundles) {
    if (bundle.file < files.size() && needed.erase(bundle.number) > 0)
      bundles.add(files[bundle.file], 0, bundle);
  }
  if (!needed.empty()) throw_damaged(part.file);
  bundles.read(disk, [&](const PartIndex::Bundle& bundle, ByteView bytes, const std::string& file) {
    take({name.part, bundle.number}, bytes, file, bundle.offset);
  });
  return chunks;
}

void copy_part(ReadableDisk& from, Disk& to, const PartName& name) {
  const PartReader part(from, name.file());
  for (const PartIndex::PageFile& file : part.index.files) {
    if (!has_page_file(to, name, file))
      copy_page_file(from, to, name.folder.pages(file.checkpoint, name.part), file);
  }
  NewFile copy(to, part.file);
  copy.append(head_of(part.index));
  part.read_elements([&](ElementId, ByteView bytes) { copy.append(bytes); });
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
