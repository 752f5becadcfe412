// Which packets of a flow have arrived: all below a mark, and a bitmap of those beyond it.
// The receiver keeps one, and the sender merges into its own what acknowledgements tell of it. They tell of
// the mark and of the words that changed last, so their size does not grow with the flow's window.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <span>
#include <vector>

namespace guest {

class PacketSet {
 public:
  // Bit i stands for packet `first` + i.
  struct [[gnu::packed]] Word {
    uint32_t first;  // a multiple of 64
    uint64_t bits;
  };

  // Every packet below this is in the set. A multiple of 64.
  uint32_t base() const { return base_; }

  uint32_t size() const { return size_; }
  uint32_t first_missing() const { return base_ + (words_.empty() ? 0 : std::countr_one(words_.front())); }

  Word word_of(uint32_t packet) const {
    const size_t place = (packet - base_) / 64;
    return {packet / 64 * 64, packet < base_ ? kFull : place < words_.size() ? words_[place] : 0};
  }

  bool contains(uint32_t packet) const { return (word_of(packet).bits >> packet % 64 & 1) != 0; }

  // False if it was there already.
  bool insert(uint32_t packet) { return merge({packet / 64 * 64, uint64_t{1} << packet % 64}); }

  // False if that adds nothing.
  bool merge(Word more) {
    if (more.first < base_) return false;
    const size_t place = (more.first - base_) / 64;
    if (place >= words_.size()) words_.resize(place + 1);
    const uint64_t added = more.bits & ~words_[place];
    size_ += std::popcount(added);
    words_[place] |= added;
    if (words_.front() == kFull) fill_below(base_);
    return added != 0;
  }

  void fill_below(uint32_t base) {
    auto word = words_.begin();
    for (; base_ < base || (word != words_.end() && *word == kFull); base_ += 64)
      size_ += word != words_.end() ? std::popcount(~*word++) : 64;
    words_.erase(words_.begin(), word);
  }

 private:
  static constexpr uint64_t kFull = ~uint64_t{0};

  uint32_t base_ = 0;
  uint32_t size_ = 0;
  std::vector<uint64_t> words_;
};

// The words of a receiver's set in which packets arrived last.
class RecentWords {
 public:
  // An acknowledgement of so many fits any MTU.
  static constexpr uint32_t kCountMax = 16;

  void note(uint32_t packet) {
    const uint32_t first = packet / 64 * 64;
    uint32_t place = 0;
    while (place < count_ && firsts_[place] != first) ++place;
    untold_ += place >= untold_;
    if (place == count_) count_ < kCountMax ? ++count_ : --place;
    for (; place > 0; --place) firsts_[place] = firsts_[place - 1];
    firsts_[0] = first;
  }

  // The base tells of these.
  void forget_below(uint32_t base) {
    const auto is_below = [&](uint32_t first) { return first < base; };
    untold_ -= std::ranges::count_if(std::span(firsts_).first(std::min(untold_, count_)), is_below);
    count_ = std::remove_if(firsts_.begin(), firsts_.begin() + count_, is_below) - firsts_.begin();
  }

  // If they are told now, each is told several times, so a lost acknowledgement costs nothing.
  bool must_be_told() const { return untold_ >= kCountMax / 4; }

  // The first packet of each.
  std::span<const uint32_t> tell() {
    untold_ = 0;
    return std::span(firsts_).first(count_);
  }

 private:
  uint32_t count_ = 0;
  uint32_t untold_ = 0;
  std::array<uint32_t, kCountMax> firsts_{};  // the latest first
};

}  // namespace guest
