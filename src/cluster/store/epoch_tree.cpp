#include "cluster/store/epoch_tree.hpp"

#include <algorithm>

#include "cluster/store/ledger.hpp"
#include "cluster/store/second_copy.hpp"
#include "earlier/segments.hpp"

namespace slowlight {

EpochTree::EpochTree(std::span<const Holder> holders, ReadableDisk& ledger, const History& history,
                     std::optional<uint32_t> running)
    : ledger_(ledger), run_(history.run.id), running_(running), highest_incarnation_(history.incarnations) {
  for (std::string& name : ledger.list("")) in_ledger_.insert(std::move(name));
  for (const Manifest& manifest : history.epochs) {
    if (manifest.is_stand_in()) continue;
    const bool is_sound = !history.unproven.contains(manifest.epoch) || has_sound_segments(ledger, manifest);
    add({manifest, history.model, nullptr, true, is_sound});
    if (is_sound) sound_.insert({manifest.epoch, manifest.incarnation});
  }
  for (Manifest& spare : load_spares(ledger, run_)) {
    if (!is_known({spare.epoch, spare.incarnation})) add({std::move(spare), history.model});
  }
  for (const Holder& holder : holders) read(holder);
  for (Manifest& aside : load_manifests_set_aside(ledger)) {
    if (!is_known({aside.epoch, aside.incarnation}))
      add({.manifest = std::move(aside), .model = history.model, .is_set_aside = true});
  }
}

void EpochTree::add(Attempt attempt) {
  const Manifest& manifest = attempt.manifest;
  ids_.insert({manifest.epoch, manifest.incarnation});
  epochs_known_ = std::max(epochs_known_, manifest.epoch + 1);
  highest_incarnation_ = std::max(highest_incarnation_, manifest.incarnation.number);
  const uint64_t identity = manifest.identity();
  attempts_.emplace(identity, std::move(attempt));
}

void EpochTree::read(const Holder& holder) {
  const RunFolder folder(run_);
  for (const RunFolder::Listed& file : folder.manifest_files(*holder.disk)) {
    EpochId first_unknown = file.id;
    while (first_unknown.epoch - file.id.epoch < file.part && is_known(first_unknown)) ++first_unknown.epoch;
    if (file.part != 0 && first_unknown.epoch - file.id.epoch == file.part) continue;
    for (auto& [manifest, model] : load_kept_manifests(*holder.disk, file)) {
      if (!is_known({manifest.epoch, manifest.incarnation})) add({std::move(manifest), model, &holder});
    }
  }
  for (const auto& [name, id, part] : folder.segment_files(*holder.disk)) {
    segment_holders_.emplace(std::pair(id, part), &holder);
    highest_incarnation_ = std::max(highest_incarnation_, id.incarnation.number);
    if (id.incarnation.nonce != running_ && id.epoch >= kUnsettledMax)
      epochs_proven_ = std::max<EpochNumber>(epochs_proven_, id.epoch - kUnsettledMax + 1);
  }
}

// Each coordinator may have begun another branch, whose epochs have other lengths.
std::map<const ReadableDisk*, VirtualTime> EpochTree::reaches() const {
  std::map<std::pair<const Holder*, uint32_t>, std::pair<EpochId, PartitionId>> lasts;
  for (const auto& [segment, holder] : segment_holders_) {
    const EpochId id = segment.first;
    if (id.epoch >= epochs_proven_ || id.incarnation.nonce == running_) continue;
    auto& last = lasts.try_emplace({holder, id.incarnation.nonce}, segment).first->second;
    if (id.epoch >= last.first.epoch) last = segment;
  }
  std::map<const ReadableDisk*, VirtualTime> reaches;
  for (const auto& [key, last] : lasts) {
    const auto& [id, part] = last;
    if (sound_.contains(id)) continue;
    ReadableDisk& disk = *key.first->disk;
    const Bytes segment = disk.read_or_none(RunFolder(run_).segment(id.epoch, id.incarnation, part));
    try {
      reaches[&disk] = std::max(reaches[&disk], earlier::unpack_any_segment(segment).end);
    } catch (const Error&) {  // Those before it may be sound.
      reaches[&disk] = kNever;
    }
  }
  return reaches;
}

std::vector<const EpochTree::Attempt*> EpochTree::tips() const {
  std::set<uint64_t> followed;
  std::map<std::pair<EpochNumber, uint32_t>, uint32_t> last_tries;  // of each coordinator at each epoch
  for (const auto& [identity, attempt] : attempts_) {
    const Manifest& manifest = attempt.manifest;
    followed.insert(manifest.previous);
    uint32_t& last = last_tries[{manifest.epoch, manifest.incarnation.nonce}];
    last = std::max(last, manifest.incarnation.number);
  }
  std::vector<const Attempt*> tips;
  for (const auto& [identity, attempt] : attempts_) {
    const Manifest& manifest = attempt.manifest;
    const bool was_given_up = !attempt.is_own && last_tries[{manifest.epoch, manifest.incarnation.nonce}] >
                                                     manifest.incarnation.number;
    if (!was_given_up && (attempt.is_own || !followed.contains(identity)) &&
        best_named(identity, nullptr) == &attempt)
      tips.push_back(&attempt);
  }
  std::ranges::sort(tips, std::greater(), [](const Attempt* tip) {
    const Manifest& manifest = tip->manifest;
    return std::tuple(manifest.ending.has_value(), manifest.end, tip->is_own, manifest.incarnation,
                      manifest.epoch);
  });
  return tips;
}

// A manifest and its replacements have one identity. They end together, unless one took a stand-in's end.
const EpochTree::Attempt* EpochTree::best_named(uint64_t identity, const Attempt* next) const {
  const auto [first, last] = attempts_.equal_range(identity);
  if (first == last) return nullptr;
  if (std::next(first) == last) return &first->second;
  const VirtualTime end = first->second.manifest.end;
  const bool ends_differ =
      std::any_of(first, last, [&](const auto& each) { return each.second.manifest.end != end; });
  const auto start = ends_differ && next ? start_of(next->manifest) : std::nullopt;
  const auto merit = [&](const Attempt& each) {
    return std::tuple(each.manifest.end == start, each.is_sound, each.model,
                      lacking_parts(each.manifest).empty(), each.manifest.incarnation);
  };
  return &std::max_element(first, last, [&](const auto& a, const auto& b) {
            return merit(a.second) < merit(b.second);
          })->second;
}

const EpochTree::Attempt* EpochTree::last_before_gap(const Attempt& next) const {
  const VirtualTime start = start_of(next.manifest).value_or(next.manifest.end - 1ns);
  const auto merit = [](const Attempt& each) {
    return std::tuple(each.manifest.epoch, each.is_own, each.manifest.incarnation);
  };
  const Attempt* best = nullptr;
  for (const auto& [identity, attempt] : attempts_) {
    const int64_t lost = int64_t{next.manifest.epoch} - attempt.manifest.epoch - 1;
    if (lost <= 0 || attempt.manifest.ending || attempt.manifest.end + lost * 1ns > start) continue;
    if (!best || merit(attempt) > merit(*best)) best = &attempt;
  }
  return best;
}

EpochTree::Chain EpochTree::chain_to(const Attempt& tip) const {
  Chain chain(tip.manifest.epoch + 1);
  for (const Attempt* at = &tip; at;) {
    chain[at->manifest.epoch] = at;
    if (at->manifest.epoch == 0) break;
    const Attempt* before = best_named(at->manifest.previous, at);
    at = before && before->manifest.epoch + 1 == at->manifest.epoch ? before : last_before_gap(*at);
  }
  return chain;
}

const EpochTree::Attempt* EpochTree::original_of(const Manifest& replacement) const {
  for (auto [each, last] = attempts_.equal_range(replacement.stands_for); each != last; ++each) {
    if (each->second.manifest.stands_for == 0) return &each->second;
  }
  return nullptr;
}

std::vector<PartitionId> EpochTree::lacking_parts(const Manifest& manifest) const {
  std::vector<PartitionId> lacking;
  for (PartitionId part = 0; part < manifest.segments.size(); ++part) {
    if (manifest.segments[part].bytes > 0 &&
        !segment_holders_.contains({{manifest.epoch, manifest.incarnation}, part}))
      lacking.push_back(part);
  }
  if (!lacking.empty() && is_in_ledger(segments_file(manifest))) {
    const auto sound = load_some_segments(ledger_, manifest, {lacking.begin(), lacking.end()});
    std::erase_if(lacking, [&](PartitionId part) { return sound.contains(part); });
  }
  return lacking;
}

std::optional<std::vector<Bytes>> EpochTree::segments(const Manifest& manifest,
                                                      std::set<std::string>& used) const {
  if (auto whole = load_segments(ledger_, manifest)) return whole;
  if (!lacking_parts(manifest).empty()) return std::nullopt;
  std::vector<Bytes> segments;
  for (PartitionId part = 0; part < manifest.segments.size(); ++part) {
    Bytes bytes = std::move(load_some_segments(ledger_, manifest, {part})[part]);
    auto [copy, last] = segment_holders_.equal_range({{manifest.epoch, manifest.incarnation}, part});
    for (; copy != last && !matches(manifest.segments[part], bytes); ++copy) {
      const auto is_sound = [&](ByteView each) { return matches(manifest.segments[part], bytes = each); };
      const std::string name = RunFolder(run_).segment(manifest.epoch, manifest.incarnation, part);
      if (copy->second->disk->read_accepted(name, is_sound)) used.insert(copy->second->name);
    }
    if (!matches(manifest.segments[part], bytes)) return std::nullopt;
    segments.push_back(std::move(bytes));
  }
  return segments;
}

std::optional<VirtualTime> EpochTree::start_of(const Manifest& manifest) const {
  if (manifest.seams) return manifest.seams->start.time;
  std::set<std::string> used;
  const auto parts = segments(manifest, used);
  return parts ? std::optional(earlier::unpack_any_segment(parts->front()).start) : std::nullopt;
}

}  // namespace slowlight
