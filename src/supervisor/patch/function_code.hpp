// Which bytes of one function are certainly instructions, and where control can enter them.
//
// Hand-written code keeps tables among its instructions, and x86 decodes nearly anything. So control flow is
// followed from the function's start. What lies beyond an indirect jump, as a switch's cases do, is believed
// only if it decodes without a flaw and nothing in the function takes its address.
#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <vector>

#include "base/bytes.hpp"

namespace slowlight::supervisor {

// Positions are offsets into the bytes that were given.
struct Instruction {
  enum class Kind : uint8_t {
    kPlain,   // does the same anywhere, once a RIP-relative operand is adjusted
    kBranch,  // a conditional jump
    kFixed,   // goes on to the next, but cannot be moved: a call, say
    kLast,    // does not go on to the next
    kSyscall,
    kRdtsc,
    kRdtscp,
    kCpuid,
    kPause,
    kEstimate,  // one that cannot fault, and that a stub can hold
    kUnstable,  // any other abi::Trapped or abi::Estimate
  };

  int64_t at = 0;
  uint8_t length = 0;
  Kind kind = Kind::kPlain;
  uint8_t displacement_at = 0;  // within the instruction, of a RIP-relative operand; 0 if it has none
  int64_t target = 0;           // of that operand, or of a direct jump

  int64_t end() const { return at + length; }
};

struct FunctionCode {
  std::map<int64_t, Instruction> instructions;
  std::set<int64_t> entries;  // targets of its jumps, and addresses that it takes
  bool has_indirect_jump = false;
  std::vector<Instruction> doubtful;  // what the rest would be if it were instructions
};

FunctionCode decode_function(ByteView bytes, int64_t begin, int64_t end);

}  // namespace slowlight::supervisor
