#include "runtime/exec/known_rounds.hpp"

#include "freestanding/words.hpp"

namespace slowlight::runtime {
namespace {

constexpr size_t kRoundsMax = 96;

// Few inputs ever differ, so those move to the front.
bool has_its_inputs(KnownRound& round) {
  for (Slopes::Input& input : round.inputs) {
    if (probe_byte<false>(reinterpret_cast<uint64_t>(input.place)) &&
        ((*input.place ^ input.value) >> (input.may_vary ? 63 : 0)) == 0)
      continue;
    std::rotate(round.inputs.begin(), &input, &input + 1);
    return false;
  }
  return true;
}

void watch_all(const KnownRound& round, Rdma& rdma) {
  const auto watch = [&](const uint64_t* place) {
    rdma.watch(reinterpret_cast<uint64_t>(place), sizeof *place);
  };
  rdma.begin_watch();
  for (const Slopes::Input& input : round.inputs) watch(input.place);
  std::ranges::for_each(round.written, watch);
}

}  // namespace

void KnownRounds::clear() {
  for (KnownRound* round : rounds_) arena().destroy(round);
  rounds_.clear();
}

// If not, it is from now on.
bool KnownRounds::is_for(const Thread& thread) {
  uint64_t fs_base = 0;
  asm volatile("rdfsbase %0" : "=r"(fs_base));
  const VectorState vectors = Slopes::present_vectors(true);
  if (thread.tid == tid_ && fs_base == fs_base_ && have_same_words(vectors, vectors_)) return true;
  clear();
  tid_ = thread.tid;
  fs_base_ = fs_base;
  vectors_ = vectors;
  return false;
}

KnownRound* KnownRounds::add(const Thread& thread, Slopes& slopes) {
  if (!slopes.can_be_kept()) return nullptr;
  is_for(thread);
  if (rounds_.size() == kRoundsMax) {
    arena().destroy(rounds_.back());
    rounds_.pop_back();
  }
  rounds_.insert(0, arena().create<KnownRound>());
  KnownRound& round = *rounds_[0];
  round.rip = thread.registers.rip;
  round.flags = thread.registers.flags;
  slopes.describe(round.inputs, round.written, round.curves);
  return &round;
}

KnownRounds::Found KnownRounds::find(const Thread& thread, Slopes& slopes) {
  if (rounds_.empty() || !is_for(thread)) return {};
  slopes.save_lanes();
  for (KnownRound*& round : rounds_) {
    if (round->rip != thread.registers.rip || round->flags != thread.registers.flags ||
        !has_its_inputs(*round))
      continue;
    const uint64_t rounds =
        round->curves.rounds_again(to_ps(now() - std::exchange(round->start, now())), to_ps(1s));
    if (rounds == 0) continue;
    std::rotate(rounds_.begin(), &round, &round + 1);
    if (Rdma* rdma = this_host().rdma) watch_all(*rounds_[0], *rdma);
    return {rounds_[0], rounds};
  }
  return {};
}

}  // namespace slowlight::runtime
