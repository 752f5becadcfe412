// One switch's packet memory, shared by dynamic thresholds, with PFC's accounting.
//
// A queue may grow to alpha times what is free. Lossy packets count against their output queue. Lossless ones
// count against the link and priority that they came by; beyond the threshold they go into that pair's
// headroom, and the sender is paused until the headroom is empty and the rest is well below the threshold.
//
// As in 802.1Qbb, a link is lossless only if both ends have PFC. A packet that has one of this switch's
// lossless priorities, and came by any other link, is *unpausable*. It counts against its output queue, apart
// from the lossless packets there.
#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "base/prefetch.hpp"
#include "experiment/buffer_rule.hpp"
#include "experiment/fault_settings.hpp"

namespace slowlight {

class SharedBuffer {
 public:
  // Input i is the reverse of the node's link i.
  SharedBuffer(const SwitchSettings& settings, const std::vector<Fault>& faults, const Topology& topology,
               NodeId node);

  // A bit for each priority.
  uint32_t lossless() const { return lossless_; }

  // What others must give up for a packet that has no room. Other ports move the threshold in a rhythm of
  // their own, so it is never more than the packet takes.
  uint64_t shortfall(uint64_t queue_bytes, uint32_t bytes) const {
    return bytes - std::min(free_bytes_, threshold() - std::min(threshold(), queue_bytes));
  }

  bool has_room(uint64_t queue_bytes, uint32_t bytes) const {
    return queue_bytes + bytes <= threshold() && bytes <= free_bytes_;
  }

  uint64_t free_bytes() const { return free_bytes_; }

  // Adds each input's fullest account.
  void add_held(std::span<uint64_t> by_input) const;

  void take(int64_t bytes) { free_bytes_ -= bytes; }  // or gives back

  // While nobody is paused: whether nobody would be paused or refused if so much came and nothing left.
  bool surely_admits(uint64_t bytes) const {
    return bytes <= free_bytes_ &&
           rule_.all_bytes - free_bytes_ + bytes <= rule_.threshold_with(free_bytes_ - bytes);
  }

  // The same for more, if it is spread over the inputs. `queue_bytes_max` is the most that a lossy queue
  // could then hold.
  bool surely_admits(std::span<const uint64_t> bytes_by_input, uint64_t queue_bytes_max) const;
  bool surely_admits(uint32_t inputs, uint64_t bytes_each, uint64_t queue_bytes_max) const;

  void take_lossless(uint32_t input, uint32_t priority, uint32_t bytes) {
    take(bytes);
    inputs_[input].accounts[priority].shared_bytes += bytes;
  }

  // False only if the headroom overflows. After a late pause that takes any free room, but no other's
  // headroom.
  bool admit_lossless(uint32_t input, uint32_t priority, uint32_t bytes) {
    Account& account = inputs_[input].accounts[priority];
    if (has_room(account.shared_bytes, bytes)) [[likely]]
      return take_lossless(input, priority, bytes), true;
    has_refused = true;
    if (account.headroom_bytes + bytes > inputs_[input].headroom_bytes_max) {
      if (!inputs_[input].pauses_late || bytes > free_bytes_) return false;
      return take_lossless(input, priority, bytes), true;
    }
    account.headroom_bytes += bytes;
    inputs_[input].to_pause |= 1U << priority;
    return true;
  }

  bool can_pause(uint32_t input, uint32_t priority) const {
    return (unpausable_bytes.empty() ? lossless_ : inputs_[input].lossless) >> priority & 1;
  }

  void release_lossless(uint32_t input, uint32_t priority, uint32_t bytes) {
    Account& account = inputs_[input].accounts[priority];
    const uint32_t from_headroom = std::min(bytes, account.headroom_bytes);
    account.headroom_bytes -= from_headroom;
    account.shared_bytes -= bytes - from_headroom;
    free_bytes_ += bytes - from_headroom;
    if (inputs_[input].to_pause >> priority & 1)
      resume_threshold_min_ = std::min(resume_threshold_min_, resume_threshold(account));
  }

  // Any packet that leaves raises the threshold, and so may release any sender.
  bool may_resume_senders() const { return resume_threshold_min_ <= threshold(); }
  void resume_senders();

  // The priorities that the sender on this input should hold.
  uint8_t to_pause(uint32_t input) const { return inputs_[input].to_pause; }

  // Outside the headroom.
  uint32_t shared_bytes(uint32_t input, uint32_t priority) const {
    return inputs_[input].accounts[priority].shared_bytes;
  }

  bool pauses_any() const {
    return std::ranges::any_of(inputs_, [](const InputState& input) { return input.to_pause != 0; });
  }

  void serialize(auto& archive) {
    archive(free_bytes_, resume_threshold_min_);
    for (InputState& input : inputs_) archive(input.accounts, input.to_pause);
    for (auto& queues : unpausable_bytes) archive(queues);
  }

  std::vector<std::array<uint32_t, kPriorities>> unpausable_bytes;  // by port; empty if there can be none
  bool has_refused = false;  // since it was made, or last cleared; not saved

 private:
  struct Account {
    using Plain = void;
    uint32_t shared_bytes = 0;
    uint32_t headroom_bytes = 0;
  };
  struct InputState {
    uint32_t held_max() const {
      uint32_t held = 0;
      for (const Account& account : accounts) held = std::max(held, account.shared_bytes);
      return held;
    }

    uint32_t headroom_bytes_max = 0;  // for each priority
    uint8_t lossless = 0;
    uint8_t to_pause = 0;
    bool pauses_late = false;  // a fault slows its pause frames
    std::array<Account, kPriorities> accounts;
  };

  uint64_t threshold() const { return rule_.threshold_with(free_bytes_); }

  // The least at which a paused sender is released.
  uint64_t resume_threshold(const Account& account) const {
    if (account.headroom_bytes != 0) return UINT64_MAX;
    return account.shared_bytes == 0 ? 0 : account.shared_bytes + resume_offset_bytes_;
  }

  BufferRule rule_;
  uint64_t free_bytes_;  // outside the headroom
  uint64_t resume_offset_bytes_ = 0;
  uint64_t resume_threshold_min_ = UINT64_MAX;  // no paused sender has a lower one
  uint32_t lossless_ = 0;
  std::vector<InputState> inputs_;
};

}  // namespace slowlight
