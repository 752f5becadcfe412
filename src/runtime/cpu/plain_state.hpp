// Between two calls a program seldom has anything in the x87's registers or beyond SSE's, and the CPU knows
// when it has not. Sixteen moves then do what XSAVE or XRSTOR takes over 200 cycles for.
#pragma once

#include "freestanding/words.hpp"
#include "runtime/cpu/registers.hpp"

namespace slowlight::runtime {

// Stands in for a ResidentState.
class PlainState {
 public:
  // False on a CPU that does not tell.
  static bool suffices();

  // Makes the x87's registers and all beyond SSE's as they are when a program starts.
  static void clear_the_rest() {
    VectorState::initial().load();
    WideState::clear();
  }

#define EACH_XMM(move) ".irp i, 0,1,2,3,4,5,6,7,8,9,10,11,12,13,14,15; " move "; .endr;"

  void save() {
    asm volatile(EACH_XMM("movaps %%xmm\\i, 16 * \\i(%2)") "stmxcsr %0; rdfsbase %1"
                 : "=m"(mxcsr_), "=r"(fs_base_)
                 : "r"(vectors_)
                 : "memory");
    gs_base_ = guest_gs_base();
  }

  void load() const {
    asm volatile(EACH_XMM("movaps 16 * \\i(%2), %%xmm\\i") "ldmxcsr %0; wrfsbase %1"
                 :
                 : "m"(mxcsr_), "r"(fs_base_), "r"(vectors_)
                 : "memory");
    set_guest_gs_base(gs_base_);
  }

#undef EACH_XMM

  bool operator==(const PlainState& other) const {
    return have_same_words(vectors_, other.vectors_) && fs_base_ == other.fs_base_ &&
           gs_base_ == other.gs_base_ && mxcsr_ == other.mxcsr_;
  }

 private:
  alignas(16) uint64_t vectors_[32];
  uint64_t fs_base_, gs_base_;
  uint32_t mxcsr_;
};

}  // namespace slowlight::runtime
