// Times a host's calls. A *stretch* of work lasts until the host next waits: it sleeps, or polls in vain.
// One thread's polling is no wait while another, which uses sockets, has work to do.
//
// One in which many packets come or go is *saturated* if the links had room or a socket overflowed. Never to
// wait is no sign by itself: a program that batches makes its batches smaller until it is always busy.
//
// A program that owns its NIC waits for packets by reading memory, which cannot be told from work. So if it
// receives any, only the time for which its ring kept overflowing counts. So it is for a packet socket's ring
// that no call has ever watched.
//
// A *spell* takes as many stretches, with the waits between them, as bring many packets. The host is
// *pressed* for its work in those that its calls or its interrupts mostly fill, if the links had room.
#pragma once

#include <algorithm>
#include <utility>

#include "nic/nic.hpp"

namespace slowlight::runtime {

// Hashes of a counted thread's registers where it last stopped beside others. If they recur, it is waiting.
struct RecentStops {
  bool add_and_find(uint64_t hash) {
    uint64_t* end = hashes + std::min<size_t>(count, std::size(hashes));
    const bool recurs = std::find(hashes, end, hash) != end;
    hashes[count++ % std::size(hashes)] = hash;
    return recurs;
  }

  uint32_t count = 0;  // since its last useful call
  uint64_t hashes[8];
};

class CallMeter {
 public:
  // A loop that works may well read the clock and find a socket or two empty.
  static constexpr int64_t kCallsOfPollingMin = 4;

  // Counted work takes time and may well read a clock as it goes.
  static constexpr int64_t kReadsAmidWorkMax = 64;

  // A thread has no work to do once its calls, since it last slept or made a useful one, add up to this.
  static constexpr uint64_t kIdle = kReadsAmidWorkMax;
  static constexpr uint64_t kIdlenessOfCountedRead = 1, kIdlenessOfCall = kIdle / kCallsOfPollingMin;

  // What it computes after that for longer is not for a packet.
  static constexpr Duration kWorkMax = 1ms;

  CallMeter(nic::Nic& nic, const contract::HostConfig& config)
      : activity_(nic.activity), config_(config), overflows_(nic.overflows()) {}

  void resume(VirtualTime now) {
    since_ = now;
    spell_.activity.add(activity_);
    if (spell_.activity.packets == 0 || spell_.activity.packets >= kPacketsOfSaturationMin) begin_spell(now);
    activity_ = {};
  }

  void rest(VirtualTime now) {
    if (since_ == kNever) return;
    const Duration stretch = now - std::exchange(since_, kNever);
    times_.working += stretch;
    if (activity_.packets >= kPacketsOfSaturationMin) [[unlikely]]
      note_long_stretch({now - stretch, now});
  }

  [[gnu::noinline]] void end_polling(VirtualTime from, VirtualTime now) {
    if (since_ == kNever) return;
    from = std::max(from, since_);
    rest(from);
    times_.polling += now - from;
    resume(now);
  }

  void add_interrupt(Duration cost) { spell_.interrupts += cost; }

  bool rests() const { return since_ == kNever; }

  const contract::CallTimes& times() const { return times_; }  // up to the last rest
  Duration pressed() const { return pressed_; }
  const contract::Cover& strain() const { return strain_; }

 private:
  static constexpr uint32_t kPacketsOfSaturationMin = nic::Overflows::kPacketsMin;

  struct Spell {
    nic::Activity activity;
    VirtualTime start;
    Duration working_before{}, interrupts{};
  };

  bool may_have_spun() const {
    return activity_.has_filled_unwatched_ring || (config_.nic_owner != contract::NicOwner::kStack &&
                                                   activity_.bytes[nic::Activity::kReceived] != 0);
  }

  // Interrupts may run beside calls, or within their time.
  [[gnu::noinline]] void begin_spell(VirtualTime now) {
    const Duration work = std::max(times_.working - spell_.working_before, spell_.interrupts);
    const Duration time = now - spell_.start;
    if (spell_.activity.packets != 0 && 3 * work >= 2 * time && !may_have_spun() &&
        had_room(spell_.activity, time)) {
      pressed_ += work;
      strain_.add({spell_.start, now});
    }
    spell_ = {.start = now, .working_before = times_.working};
  }

  [[gnu::noinline]] void note_long_stretch(Period stretch) {
    const Duration behind = time_behind(stretch.length());
    times_.saturated += behind;
    if (behind != Duration{}) strain_.add(stretch);
  }

  Duration time_behind(Duration stretch) const {
    if (may_have_spun()) return activity_.has_overflowed ? overflows_.total() : Duration{};
    return activity_.has_overflowed || had_room(activity_, stretch) ? stretch : Duration{};
  }

  bool had_room(const nic::Activity& activity, Duration time) const {
    Rate rate{0};
    for (uint32_t index = 0; index < config_.nics; ++index)
      rate.bits_per_second += (activity.nics >> index & 1) * config_.link_rates[index].bits_per_second;
    constexpr __uint128_t kBitPicoseconds = 8'000'000'000'000;
    const __uint128_t capacity = __uint128_t{rate.bits_per_second} * to_ps(time);
    return std::ranges::max(activity.bytes) * kBitPicoseconds * 10 < capacity * 9;
  }

  nic::Activity& activity_;  // since the stretch began
  const contract::HostConfig& config_;
  VirtualTime since_;  // kNever while it rests
  contract::CallTimes times_;
  Spell spell_;
  Duration pressed_{};
  const nic::Overflows& overflows_;
  contract::Cover strain_;
};

}  // namespace slowlight::runtime
