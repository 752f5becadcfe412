#include "cluster/store/part_writer.hpp"

#include <unordered_set>

#include "base/room_wait.hpp"

namespace slowlight {
namespace {

// A page file is given up once less than a quarter of it is live, so a checkpoint takes at most four times
// its own room. Giving up at a half would rewrite all of the reference's each time.
constexpr uint64_t kBytesPerLiveByteMax = 4;

// Bounds the files that a restore opens, and the time for which damage to one spoils new checkpoints.
constexpr uint32_t kAgeMax = 32;

}  // namespace

PageStore& PartWriter::begin(CheckpointId checkpoint, const std::optional<CheckpointId>& base,
                             bool stands_apart) {
  if (!store_ || base != name_.checkpoint) {
    store_ = std::make_unique<PageStore>(name_.part, std::bind_front(&PartWriter::keep, this));
    files_.clear();
    last_files_.clear();
  }
  stands_apart ? files_.swap(last_files_) : last_files_.clear();
  for (PageFile& file : last_files_) ++file.age;
  new_ = std::make_unique<NewPages>();
  new_->file.whole.checkpoint = name_.checkpoint = checkpoint;
  return *store_;
}

// A disk's error waits for finish(), since it only costs this checkpoint.
void PartWriter::keep(BundleId id, size_t plain_bytes, Bytes bytes) {
  Bundle bundle{id.number, plain_bytes, checksum(bytes), std::move(bytes)};
  const std::lock_guard lock(mutex_);
  if (new_->held_bytes + bundle.bytes.size() <= held_bytes_max_) {
    new_->held_bytes += bundle.bytes.size();
    return new_->held.push_back(std::move(bundle));
  }
  try {
    const RoomWait::Optional optional;
    if (!new_->error) write(bundle);
  } catch (const Error&) {
    new_->error = std::current_exception();
  }
}

void PartWriter::write(const Bundle& bundle) {
  if (!new_->written)
    new_->written.emplace(disk_, name_.folder.pages(name_.checkpoint, name_.part), /*in_haste=*/true);
  PageFile& file = new_->file;
  file.bundles.push_back(
      {{bundle.number, 0, file.whole.bytes, bundle.bytes.size(), bundle.checksum}, bundle.plain_bytes});
  file.plain_bytes += bundle.plain_bytes;
  file.whole.bytes += bundle.bytes.size();
  new_->checksum.add(bundle.bytes);
  new_->written->append(bundle.bytes);
}

void PartWriter::finish(const Chunks& chunks) try {
  if (new_->error) std::rethrow_exception(new_->error);
  for (const Bundle& bundle : std::exchange(new_->held, {})) write(bundle);
  const PageStore::Usage usage = store_->end_checkpoint();
  copy_from_last(usage);
  if (!new_->file.bundles.empty()) finish_page_file();
  new_.reset();
  store_part(disk_, name_, index_of_live(usage), chunks, usage.bundles);
  retire_page_files(usage);
} catch (const std::exception&) {
  abandon();
  throw;
}

void PartWriter::abandon() {
  new_.reset();
  store_.reset();
}

void PartWriter::copy_from_last(const PageStore::Usage& usage) {
  std::unordered_set<uint32_t> held;
  for (const PageFile& file : files_) {
    for (const StoredBundle& bundle : file.bundles) held.insert(bundle.number);
  }
  for (const PageFile& file : last_files_) {
    const std::string name = name_.folder.pages(file.whole.checkpoint, name_.part);
    for (const StoredBundle& bundle : file.bundles) {
      if (!usage.live_bytes.contains(bundle.number) || held.contains(bundle.number)) continue;
      Bytes bytes = disk_.read(name, bundle.offset, bundle.bytes).value_or("");
      if (checksum(bytes) != bundle.checksum) throw Error("{} is missing or damaged", name);
      write({bundle.number, bundle.plain_bytes, bundle.checksum, std::move(bytes)});
    }
  }
}

void PartWriter::finish_page_file() {
  new_->written->finish();
  new_->file.whole.checksum = new_->checksum.value();
  files_.push_back(std::move(new_->file));
}

PartIndex PartWriter::index_of_live(const PageStore::Usage& usage) {
  PartIndex index;
  for (PageFile& file : files_) {
    std::erase_if(file.bundles,
                  [&](const auto& bundle) { return !usage.live_bytes.contains(bundle.number); });
    if (file.bundles.empty()) continue;
    if (!has_page_file(disk_, name_, file.whole))
      throw Error("{} is missing or damaged", name_.folder.pages(file.whole.checkpoint, name_.part));
    for (const PartIndex::Bundle& bundle : file.bundles)
      index.bundles.emplace_back(bundle).file = index.files.size();
    index.files.push_back(file.whole);
  }
  return index;
}

void PartWriter::retire_page_files(const PageStore::Usage& usage) {
  std::unordered_set<uint32_t> retired;
  for (PageFile& file : files_) {
    uint64_t live_bytes = 0;
    for (const PartIndex::Bundle& bundle : file.bundles) live_bytes += usage.live_bytes.at(bundle.number);
    if (++file.age < kAgeMax && file.plain_bytes <= kBytesPerLiveByteMax * live_bytes) continue;
    for (const PartIndex::Bundle& bundle : std::exchange(file.bundles, {})) retired.insert(bundle.number);
  }
  std::erase_if(files_, [](const PageFile& file) { return file.bundles.empty(); });
  if (!retired.empty()) store_->forget([&](uint32_t bundle) { return retired.contains(bundle); });
}

}  // namespace slowlight
