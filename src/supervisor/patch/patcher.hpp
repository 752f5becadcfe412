// Rewrites a range of an executable file, so that system calls, rdtsc, cpuid, pause and most abi::Estimates
// reach the runtime without a trap, and so that every other abi::Trapped and abi::Estimate traps, whatever
// the CPU can be told to do.
//
// A site is too short to hold a jump. So the jump replaces five bytes shortly before it, and leads to a stub
// that repeats the instructions from there to the site and then enters the runtime. A system call itself
// stays, so any other way of reaching it still works, by trapping; an rdtsc or cpuid may lie under the jump.
// A site that cannot be patched safely is left to trap too.
#pragma once

#include <cstdint>
#include <vector>

#include "base/bytes.hpp"
#include "contract/port.hpp"
#include "supervisor/patch/function_code.hpp"

namespace slowlight::supervisor {

class Patcher {
 public:
  struct Patched {
    Bytes code;
    Bytes stubs;
  };

  // Looks at `bytes` of `file` from `offset`. Keeps no reference to the file.
  Patcher(ByteView file, uint64_t offset, uint64_t bytes);

  bool has_work() const { return !detours_.empty() || !halts_.empty(); }
  size_t detour_count() const { return detours_.size(); }
  size_t site_count() const { return sites_; }  // that may get a detour

  // The abi::Faulting for what may be left: bytes that spell such an instruction and are in no known one.
  uint32_t faulting() const { return faulting_; }

  // The pages in which some other abi::Trapped may be left, for the runtime to guard.
  const std::vector<contract::Region>& guarded() const { return guarded_; }

  // `code` is that range. The stubs will lie `stub_distance` after its start; if that is 0 there are none.
  Patched apply(ByteView code, int64_t stub_distance) const;

 private:
  struct Detour {
    std::vector<Instruction> moved;  // adjacent, with the site among them
    int64_t overwritten_end = 0;     // the jump takes the place of everything from the first to here
  };

  void plan_function(const FunctionCode& function, ByteView code, const std::vector<bool>& far_targets);

  std::vector<Detour> detours_;
  std::vector<int64_t> halts_;  // positions of abi::Escape bytes
  std::vector<contract::Region> guarded_;
  size_t sites_ = 0;
  uint32_t faulting_ = 0;
  int64_t planned_until_ = 0;
};

}  // namespace slowlight::supervisor
