// The words of memory that the trials of one look ahead have touched (foresight.hpp), and when. Trials come
// one after another, and each is undone.
#pragma once

#include <array>
#include <span>

#include "base/time.hpp"
#include "contract/abi.hpp"

namespace slowlight::runtime {

class TouchedWords {
 public:
  // Before each access of the present trial. False if it cannot be followed or undone.
  bool will_touch(contract::Region place, bool writes, VirtualTime time) {
    const uint64_t first = place.offset & -sizeof(uint64_t);
    const Recent& recent = recent_of(first);
    const bool is_news = recent.address != first || recent.mark < mark(writes) ||
                         place.offset + place.bytes > first + sizeof(uint64_t);
    return !is_news || follow(place, writes, time);
  }

  // After one that may have written. A store that leaves a word as it was counts as a load.
  void note_changes() {
    if (store_count_ != 0) compare_stores();
  }

  // Puts back what the trial has written.
  void undo();

  // Begins another look.
  void clear(VirtualTime end);

  // Before then, no trial changes a word that another touches, or has touched.
  VirtualTime end() const { return end_; }
  void end_by(VirtualTime time) { end_ = std::min(end_, time); }

  // Of all that the trial has stored to, for telling whether it goes round in vain.
  struct Contents {
    size_t count;
    uint64_t values[32];
  };
  bool save(Contents& contents) const;  // false if there is too much
  bool equals(const Contents& contents) const;

 private:
  struct Word {
    uint64_t key;                // an address at which it lies, and the same for all views of it
    uint32_t trial;              // the last that touched it
    bool is_saved, has_changed;  // by that
    VirtualTime touched, touched_by_others, changed;  // at the earliest
  };

  struct Saved {
    uint64_t* place;
    uint64_t value;
    Word* word;
  };

  struct Page {
    uint64_t address, key;
    uint32_t trial;
    bool may_write;
  };

  // Most accesses are to a word that the trial has just used, and tell nothing new. Another load never does,
  // and nor does a store to a word that the trial has changed.
  struct Recent {
    uint64_t address;
    uint64_t mark;  // of the most that is known, which only rises
  };

  uint64_t mark(bool has_changed) const { return 2 * uint64_t{trial_} + has_changed; }
  Recent& recent_of(uint64_t address) { return recent_[address / sizeof(uint64_t) % recent_.size()]; }
  bool follow(contract::Region place, bool writes, VirtualTime time);
  void compare_stores();
  const Page* page_of(uint64_t address);
  Word* word_of(uint64_t key, VirtualTime time);

  static constexpr size_t kWordsMax = 4096, kStoresMax = 512;

  VirtualTime end_, time_;                // the second is of the last access
  uint32_t trial_ = 0, first_trial_ = 0;  // what earlier ones have left is void
  size_t word_count_ = 0, saved_count_ = 0, store_count_ = 0;
  std::array<Recent, 1024> recent_{};
  std::array<Page, 32> pages_{};
  std::array<Saved, kStoresMax> stores_{};  // of that access, to words that had not changed
  std::array<Saved, kWordsMax> saved_{};
  std::array<Word, 2 * kWordsMax> words_{};  // a hash table
};

}  // namespace slowlight::runtime
