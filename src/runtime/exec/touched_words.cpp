#include "runtime/exec/touched_words.hpp"

#include <bit>

#include "base/random.hpp"
#include "runtime/exec/code_pages.hpp"

namespace slowlight::runtime {

void TouchedWords::clear(VirtualTime end) {
  if (trial_ > UINT32_MAX / 2) {
    trial_ = 0;
    pages_.fill({});
    words_.fill({});
  }
  first_trial_ = ++trial_;
  word_count_ = 0;
  end_ = end;
}

// A store to code or to a device would fault, and have the runtime act.
const TouchedWords::Page* TouchedWords::page_of(uint64_t address) {
  Page& page = pages_[address / kPageBytes % pages_.size()];
  address = page_floor(address);
  if (page.address == address && page.trial >= first_trial_) [[likely]]
    return &page;
  const Mapping* mapping = current.space->find(address);
  if (!mapping || mapping->protection == PROT_NONE || !is_at_hand({address, 1})) return nullptr;
  const char* shown = mapping->is_view ? backing_at(*mapping, address).memory : nullptr;
  const bool is_plain = !mapping->is_of_device() && !(mapping->is_view && current.space->has_run_shared_code);
  const uint64_t own_keys = uint64_t{current.space->real_process()} << 48;
  page = {address, shown ? reinterpret_cast<uint64_t>(shown) : address + own_keys, trial_,
          is_plain && (mapping->protection & (PROT_WRITE | PROT_EXEC)) == PROT_WRITE};
  return &page;
}

TouchedWords::Word* TouchedWords::word_of(uint64_t key, VirtualTime time) {
  constexpr int kShift = 64 - std::countr_zero(2 * kWordsMax);
  constexpr uint64_t kRunBytes = 64;  // neighbours stay together
  for (size_t at = (mix(key / kRunBytes) >> kShift) + key % kRunBytes / sizeof(uint64_t);; ++at) {
    Word& word = words_[at % words_.size()];
    if (word.trial < first_trial_) {
      if (word_count_ == kWordsMax) return nullptr;
      ++word_count_;
      return &(word = {key, trial_, false, false, time, kNever, kNever});
    }
    if (word.key != key) continue;
    if (word.trial == trial_) return &word;
    end_by(std::max(time, word.changed));
    return &(word = {key, trial_, false, false, std::min(time, word.touched), word.touched, word.changed});
  }
}

bool TouchedWords::will_touch(Region place, bool writes, VirtualTime time) {
  time_ = time;
  for (uint64_t at = place.offset & -sizeof(uint64_t); at - place.offset + 7 < place.bytes + 7;
       at += sizeof(uint64_t)) {
    const Page* page = page_of(at);
    Word* word = page ? word_of(page->key + at % kPageBytes, time) : nullptr;
    if (!word || (writes && (!page->may_write || store_count_ == kStoresMax))) return false;
    if (!writes || word->has_changed) continue;
    auto* stored = reinterpret_cast<uint64_t*>(at);
    stores_[store_count_++] = {stored, *stored, word};
    if (!std::exchange(word->is_saved, true)) saved_[saved_count_++] = {stored, *stored, word};
  }
  return true;
}

void TouchedWords::note_changes() {
  for (; store_count_ != 0; --store_count_) {
    const auto& [place, value, word] = stores_[store_count_ - 1];
    if (*place == value) continue;
    word->has_changed = true;
    word->changed = std::min(word->changed, time_);
    end_by(std::max(time_, word->touched_by_others));
  }
}

void TouchedWords::undo() {
  note_changes();
  for (const Saved& saved : std::span(saved_.data(), std::exchange(saved_count_, 0))) {
    if (saved.word->has_changed) *saved.place = saved.value;
  }
  ++trial_;
}

bool TouchedWords::save(Contents& contents) const {
  if (saved_count_ > std::size(contents.values)) return false;
  contents.count = saved_count_;
  for (size_t i = 0; i < saved_count_; ++i) contents.values[i] = *saved_[i].place;
  return true;
}

bool TouchedWords::equals(const Contents& contents) const {
  return std::ranges::equal(std::span(contents.values, contents.count),
                            std::span(saved_.data(), saved_count_), {}, {},
                            [](const Saved& saved) { return *saved.place; });
}

}  // namespace slowlight::runtime
