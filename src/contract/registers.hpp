// A guest thread's CPU state, as the runtime keeps it and a debugger finds it. The methods exist only in the
// runtime (runtime/cpu/registers.cpp). Usable without libc.
#pragma once

#include <sys/ucontext.h>

#include <cstdint>

namespace slowlight::contract {

using SyscallArguments = uint64_t[6];

// runtime/cpu/thread.inc has the same layout.
struct Registers {
  enum Argument { kRdi, kRsi, kRdx, kR10, kR8, kR9 };

  SyscallArguments arguments;
  uint64_t rax, rip, rsp, flags;
  uint64_t rbx, rbp, r12, r13, r14, r15;
  uint64_t rcx, r11;

  uint64_t& rdx() { return arguments[kRdx]; }

  // By a register's number in instructions: rax, rcx, rdx, rbx, rsp, rbp, rsi, rdi, r8...
  uint64_t& encoded(unsigned number) {
    static constexpr uint8_t kWords[] = {6,   16,  kRdx, 10, 8,  11, kRsi, kRdi,
                                         kR8, kR9, kR10, 17, 12, 13, 14,   15};
    return reinterpret_cast<uint64_t*>(this)[kWords[number]];
  }

  // `kernel` is a gregset_t; only the general registers, rip and the flags are copied.
  void store(greg_t* kernel);
  void load(const greg_t* kernel);
};

inline constexpr uint64_t kInitialFlags = 0x202;
inline constexpr uint64_t kArithmeticFlags = 0x8d5;
inline constexpr uint64_t kCarryFlag = 0x1;
inline constexpr uint64_t kTrapFlag = 0x100;
inline constexpr uint64_t kDirectionFlag = 0x400;
inline constexpr uint64_t kAlignmentCheckFlag = 0x4'0000;

// The x87, SSE and AVX registers, in XSAVE's standard format.
struct alignas(64) VectorState {
  _libc_fpstate legacy;
  uint64_t features_in_use;
  uint64_t reserved[7];
  uint64_t upper_halves[32];

  // As a program starts.
  static VectorState initial();

  void save();
  void load() const;

  // Overwrites the fields that differ between CPU models, and those with which load() would fault.
  void normalize();

  // Has load() tell the CPU which parts are as a program starts, so that it stops counting them as in use.
  void drop_idle_parts();
};

// The registers that the fixed CPU lacks, and that a program built for the real one uses all the same. Makers
// place them differently in XSAVE's area, so they have a layout of their own here.
struct WideState {
  struct Part {
    uint32_t feature;  // its bit in XCR0
    uint32_t first_word;
    uint32_t words;
    uint32_t offset;  // in a guest's area for XSAVE, which is laid out as Intel's
  };
  // AVX-512's masks, the upper halves of zmm0 to zmm15, and zmm16 to zmm31. Then APX's r16 to r31.
  static constexpr Part kParts[] = {
      {5, 0, 8, 1088}, {6, 8, 64, 1152}, {7, 72, 128, 1664}, {19, 200, 16, 960}};
  static constexpr uint32_t kAreaBytes = 2688;

  uint64_t features = 0;  // of the parts that are not all zeros. With none, `words` means nothing.
  uint64_t words[216];

  void save();
  void load() const;

  // As load(), with zeros.
  static void clear();
};

// What a thread keeps in the CPU across calls.
struct ResidentState {
  uint64_t fs_base = 0;
  uint64_t gs_base = 0;
  VectorState vectors = VectorState::initial();
  WideState wide;

  void save();
  void load() const;
};

}  // namespace slowlight::contract
