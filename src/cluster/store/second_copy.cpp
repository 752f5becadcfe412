#include "cluster/store/second_copy.hpp"

#include "cluster/store/stored.hpp"

namespace slowlight {
namespace {

// Model 1 named a file for its last manifest, with no count.
bool is_as_named(const std::vector<ManifestCopy>& copies, const RunFolder::Listed& file) {
  if (copies.empty() || (file.part != 0 && copies.size() != file.part)) return false;
  const Manifest& named = (file.part != 0 ? copies.front() : copies.back()).manifest;
  return EpochId{named.epoch, named.incarnation} == file.id;
}

}  // namespace

void keep_manifests(Disk& state, const RunFolder& folder, std::span<const ManifestCopy> copies) {
  std::vector<Stretch> batches;
  for (const auto& [each, model] : copies) extend(batches, {each.incarnation, each.epoch, each.epoch + 1});
  for (const Stretch& batch : batches) {
    const auto some = copies.first(batch.end - batch.first);
    mend_file(state, folder.manifests(batch), seal(encode(std::vector(some.begin(), some.end()))));
    state.join_before(folder.manifests(batch));
    copies = copies.subspan(some.size());
  }
}

void keep_segment(Disk& state, const std::string& name, ByteView segment) {
  mend_file(state, name, segment);
  state.join_before(name);
}

void keep_record(Disk& state, const RunFolder& folder, ByteView sealed) {
  if (!unseal(state.read_or_none(folder.record()))) mend_file(state, folder.record(), sealed);
}

// Models 1 and 2 kept bare manifests.
std::vector<ManifestCopy> load_kept_manifests(ReadableDisk& state, const RunFolder::Listed& file) {
  auto copies =
      load_record<std::vector<ManifestCopy>>(state, file.name).value_or(std::vector<ManifestCopy>{});
  if (copies.empty()) {
    for (Manifest& bare :
         load_record<std::vector<Manifest>>(state, file.name).value_or(std::vector<Manifest>{}))
      copies.push_back({std::move(bare)});
  }
  if (!is_as_named(copies, file)) copies.clear();
  return copies;
}

Holdings list_holdings(ReadableDisk& state, const RunFolder& folder) {
  return {folder.list_segments(state), folder.list_manifests(state),
          !state.read_or_none(folder.record(), 0, 1).empty()};
}

Holdings check_holdings(ReadableDisk& state, const RunFolder& folder, const std::atomic<bool>& cancelled) {
  Holdings holdings{.has_record = unseal(state.read_or_none(folder.record())).has_value()};
  for (const RunFolder::Listed& file : folder.manifest_files(state)) {
    if (cancelled) break;
    const auto copies = load_kept_manifests(state, file);
    if (!copies.empty() && copies[0].model != 0)
      extend(holdings.manifests, {file.id.incarnation, file.id.epoch, file.id.epoch + file.part});
  }
  for (const auto& [name, id, part] : folder.segment_files(state)) {
    if (cancelled) break;
    holdings.sums.push_back({id, part, checksum(state.read_or_none(name))});
  }
  return holdings;
}

}  // namespace slowlight
