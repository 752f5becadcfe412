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
  bool will_touch(contract::Region place, bool writes, VirtualTime time);

  // After one that may have written. A store that leaves a word as it was counts as a load.
  void note_changes();

  // Puts back what the trial has written.
  void undo();

  // Begins another look.
  void clear(VirtualTime end);

  // Before a trial in another process.
  void forget_pages() { pages_.fill({}); }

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
    uint64_t key;                                     // the same for all views of it, in any process
    uint32_t trial;                                   // the last that touched it
    bool is_saved, has_changed;                       // by that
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

  const Page* page_of(uint64_t address);
  Word* word_of(uint64_t key, VirtualTime time);

  static constexpr size_t kWordsMax = 4096, kStoresMax = 512;

  VirtualTime end_, time_;                // the second is of the last access
  uint32_t trial_ = 0, first_trial_ = 0;  // what earlier ones have left is void
  size_t word_count_ = 0, saved_count_ = 0, store_count_ = 0;
  std::array<Page, 32> pages_{};
  std::array<Saved, kStoresMax> stores_{};  // of that access, to words that had not changed
  std::array<Saved, kWordsMax> saved_{};
  std::array<Word, 2 * kWordsMax> words_{};  // a hash table
};

}  // namespace slowlight::runtime
