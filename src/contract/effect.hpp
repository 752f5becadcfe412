// What one instruction does to general registers and memory, as the worker describes it for the runtime's
// proofs about loops (runtime/exec/slopes.hpp and runtime/exec/spin_watch.hpp). Usable without libc.
#pragma once

#include <cstdint>

namespace slowlight::contract {

struct Operand {
  enum class Kind : uint8_t { kNone, kRegister, kHighByte, kConstant, kMemory, kFsMemory, kGsMemory };
  static constexpr uint8_t kRip = 16, kNoRegister = 17;  // beside the numbers that instructions use

  Kind kind;
  uint8_t bytes;
  bool is_read, is_written;  // what is only perhaps written is read too
  uint8_t base;              // or the register itself
  uint8_t index, scale;
  bool is_short;   // its address is cut to 32 bits
  int64_t number;  // the displacement, or the constant

  bool is_memory() const { return kind >= Kind::kMemory; }
  bool operator==(const Operand&) const = default;
};

struct Effect {
  enum class Kind : uint8_t {
    kUnknown,  // its operands do not say what it does
    kCall,
    kOpaque,       // its operands are all the memory that it touches, and say no more
    kReadCounter,  // rdtsc and rdtscp
    kOther,        // it computes anything from the operands that it reads, the flags and other registers
    // The rest compute their first operand, if they have one, from the second and third.
    kMove,  // with zeros above
    kExtendSign,
    kChoose,  // the third if `condition` holds
    kAddress,
    kAdd,
    kSubtract,
    kMultiply,
    kAnd,
    kOr,
  };

  // What some instructions of kind kOther compute.
  enum class Formula : uint8_t {
    kNone,
    // Their operands are as the instruction lists them, with hidden ones.
    kShiftRight,  // by Detail::second
    kShiftRightSigned,
    kSignOf,  // cqo
    kMultiplyHigh,
    kMultiplyHighSigned,
    kDivide,
    // A *lane* is either half of an xmm register. These take the same lane of Detail::first and second.
    kZero,
    kFirst,
    kSecond,
    kSecondLow,
    kAddLanes,
    kSubtractLanes,
    kToDouble,  // these two of the second
    kTruncate,
    kAddDouble,
    kSubtractDouble,
    kMultiplyDouble,
    kDivideDouble,
    kCompareDouble,  // it writes only the flags
  };

  struct Detail {
    static constexpr uint8_t kOperand = 16;  // the first of the Effect's; any less is a vector's number

    Formula low, high;  // for the lanes of the target. With kNone, one is left as it is.
    uint8_t target, first, second;
  };

  Kind kind;
  uint8_t condition;  // as instructions encode it
  Operand operands[4];
  bool tests_parity;  // or the half-carry flag
  bool accesses_memory, is_atomic;
  bool pushes_flags, pops_flags;
  bool borrows_fs;   // its step must run with the guest's GS base as the FS base
  bool numbers_bit;  // its second operand, a register, is the number of a bit from the first one on
  bool repeats;      // rcx times, moving on through memory
  bool ends_if_equal, ends_if_unequal;  // before that
  bool holds_state;  // its memory is an area such as XSAVE's, of more bytes than an operand can say
  struct {
    uint8_t vector, bytes, count;
  } indices;  // of a gather or scatter: the register that has them, and their size and number
  bool tests_flags, replaces_flags;  // any of the carry, zero, sign and overflow flags; and all of them
  Detail detail;
  uint16_t vectors_read, vectors_written;  // a bit for each. What is partly written is read too.
};

}  // namespace slowlight::contract
