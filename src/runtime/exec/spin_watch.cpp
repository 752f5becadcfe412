#include "runtime/exec/spin_watch.hpp"

#include <algorithm>
#include <array>
#include <bit>

#include "base/random.hpp"
#include "runtime/bpf.hpp"
#include "runtime/cpu/operand_address.hpp"
#include "runtime/fd/file.hpp"
#include "runtime/memory/address_space.hpp"
#include "runtime/sched/host.hpp"

namespace slowlight::runtime {
namespace {

// The running thread's.
ResidentState resident_state() {
  ResidentState state{.vectors = {}};
  state.save();
  return state;
}

uint64_t hash_of_resident(const ResidentState& state) {
  const auto& legacy = state.vectors.legacy;
  uint64_t hash =
      mix(mix(legacy.swd, legacy.ftw, legacy.mxcsr), mix(legacy.cwd, state.fs_base, state.gs_base));
  const auto add = [&](const auto& registers) {
    for (const uint64_t word : std::bit_cast<std::array<uint64_t, sizeof registers / 8>>(registers))
      hash = mix(hash, word);
  };
  add(legacy._st);
  add(legacy._xmm);
  add(state.vectors.upper_halves);
  if (state.wide.features != 0) add(state.wide.words);
  return hash;
}

uint64_t word_of_vector(const ResidentState& state, size_t vector, size_t word) {
  const auto wide = [&](size_t part, size_t index) {
    return state.wide.features != 0 ? state.wide.words[WideState::kParts[part].first_word + index] : 0;
  };
  if (vector >= 16) return wide(2, (vector - 16) * 8 + word);
  if (word >= 4) return wide(1, vector * 4 + word - 4);
  if (word >= 2) return state.vectors.upper_halves[vector * 2 + word - 2];
  return std::bit_cast<std::array<uint64_t, 2>>(state.vectors.legacy._xmm[vector])[word];
}

int64_t index_of_lane(const ResidentState& state, const Effect& effect, size_t lane) {
  if (effect.indices.bytes == 8) return word_of_vector(state, effect.indices.vector, lane);
  return static_cast<int32_t>(word_of_vector(state, effect.indices.vector, lane / 2) >> lane % 2 * 32);
}

// A BPF map or an AF_XDP ring, which packets and timers change.
bool shares_memory_with_kernel() {
  return has_bpf() && std::ranges::any_of(current.space->mappings(), [](const Mapping& mapping) {
           return mapping.file && mapping.file->kernel_descriptor() >= 0;
         });
}

bool could_be_ended() {
  Process& process = this_process();
  const SignalAction& at_end = process.action(SIGTERM);
  return this_host().programs_alive > 1 || process.threads.front() != process.threads.back() ||
         !process.timers.empty() || !this_host().file_owners.empty() ||
         !(at_end.is_default() || at_end.ignores()) || this_host().terminated || shares_memory_with_kernel();
}

bool watches_device() { return this_host().rdma && this_host().rdma->watches_any(); }

}  // namespace

void SpinWatch::begin(uint64_t steps) {
  constexpr uint64_t kFirstMarkSteps = 16;
  Spinning& spinning = this_thread().spinning;
  const uint64_t last_round = std::exchange(spinning.round_steps, 0);
  spinning.forget_memory();
  work_left_ = std::max(steps, 2 * last_round);
  steps_to_next_mark_ = std::max(kFirstMarkSteps, last_round);
  mark_.reset();
  is_closed_ = false;
  Rdma* rdma = this_host().rdma;
  if (rdma) rdma->begin_watch();
  is_on_ = rdma || could_be_ended();
}

void SpinWatch::will_touch(Region place, bool writes) {
  constexpr uint64_t kBytesPerStep = 32;  // that take as long to hash
  if (place.bytes == 0) return;
  if (writes && !is_closed_) {
    if (place.bytes / kBytesPerStep >= work_left_) return interrupt();
    work_left_ -= place.bytes / kBytesPerStep;
    written_[written_count_++] = {place, hash_at(place)};
  }
  if (Rdma* rdma = this_host().rdma) rdma->watch(place.offset, place.bytes);
  this_thread().spinning.note_use(place);
}

bool SpinWatch::before_step(Thread& thread, const NextStep& step) {
  const Effect& effect = step.effect;
  written_count_ = 0;
  if (effect.kind < Effect::Kind::kOther && effect.kind != Effect::Kind::kOpaque) return interrupt(), true;
  for (const Operand& operand : effect.operands) {
    if (!operand.is_memory() || effect.kind == Effect::Kind::kAddress) continue;
    const Region place = operand_reach(effect, operand, step.next_rip, thread.registers);
    if (effect.indices.count == 0) {
      will_touch(place, operand.is_written);
      continue;
    }
    const ResidentState state = resident_state();
    for (size_t lane = 0; lane < effect.indices.count; ++lane) {
      const uint64_t index = index_of_lane(state, effect, lane);
      will_touch({place.offset + index * operand.scale, place.bytes}, operand.is_written);
    }
  }
  return true;
}

void SpinWatch::search(const Registers& registers) {
  for (size_t i = 0; i < written_count_; ++i) {
    const Region place = written_[i].place;
    const auto is_same = [&](const Written& other) { return other.place.offset == place.offset; };
    const uint64_t change =
        std::any_of(written_, written_ + i, is_same) ? 0 : written_[i].hash ^ hash_at(place);
    if (change != 0) this_thread().spinning.note_change(place);
    changes_ ^= change;
  }
  if (const uint64_t lot = lot_of(registers);
      lot < lot_of_point_ && !is_in_restartable_sequence(this_thread())) {
    point_ = steps_;
    lot_of_point_ = lot;
  }
  const State state{changes_, std::bit_cast<decltype(State::registers)>(registers)};
  if (state == mark_ && hash_of_resident_state() == vectors_at_mark_) {
    this_thread().spinning.round_steps = steps_;
    is_closed_ = is_on_ = point_ != 0;
    point_ %= std::exchange(steps_, 0);
  } else if (--work_left_ == 0) {
    interrupt();
  } else if (!mark_ || steps_ == steps_to_next_mark_) {
    if (mark_) steps_to_next_mark_ *= 2;
    mark_ = state;
    vectors_at_mark_ = hash_of_resident_state();
    steps_ = point_ = 0;
    lot_of_point_ = UINT64_MAX;
  }
}

void SpinWatch::after_step(Thread& thread) {
  ++steps_;
  if (!is_closed_) search(thread.registers);
  if (!is_closed_ || steps_ != point_) return;
  interrupt();
  has_proven = watches_device() || could_be_ended();
}

uint64_t hash_at(Region place) {
  uint64_t hash = 0;
  for (uint64_t done = 0; done < place.bytes;) {
    uint64_t at = place.offset + done;
    const uint64_t bytes = std::min(place.bytes - done, kPageBytes - at % kPageBytes);
    done += bytes;
    if (!may_read(GuestPtr<const void>(at), bytes)) continue;
    for (const uint64_t end = at + bytes; at < end; ++at)
      hash ^= mix(at, *reinterpret_cast<const uint8_t*>(at));
  }
  return hash;
}

uint64_t hash_of_resident_state() { return hash_of_resident(resident_state()); }

uint64_t lot_of(Registers registers) { return mix(now().time_since_epoch().count(), hash_of(registers)); }

}  // namespace slowlight::runtime
